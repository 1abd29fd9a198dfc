package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// troubleMemory is how long a stall or a refusal stays in the status.
const troubleMemory = 8 * time.Second

type lease struct {
	*task
	number   uint64
	node     string
	expires  time.Time
	gone     ids.Set              // the IDs that an archive task was told have no verdict
	partial  bool                 // the task may leave events undecided, besides new suspects
	terms    []nodeapi.BlockTerms // for each of its segment's undecided blocks, unless no gate was in use
	gates    *gates               // that made the terms
	step     model.Step
	progress uint64
	advanced time.Time // when progress last changed

	began, due time.Time   // due is when it is estimated to end
	paced      bool        // due comes from this lease's pace, and no longer from its node's speed
	milestones []milestone // those within paceWindow, and the last one before it
}

type stall struct {
	at   time.Time
	step model.Step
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
	fills    *fills
	members  *members
	answers  *answers
	history  *history
	gates    *gates
	tasks    *tasks
	segments *segments

	byNumber  map[uint64]*lease
	speeds    [jobs]map[string]speed // by node
	lagging   []*lease
	starved   bool    // the last request for an ordinary task got none
	justFreed float64 // bytes of buffer segments that were judged a moment ago (pressure.go)
	trouble   Trouble
	stalls    map[string]stall     // by node
	refused   map[string]time.Time // when a task was last kept from a node, by menu

	witnesses witnesses
}

// Lease gives a farm node the most urgent task that it may do, or nil.
func (ls *leases) Lease(request nodeapi.LeaseRequest, now time.Time) *nodeapi.Task {
	node := request.Node
	ls.now = now
	if m := ls.members.byName[node]; m == nil || m.Node.Role != site.Farm || !ls.members.getsWork(m) {
		return nil
	}
	ls.witnesses.hear(node, request.Refused, now)
	if out := ls.hedge(request); out != nil {
		return out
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
		case out == nil && t.comparison != nil:
			t.comparison.StartAgain()
		case out == nil && t.seg == nil:
			ls.fills.get(t.block.fill()).open[t.block.block()].hasTask = false
		case out == nil:
		case !ls.gates.admits(t):
			ls.tasks.add(t)
		case ls.isForOthers(request, t, out):
			forOthers = append(forOthers, t)
		case slices.ContainsFunc(inputs, (*seg).silent):
			ls.tasks.later.set(now.Add(repairPause), t)
		default:
			return ls.grant(t, out, node)
		}
	}
	if len(forOthers) == maxSkips { // perhaps no node can take them, so they must not block the queue
		for _, t := range forOthers {
			ls.tasks.later.set(now.Add(maxBackoff), t)
		}
		forOthers = nil
	}
	ls.starved = ls.starved || !request.Suspects
	return nil
}

func (ls *leases) grant(t *task, out *nodeapi.Task, node string) *nodeapi.Task {
	out.Lease, t.bytes = ls.next(), fixedBytes
	for _, input := range out.Inputs {
		t.bytes += input.Segment.Bytes
	}
	ls.starved, out.Terms = ls.starved && t.job() != judgeJob, ls.gates.terms(t)
	split := slices.ContainsFunc(out.Terms, func(terms nodeapi.BlockTerms) bool { return terms.Leave })
	held := &lease{
		task: t, number: out.Lease, node: node, expires: ls.now.Add(nodeapi.LeaseLife), gone: out.Gone, advanced: ls.now,
		partial: out.Partial || split, terms: out.Terms, gates: ls.gates,
		began: ls.now, due: ls.now.Add(ls.speedOf(node, t.job()).timeFor(t.bytes)), milestones: []milestone{{at: ls.now}},
	}
	ls.byNumber[out.Lease], t.holders = held, append(t.holders, held)
	if t.seg != nil && t.seg.Kept != nil {
		t.leased = append(t.leased, out.Lease)
	}
	return out
}

// release removes an ended lease from its task, and reports whether the task now has no holder.
func (t *task) release(held *lease) bool {
	t.holders = slices.DeleteFunc(t.holders, func(other *lease) bool { return other == held })
	return len(t.holders) == 0
}

// takeBack queues the task of a lease that has ended, unless another lease has it too.
func (ls *leases) takeBack(held *lease) {
	if held.release(held) {
		ls.tasks.add(held.task)
	}
}

// isForOthers reports whether a task must go to another node than the one that asks.
func (ls *leases) isForOthers(request nodeapi.LeaseRequest, t *task, out *nodeapi.Task) bool {
	return ls.refuses(request, t, out) || t.seg != nil && t.seg.Avoid == request.Node && !out.OneNode ||
		out.OneNode && ls.witnesses.useless(request.Node, ls.now) ||
		t.stalledOn == request.Node && ls.now.Sub(t.stalledAt) < nodeapi.LeaseWait
}

// refuses reports whether a task needs a menu that the node cannot run. If no node can run all of the task's menus, one
// that can run some does its part, and out is marked so.
func (ls *leases) refuses(request nodeapi.LeaseRequest, t *task, out *nodeapi.Task) bool {
	at := firstRefused(t.menus, request.Refused, out.Moves)
	if at < 0 {
		return false
	}
	ls.refused[t.menus[at]] = ls.now
	if !ls.stillNeeds(t, t.menus[at]) {
		t.menus = slices.Delete(slices.Clone(t.menus), at, at+1)
		return true // its gate may have shut
	}
	runnable := slices.DeleteFunc(slices.Clone(t.menus), func(menu string) bool { return slices.Contains(request.Refused, menu) })
	if out.Partial = len(runnable) > 0 && len(ls.listWitnesses(t.menus, out.Moves)) == 0; out.Partial {
		out.OneNode = len(out.Crashes) > 0 && ls.oneWitness(runnable, out.Moves)
	}
	return !out.Partial
}

// describeTask returns the message that gives a task to a node, and the task's input segments. It returns nil if the
// task is no longer needed.
func (ls *leases) describeTask(t *task) (*nodeapi.Task, []*seg) {
	if t.comparison != nil {
		return t.comparison.Describe(), nil
	}
	if s := t.seg; s != nil {
		if !ls.segments.toJudge(s) {
			return nil, nil
		}
		out := &nodeapi.Task{Kind: nodeapi.Judge, Inputs: []model.Source{s.source()}, Suspects: s.id.Kind != segment.Buffer, Crashes: s.Crashes, Moves: ls.fills.movesFor(s)}
		out.Kept = s.Kept != nil
		out.OneNode = len(s.Crashes) > 0 && ls.oneWitness(t.menus, out.Moves)
		return out, []*seg{s}
	}
	f, number := ls.fills.get(t.block.fill()), t.block.block()
	gone, ok := f.archivable(number)
	if !ok {
		return nil, nil
	}
	out := &nodeapi.Task{Kind: nodeapi.Archive, Fill: f.Number, Block: number, Cut: f.block(number).BlockCut, Gone: gone}
	var inputs []*seg
	inputs, out.Inputs = f.open[number].sources(t.block, func(s *seg) bool { return len(s.IDs) > 0 })
	return out, inputs
}

// Renew extends a lease, unless its task has stopped advancing.
func (ls *leases) Renew(renewal nodeapi.Renewal, now time.Time) error {
	ls.now = now
	held := ls.byNumber[renewal.Lease]
	if held == nil {
		return rpc.ErrLeaseLost
	}
	ls.witnesses.hear(held.node, ls.witnesses.last[held.node].refused, now)
	if renewal.Progress != held.progress {
		held.progress, held.advanced = renewal.Progress, now
	}
	if held.step = renewal.Step; now.Sub(held.advanced) <= nodeapi.StallLimit<<min(held.stalls, 6) {
		held.expires = now.Add(nodeapi.LeaseLife)
		held.estimate(renewal, now)
		return nil
	}
	delete(ls.byNumber, renewal.Lease)
	ls.stalls[held.node] = stall{now, renewal.Step}
	ls.witnesses.noteTask(held.node, true, now)
	held.stalls, held.stalledOn, held.stalledAt = held.stalls+1, held.node, now
	ls.measure(held, false)
	ls.takeBack(held)
	return rpc.ErrLeaseLost
}

func (ls *leases) expire() {
	ls.tasks.later.fire(ls.now, ls.tasks.add)
	for number, held := range ls.byNumber {
		if ls.now.After(held.expires) {
			delete(ls.byNumber, number)
			ls.measure(held, false)
			ls.takeBack(held)
		}
	}
	ls.findLagging()
	ls.gates.retryUnusable()
	maps.DeleteFunc(ls.stalls, func(_ string, s stall) bool { return ls.now.Sub(s.at) > troubleMemory })
	maps.DeleteFunc(ls.refused, func(_ string, at time.Time) bool { return ls.now.Sub(at) > troubleMemory })
}

// end closes the lease that has finished its task, and all other leases on that task.
func (ls *leases) end(winner *lease) {
	delete(ls.byNumber, winner.number)
	if winner.job() == judgeJob {
		ls.justFreed += float64(winner.seg.id.Bytes)
	}
	ls.witnesses.noteTask(winner.node, false, ls.now)
	for _, held := range winner.holders {
		delete(ls.byNumber, held.number)
		if ls.measure(held, held == winner); held != winner && ls.now.Sub(held.advanced) >= paceWindow {
			ls.stalls[held.node] = stall{ls.now, held.step}
		}
	}
}

// Fail takes a task back. It does nothing if the lease has ended already.
func (ls *leases) Fail(failure nodeapi.Failure, now time.Time) {
	ls.now = now
	held := ls.byNumber[failure.Lease]
	if held == nil {
		return
	}
	delete(ls.byNumber, failure.Lease)
	if failure.Unforeseen != "" && !slices.Contains(held.unforeseen, failure.Unforeseen) {
		ls.gates.noteUnforeseen(held.task, failure.Unforeseen)
		ls.takeBack(held)
		ls.endOutdated()
		return
	}
	ls.gates.noteDeclined(failure.Menu, failure.Declined)
	if failure.Menu != "" && !slices.Contains(held.menus, failure.Menu) {
		held.menus, ls.refused[failure.Menu] = append(held.menus, failure.Menu), now
		ls.takeBack(held)
		return
	}
	ls.witnesses.noteTask(held.node, len(failure.Crashes) == 0, now)
	if held.seg != nil && ls.noteCrashes(held.seg, failure.Crashes, held.node) {
		for _, other := range held.holders { // the other holders do not know of these crashes, and so could not confirm them
			delete(ls.byNumber, other.number)
		}
		held.holders = nil
		ls.tasks.add(held.task)
		return
	}
	switch {
	case !held.release(held):
	case held.comparison != nil:
		held.comparison.StartAgain()
	default:
		ls.tasks.later.set(now.Add(min(firstBackoff<<min(held.failures, 8), maxBackoff)), held.task)
	}
	if held.failures++; held.failures >= 3 {
		ls.trouble = Trouble{now, held.node, failure.Reason[:min(len(failure.Reason), 500)]}
	}
}

// noteCrashes records the events that crashed a judging process on a node, and reports whether any of them is new for
// that node.
func (ls *leases) noteCrashes(s *seg, events []nodeapi.EventRef, node string) (news bool) {
	if len(events) == 0 {
		return false
	}
	crashes := slices.Clone(s.Crashes) // tasks already given out share the old list
	places := make(map[nodeapi.EventRef]int, len(crashes))
	for i, crash := range crashes {
		places[crash.EventRef] = i
	}
	for _, event := range events {
		at, ok := places[event]
		if !ok {
			at, places[event] = len(crashes), len(crashes)
			crashes = append(crashes, nodeapi.Crash{EventRef: event})
		}
		if !slices.Contains(crashes[at].Nodes, node) {
			crashes[at].Nodes, news = append(slices.Clip(crashes[at].Nodes), node), true
		}
	}
	s.noteCrashes(crashes, node)
	ls.segments.save(s)
	return news
}

// describe adds the recent stalls and refused menus to a backlog's status.
func (ls *leases) describe(b *model.Backlog) {
	b.RunOrder, b.Waiting = ls.gates.standingOrder(), min(ls.tasks.pagedShut, ls.tasks.paged)
	for _, t := range ls.tasks.shut {
		if t.job() == judgeJob {
			b.Waiting++
		}
	}
	b.Suspects, b.RefusedMenus = ls.tasks.suspects.Len(), slices.Sorted(maps.Keys(ls.refused))
	for node, s := range ls.stalls {
		if b.Stalled == nil {
			b.Stalled = map[string]model.Step{}
		}
		b.Stalled[node] = s.step
	}
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (ls *leases) Trouble() Trouble { return ls.trouble }
