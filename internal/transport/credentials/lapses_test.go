package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEverySecretInAFolderIsCheckedForItsMode(t *testing.T) {
	dir, _ := newCluster(t)
	must(t, CheckSecrets(dir))
	for _, name := range []string{authorityKeyFile, webFile, Operator.file(), Reader.file()} {
		path := filepath.Join(dir, name)
		must(t, os.Chmod(path, 0o644))
		if err := CheckSecrets(dir); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s open to all: %v", name, err)
		}
		must(t, os.Remove(path))
	}
	must(t, CheckSecrets(dir))
}

func TestAScraperThatHasStoppedCallingIsForgotten(t *testing.T) {
	dir, node := newCluster(t)
	out := filepath.Join(t.TempDir(), "prometheus")
	must(t, Issue(dir, Identity{"prometheus", Reader}, time.Hour, out))
	scraper, err := LoadUser(out)
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		node.Watch(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{scraper.certificate.Leaf}}})
		watched := len(node.Expiries(time.Now()))
		time.Sleep(watchedFor + time.Second)
		if left := node.Expiries(time.Now()); len(left) != watched-1 {
			t.Errorf("of %d, there are still %+v", watched, left)
		}
	})
}
