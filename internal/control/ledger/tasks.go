package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

const (
	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 3 * time.Second
	// maxSkips bounds the tasks that one request for a lease passes over.
	maxSkips = 256
)

// task is a segment to judge, or else a block to archive.
type task struct {
	seg      *seg
	block    blockKey
	failures int
	menus    []string // that it needs and some node has refused
	// How often it has stopped advancing, and where and when last.
	stalls    int
	stalledOn string
	stalledAt time.Time
}

type tasks struct {
	judges, suspects, archives queue[*task] // oldest first
	later                      timers[*task]
	leases                     map[uint64]*lease
	trouble                    Trouble
	stalls                     map[string]stall     // by node
	refused                    map[string]time.Time // when a task was last kept from a node, by menu
}

// Trouble is the last failure of a task that has failed several times.
type Trouble struct {
	Time   time.Time
	Node   string
	Reason string
}

func newTasks() tasks {
	bySegment := queue[*task]{before: func(a, b *task) bool { return a.seg.Order < b.seg.Order }}
	return tasks{
		judges: bySegment, suspects: bySegment,
		archives: queue[*task]{before: func(a, b *task) bool { return a.block.compare(b.block) < 0 }},
		later:    newTimers[*task](),
		leases:   map[uint64]*lease{}, stalls: map[string]stall{}, refused: map[string]time.Time{},
	}
}

func (q *tasks) add(t *task) {
	switch {
	case t.seg == nil:
		q.archives.add(t)
	case t.seg.id.Kind == segment.Buffer:
		q.judges.add(t)
	default:
		q.suspects.add(t)
	}
}

func (l *Ledger) considerArchive(r *run, number uint64) {
	if w := r.open[number]; w != nil && w.hasTask {
		return
	}
	if _, ok := r.archivable(number); ok {
		r.work(number).hasTask = true
		l.tasks.add(&task{block: keyOf(r.Number, number)})
	}
}

// nextQueue is the queue to serve, or nil. Archiving goes first: it is what
// completes blocks, and there is little of it.
func (l *Ledger) nextQueue(suspects bool) *queue[*task] {
	switch {
	case !l.mirror.established():
	case suspects && l.tasks.suspects.Len() > 0 && !l.head.Held:
		return &l.tasks.suspects
	case suspects:
	case l.tasks.archives.Len() > 0:
		return &l.tasks.archives
	case l.tasks.judges.Len() > 0 && !l.head.Held:
		return &l.tasks.judges
	}
	return nil
}

// HasTasks reports whether Lease may have something other than suspects for some node.
func (l *Ledger) HasTasks() bool { return l.nextQueue(false) != nil }

// Lease gives a farm node the most urgent task that it may do, or nil.
func (l *Ledger) Lease(request api.LeaseRequest, now time.Time) *api.Task {
	node := request.Node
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
		q := l.nextQueue(request.Suspects)
		if q == nil {
			break
		}
		t := q.take()
		out, inputs := l.describeTask(t)
		switch {
		case out == nil:
		case l.refuses(request, t, out.Moves):
			forOthers = append(forOthers, t)
		case t.seg != nil && t.seg.Avoid == node && !out.OneNode, t.stalledOn == node && now.Sub(t.stalledAt) < api.LeaseWait:
			forOthers = append(forOthers, t)
		case slices.ContainsFunc(inputs, (*seg).silent):
			l.tasks.later.set(now.Add(repairPause), t)
		default:
			out.Lease = l.next()
			l.tasks.leases[out.Lease] = &lease{task: t, node: node, expires: now.Add(api.LeaseLife), gone: out.Gone, advanced: now}
			return out
		}
	}
	if len(forOthers) == maxSkips { // they may be for no node at all, and must not hide those behind them
		for _, t := range forOthers {
			l.tasks.later.set(now.Add(maxBackoff), t)
		}
		forOthers = nil
	}
	return nil
}

// refuses reports whether a task needs a menu that the node cannot run.
func (l *Ledger) refuses(request api.LeaseRequest, t *task, moves []api.Move) bool {
	at := slices.IndexFunc(t.menus, func(version string) bool {
		return slices.Contains(request.Refused, version) && !slices.ContainsFunc(moves, func(m api.Move) bool { return m.From == version })
	})
	if at >= 0 {
		l.tasks.refused[t.menus[at]] = l.now
	}
	return at >= 0
}

// toJudge reports whether a task on the segment still has work to do.
func (l *Ledger) toJudge(s *seg) bool { return s.awaitsJudging() && l.segments[s.id] == s }

// silent reports whether no store with a copy answers.
func (s *seg) silent() bool {
	return !slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.live })
}

// describeTask returns a task as a node is to get it, or nil if it is void.
func (l *Ledger) describeTask(t *task) (*api.Task, []*seg) {
	if s := t.seg; s != nil {
		if !l.toJudge(s) {
			return nil, nil
		}
		out := &api.Task{Kind: api.Judge, Inputs: []api.Source{s.source()}, Suspects: s.id.Kind != segment.Buffer, Crashes: s.Crashes, Moves: l.movesFor(s)}
		out.OneNode = len(s.Crashes) > 0 && len(l.indexes(site.Farm, true)) == 1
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
	inputs, out.Inputs = r.open[number].sources(t.block, func(s *seg) bool { return len(s.IDs) > 0 })
	return out, inputs
}
