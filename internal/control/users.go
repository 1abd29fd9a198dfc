package control

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
)

func (l *leader) revoke(c caller, request api.Revocation) ([]string, error) {
	if err := credentials.CheckUserName(request.User); err != nil {
		return nil, api.ErrInvalid.With("%v", err)
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) ([]string, error) { return lg.Revoke(c.who, request, now) })
}

func (l *leader) revoked(peer credentials.Identity) bool {
	if peer.Role == credentials.Node {
		return false
	}
	l.mu.Lock()
	revoked, stale := l.term.Ledger.Revoked(peer.Name), l.term.Ledger.Stale() != ""
	l.mu.Unlock()
	return revoked || stale && l.roster.anyRevokes(peer.Name)
}

// anyRevokes reports whether some node has a user on its list of the revoked.
func (r *roster) anyRevokes(user string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.nodes {
		if p.last.Heartbeat != nil && slices.Contains(p.last.Revoked, user) {
			return true
		}
	}
	return false
}
