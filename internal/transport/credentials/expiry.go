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

// watchedFor is how long a watched certificate is reported after its holder's last call.
const watchedFor = 24 * time.Hour

// sighting is a watched certificate, and when it was last presented.
type sighting struct {
	certificate *x509.Certificate
	at          time.Time
}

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
		s.watched.Store(name, sighting{state.VerifiedChains[0][0], time.Now()})
	}
}

// Expiries lists the holder's certificate, the control room's if this machine has it, and the watched certificates. The
// authority's certificate is left out, because it expires together with the nodes'.
func (s *Set) Expiries(now time.Time) []Expiry {
	list := []Expiry{expiryOf(s.Role.file(), s.certificate.Leaf, now)}
	if web, err := loadPair(filepath.Join(s.dir, webFile)); err == nil {
		list = append(list, expiryOf(webFile, web.Leaf, now))
	}
	for name, last := range s.watched.Range {
		if last := last.(sighting); time.Since(last.at) < watchedFor {
			list = append(list, expiryOf(name.(string), last.certificate, now))
		}
	}
	return list
}
