package custody

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

type stall struct {
	at   time.Time
	step model.Step
}

const (
	FirstBackoff = 200 * time.Millisecond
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

// Leases gives tasks to farm nodes, and takes back those that fail or stall.
type Leases struct {
	*persist.Txn
	fills    *timeline.Fills
	members  *roster.Members
	answers  *bulletin.Answers
	history  *bulletin.History
	gates    *gating.Gates
	Tasks    *gating.Tasks
	segments *catalog.Segments

	ByNumber  map[uint64]*gating.Lease
	speeds    [gating.Jobs]map[string]gating.Speed // by node
	lagging   []*gating.Lease
	Starved   bool    // the last request for an ordinary task got none
	JustFreed float64 // bytes of buffer segments that were judged a moment ago (ledger/pressure.go)
	trouble   Trouble
	stalls    map[string]stall     // by node
	refused   map[string]time.Time // when a task was last kept from a node, by menu

	witnesses witnesses
}

func NewLeases(
	tx *persist.Txn, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History, tasks *gating.Tasks, segments *catalog.Segments,
	gates *gating.Gates,
) *Leases {
	return &Leases{
		Txn: tx, fills: fills, members: members, answers: answers, history: history, Tasks: tasks,
		segments: segments, gates: gates,
		ByNumber: map[uint64]*gating.Lease{}, speeds: [gating.Jobs]map[string]gating.Speed{{}, {}, {}, {}}, stalls: map[string]stall{}, refused: map[string]time.Time{},
	}
}

// Lease gives a farm node the most urgent task that it may do, or nil.
func (ls *Leases) Lease(request nodeapi.LeaseRequest, now time.Time) *nodeapi.Task {
	node := request.Node
	ls.Now = now
	if m := ls.members.ByName[node]; m == nil || m.Node.Role != site.Farm || !ls.members.GetsWork(m) {
		return nil
	}
	ls.witnesses.hear(node, request.Refused, now)
	if out := ls.hedge(request); out != nil {
		return out
	}
	var forOthers []*gating.Task
	defer func() {
		for _, t := range forOthers {
			ls.Tasks.Add(t)
		}
	}()
	for range maxSkips {
		q := ls.Tasks.NextQueue(request.Suspects)
		if q == nil {
			break
		}
		t := q.Take()
		out, inputs := ls.describeTask(t)
		switch {
		case out == nil && t.Comparison != nil:
			t.Comparison.StartAgain()
		case out == nil && t.Seg == nil:
			ls.fills.Get(t.Block.Fill()).Open[t.Block.Block()].HasTask = false
		case out == nil:
		case !ls.gates.Admits(t):
			ls.Tasks.Add(t)
		case ls.isForOthers(request, t, out):
			forOthers = append(forOthers, t)
		case slices.ContainsFunc(inputs, (*tracker.Segment).Silent):
			ls.Tasks.Later.Set(now.Add(tracker.RepairPause), t)
		default:
			return ls.grant(t, out, node)
		}
	}
	if len(forOthers) == maxSkips { // perhaps no node can take them, so they must not block the queue
		for _, t := range forOthers {
			ls.Tasks.Later.Set(now.Add(maxBackoff), t)
		}
		forOthers = nil
	}
	ls.Starved = ls.Starved || !request.Suspects
	return nil
}

func (ls *Leases) grant(t *gating.Task, out *nodeapi.Task, node string) *nodeapi.Task {
	out.Lease, t.Bytes = ls.Next(), gating.FixedBytes
	for _, input := range out.Inputs {
		t.Bytes += input.Segment.Bytes
	}
	ls.Starved, out.Terms = ls.Starved && t.Job() != gating.JudgeJob, ls.gates.Terms(t)
	split := slices.ContainsFunc(out.Terms, func(terms nodeapi.BlockTerms) bool { return terms.Leave })
	held := &gating.Lease{
		Task: t, Number: out.Lease, Node: node, Expires: ls.Now.Add(nodeapi.LeaseLife), Gone: out.Gone, Advanced: ls.Now,
		Partial: out.Partial || split, Terms: out.Terms, Gates: ls.gates,
		Began: ls.Now, Due: ls.Now.Add(ls.speedOf(node, t.Job()).TimeFor(t.Bytes)), Milestones: []gating.Milestone{{At: ls.Now}},
	}
	ls.ByNumber[out.Lease], t.Holders = held, append(t.Holders, held)
	if t.Seg != nil && t.Seg.Kept != nil {
		t.Leased = append(t.Leased, out.Lease)
	}
	return out
}

// TakeBack queues the task of a lease that has ended, unless another lease has it too.
func (ls *Leases) TakeBack(held *gating.Lease) {
	if held.Release(held) {
		ls.Tasks.Add(held.Task)
	}
}

// isForOthers reports whether a task must go to another node than the one that asks.
func (ls *Leases) isForOthers(request nodeapi.LeaseRequest, t *gating.Task, out *nodeapi.Task) bool {
	return ls.refuses(request, t, out) || t.Seg != nil && t.Seg.Avoid == request.Node && !out.OneNode ||
		out.OneNode && ls.witnesses.useless(request.Node, ls.Now) ||
		t.StalledOn == request.Node && ls.Now.Sub(t.StalledAt) < nodeapi.LeaseWait
}

// refuses reports whether a task needs a menu that the node cannot run. If no node can run all of the task's menus, one
// that can run some does its part, and out is marked so.
func (ls *Leases) refuses(request nodeapi.LeaseRequest, t *gating.Task, out *nodeapi.Task) bool {
	at := firstRefused(t.Menus, request.Refused, out.Moves)
	if at < 0 {
		return false
	}
	ls.refused[t.Menus[at]] = ls.Now
	if !ls.stillNeeds(t, t.Menus[at]) {
		t.Menus = slices.Delete(slices.Clone(t.Menus), at, at+1)
		return true // its gate may have shut
	}
	runnable := slices.DeleteFunc(slices.Clone(t.Menus), func(menu string) bool { return slices.Contains(request.Refused, menu) })
	if out.Partial = len(runnable) > 0 && len(ls.listWitnesses(t.Menus, out.Moves)) == 0; out.Partial {
		out.OneNode = len(out.Crashes) > 0 && ls.oneWitness(runnable, out.Moves)
	}
	return !out.Partial
}

// describeTask returns the message that gives a task to a node, and the task's input segments. It returns nil if the
// task is no longer needed.
func (ls *Leases) describeTask(t *gating.Task) (*nodeapi.Task, []*tracker.Segment) {
	if t.Comparison != nil {
		return t.Comparison.Describe(), nil
	}
	if s := t.Seg; s != nil {
		if !ls.segments.ToJudge(s) {
			return nil, nil
		}
		out := &nodeapi.Task{Kind: nodeapi.Judge, Inputs: []model.Source{s.Source()}, Suspects: s.ID.Kind != segment.Buffer, Crashes: s.Crashes, Moves: ls.fills.MovesFor(s)}
		out.Kept = s.Kept != nil
		out.OneNode = len(s.Crashes) > 0 && ls.oneWitness(t.Menus, out.Moves)
		return out, []*tracker.Segment{s}
	}
	f, number := ls.fills.Get(t.Block.Fill()), t.Block.Block()
	gone, ok := f.Archivable(number)
	if !ok {
		return nil, nil
	}
	out := &nodeapi.Task{Kind: nodeapi.Archive, Fill: f.Number, Block: number, Cut: f.BlockAt(number).BlockCut, Gone: gone}
	var inputs []*tracker.Segment
	inputs, out.Inputs = f.Open[number].Sources(t.Block, func(s *tracker.Segment) bool { return len(s.IDs) > 0 })
	return out, inputs
}

// Renew extends a lease, unless its task has stopped advancing.
func (ls *Leases) Renew(renewal nodeapi.Renewal, now time.Time) error {
	ls.Now = now
	held := ls.ByNumber[renewal.Lease]
	if held == nil {
		return rpc.ErrLeaseLost
	}
	ls.witnesses.hear(held.Node, ls.witnesses.last[held.Node].refused, now)
	if renewal.Progress != held.Progress {
		held.Progress, held.Advanced = renewal.Progress, now
	}
	if held.Step = renewal.Step; now.Sub(held.Advanced) <= nodeapi.StallLimit<<min(held.Stalls, 6) {
		held.Expires = now.Add(nodeapi.LeaseLife)
		held.Estimate(renewal, now)
		return nil
	}
	delete(ls.ByNumber, renewal.Lease)
	ls.stalls[held.Node] = stall{now, renewal.Step}
	ls.witnesses.noteTask(held.Node, true, now)
	held.Stalls, held.StalledOn, held.StalledAt = held.Stalls+1, held.Node, now
	ls.measure(held, false)
	ls.TakeBack(held)
	return rpc.ErrLeaseLost
}

func (ls *Leases) Expire() {
	ls.Tasks.Later.Fire(ls.Now, ls.Tasks.Add)
	for number, held := range ls.ByNumber {
		if ls.Now.After(held.Expires) {
			delete(ls.ByNumber, number)
			ls.measure(held, false)
			ls.TakeBack(held)
		}
	}
	ls.findLagging()
	ls.gates.RetryUnusable()
	maps.DeleteFunc(ls.stalls, func(_ string, s stall) bool { return ls.Now.Sub(s.at) > gating.TroubleMemory })
	maps.DeleteFunc(ls.refused, func(_ string, at time.Time) bool { return ls.Now.Sub(at) > gating.TroubleMemory })
}

// end closes the lease that has finished its task, and all other leases on that task.
func (ls *Leases) end(winner *gating.Lease) {
	delete(ls.ByNumber, winner.Number)
	if winner.Job() == gating.JudgeJob {
		ls.JustFreed += float64(winner.Seg.ID.Bytes)
	}
	ls.witnesses.noteTask(winner.Node, false, ls.Now)
	for _, held := range winner.Holders {
		delete(ls.ByNumber, held.Number)
		if ls.measure(held, held == winner); held != winner && ls.Now.Sub(held.Advanced) >= gating.PaceWindow {
			ls.stalls[held.Node] = stall{ls.Now, held.Step}
		}
	}
}

// Fail takes a task back. It does nothing if the lease has ended already.
func (ls *Leases) Fail(failure nodeapi.Failure, now time.Time) {
	ls.Now = now
	held := ls.ByNumber[failure.Lease]
	if held == nil {
		return
	}
	delete(ls.ByNumber, failure.Lease)
	if failure.Unforeseen != "" && !slices.Contains(held.Unforeseen, failure.Unforeseen) {
		ls.gates.NoteUnforeseen(held.Task, failure.Unforeseen)
		ls.TakeBack(held)
		ls.EndOutdated()
		return
	}
	ls.gates.NoteDeclined(failure.Menu, failure.Declined)
	if failure.Menu != "" && !slices.Contains(held.Menus, failure.Menu) {
		held.Menus, ls.refused[failure.Menu] = append(held.Menus, failure.Menu), now
		ls.TakeBack(held)
		return
	}
	ls.witnesses.noteTask(held.Node, len(failure.Crashes) == 0, now)
	if held.Seg != nil && ls.noteCrashes(held.Seg, failure.Crashes, held.Node) {
		for _, other := range held.Holders { // the other holders do not know of these crashes, and so could not confirm them
			delete(ls.ByNumber, other.Number)
		}
		held.Holders = nil
		ls.Tasks.Add(held.Task)
		return
	}
	switch {
	case !held.Release(held):
	case held.Comparison != nil:
		held.Comparison.StartAgain()
	default:
		ls.Tasks.Later.Set(now.Add(min(FirstBackoff<<min(held.Failures, 8), maxBackoff)), held.Task)
	}
	if held.Failures++; held.Failures >= 3 {
		ls.trouble = Trouble{now, held.Node, failure.Reason[:min(len(failure.Reason), 500)]}
	}
}

// noteCrashes records the events that crashed a judging process on a node, and reports whether any of them is new for
// that node.
func (ls *Leases) noteCrashes(s *tracker.Segment, events []nodeapi.EventRef, node string) (news bool) {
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
	s.NoteCrashes(crashes, node)
	ls.segments.Save(s)
	return news
}

// Describe adds the recent stalls and refused menus to a backlog's status.
func (ls *Leases) Describe(b *model.Backlog) {
	b.RunOrder, b.Waiting = ls.gates.StandingOrder(), min(ls.Tasks.PagedShut, ls.Tasks.Paged)
	for _, t := range ls.Tasks.Shut {
		if t.Job() == gating.JudgeJob {
			b.Waiting++
		}
	}
	b.Suspects, b.RefusedMenus = ls.Tasks.Suspects.Len(), slices.Sorted(maps.Keys(ls.refused))
	for node, s := range ls.stalls {
		if b.Stalled == nil {
			b.Stalled = map[string]model.Step{}
		}
		b.Stalled[node] = s.step
	}
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (ls *Leases) Trouble() Trouble { return ls.trouble }
