package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

var noWait = conditions.Rule{Name: "alignment", ReadIn: [2]bool{true, true}}

// wantInStageOne checks the payload with which the menu would now come into force.
func (r *gateRig) wantInStageOne(letter string) {
	r.Helper()
	if sets, _ := r.PayloadsOf(r.WithNewestPayloads("v1", r.clock)); sets.HashIn(1, "alignment") != hashOf(letter) {
		r.Errorf("stage one would get %v, want %s", sets, letter)
	}
}

func TestTheNextRunDoesNotTakeAReplacedPayload(t *testing.T) {
	r := newGateRig(t, noWait)
	r.give("a", 1, ids.Range{})
	r.beginRun(2)
	r.parkBlocks(3, 1, true)
	r.give("b", 1, ids.Range{End: 2})
	r.work(3 * time.Second)
	r.wantUsed("b b b")
	r.wantInStageOne("b")
}

func TestAPayloadThatWasTooLateForARunsLastBlockStillReachesTheNextRun(t *testing.T) {
	r := newGateRig(t, noWait)
	r.give("a", 1, ids.Range{})
	r.parkBlocks(2, 1, false)
	r.work(time.Second)
	r.give("b", 1, ids.Range{})
	r.cut(2, true)
	r.work(3 * time.Second)
	r.wantUsed("a a")
	r.wantInStageOne("b")
}

func TestALeaseDoesNotFixACarriedPayload(t *testing.T) {
	r := newGateRig(t, noWait)
	r.give("a", 1, ids.One(0))
	r.parkBlocks(3, 1, true)
	r.Lease("farm-0", r.clock)
	second := r.Lease("farm-1", r.clock)
	r.give("b", 1, ids.One(0))
	r.wantRanges(1, "0 given b, 1-2 carried_over b")
	if err := r.finish(second); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Errorf("the lease with the replaced payload commits with %v", err)
	}
	r.work(3 * time.Second)
	r.wantUsed("b b b")
}

func TestAResultWithNoDecisionOfStageTwoFixesNoPayload(t *testing.T) {
	r := newGateRig(t, noWait)
	r.parkBlocks(1, 2, true)
	r.nothingParked = true
	r.must(r.finish(r.Lease("farm-0", r.clock)))
	r.nothingParked = false
	r.elect()
	r.pass(time.Second)
	r.give("a", 1, ids.Range{})
	r.work(time.Second)
	r.wantUsed("a")
}

func TestAFullBufferOpensTheOldestBlocksWhateverTheQueuesOrder(t *testing.T) {
	for _, blocks := range []uint64{6, 20 * testPageSegments} {
		r := newGateRig(t, waitForever)
		r.beginRun(blocks / 2)
		for block := range blocks {
			r.write(segment.ID{Kind: segment.Buffer, Name: 1 + block, Bytes: 60}, span(block*blockIDs, (block+1)*blockIDs), 0, 1)
			r.pass(TickPeriod)
		}
		r.cut(blocks, false)
		r.must(r.FirstRun("op", 2, r.clock))
		r.work(20 * time.Second)
		r.NotePrescalesAt(0.85)
		r.fillBufferTo(0.935)
		for began := r.clock; uint64(len(r.order)) < blocks/2; r.work(TickPeriod) {
			if r.clock.Sub(began) > time.Duration(blocks)*time.Second/2 {
				t.Fatalf("only the blocks %v have fallen back", r.order)
			}
		}
		if slices.Max(r.order) >= blocks/2 {
			t.Errorf("of %d blocks, these have fallen back: %v", blocks, r.order)
		}
	}
}

func TestAHoldOnAllOfStageTwoEndsItsLeases(t *testing.T) {
	r := newGateRig(t)
	r.parkBlocks(1, 1, true)
	leased := r.Lease("farm-0", r.clock)
	r.HoldStageTwo("op", true, r.clock)
	if err := r.finish(leased); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("a lease commits during the hold with %v", err)
	}
	r.HoldStageTwo("op", false, r.clock)
	r.work(time.Second)
	r.wantUsed("-")
}

func TestATailLeavesWhatWasOrderedForTheNextFillToThatFill(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.give("a", 1, ids.Range{})
	r.give("b", 2, ids.Range{})
	r.must(r.HoldRun("op", 2, true, r.clock))
	r.fills.Get(1).TailFrom = 2
	r.parkBlocks(4, 1, true)
	r.work(3 * time.Second)
	r.wantUsed("a a a a")
	r.elect()
	r.pass(time.Second)
	r.wantInStageOne("b")
	if runs, held := r.Runs(), r.Status(r.clock).Backlog.HeldRuns; runs[1].Number != 3 || !slices.Equal(held, []ids.Run{4}) {
		t.Errorf("the tail is run %d, and the runs %v are held", runs[1].Number, held)
	}
}

func TestABlockKeepsThePayloadOfItsDecisionsWhenItTurnsOutToBeInATail(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.give("a", 1, ids.One(0))
	r.give("b", 1, ids.One(1))
	r.park(span(0, 150), 0, 1)
	r.work(time.Second)
	r.park(span(150, 200), 0, 1)
	r.fills.Get(1).TailFrom = 1
	r.cut(2, true)
	r.work(3 * time.Second)
	r.wantUsed("a b")
	r.wantRanges(2, "0 carried_over b")
}

func TestCommandsCanNameAnyNumberThatARunMayGet(t *testing.T) {
	r := newGateRig(t, noWait)
	start := func(number ids.Run) error {
		_, err := r.StartRun("op", userapi.StartRun{Next: true, Number: number}, nil, r.clock)
		return err
	}
	r.must(r.HoldRun("op", 2, true, r.clock))
	if err := start(10); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("a start that passes over a hold gives %v", err)
	}
	r.must(r.HoldRun("op", 10, true, r.clock))
	r.give("a", 5, ids.Range{})
	if err := start(10); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("a start that passes over a payload gives %v", err)
	}
	r.give("b", 10, ids.Range{})
	r.must(start(10))
	r.pass(time.Second)
	r.wantRanges(10, "0-end given b")
	if held := r.Status(r.clock).Backlog.HeldRuns; !slices.Equal(held, []ids.Run{10}) {
		t.Errorf("the runs %v are held", held)
	}
}

func TestAPayloadDoesNotReachBackToDecisionsWhoseDisksAreAway(t *testing.T) {
	for _, judged := range []bool{true, false} {
		r := newGateRig(t, waitForever)
		r.config.VolumeBlocks = 64 // a filed block takes no payload anyway
		r.elect()
		r.pass(time.Second)
		r.give("a", 1, ids.Range{})
		r.park(span(0, blockIDs/2), 4, 5)
		if r.pass(time.Second); judged {
			r.work(time.Second)
		}
		r.park(span(blockIDs/2, blockIDs), 4, 5)
		r.cut(1, false)
		r.pass(time.Second)
		r.disks[4].silent, r.disks[5].silent = true, true
		r.pass(tracker.SilentAfter + time.Second)
		r.stand("store-4", model.Absent)
		r.stand("store-5", model.Absent)
		r.drain(0, 1)
		r.wantStates(model.Damaged)
		r.elect()
		r.pass(time.Second)
		if given := r.give("b", 1, ids.Range{}); given.Blocks.Has(0) == judged {
			t.Errorf("some of block 0 was judged: %v, and the payload goes to %v", judged, given.Blocks)
		}
	}
}

func TestAPayloadOfStageOneComesTooLateForTheBlocksThatAreTaken(t *testing.T) {
	r := newGateRig(t, conditions.Rule{Name: "alignment", ReadIn: [2]bool{true, false}})
	r.parkBlocks(2, 1, false)
	if given := r.give("a", 1, ids.Range{}); given.TooLate < 2 || given.Blocks.First < 2 {
		t.Errorf("with two blocks parked, the payload is given as %+v", given)
	}
	r.cut(2, true)
	r.pass(5 * time.Second)
	if _, err := r.offer("b", 1, ids.Range{}); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("a run that has ended takes it, with %v", err)
	}
}

func TestOnlyBlocksWithADecisionAreSaidToHaveFallenBack(t *testing.T) {
	r := newGateRig(t, waitFor(time.Second))
	r.pass(6 * time.Second)
	r.parkBlocks(5, 1, true)
	r.pass(2 * time.Second)
	for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
		r.nothingParked = len(task.Terms) > 0 && task.Terms[0].Block != 2 && task.Terms[0].Block != 3
		r.must(r.finish(task))
		if last := r.Status(r.clock).Conditions.LastFallback; len(r.used) == 0 && last.Name != "" {
			t.Errorf("nothing is judged yet, and the status has %+v", last)
		}
	}
	r.nothingParked = false
	r.work(3 * time.Second)
	r.wantUsed(". . -! -! .")
	r.elect()
	if last := r.Status(r.clock).Conditions.LastFallback; last.Blocks != (ids.Range{First: 2, End: 4}) {
		t.Errorf("the status has %+v", last)
	}
	r.wantRanges(1, "2-3 fallback -")
}
