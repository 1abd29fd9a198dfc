package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"
)

func TestAnOpenConnectionOutlastsNoUsersCertificate(t *testing.T) {
	for _, c := range []struct {
		role, want Role
		left       time.Duration
	}{{Operator, Operator, time.Hour}, {Operator, "", -time.Second}, {Node, Node, -time.Second}} {
		leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "ada", OrganizationalUnit: []string{string(c.role)}}, NotAfter: time.Now().Add(c.left)}
		if got := Peer(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf}}}); got.Role != c.want {
			t.Errorf("a certificate of role %s with %v left gives %+v", c.role, c.left, got)
		}
	}
}
