package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"time"
)

// noticePeriod is how long before its end a certificate is due for renewal,
// unless that is more than a quarter of its life.
const noticePeriod = 30 * 24 * time.Hour

// backdating is for machines whose clocks lag.
const backdating = 24 * time.Hour

// Expiry is when a certificate ends.
type Expiry struct {
	Holder string // a user's name, or a file's
	At     time.Time
	Due    bool // for renewal
}

func expiryOf(holder string, c *x509.Certificate, now time.Time) Expiry {
	life := c.NotAfter.Sub(c.NotBefore) - backdating
	return Expiry{Holder: holder, At: c.NotAfter, Due: c.NotAfter.Sub(now) < min(noticePeriod, life/4)}
}

// Watch adds the certificate of a connection's peer to what Expiries reports, under the peer's name. It is meant for
// programs, which unlike people would never see a warning about their own certificate.
func (s *Set) Watch(state *tls.ConnectionState) {
	if name := Peer(state).Name; name != "" {
		s.watched.Store(name, state.VerifiedChains[0][0])
	}
}

// Expiries lists the holder's certificate, the control room's if this machine has it, and the watched certificates. The
// authority's certificate is left out, because it expires together with the nodes'.
func (s *Set) Expiries(now time.Time) []Expiry {
	list := []Expiry{expiryOf(s.Role.file(), s.certificate.Leaf, now)}
	if web, err := loadPair(filepath.Join(s.dir, webFile)); err == nil {
		list = append(list, expiryOf(webFile, web.Leaf, now))
	}
	for name, c := range s.watched.Range {
		list = append(list, expiryOf(name.(string), c.(*x509.Certificate), now))
	}
	return list
}
