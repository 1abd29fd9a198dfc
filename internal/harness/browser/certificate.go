package browser

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
)

// OpenWithCertificate shows an HTTPS page in a browser that trusts an authority, and has imported a user's PKCS #12
// file with an empty password. It skips the test if the programs for that are missing.
func OpenWithCertificate(t *testing.T, page, authority, pkcs12 string) Tab {
	if _, err := exec.LookPath("certutil"); err != nil {
		t.Skip("needs certutil and pk12util, from libnss3-tools")
	}
	setUp := Tab{t: t}
	address, err := url.Parse(page)
	setUp.must(err)
	home := t.TempDir()
	certificates, profile := filepath.Join(home, ".pki", "nssdb"), filepath.Join(home, "profile")
	setUp.must(os.MkdirAll(certificates, 0o700))
	for _, command := range [][]string{
		{"certutil", "-N", "--empty-password"},
		{"certutil", "-A", "-n", "authority", "-t", "C,,", "-i", authority},
		{"pk12util", "-W", "", "-i", pkcs12},
	} {
		if output, err := exec.CommandContext(t.Context(), command[0], append(command[1:], "-d", "sql:"+certificates)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	// This answers the dialog in which a user picks the certificate.
	choice := fmt.Sprintf(`{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"https://%s,*": {"setting": {"filters": [{}]}}}}}}}`, address.Host)
	setUp.must(os.MkdirAll(filepath.Join(profile, "Default"), 0o700))
	setUp.must(os.WriteFile(filepath.Join(profile, "Default", "Preferences"), []byte(choice), 0o600))
	return open(t, page, chromedp.Env("HOME="+home), chromedp.UserDataDir(profile), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE "+address.Hostname()))
}
