package plan

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// readouts is keepers on a perfect network, but for those that are down.
type readouts struct {
	now         time.Time
	run         api.Run
	keepers     []*Keeper
	down        map[int]bool
	spill       float64
	boots       uint64
	control     *ledger.Ledger
	controlDown bool
	progress    []Progress // by readout; nil: they follow the clock
}

func newReadouts(n int) *readouts {
	r := &readouts{now: time.Unix(1e9, 0), down: map[int]bool{}}
	r.run = api.Run{Number: 1, Start: r.now, Block: time.Second}
	r.control, _ = ledger.Open(ledger.Config{}, nil, r.now) // fails only on a bad record
	for i := range n {
		r.keepers = append(r.keepers, NewKeeper(r.now, i, n, 0, Record{}))
	}
	r.order("first")
	r.pass(time.Second)
	return r
}

func (r *readouts) order(menu string, absent ...int) {
	r.control.PutMenu("test", api.Menu{Version: menu, Text: []byte(menu)}, r.now)
	for _, k := range r.keepers {
		k.Obey(api.Orders{Run: &r.run, Menu: menu, MenuText: []byte(menu), Absent: absent})
	}
}

// restart brings a readout back with the given disk, and with no orders.
func (r *readouts) restart(i int, disk Record) {
	r.boots++
	r.keepers[i], r.down[i] = NewKeeper(r.now, i, len(r.keepers), r.boots, disk), false
}

func (r *readouts) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(100 * time.Millisecond) {
		for i, k := range r.keepers {
			if r.down[i] {
				continue
			}
			own := Progress{Run: 1, BeamNs: int64(r.now.Sub(r.run.Start)), SpillFill: r.spill}
			if r.progress != nil {
				own = r.progress[i]
			}
			k.Step(r.now, own)
			if call, due := k.CallControl(); due && !r.controlDown {
				k.HearControl(call, r.control.KeepPlan(call.PlanCopy))
			}
			for j, other := range r.keepers {
				if j != i && k.Callees().Has(j) && !r.down[j] {
					k.Hear(r.now, j, other.Answer(r.now, k.SyncFor(j)))
				}
			}
		}
	}
}

func (r *readouts) dispatching(t *testing.T, want int) *Plan {
	t.Helper()
	for i, k := range r.keepers {
		if open := k.BlockLimit() == math.MaxUint64; !r.down[i] && open != (i == want) {
			t.Fatalf("readout %d has block limit %d, and %d should dispatch", i, k.BlockLimit(), want)
		}
	}
	return &r.keepers[want].record.Plan
}

func TestAChangeWaitsForEveryReadoutAndSparesOpenBlocks(t *testing.T) {
	r := newReadouts(3)
	r.down[2] = true
	r.order("second")
	r.pass(5 * time.Second)
	if limit := r.keepers[0].BlockLimit(); limit != 2 {
		t.Fatalf("blocks below %d may be given out; the change came in block 1", limit)
	}
	r.down[2] = false
	r.pass(time.Second)
	if p := r.dispatching(t, 0); p.SettingOf(1).Menu != "first" || p.SettingOf(2).Menu != "second" {
		t.Errorf("settings %+v", p.Settings)
	}
}

func TestAWipedDispatcherGetsThePlanBackWithControlDown(t *testing.T) {
	r := newReadouts(3)
	r.order("second")
	r.pass(time.Second)
	before := *r.dispatching(t, 0)
	r.controlDown = true
	r.restart(0, Record{})
	r.pass(time.Second)
	p := r.dispatching(t, 0)
	if len(p.Settings) != 2 || p.Settings[1] != before.Settings[1] || string(p.Menus["second"]) != "second" || p.Stamp.Term <= before.Stamp.Term {
		t.Errorf("the plan was %+v and is %+v", before, p)
	}
}

func TestADeadDispatcherIsWaitedForUntilAnOperatorSaysOtherwise(t *testing.T) {
	r := newReadouts(4)
	r.down[0] = true
	r.pass(20 * time.Second)
	if r.keepers[1].record.Promised.Readout() != 0 {
		t.Fatal("readout 1 took over unasked")
	}
	for range 50 {
		if r.pass(100 * time.Millisecond); r.keepers[1].Callees() != 0 {
			t.Fatalf("readout 1 calls %d, and should call only the dispatcher", r.keepers[1].Callees())
		}
	}
	r.order("first", 0)
	r.pass(time.Second)
	if !r.dispatching(t, 1).IsAbsent(0) {
		t.Fatal("readout 0 is not recorded absent")
	}
	r.restart(0, r.keepers[0].Record())
	r.order("first")
	r.pass(time.Second)
	for i, k := range r.keepers {
		if k.record.Plan.IsAbsent(0) {
			t.Errorf("readout %d still has readout 0 absent", i)
		}
	}
}

func TestSpillThatNearsFullEndsTheWait(t *testing.T) {
	for _, dead := range []int{0, 2} {
		r := newReadouts(4)
		r.down[dead], r.spill = true, 0.85
		r.pass(6 * time.Second)
		leader := 1 - min(dead, 1)
		if p := r.dispatching(t, leader); len(p.Absent) != 1 || !p.IsAbsent(dead) {
			t.Fatalf("with %d dead, absent: %+v", dead, p.Absent)
		}
		r.down[dead], r.spill = false, 0
		r.pass(2 * time.Second)
		if p := r.dispatching(t, leader); len(p.Absent) != 0 {
			t.Errorf("with %d back, absent: %+v", dead, p.Absent)
		}
	}
}

func TestAMinorityNeverDispatches(t *testing.T) {
	r := newReadouts(5)
	r.down[0], r.down[1], r.down[2], r.spill = true, true, true, 1
	r.pass(30 * time.Second)
	for _, k := range r.keepers[3:] {
		if k.BlockLimit() != 0 {
			t.Error("two of five readouts dispatch by themselves")
		}
	}
}

// The others may have chosen another dispatcher, which changes or stops the blocks to come.
func TestADispatcherThatIsCutOffReportsNoNewBlocks(t *testing.T) {
	r := newReadouts(3)
	r.pass(1500 * time.Millisecond)
	r.down[1], r.down[2] = true, true
	r.pass(5 * time.Second)
	if limit := r.keepers[0].ReportLimit(); limit != 2 {
		t.Errorf("blocks below %d may be reported; the others were last heard in block 2", limit)
	}
}

func TestARunEndsOnlyAtAStopThatEveryReadoutHolds(t *testing.T) {
	r := newReadouts(3)
	r.down[2], r.run.Stop = true, true
	r.pass(5 * time.Second)
	if p := r.keepers[1].Record().Plan; p.StopBlock != 2 || p.EndBlock(1) != 0 {
		t.Fatalf("with a readout down, the stop is at block %d and the end at %d", p.StopBlock, p.EndBlock(1))
	}
	r.down[2] = false
	r.pass(time.Second)
	if p := r.keepers[2].Record().Plan; p.EndBlock(1) != 2 {
		t.Errorf("the end is at block %d", p.EndBlock(1))
	}
	if limit := r.keepers[0].ReportLimit(); limit != 2 {
		t.Errorf("blocks below %d may be reported, though the run stops at 2", limit)
	}
}

func TestTheFurthestReadoutEndsAFedRun(t *testing.T) {
	r := newReadouts(4)
	r.run.Number, r.run.External = 2, true
	r.order("first")
	at := func(id uint64, ended bool) Progress {
		return Progress{Run: 2, NextID: id, BeamNs: int64(id), Ended: ended}
	}
	r.progress = []Progress{at(0, true), at(7, true), at(7, false), at(7, true)}
	for _, step := range []struct {
		third  Progress
		leader int
	}{{at(7, false), 1}, {at(9, false), 2}, {at(12, true), 2}} {
		r.progress[2] = step.third
		r.pass(2 * time.Second)
		r.dispatching(t, step.leader)
		for i, k := range r.keepers {
			if k.EndAgreed() != (step.third.Ended && i == step.leader) {
				t.Errorf("with readout 2 at %+v, readout %d says %v of the end", step.third, i, k.EndAgreed())
			}
		}
	}
}

func TestAWipedSuccessorLearnsThatItIsTheDispatcher(t *testing.T) {
	r := newReadouts(3)
	r.order("first", 0)
	r.pass(time.Second)
	r.order("first")
	r.pass(time.Second)
	r.restart(1, Record{})
	r.pass(6 * time.Second)
	if p := r.dispatching(t, 1); p.Run.Number != 1 {
		t.Errorf("the plan is %+v", p)
	}
}

// Each would otherwise wait for the other to dispatch.
func TestAWipedDispatcherThatPromisesAnOlderTermStillLearnsItsOwn(t *testing.T) {
	r := newReadouts(3)
	late := r.keepers[0].SyncFor(1)
	r.order("first", 0)
	r.pass(time.Second)
	r.order("first")
	r.pass(time.Second)
	r.restart(1, Record{})
	r.keepers[1].Answer(r.now, late)
	r.pass(6 * time.Second)
	r.dispatching(t, 1)
}

func TestOrdersFromBeforeTheRunBringNoStoreBack(t *testing.T) {
	r := newReadouts(3)
	r.keepers[0].Obey(api.Orders{Stores: []site.Node{{Role: site.Store}}})
	r.pass(time.Second)
	if stores := r.dispatching(t, 0).Stores; len(stores) > 0 {
		t.Errorf("the plan has stores %v", stores)
	}
}

// The first to ask the others must not keep the dispatcher from asking too.
func TestAWipedDispatcherIsNotLulledByAnotherWipedReadout(t *testing.T) {
	r := newReadouts(3)
	r.order("first", 0)
	r.pass(time.Second)
	r.order("first")
	r.pass(time.Second)
	r.restart(0, Record{})
	r.restart(1, Record{})
	r.pass(10 * time.Second)
	if p := r.dispatching(t, 1); p.Run.Number != 1 {
		t.Errorf("the plan is %+v", p)
	}
}

// The dispatcher steps down for a term that its owner has forgotten, along with its disk.
func TestALateCallOfAWipedReadoutLeavesNobodyWaiting(t *testing.T) {
	r := newReadouts(3)
	r.keepers[1].ask()
	r.keepers[1].ask()
	late := r.keepers[1].SyncFor(0)
	r.restart(1, Record{})
	r.pass(time.Second)
	r.dispatching(t, 0)
	r.keepers[0].Answer(r.now, late)
	r.pass(6 * time.Second)
	r.dispatching(t, 1)
}

// Readout 0 ended at a stop that the others lost with their disks, so they went on to a later one.
func TestTheFurthestReadoutEndsARunWhoseStopWasLost(t *testing.T) {
	r := newReadouts(3)
	at := func(block uint64) Progress {
		return Progress{Run: 1, NextID: block, BeamNs: int64(block) * 1e9, Ended: true}
	}
	r.progress = []Progress{at(9), at(10), at(10)}
	r.pass(2 * time.Second)
	if r.dispatching(t, 1); r.keepers[0].EndAgreed() || !r.keepers[1].EndAgreed() {
		t.Error("the run may end with readout 0's marks, or not with readout 1's")
	}
}
