package credentials

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestOpenSSLAcceptsAUserWhoseNameLooksLikeAHost(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	dir, kit := t.TempDir(), filepath.Join(t.TempDir(), "kit")
	must(t, Create(dir, "control0.example"))
	must(t, Issue(dir, Identity{"ada.lovelace", Reader}, time.Hour, kit))
	verify := exec.Command("openssl", "verify", "-purpose", "sslclient", "-CAfile", authorityFile, Reader.file())
	verify.Dir = kit
	if said, err := verify.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
