package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// troubleMemory is how long a stall or a refusal stays in the status.
const troubleMemory = 8 * time.Second

type lease struct {
	*task
	node     string
	expires  time.Time
	gone     ids.Set // as the archive task was told
	progress uint64
	advanced time.Time // when progress last changed
}

type stall struct {
	at   time.Time
	step api.Step
}

// Renew extends a lease, unless its task has stopped advancing.
func (l *Ledger) Renew(renewal api.Renewal, now time.Time) error {
	held := l.tasks.leases[renewal.Lease]
	if held == nil {
		return api.ErrLeaseLost
	}
	if renewal.Progress != held.progress {
		held.progress, held.advanced = renewal.Progress, now
	}
	if now.Sub(held.advanced) <= api.StallLimit<<min(held.stalls, 6) {
		held.expires = now.Add(api.LeaseLife)
		return nil
	}
	delete(l.tasks.leases, renewal.Lease)
	l.tasks.stalls[held.node] = stall{now, renewal.Step}
	held.stalls, held.stalledOn, held.stalledAt = held.stalls+1, held.node, now
	l.tasks.add(held.task)
	return api.ErrLeaseLost
}

func (l *Ledger) expireLeases() {
	l.tasks.later.fire(l.now, l.tasks.add)
	for number, held := range l.tasks.leases {
		if l.now.After(held.expires) {
			delete(l.tasks.leases, number)
			l.tasks.add(held.task)
		}
	}
	maps.DeleteFunc(l.tasks.stalls, func(_ string, s stall) bool { return l.now.Sub(s.at) > troubleMemory })
	maps.DeleteFunc(l.tasks.refused, func(_ string, at time.Time) bool { return l.now.Sub(at) > troubleMemory })
}

// describeLeases adds to a backlog what has lately gone wrong with leases.
func (l *Ledger) describeLeases(b *api.Backlog) {
	b.Suspects, b.RefusedMenus = l.tasks.suspects.Len(), slices.Sorted(maps.Keys(l.tasks.refused))
	for node, s := range l.tasks.stalls {
		if b.Stalled == nil {
			b.Stalled = map[string]api.Step{}
		}
		b.Stalled[node] = s.step
	}
}

// Fail takes a task back. It does nothing if the lease has ended already.
func (l *Ledger) Fail(failure api.Failure, now time.Time) {
	l.now = now
	held := l.tasks.leases[failure.Lease]
	if held == nil {
		return
	}
	delete(l.tasks.leases, failure.Lease)
	if failure.Menu != "" && !slices.Contains(held.menus, failure.Menu) {
		held.menus, l.tasks.refused[failure.Menu] = append(held.menus, failure.Menu), now
		l.tasks.add(held.task)
		return
	}
	if held.seg != nil && l.noteCrashes(held.seg, failure.Crashes, held.node) {
		l.tasks.add(held.task)
		return
	}
	l.tasks.later.set(now.Add(min(firstBackoff<<min(held.failures, 8), maxBackoff)), held.task)
	if held.failures++; held.failures >= 3 {
		l.tasks.trouble = Trouble{now, held.node, failure.Reason[:min(len(failure.Reason), 500)]}
	}
}

// noteCrashes records the events that crashed on a node, and reports whether any is news.
func (l *Ledger) noteCrashes(s *seg, events []api.EventRef, node string) (news bool) {
	if len(events) == 0 {
		return false
	}
	crashes := slices.Clone(s.Crashes) // tasks already given out share the old list
	places := make(map[api.EventRef]int, len(crashes))
	for i, crash := range crashes {
		places[crash.EventRef] = i
	}
	for _, event := range events {
		at, ok := places[event]
		if !ok {
			at, places[event] = len(crashes), len(crashes)
			crashes = append(crashes, api.Crash{EventRef: event})
		}
		if !slices.Contains(crashes[at].Nodes, node) {
			crashes[at].Nodes, news = append(slices.Clip(crashes[at].Nodes), node), true
		}
	}
	s.Crashes, s.Avoid = crashes, node
	l.saveSegment(s)
	return news
}
