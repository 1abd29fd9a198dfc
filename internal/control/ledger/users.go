package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// mostRevoked bounds the list, which goes to every node with each change of orders.
const mostRevoked = 4096

// Revoked reports whether a user is shut out.
func (l *Ledger) Revoked(user string) bool { return slices.Contains(l.head.Revoked, user) }

// Revoke shuts a user out or lets one back in, and returns all who are shut out.
func (l *Ledger) Revoke(who string, request api.Revocation, now time.Time) ([]string, error) {
	l.now = now
	switch {
	case request.Revoked == l.Revoked(request.User):
		return l.head.Revoked, nil
	case !request.Revoked:
		l.head.Revoked = slices.DeleteFunc(slices.Clone(l.head.Revoked), func(user string) bool { return user == request.User })
		l.record(who, "user restore", request.User)
	case len(l.head.Revoked) >= mostRevoked:
		return nil, api.ErrConflict.With("%d users are revoked already; take those whose certificates have expired off the list", mostRevoked)
	default:
		l.head.Revoked = append(slices.Clip(l.head.Revoked), request.User)
		l.record(who, "user revoke", request.User)
	}
	l.saveHead()
	l.reviseOrders()
	return l.head.Revoked, nil
}
