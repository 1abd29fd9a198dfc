package bulletin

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
func (od *Orders) Revocations() (_ model.Revocations, checked bool) {
	return od.Head.Merge(od.told), od.Commits.Current()
}

// Blank reports whether the ledger began empty, and no store has yet told of another.
func (od *Orders) Blank() bool { return od.Commits.New && od.Commits.Stale == "" }

// HearRevocations takes a node's copy of the list. A current ledger takes back the names that it has lost. It never lets
// a user in on a node's word.
func (od *Orders) HearRevocations(list model.Revocations, now time.Time) {
	for _, user := range od.Head.Lacks(list) {
		if od.unlisted == nil {
			od.unlisted = map[string]int64{}
		}
		od.unlisted[user] = max(od.unlisted[user], list.RevokedAt)
	}
	if od.Now, od.told = now, od.told.Merge(list); !od.Commits.Current() {
		return
	}
	behind := od.Head.Behind(od.told)
	for _, user := range slices.Sorted(maps.Keys(od.unlisted)) {
		if od.hasLostRevocation(user, od.unlisted[user]) {
			od.Head.Revoked, behind = append(slices.Clip(od.Head.Revoked), user), true
			od.history.Record("ledger", "user revoke", user)
		}
	}
	if clear(od.unlisted); behind {
		od.reviseRevoked()
	}
}

// hasLostRevocation tells why the ledger lacks a name that is on the list of a given time. Its own list may be the later
// one and still have lost the name, if it was changed after a recovery. So then only a recorded undo counts.
func (od *Orders) hasLostRevocation(user string, listedAt int64) (lost bool) {
	if listedAt >= od.Head.RevokedAt {
		return true
	}
	for _, change := range slices.Backward(od.history.Entries) {
		if change.Action == restoreAction && change.Detail == user {
			return lost && change.Time.UnixMicro() < listedAt
		}
		lost = lost || change.Action == RecoverAction
	}
	return lost
}

func (od *Orders) reviseRevoked() {
	od.Head.RevokedAt = max(od.Head.RevokedAt+1, od.told.RevokedAt+1, od.Now.UnixMicro())
	od.SaveHead()
	od.Revise()
}

// Revoke shuts a user out or lets one back in, and returns all who are shut out.
func (od *Orders) Revoke(who string, request userapi.Revocation, now time.Time) ([]string, error) {
	od.Now = now
	if err := od.answers.BeginChange(); err != nil {
		return nil, err
	}
	switch od.HearRevocations(od.told, now); {
	case request.Revoked == slices.Contains(od.Head.Revoked, request.User):
		return od.Head.Revoked, nil
	case !request.Revoked:
		od.Head.Revoked = slices.DeleteFunc(slices.Clone(od.Head.Revoked), func(user string) bool { return user == request.User })
		od.history.Record(who, restoreAction, request.User)
	case len(od.Head.Revoked) >= mostRevoked:
		return nil, rpc.ErrConflict.With("%d users are revoked already; take those whose certificates have expired off the list", mostRevoked)
	default:
		od.Head.Revoked = append(slices.Clip(od.Head.Revoked), request.User)
		od.history.Record(who, "user revoke", request.User)
	}
	od.reviseRevoked()
	return od.Head.Revoked, nil
}
