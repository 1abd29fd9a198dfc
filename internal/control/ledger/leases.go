package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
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

const (
	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 3 * time.Second
	// maxSkips bounds the tasks that one request for a lease passes over.
	maxSkips = 256
)

// Trouble is the last failure of a task that has failed several times.
type Trouble struct {
	Time   time.Time
	Node   string
	Reason string
}

// leases gives tasks to farm nodes, and takes back those that fail or stall.
type leases struct {
	*txn
	commits  *commits
	runs     *runs
	members  *members
	answers  *answers
	history  *history
	tasks    *tasks
	segments *segments

	byNumber map[uint64]*lease
	trouble  Trouble
	stalls   map[string]stall     // by node
	refused  map[string]time.Time // when a task was last kept from a node, by menu
}

// Lease gives a farm node the most urgent task that it may do, or nil.
func (ls *leases) Lease(request api.LeaseRequest, now time.Time) *api.Task {
	node := request.Node
	ls.now = now
	if m := ls.members.byName[node]; m == nil || m.Node.Role != site.Farm || m.Standing != api.Present {
		return nil
	}
	var forOthers []*task
	defer func() {
		for _, t := range forOthers {
			ls.tasks.add(t)
		}
	}()
	for range maxSkips {
		q := ls.tasks.nextQueue(request.Suspects)
		if q == nil {
			break
		}
		t := q.take()
		out, inputs := ls.describeTask(t)
		switch {
		case out == nil:
		case ls.refuses(request, t, out.Moves):
			forOthers = append(forOthers, t)
		case t.seg != nil && t.seg.Avoid == node && !out.OneNode, t.stalledOn == node && now.Sub(t.stalledAt) < api.LeaseWait:
			forOthers = append(forOthers, t)
		case slices.ContainsFunc(inputs, (*seg).silent):
			ls.tasks.later.set(now.Add(repairPause), t)
		default:
			out.Lease = ls.next()
			ls.byNumber[out.Lease] = &lease{task: t, node: node, expires: now.Add(api.LeaseLife), gone: out.Gone, advanced: now}
			return out
		}
	}
	if len(forOthers) == maxSkips { // perhaps no node can take them, so they must not block the queue
		for _, t := range forOthers {
			ls.tasks.later.set(now.Add(maxBackoff), t)
		}
		forOthers = nil
	}
	return nil
}

// refuses reports whether a task needs a menu that the node cannot run.
func (ls *leases) refuses(request api.LeaseRequest, t *task, moves []api.Move) bool {
	at := slices.IndexFunc(t.menus, func(version string) bool {
		return slices.Contains(request.Refused, version) && !slices.ContainsFunc(moves, func(m api.Move) bool { return m.From == version })
	})
	if at >= 0 {
		ls.refused[t.menus[at]] = ls.now
	}
	return at >= 0
}

// describeTask returns a task as a node is to get it, or nil if it is void.
func (ls *leases) describeTask(t *task) (*api.Task, []*seg) {
	if s := t.seg; s != nil {
		if !ls.segments.toJudge(s) {
			return nil, nil
		}
		out := &api.Task{Kind: api.Judge, Inputs: []api.Source{s.source()}, Suspects: s.id.Kind != segment.Buffer, Crashes: s.Crashes, Moves: ls.runs.movesFor(s)}
		out.OneNode = len(s.Crashes) > 0 && len(ls.members.indexes(site.Farm, true)) == 1
		return out, []*seg{s}
	}
	r, number := ls.runs.get(t.block.run()), t.block.block()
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

// Renew extends a lease, unless its task has stopped advancing.
func (ls *leases) Renew(renewal api.Renewal, now time.Time) error {
	held := ls.byNumber[renewal.Lease]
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
	delete(ls.byNumber, renewal.Lease)
	ls.stalls[held.node] = stall{now, renewal.Step}
	held.stalls, held.stalledOn, held.stalledAt = held.stalls+1, held.node, now
	ls.tasks.add(held.task)
	return api.ErrLeaseLost
}

func (ls *leases) expire() {
	ls.tasks.later.fire(ls.now, ls.tasks.add)
	for number, held := range ls.byNumber {
		if ls.now.After(held.expires) {
			delete(ls.byNumber, number)
			ls.tasks.add(held.task)
		}
	}
	maps.DeleteFunc(ls.stalls, func(_ string, s stall) bool { return ls.now.Sub(s.at) > troubleMemory })
	maps.DeleteFunc(ls.refused, func(_ string, at time.Time) bool { return ls.now.Sub(at) > troubleMemory })
}

// end is for a lease whose task is done.
func (ls *leases) end(lease uint64) { delete(ls.byNumber, lease) }

// Fail takes a task back. It does nothing if the lease has ended already.
func (ls *leases) Fail(failure api.Failure, now time.Time) {
	ls.now = now
	held := ls.byNumber[failure.Lease]
	if held == nil {
		return
	}
	delete(ls.byNumber, failure.Lease)
	if failure.Menu != "" && !slices.Contains(held.menus, failure.Menu) {
		held.menus, ls.refused[failure.Menu] = append(held.menus, failure.Menu), now
		ls.tasks.add(held.task)
		return
	}
	if held.seg != nil && ls.noteCrashes(held.seg, failure.Crashes, held.node) {
		ls.tasks.add(held.task)
		return
	}
	ls.tasks.later.set(now.Add(min(firstBackoff<<min(held.failures, 8), maxBackoff)), held.task)
	if held.failures++; held.failures >= 3 {
		ls.trouble = Trouble{now, held.node, failure.Reason[:min(len(failure.Reason), 500)]}
	}
}

// noteCrashes records the events that crashed on a node, and reports whether any is news.
func (ls *leases) noteCrashes(s *seg, events []api.EventRef, node string) (news bool) {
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
	ls.segments.save(s)
	return news
}

// describe adds to a backlog what has lately gone wrong with leases.
func (ls *leases) describe(b *api.Backlog) {
	b.Suspects, b.RefusedMenus = ls.tasks.suspects.Len(), slices.Sorted(maps.Keys(ls.refused))
	for node, s := range ls.stalls {
		if b.Stalled == nil {
			b.Stalled = map[string]api.Step{}
		}
		b.Stalled[node] = s.step
	}
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (ls *leases) Trouble() Trouble { return ls.trouble }
