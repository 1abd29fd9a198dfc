package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
)

func (l *leader) revoke(c caller, request api.Revocation) ([]string, error) {
	if err := credentials.CheckUserName(request.User); err != nil {
		return nil, api.ErrInvalid.With("%v", err)
	}
	return durably(l, c, func(book *ledger.Ledger, now time.Time) ([]string, error) { return book.Revoke(c.who, request, now) })
}

func (l *leader) revoked(peer credentials.Identity) bool {
	if peer.Role == credentials.Node {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Revoked(peer.Name)
}
