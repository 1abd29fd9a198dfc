package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// mostRevoked bounds the list of revoked users, which goes to every node with each change of orders.
const mostRevoked = 4096

// Revocations is the latest list of revoked users that this leader knows of. checked means that the ledger is current,
// so that no node is likely to have a later one.
func (od *orders) Revocations() (_ model.Revocations, checked bool) {
	return od.head.Merge(od.told), od.commits.Current()
}

// HearRevocations takes a node's copy of the list. A current ledger that lacks some of its names has lost them with a
// recovery, and takes them back. It never lets a user in on a node's word.
func (od *orders) HearRevocations(list model.Revocations, now time.Time) {
	if od.now, od.told = now, od.told.Merge(list); !od.commits.Current() || !od.head.Behind(od.told) {
		return
	}
	for _, user := range od.head.Lacks(od.told) {
		od.head.Revoked = append(slices.Clip(od.head.Revoked), user)
		od.history.record("ledger", "user revoke", user)
	}
	od.reviseRevoked()
}

func (od *orders) reviseRevoked() {
	od.head.RevokedAt = max(od.head.RevokedAt+1, od.told.RevokedAt+1, od.now.UnixMicro())
	od.saveHead()
	od.revise()
}

// Revoke shuts a user out or lets one back in, and returns all who are shut out.
func (od *orders) Revoke(who string, request userapi.Revocation, now time.Time) ([]string, error) {
	od.now = now
	if err := od.answers.beginChange(); err != nil {
		return nil, err
	}
	switch od.HearRevocations(od.told, now); {
	case request.Revoked == slices.Contains(od.head.Revoked, request.User):
		return od.head.Revoked, nil
	case !request.Revoked:
		od.head.Revoked = slices.DeleteFunc(slices.Clone(od.head.Revoked), func(user string) bool { return user == request.User })
		od.history.record(who, "user restore", request.User)
	case len(od.head.Revoked) >= mostRevoked:
		return nil, rpc.ErrConflict.With("%d users are revoked already; take those whose certificates have expired off the list", mostRevoked)
	default:
		od.head.Revoked = append(slices.Clip(od.head.Revoked), request.User)
		od.history.record(who, "user revoke", request.User)
	}
	od.reviseRevoked()
	return od.head.Revoked, nil
}
