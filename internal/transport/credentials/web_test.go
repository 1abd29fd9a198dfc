package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func browser(t *testing.T, dir, host string) *tls.Config {
	user, err := LoadUser(dir)
	must(t, err)
	config := user.ClientTLS()
	config.ServerName = host
	return config
}

func TestAuthorityVouchesOnlyForTheSitesOwnHosts(t *testing.T) {
	for _, own := range [][]string{{"control0.example"}, {"control0.example", "192.0.2.1", "2001:db8::1"}} {
		dir := t.TempDir()
		must(t, Create(dir, own...))
		node, err := Load(dir, Node)
		must(t, err)
		authority, _, err := loadAuthority(dir)
		must(t, err)
		for _, host := range []string{"control0.example", "bank.example", "192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2"} {
			c := template(Identity{Name: "server"}, time.Hour)
			allowServing(c, []string{host})
			certificate, key, err := sign(c, &authority)
			must(t, err)
			pair, err := tls.X509KeyPair(certificate, key)
			must(t, err)
			if _, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: node.authority}); (err == nil) != slices.Contains(own, host) {
				t.Errorf("an authority for %v, on %s: %v", own, host, err)
			}
		}
	}
}

func TestControlRoomMovesWithoutNewCredentialsForAnyoneElse(t *testing.T) {
	dir, before := t.TempDir(), filepath.Join(t.TempDir(), "ada")
	must(t, Create(dir, "old.example"))
	must(t, Issue(dir, Identity{"ada", Reader}, time.Hour, before))
	node, err := Load(dir, Node)
	must(t, err)
	server := node.WebTLS()
	must(t, Renew(dir, "new.example", "192.0.2.1"))
	restarted, err := Load(dir, Node)
	must(t, err)
	for _, c := range []struct {
		server    *tls.Config
		dir, host string
	}{{server, dir, "new.example"}, {server, dir, "192.0.2.1"}, {server, before, ServerName}, {restarted.ServerTLS(), before, ServerName}, {server, dir, ServerName}} {
		if meet(c.server, browser(t, c.dir, c.host)) == (Identity{}) {
			t.Errorf("%s cannot reach %s", c.dir, c.host)
		}
	}
	web, err := loadPair(filepath.Join(dir, webFile))
	if err != nil || web.Leaf.NotAfter.Sub(web.Leaf.NotBefore) > 825*24*time.Hour {
		t.Errorf("the control room's certificate lasts too long for Apple: %v", err)
	}
	must(t, os.Remove(filepath.Join(dir, webFile)))
	if meet(server, browser(t, dir, "old.example")) == (Identity{}) {
		t.Error("a machine with only the nodes' certificate serves no page")
	}
}

func TestCertificatesFallDueAMonthBeforeTheyEnd(t *testing.T) {
	const day = 24 * time.Hour
	dir, node := newCluster(t)
	out := filepath.Join(t.TempDir(), "prometheus")
	must(t, Issue(dir, Identity{"prometheus", Reader}, 365*day, out))
	scraper, err := LoadUser(out)
	must(t, err)
	node.Watch(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{scraper.certificate.Leaf}}})
	for days, want := range map[time.Duration]string{334: "", 336: "prometheus", 791: "web.pem prometheus", 20*365 - 29: "node.pem web.pem prometheus"} {
		var due []string
		for _, e := range node.Expiries(time.Now().Add(days * day)) {
			if e.Due {
				due = append(due, e.Holder)
			}
		}
		if got := strings.Join(due, " "); got != want {
			t.Errorf("after %d days %q are due, want %q", days, got, want)
		}
	}
}

func TestEndedCredentialsAreRefusedByName(t *testing.T) {
	dir, _ := newCluster(t)
	out := filepath.Join(t.TempDir(), "ada")
	must(t, Issue(dir, Identity{"ada", Reader}, time.Nanosecond, out))
	if _, err := LoadUser(out); err == nil || !strings.Contains(err.Error(), "reader.pem expired on") {
		t.Errorf("got %v", err)
	}
}
