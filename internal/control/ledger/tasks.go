package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

const (
	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 3 * time.Second
	// maxSkips bounds the tasks that one request for a lease passes over.
	maxSkips = 256
)

// task is a buffer segment to judge, or else a block to archive.
type task struct {
	seg      *seg
	block    blockKey
	failures int
}

type lease struct {
	*task
	node    string
	expires time.Time
	gone    ids.Set // as the archive task was told
}

type tasks struct {
	judges, archives queue[*task] // oldest first
	later            timers[*task]
	leases           map[uint64]*lease
	trouble          Trouble
}

// Trouble is the last failure of a task that has failed several times.
type Trouble struct {
	Time   time.Time
	Node   string
	Reason string
}

func newTasks() tasks {
	return tasks{
		judges:   queue[*task]{before: func(a, b *task) bool { return a.seg.Order < b.seg.Order }},
		archives: queue[*task]{before: func(a, b *task) bool { return a.block.compare(b.block) < 0 }},
		later:    newTimers[*task](),
		leases:   map[uint64]*lease{},
	}
}

func (q *tasks) add(t *task) {
	if t.seg != nil {
		q.judges.add(t)
	} else {
		q.archives.add(t)
	}
}

func (l *Ledger) considerArchive(r *run, number uint64) {
	if w := r.open[number]; w != nil && !w.hasTask {
		if _, ok := r.archivable(number); ok {
			w.hasTask = true
			l.tasks.add(&task{block: keyOf(r.Number, number)})
		}
	}
}

// nextQueue is the queue to serve, or nil. Archiving goes first: it is what
// completes blocks, and there is little of it.
func (l *Ledger) nextQueue() *queue[*task] {
	switch {
	case !l.mirror.established():
	case l.tasks.archives.Len() > 0:
		return &l.tasks.archives
	case l.tasks.judges.Len() > 0 && !l.head.Held:
		return &l.tasks.judges
	}
	return nil
}

// HasTasks reports whether Lease may have something for some node.
func (l *Ledger) HasTasks() bool { return l.nextQueue() != nil }

// Lease gives a farm node the most urgent task that it may do, or nil.
func (l *Ledger) Lease(node string, now time.Time) *api.Task {
	l.now = now
	if m := l.members[node]; m == nil || m.Node.Role != site.Farm || m.Standing != api.Present {
		return nil
	}
	var forOthers []*task
	defer func() {
		for _, t := range forOthers {
			l.tasks.add(t)
		}
	}()
	for range maxSkips {
		q := l.nextQueue()
		if q == nil {
			break
		}
		t := q.take()
		out, inputs := l.describeTask(t)
		switch {
		case out == nil:
		case t.seg != nil && t.seg.Avoid == node && !out.OneNode:
			forOthers = append(forOthers, t)
		case slices.ContainsFunc(inputs, (*seg).silent):
			l.tasks.later.set(now.Add(repairPause), t)
		default:
			out.Lease = l.next()
			l.tasks.leases[out.Lease] = &lease{task: t, node: node, expires: now.Add(api.LeaseLife), gone: out.Gone}
			return out
		}
	}
	return nil
}

// silent reports whether no store with a copy answers.
func (s *seg) silent() bool {
	return !slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.live })
}

// describeTask returns a task as a node is to get it, or nil if it is void.
func (l *Ledger) describeTask(t *task) (*api.Task, []*seg) {
	if s := t.seg; s != nil {
		if s.Gone {
			return nil, nil
		}
		out := &api.Task{Kind: api.Judge, Inputs: []api.Source{s.source()}, Strikes: s.Strikes}
		out.OneNode = len(s.Strikes) > 0 && len(l.indexes(site.Farm, true)) == 1
		return out, []*seg{s}
	}
	r, number := l.run(t.block.run()), t.block.block()
	gone, ok := r.archivable(number)
	if !ok {
		r.open[number].hasTask = false
		return nil, nil
	}
	out := &api.Task{Kind: api.Archive, Run: r.Number, Block: number, Cut: r.block(number).BlockCut, Gone: gone}
	var inputs []*seg
	for _, s := range r.open[number].segments {
		if len(s.IDs) > 0 && !s.Gone {
			inputs, out.Inputs = append(inputs, s), append(out.Inputs, s.source())
		}
	}
	return out, inputs
}

// Renew extends a lease.
func (l *Ledger) Renew(number uint64, now time.Time) error {
	held := l.tasks.leases[number]
	if held == nil {
		return api.ErrLeaseLost
	}
	held.expires = now.Add(api.LeaseLife)
	return nil
}

func (l *Ledger) expireLeases() {
	l.tasks.later.fire(l.now, l.tasks.add)
	for number, held := range l.tasks.leases {
		if l.now.After(held.expires) {
			delete(l.tasks.leases, number)
			l.tasks.add(held.task)
		}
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
	if held.seg != nil && l.strike(held.seg, failure.Strikes, held.node) {
		l.tasks.add(held.task)
		return
	}
	l.tasks.later.set(now.Add(min(firstBackoff<<min(held.failures, 8), maxBackoff)), held.task)
	if held.failures++; held.failures >= 3 {
		l.tasks.trouble = Trouble{now, held.node, failure.Reason[:min(len(failure.Reason), 500)]}
	}
}

// strike records the events that struck on a node, and reports whether any is news.
func (l *Ledger) strike(s *seg, events []api.EventRef, node string) (news bool) {
	if len(events) == 0 {
		return false
	}
	strikes := slices.Clone(s.Strikes) // tasks already given out share the old list
	places := make(map[api.EventRef]int, len(strikes))
	for i, strike := range strikes {
		places[strike.EventRef] = i
	}
	for _, event := range events {
		at, ok := places[event]
		if !ok {
			at, places[event] = len(strikes), len(strikes)
			strikes = append(strikes, api.Strike{EventRef: event})
		}
		if !slices.Contains(strikes[at].Nodes, node) {
			strikes[at].Nodes, news = append(slices.Clip(strikes[at].Nodes), node), true
		}
	}
	s.Strikes, s.Avoid = strikes, node
	l.saveSegment(s)
	return news
}
