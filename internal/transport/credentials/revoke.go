package credentials

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// ErrRevoked is what a revoked user's connection fails with.
var ErrRevoked = errors.New("the user's credentials are revoked")

// CheckUserName says why a name cannot be a user's, if it cannot.
func CheckUserName(name string) error {
	if len(name) > 64 || !userName.MatchString(name) || name == string(Node) {
		return fmt.Errorf("%q cannot be a user's name: use up to 64 letters, digits and _.@-, other than %q", name, Node)
	}
	return nil
}

// Revoke replaces the list of users whom this holder no longer serves.
func (s *Set) Revoke(users []string) { s.revoked.Store(&users) }

// Revoked is that list.
func (s *Set) Revoked() []string {
	if revoked := s.revoked.Load(); revoked != nil {
		return *revoked
	}
	return nil
}

// AwaitRevoked has the holder serve no user until TrustRevoked is called.
func (s *Set) AwaitRevoked() { s.trustedUntil.Store(new(time.Time)) }

// TrustRevoked says that the list is current, and until when users may be served by it.
func (s *Set) TrustRevoked(until time.Time) { s.trustedUntil.Store(&until) }

// KnowsRevoked reports whether the holder may serve users by its list.
func (s *Set) KnowsRevoked() bool {
	until := s.trustedUntil.Load()
	return until == nil || time.Now().Before(*until)
}

// learnsRevoked is KnowsRevoked after a short wait, since a node that has just started or woken is about to hear.
func (s *Set) learnsRevoked() bool {
	const patience, poll = 2 * time.Second, 20 * time.Millisecond
	for waited := time.Duration(0); !s.KnowsRevoked(); waited += poll {
		if waited >= patience {
			return false
		}
		time.Sleep(poll)
	}
	return true
}

// Caller is like Peer, but returns the zero Identity for a user who is revoked, or may be.
func (s *Set) Caller(state *tls.ConnectionState) Identity {
	peer := Peer(state)
	if peer.Role != Node && !s.learnsRevoked() || slices.Contains(s.Revoked(), peer.Name) {
		return Identity{}
	}
	return peer
}

// Admitting wraps a TLS listener, so that a connection gives nothing more once
// its user is revoked, however long it has been open.
func (s *Set) Admitting(listener net.Listener) net.Listener { return admitting{listener, s} }

type admitting struct {
	net.Listener
	set *Set
}

func (l admitting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return admitted{conn.(*tls.Conn), l.set}, nil
}

type admitted struct {
	*tls.Conn
	set *Set
}

// CallerOn is [Set.Caller] for a connection that an Admitting listener has accepted, and from which something has been
// read. For any other connection it returns the zero Identity.
func CallerOn(conn net.Conn) Identity {
	if c, ok := conn.(admitted); ok {
		return c.set.Caller(new(c.ConnectionState()))
	}
	return Identity{}
}

func (c admitted) Write(p []byte) (int, error) {
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	if c.set.Caller(new(c.ConnectionState())).Role == "" {
		return 0, ErrRevoked
	}
	return c.Conn.Write(p)
}
