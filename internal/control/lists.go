package control

// A store that is cut off cannot be told of a revocation, and serves users until its trust in its list runs out. So a
// revocation is confirmed only once every store has the new list, or has stopped serving by an old one.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// lists follows which list of revoked users each store serves by. Lists are known by their RevokedAt.
type lists struct {
	mu     sync.Mutex
	stores map[string]heeded // by address, since a store that control refuses serves users too
	newest int64
	since  time.Time // from when no store can have been given an older one
}

// heeded is a store's last word on its list.
type heeded struct {
	name string
	list int64
	at   time.Time
}

func (ls *lists) hear(beat *nodeapi.Heartbeat, now time.Time) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.stores == nil {
		ls.stores = map[string]heeded{}
	}
	ls.stores[beat.Node.DataAddr()] = heeded{beat.Node.Name(), beat.Heeds, now}
}

// behind names the stores that may still serve users by another list. A member that this leader has not heard may have
// got one from the last leader, until this one began.
func (ls *lists) behind(list int64, members []ledger.Member, began, now time.Time) (names []string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.newest != list || ls.since.IsZero() {
		ls.newest, ls.since = list, now
	}
	stores := map[string]heeded{}
	for _, m := range members {
		if m.Node.Role == site.Store {
			stores[m.Node.DataAddr()] = heeded{name: m.Node.Name(), at: began}
		}
	}
	maps.Copy(stores, ls.stores)
	for _, st := range stores {
		if st.list != list && max(now.Sub(st.at), now.Sub(ls.since)) <= model.TrustListFor {
			names = append(names, st.name)
		}
	}
	slices.Sort(names)
	return names
}

// shutOut is revoke, and then waits for the stores.
func (l *leader) shutOut(c caller, request userapi.Revocation) ([]string, error) {
	const poll = 20 * time.Millisecond
	all, err := l.revoke(c, request)
	for giveUp := time.Now().Add(userapi.RevokeWait); err == nil && request.Revoked; {
		var names []string
		l.apply(func(lg *ledger.Ledger, now time.Time) {
			list, _ := lg.Revocations()
			names = l.lists.behind(list.RevokedAt, lg.Members(), l.roster.Began, now)
		})
		if len(names) == 0 {
			break
		} else if time.Now().After(giveUp) || !pace.Sleep(c.ctx, poll) {
			err = rpc.ErrNotReady.With("%s is revoked, but %s may serve that user for up to %v more; repeat this to wait", request.User, view.SomeOf(names), model.TrustListFor)
		}
	}
	return all, err
}
