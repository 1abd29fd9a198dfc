package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// gateRig is a rig whose farm node heeds its tasks' terms.
type gateRig struct {
	*rig
	// used has, by the fill's block, the first letter of each payload with which events were decided. That is "-" for the
	// default, and a fallback is followed by "!".
	used map[uint64]string
	// order lists the blocks in the order in which stage two began them.
	order []uint64
	// undecided has what each result of a split task has left.
	undecided map[segment.ID][]model.Part
	// versions has the version under which each block was decided.
	versions map[uint64]string
	// nothingParked makes the farm node find only stage one's rejections.
	nothingParked bool
}

var waitForever = conditions.Rule{Name: "alignment", ReadIn: [2]bool{true, true}, Wait: true}

func waitFor(limit time.Duration) conditions.Rule {
	rule := waitForever
	rule.FallbackAfter = limit
	return rule
}

func newGateRig(t *testing.T, rules ...conditions.Rule) *gateRig {
	r := newRig(t, 2)
	r.menus.List[0].Conditions = rules
	r.txn.Dirty[persist.NumberedKey(persist.MenuPrefix, 0)] = r.menus.Record(0)
	r.config.PageSegments = testPageSegments
	r.elect()
	r.pass(time.Second)
	return &gateRig{rig: r, used: map[uint64]string{}, versions: map[uint64]string{}, undecided: map[segment.ID][]model.Part{}}
}

// beginRun labels the fill's blocks from that one on as the next run.
func (r *gateRig) beginRun(block uint64) {
	r.fills.BeginRun(timeline.RunRecord{Fill: 1, First: block, Marked: block, Menu: "v1"})
}

// parkBlocks parks that many segments for each of the fill's first blocks.
func (r *gateRig) parkBlocks(blocks, segments uint64, ended bool) {
	for i := range blocks * segments {
		r.park(span(i*blockIDs/segments, (i+1)*blockIDs/segments), int(i%6), int(i+1)%6)
	}
	r.cut(blocks, ended)
	r.pass(time.Second)
}

func hashOf(letter string) string { return strings.Repeat(letter, 64) }

func (r *gateRig) store(letter string, stores ...int) userapi.ReleaseReceipt {
	id := segment.ID{Kind: segment.Release, Name: uint64(letter[0]), Bytes: 1}
	r.write(id, nil, stores...)
	r.pass(2 * TickPeriod)
	receipt, err := r.StorePayload(hashOf(letter), []segment.ID{id}, r.clock)
	r.must(err)
	return receipt
}

func (r *gateRig) offer(letter string, run ids.Run, blocks ids.Range) (userapi.PayloadGiven, error) {
	r.store(letter, 0, 1)
	return r.GivePayload("job", userapi.GivePayload{Name: "alignment", Run: run, Blocks: blocks, Hash: hashOf(letter)}, r.clock)
}

func (r *gateRig) give(letter string, run ids.Run, blocks ids.Range) userapi.PayloadGiven {
	r.Helper()
	given, err := r.offer(letter, run, blocks)
	r.must(err)
	return given
}

// finish does a task and commits it.
func (r *gateRig) finish(task *nodeapi.Task) error {
	commit, _ := r.perform(task, 4, 5)
	if task.Kind != nodeapi.Judge {
		commit.Shares = []model.Share{{Setting: parcel.Setting{Menu: cmp.Or(r.versions[task.Block], "v1")}, Counts: commit.Counts}}
		return r.Commit(commit, r.clock)
	}
	if task.Suspects {
		commit.Parts = r.undecided[task.Inputs[0].Segment]
	}
	var decided []model.Part
	letters, versions := map[uint64]string{}, map[uint64]string{}
	for _, p := range commit.Parts {
		if r.nothingParked {
			commit.Decided, decided = []model.Part{}, append(decided, p)
			continue
		}
		var terms nodeapi.BlockTerms
		if at := slices.IndexFunc(task.Terms, func(terms nodeapi.BlockTerms) bool { return terms.Block == p.Block }); at >= 0 {
			terms = task.Terms[at]
		}
		if terms.Leave {
			commit.Suspects = append(commit.Suspects, p)
			continue
		}
		parked := parcel.Sheet{Fill: p.Fill, Block: p.Block, Setting: parcel.Setting{Menu: "v1"}}
		parked.Add(parcel.Verdict{Range: p.IDs.Span(), Outcome: parcel.Outcome{Reason: parcel.Parked}})
		menu := model.AfterMoves([]parcel.Sheet{parked}, task.Moves)[0].Menu
		versions[p.Block] = conditions.WithStageTwo(menu, terms.Payloads[menu])
		payload, _ := r.menus.Sets[terms.Payloads[menu]].Find("alignment")
		if decided, letters[p.Block] = append(decided, p), (payload.Hash + "-")[:1]; payload.FellBack {
			letters[p.Block] += "!"
		}
	}
	r.write(commit.Segment, decided, 4, 5)
	r.undecided[commit.Segment] = commit.Suspects
	if err := r.Commit(commit, r.clock); err != nil {
		return err
	}
	for _, p := range decided {
		if r.nothingParked {
			break
		}
		if r.versions[p.Block] = versions[p.Block]; r.used[p.Block] == "" {
			r.order = append(r.order, p.Block)
		}
		if r.used[p.Block] != letters[p.Block] {
			r.used[p.Block] += letters[p.Block]
		}
	}
	return nil
}

// work runs stage two for a while. In each tick it does at most one task of each queue.
func (r *gateRig) work(d time.Duration) {
	r.Helper()
	for end := r.clock.Add(d); r.clock.Before(end); r.pass(TickPeriod) {
		for _, suspects := range []bool{false, true} {
			if task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Suspects: suspects}, r.clock); task != nil {
				r.must(r.finish(task))
			}
		}
	}
}

// wantUsed checks what each of the fill's first blocks has used, with "." for a block that stage two has not begun.
func (r *gateRig) wantUsed(want string) {
	r.Helper()
	var got []string
	for block := range strings.Fields(want) {
		got = append(got, cmp.Or(r.used[uint64(block)], "."))
	}
	if strings.Join(got, " ") != want {
		r.Fatalf("the blocks have used %v, want %s", got, want)
	}
}

func (r *gateRig) wantRanges(run ids.Run, want string) {
	r.Helper()
	ranges, err := r.PayloadRanges(run)
	r.must(err)
	var got []string
	for _, one := range ranges {
		got = append(got, fmt.Sprintf("%s %s %.1s", model.BlocksText(one.Blocks), one.State, one.Hash+"-"))
	}
	if strings.Join(got, ", ") != want {
		r.Fatalf("run %d has %q, want %s", run, got, want)
	}
}

func (r *gateRig) wantComplete(run ids.Run, blocks uint64) {
	r.Helper()
	if got := r.Runs()[run-1].Complete; got != blocks {
		r.Fatalf("run %d has %d complete blocks, want %d", run, got, blocks)
	}
}

func TestStageTwoWaitsForEachBlocksPayloadUnderAnyLeader(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(5, 1, true)
	r.work(5 * time.Second)
	r.wantUsed(". . . . .")
	if s := r.Status(r.clock); s.Backlog.Waiting != 5 || len(s.Conditions.Awaited) != 1 || r.HasTasks() {
		t.Fatalf("the status has %+v and %+v", s.Backlog, s.Conditions)
	}
	r.give("a", 1, ids.Range{First: 2, End: 4})
	r.elect()
	r.work(3 * time.Second)
	r.wantUsed(". . a a .")
	r.wantRanges(1, "0-1 waiting -, 2-3 given a, 4 waiting -")
	if given := r.give("b", 1, ids.Range{}); given.TooLate != 2 {
		t.Errorf("the second payload gives %+v", given)
	}
	r.work(3 * time.Second)
	r.wantUsed("b b a a b")
	r.elect()
	r.wantRanges(1, "0-1 given b, 2-3 given a, 4-end given b")
	r.wantComplete(1, 5)

	r.pass(time.Second)
	history := r.HistoryLen()
	if _, err := r.offer("c", 1, ids.Range{}); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("a payload for a drained run gives %v", err)
	}
	if r.give("a", 1, ids.Range{First: 2, End: 4}); r.HistoryLen() != history {
		t.Error("a repeat has changed the ledger")
	}
}

func TestAPayloadNeedsTwoRacksAndAKnownNameAndRun(t *testing.T) {
	r := newGateRig(t, waitForever)
	request := userapi.GivePayload{Name: "alignment", Run: 1, Hash: hashOf("a")}
	if receipt := r.store("a", 0, 3); receipt.Stored != nil {
		t.Fatal("a payload on one rack is recorded")
	}
	if _, err := r.GivePayload("job", request, r.clock); !errors.Is(err, rpc.ErrNotFound) {
		t.Errorf("giving it returns %v", err)
	}
	r.store("a", 0, 1)
	for _, bad := range []userapi.GivePayload{{Name: "alinement", Run: 1}, {Name: "a/b", Run: 1}, {Name: "alignment", Run: timeline.MaxRuns + 1}, {Name: "alignment", Run: 1, Blocks: ids.Range{First: 3, End: 2}}} {
		bad.Hash = request.Hash
		if _, err := r.GivePayload("job", bad, r.clock); err == nil {
			t.Errorf("%+v is accepted", bad)
		}
	}
	r.give("a", 2, ids.Range{})
	r.wantRanges(2, "0-end given a")
}

func TestANewPayloadEndsOnlyTheLeasesThatItOutdates(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(2, 1, true)
	r.give("a", 1, ids.Range{})
	r.pass(TickPeriod)
	first, second := r.Lease("farm-0", r.clock), r.Lease("farm-1", r.clock)
	r.give("b", 1, ids.One(second.Terms[0].Block))
	r.must(r.finish(first))
	if err := r.finish(second); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("the lease with the old payload commits with %v", err)
	}
	r.work(time.Second)
	r.wantUsed("a b")
}

func TestBlocksFallBackAtTheMenusTimeAndALatePayloadGetsTheRest(t *testing.T) {
	r := newGateRig(t, waitFor(time.Minute))
	r.pass(6 * time.Second)
	r.parkBlocks(6, 2, true)
	r.give("a", 1, ids.One(0))
	blockOneEnded := r.fills.Get(1).Started.Add(2 * time.Second)
	r.work(blockOneEnded.Add(time.Minute).Sub(r.clock) - TickPeriod)
	r.wantUsed("a . . . . .")
	r.work(1900 * time.Millisecond)
	r.wantUsed("a a! a! . . .")
	r.pass(10 * time.Second) // the others' time runs out too, but stage two does not reach them
	r.give("b", 1, ids.Range{})
	r.work(3 * time.Second)
	r.wantUsed("a a! a! b b b")
	r.elect()
	r.wantRanges(1, "0 given a, 1-2 fallback a, 3-end given b")
	if last := r.Status(r.clock).Conditions.LastFallback; last.Blocks != (ids.Range{First: 1, End: 3}) {
		t.Errorf("the status has %+v", last)
	}
}

func (r *gateRig) fillBufferTo(share float64) {
	for _, d := range r.disks {
		d.next.Room.UsedBytes = int64(share * float64(d.next.Room.BufferBytes))
	}
}

func TestANearlyFullBufferEndsTheWaitOfTheOldestBlocksOnly(t *testing.T) {
	rule := waitForever
	rule.FallbackToDefault = true
	r := newGateRig(t, rule)
	for block := range uint64(6) { // each segment takes 2% of the buffer
		r.write(segment.ID{Kind: segment.Buffer, Name: 1 + block, Bytes: 60}, span(block*blockIDs, (block+1)*blockIDs), 0, 1)
		r.pass(TickPeriod)
	}
	r.cut(6, false)
	r.give("a", 1, ids.One(0))
	r.NotePrescalesAt(0.85)
	r.fillBufferTo(0.89) // where the prescales are still at work
	r.work(5 * time.Second)
	r.wantUsed("a . . . . .")
	r.elect() // a new leader must first hear where they begin
	r.work(2 * time.Second)
	r.NotePrescalesAt(0.85)
	r.wantUsed("a . . . . .")

	r.fillBufferTo(0.935)
	r.pass(2 * TickPeriod)
	var tasks []*nodeapi.Task // an idle farm takes all that it can get at once
	for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
		tasks = append(tasks, task)
	}
	for _, task := range tasks {
		r.must(r.finish(task))
	}
	r.fillBufferTo(0.885)
	r.work(5 * time.Second)
	r.wantUsed("a -! -! . . .")
}

func TestBlocksFallBackIfTheBuildersFindNoRoomThatTheLedgerCounts(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(1, 1, false)
	r.fillBufferTo(0.6)
	r.work(5 * time.Second)
	r.wantUsed(".")
	r.NoteLoads([]model.Load{{Resource: model.BufferResource, Load: 1}}, r.clock)
	r.work(time.Second)
	r.wantUsed("-!")
}

func TestAConditionThatIsNotWaitedForIsCarriedOver(t *testing.T) {
	r := newGateRig(t, conditions.Rule{Name: "alignment", ReadIn: [2]bool{false, true}})
	r.beginRun(3)
	r.give("a", 1, ids.One(1))
	r.parkBlocks(5, 1, true)
	r.work(3 * time.Second)
	r.wantUsed("- a a a a")
	r.wantRanges(1, "0 carried_over -, 1 given a, 2 carried_over a")
	r.wantRanges(2, "0-1 carried_over a")
}

func TestARunDrainsThoughItSharesASegmentWithOneThatWaits(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.beginRun(2)
	r.park(span(0, 150), 0, 1)
	r.park(span(150, 250), 1, 2)
	r.park(span(250, 400), 2, 3)
	r.cut(4, true)
	r.give("a", 1, ids.Range{})
	r.work(5 * time.Second)
	r.wantUsed("a a . .")
	r.wantComplete(1, 2)

	r.elect()
	results := len(r.undecided)
	if r.work(5 * time.Second); len(r.undecided) != results {
		t.Fatal("the events that wait are copied again")
	}
	r.must(r.HoldRun("op", 2, true, r.clock))
	r.give("b", 2, ids.Range{})
	r.give("c", 2, ids.Range{}) // block 2 has a result, but stage two has decided none of its events
	r.must(r.HoldRun("op", 2, false, r.clock))
	r.work(3 * time.Second)
	r.wantUsed("a a c c")
	r.wantComplete(2, 2)
}

func TestRunsAreHeldResumedAndHastenedOneByOne(t *testing.T) {
	r := newGateRig(t)
	r.beginRun(2)
	r.beginRun(4)
	r.parkBlocks(6, 1, true)
	leased := r.Lease("farm-0", r.clock)
	r.must(r.HoldRun("op", 1, true, r.clock))
	if err := r.finish(leased); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("a lease on the held run commits with %v", err)
	}
	r.HoldStageTwo("op", true, r.clock)
	r.must(r.HoldRun("op", 2, false, r.clock))
	r.elect()
	r.work(3 * time.Second)
	r.wantUsed(". . - - . .")

	r.must(r.FirstRun("op", 3, r.clock))
	r.work(time.Second)
	r.wantUsed(". . - - . .")
	r.HoldStageTwo("op", false, r.clock)
	r.must(r.HoldRun("op", 1, false, r.clock))
	r.pass(TickPeriod)
	if r.work(3 * time.Second); min(r.order[2], r.order[3]) != 4 || len(r.order) != 6 {
		t.Errorf("stage two has taken the blocks in the order %v", r.order)
	}
	if order := r.Status(r.clock).Backlog.RunOrder; order.FirstRun != 0 || len(order.HeldRuns)+len(order.ResumedRuns) > 0 {
		t.Errorf("with all runs drained, the status has %+v", order)
	}
}

func TestWaitingRunsStayInPagesWhileOthersDrain(t *testing.T) {
	const blocks = 10 // in each of four runs
	r := newGateRig(t, waitForever)
	for run := range uint64(3) {
		r.beginRun((run + 1) * blocks)
	}
	r.parkBlocks(4*blocks, 4, true)
	watch := func(d time.Duration) {
		t.Helper()
		for range d / time.Second {
			if r.work(time.Second); len(r.storedKeys(persist.SegmentPrefix+"buffer")) > 8*testPageSegments {
				t.Fatalf("%d waiting segments are in memory", len(r.storedKeys(persist.SegmentPrefix+"buffer")))
			}
		}
	}
	r.work(20 * time.Second)
	pages, reads := r.storedKeys(catalog.PagePrefix), r.reads
	if watch(5 * time.Second); !slices.Equal(pages, r.storedKeys(catalog.PagePrefix)) || r.reads != reads || r.Status(r.clock).Backlog.Waiting != 16*blocks {
		t.Fatalf("pages are read or written while all wait: %+v", r.Status(r.clock).Backlog)
	}

	r.HoldStageTwo("op", true, r.clock)
	r.give("b", 2, ids.Range{})
	r.give("d", 4, ids.Range{})
	r.must(r.FirstRun("op", 4, r.clock))
	r.elect()
	r.pass(time.Second)
	r.HoldStageTwo("op", false, r.clock)
	for len(r.order) == 0 || r.Runs()[3].Complete < blocks {
		watch(time.Second)
	}
	if done := r.Runs()[1].Complete; done > blocks/2 {
		t.Errorf("run 2 has %d complete blocks by the time that the run which goes first has drained", done)
	}
	watch(30 * time.Second)
	for run, want := range []uint64{0, blocks, 0, blocks} {
		r.wantComplete(ids.Run(run+1), want)
	}

	r.give("a", 1, ids.Range{})
	r.give("c", 3, ids.Range{})
	watch(40 * time.Second)
	r.wantUsed(strings.TrimSpace(strings.Repeat("a ", blocks) + strings.Repeat("b ", blocks) + strings.Repeat("c ", blocks) + strings.Repeat("d ", blocks)))
	if left := r.storedKeys(catalog.PagePrefix); len(left) > 0 {
		t.Errorf("the ledger keeps %v", left)
	}
}

func TestAMenuThatTheLedgerDidNotForeseeGetsItsPayloadsToo(t *testing.T) {
	r := newGateRig(t)
	r.PutMenu("op", model.Menu{Version: "v2", Conditions: []conditions.Rule{waitForever}}, r.clock)
	r.parkBlocks(1, 1, true)
	r.Ledger.Fail(nodeapi.Failure{Lease: r.Lease("farm-0", r.clock).Lease, Unforeseen: "v2"}, r.clock)
	if r.pass(5 * time.Second); r.Lease("farm-0", r.clock) != nil {
		t.Fatal("the task does not wait for the other menu's payload")
	}
	r.give("a", 1, ids.Range{})
	r.pass(TickPeriod)
	if terms := r.Lease("farm-0", r.clock).Terms[0]; r.menus.Sets[terms.Payloads["v2"]][0].Hash != hashOf("a") {
		t.Errorf("the terms are %+v", terms)
	}
}

func TestStageOneTakesAPayloadAtABoundaryAndKeepsItsMove(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.fills.Get(1).Evidence.ClockIsSound = true
	r.PutMenu("op", model.Menu{Version: "v2", Conditions: []conditions.Rule{waitForever}}, r.clock)
	r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock)
	if r.give("a", 1, ids.Range{First: 20, End: 30}); r.PayloadsDue(r.clock) != "" {
		t.Fatal("a payload is due before its blocks")
	}
	r.pass(20 * time.Second)
	due := r.PayloadsDue(r.clock)
	r.must(r.TakePayloads(due, r.clock))
	r.pass(20 * time.Second)
	r.elect()
	r.pass(time.Second)

	orders := r.Orders()
	heading, text := conditions.SplitHeading(orders.Menus[due].Text)
	sets, err := conditions.ParseHeading(due, heading)
	if change := orders.Open[0].Menus[1]; err != nil || change.Menu != due || change.FromBlock < 20 || sets.HashIn(1, "alignment") != hashOf("a") || string(text) != "name: first" {
		t.Errorf("the orders have %+v, with the text %q: %v", change, orders.Menus[due].Text, err)
	}
	if moved := r.MovedTo(r.clock); r.PayloadsDue(r.clock) != "" || !slices.Equal(moved, []string{"v2"}) || len(r.storedKeys(persist.MenuPrefix)) != 2 {
		t.Errorf("version %q is due, the moves lead to %v, and the stored menus are %v", r.PayloadsDue(r.clock), moved, r.storedKeys(persist.MenuPrefix))
	}
}
