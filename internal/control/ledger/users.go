package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// mostRevoked bounds the list of revoked users, which goes to every node with each change of orders.
const mostRevoked = 4096

// Revoked reports whether a user is shut out.
func (od *orders) Revoked(user string) bool { return slices.Contains(od.head.Revoked, user) }

// Revoke shuts a user out or lets one back in, and returns all who are shut out.
func (od *orders) Revoke(who string, request api.Revocation, now time.Time) ([]string, error) {
	od.now = now
	if err := od.answers.beginChange(); err != nil {
		return nil, err
	}
	switch {
	case request.Revoked == od.Revoked(request.User):
		return od.head.Revoked, nil
	case !request.Revoked:
		od.head.Revoked = slices.DeleteFunc(slices.Clone(od.head.Revoked), func(user string) bool { return user == request.User })
		od.history.record(who, "user restore", request.User)
	case len(od.head.Revoked) >= mostRevoked:
		return nil, api.ErrConflict.With("%d users are revoked already; take those whose certificates have expired off the list", mostRevoked)
	default:
		od.head.Revoked = append(slices.Clip(od.head.Revoked), request.User)
		od.history.record(who, "user revoke", request.User)
	}
	od.saveHead()
	od.revise()
	return od.head.Revoked, nil
}
