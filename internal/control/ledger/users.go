package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// mostRevoked bounds the list of revoked users, which goes to every node with each change of orders.
const mostRevoked = 4096

const restoreAction = "user restore"

// Revocations is the latest list of revoked users that this leader knows of. checked means that the ledger is current,
// so that no node is likely to have a later one.
func (od *orders) Revocations() (_ model.Revocations, checked bool) {
	return od.head.Merge(od.told), od.commits.Current()
}

// Blank reports whether the ledger began empty, and no store has yet told of another.
func (od *orders) Blank() bool { return od.commits.New && od.commits.Stale == "" }

// HearRevocations takes a node's copy of the list. A current ledger takes back the names that it has lost. It never lets
// a user in on a node's word.
func (od *orders) HearRevocations(list model.Revocations, now time.Time) {
	for _, user := range od.head.Lacks(list) {
		if od.unlisted == nil {
			od.unlisted = map[string]int64{}
		}
		od.unlisted[user] = max(od.unlisted[user], list.RevokedAt)
	}
	if od.now, od.told = now, od.told.Merge(list); !od.commits.Current() {
		return
	}
	behind := od.head.Behind(od.told)
	for _, user := range slices.Sorted(maps.Keys(od.unlisted)) {
		if od.hasLostRevocation(user, od.unlisted[user]) {
			od.head.Revoked, behind = append(slices.Clip(od.head.Revoked), user), true
			od.history.record("ledger", "user revoke", user)
		}
	}
	if clear(od.unlisted); behind {
		od.reviseRevoked()
	}
}

// hasLostRevocation tells why the ledger lacks a name that is on the list of a given time. Its own list may be the later
// one and still have lost the name, if it was changed after a recovery. So then only a recorded undo counts.
func (od *orders) hasLostRevocation(user string, listedAt int64) (lost bool) {
	if listedAt >= od.head.RevokedAt {
		return true
	}
	for _, change := range slices.Backward(od.history.entries) {
		if change.Action == restoreAction && change.Detail == user {
			return lost && change.Time.UnixMicro() < listedAt
		}
		lost = lost || change.Action == recoverAction
	}
	return lost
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
		od.history.record(who, restoreAction, request.User)
	case len(od.head.Revoked) >= mostRevoked:
		return nil, rpc.ErrConflict.With("%d users are revoked already; take those whose certificates have expired off the list", mostRevoked)
	default:
		od.head.Revoked = append(slices.Clip(od.head.Revoked), request.User)
		od.history.record(who, "user revoke", request.User)
	}
	od.reviseRevoked()
	return od.head.Revoked, nil
}
