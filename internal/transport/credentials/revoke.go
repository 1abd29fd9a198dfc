package credentials

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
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

// Caller is like Peer, but returns the zero Identity for a revoked user.
func (s *Set) Caller(state *tls.ConnectionState) Identity {
	peer := Peer(state)
	if slices.Contains(s.Revoked(), peer.Name) {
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

func (c admitted) Write(p []byte) (int, error) {
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	if c.set.Caller(new(c.ConnectionState())).Role == "" {
		return 0, ErrRevoked
	}
	return c.Conn.Write(p)
}
