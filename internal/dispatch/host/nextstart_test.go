package host

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// spilled is a readout's buffer whose spill has taken all of the first fill.
type spilled struct{ *machine }

func (b spilled) Progress(fill ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	p, open := b.machine.Progress(fill, fromBlock, count)
	if fill == 1 {
		p.Load.Oldest, p.Load.Age = p.NextID, 0
	}
	return p, open
}

// startsWithin repeats a start as a run control does, and reports whether the fill has started in time.
func (r *rig) startsWithin(patience time.Duration) bool {
	for began := r.now; r.now.Sub(began) < patience; r.run(100 * ms) {
		if _, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: time.Second, External: true}, nil, r.now); err == nil {
			return true
		} else if !errors.Is(err, rpc.ErrNotReady) {
			r.Fatal(err)
		}
	}
	return false
}

// returnToABusyFarm has the feeders come back after the stop has returned. The farm builds none of what they bring.
func returnToABusyFarm(t *testing.T, spilling int) *rig {
	r := awaitFeeders(t)
	for _, m := range r.machines[:spilling] {
		m.duty.Buffers = spilled{m}
	}
	r.builder.held = true
	r.stall(false)
	r.run(time.Second)
	return r
}

func TestASpilledBacklogIsBuiltAfterTheNextFillIfItWouldCostThatFill(t *testing.T) {
	r := returnToABusyFarm(t, 3)
	if r.startsWithin(15 * time.Second) {
		t.Fatal("the farm had no time to build the backlog first")
	} else if !r.startsWithin(10 * time.Second) {
		t.Fatal("the next fill does not start")
	}
	r.builder.held = false
	r.run(3 * time.Second)
	r.elect()
	r.run(time.Second)
	stopped := r.ledger.Runs()[0]
	if stopped.IDs.Len() < 4500 || stopped.Ended || !stopped.ForRunControl().Ended || r.ids(1, all).Covers(stopped.IDs) {
		t.Errorf("during the next fill, %v are built of the run %+v", r.ids(1, all), stopped)
	}
	r.finish(2)
	if r.wantAllWhole(1); !slices.Equal(r.ids(1, all), ids.Of(stopped.IDs)) {
		t.Errorf("after the next fill, %v are built of %v", r.ids(1, all), stopped.IDs)
	}
}

func TestAMaskOfTheNextFillLeavesABacklogWaitingForItsReadout(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r := returnToABusyFarm(t, 3)
		if !r.startsWithin(30 * time.Second) {
			t.Fatal("the next fill does not start")
		}
		r.builder.held = false
		r.run(3 * time.Second)
		backlog := r.ledger.Runs()[0].IDs
		r.kill(2)
		var boards []int
		for board := range boardsEach {
			boards = append(boards, 2*boardsEach+board)
		}
		r.mask(true, boards...)
		r.run(3 * time.Second)
		r.stopRun()
		if r.run(10 * time.Second); len(r.ids(1, without(2))) > 0 {
			t.Fatalf("%v are built without the readout, whose disk has them", r.ids(1, without(2)))
		}
		if returns {
			r.start(2)
		} else {
			for _, m := range r.machines[:2] {
				m.WriteOffAfter = 15 * time.Second
			}
		}
		if r.run(10 * time.Second); !r.ids(1, all).Covers(backlog) || r.ids(1, without(2)).Overlaps(backlog) == returns {
			t.Errorf("it has returned: %v, and of %v, %v are built, %v without it", returns, backlog, r.ids(1, all), r.ids(1, without(2)))
		}
	}
}

func TestASpareIsAskedForABacklogThatItOnlyRelays(t *testing.T) {
	r := returnToABusyFarm(t, 3)
	if !r.startsWithin(30 * time.Second) {
		t.Fatal("the next fill does not start")
	}
	r.builder.held = false
	r.run(3 * time.Second)
	backlog := r.ledger.Runs()[0].IDs
	away := true
	r.machines[2].amend = func(s *wire.FillStatus) {
		if s.Number != 1 {
			return
		} else if *s = wire.RelayedFill(s.FillID); away {
			s.Elsewhere = ids.Of(backlog)
		}
	}
	r.stopRun()
	if r.run(10 * time.Second); r.ids(1, all).Covers(backlog) {
		t.Fatal("the backlog does not wait for the former holder")
	}
	away = false
	if r.run(5 * time.Second); !r.ids(1, all).Covers(backlog) || len(r.ids(1, without(2))) > 0 {
		t.Errorf("of %v, %v are built, %v without the readout", backlog, r.ids(1, all), r.ids(1, without(2)))
	}
}

func TestTheNextStartWaitsForABacklogThatIsOnlyInMemory(t *testing.T) {
	r := returnToABusyFarm(t, 2)
	if r.startsWithin(30 * time.Second) {
		t.Fatal("the next fill has started, and needs the memory")
	}
	if r.machines[2].duty.Buffers = (spilled{r.machines[2]}); !r.startsWithin(time.Second) {
		t.Error("the next fill does not start once all is spilled")
	}
}

func TestAForcedStopEndsTheWaitForADeadReadoutButNotForOneThatRestarts(t *testing.T) {
	for _, spillFill := range []float64{0.1, 0.97} {
		for _, restarts := range []bool{false, true} {
			r := newRig(t, 3)
			r.startRun()
			r.run(time.Second)
			r.kill(2)
			r.run(3 * time.Second)
			r.stopRun()
			r.run(2 * time.Second)
			for _, m := range r.machines[:2] {
				m.duty.Buffers, m.spillFill = spilled{m}, spillFill
			}
			r.run(time.Second)
			r.forceStop()
			if r.run(10 * time.Second); restarts {
				r.start(2)
			}
			r.run(endedWaitsFor)
			if span := r.finish(1); span.Len() < 4000 || r.ids(1, without(2)).Has(firstID+2000) == restarts {
				t.Errorf("with spills at %v, and a restart: %v, the run has %v, and %v lack the readout", spillFill, restarts, span, r.ids(1, without(2)))
			}
		}
	}
}

// The builders are not ready while they lack a readout, so the start does not get as far as forcing the old fill.
func TestAStartMasksADeadReadoutOnceTheStopHasReturned(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	r.kill(2)
	r.run(3 * time.Second)
	r.stopRun()
	detector := model.Detector{Boards: 3 * boardsEach, Cabling: []int{boardsEach, boardsEach, boardsEach}}
	for _, returned := range []bool{false, true} {
		r.run(20 * time.Second)
		dead := []nodeapi.DeadReadout{{Index: 2, For: 20 * time.Second}}
		r.must(r.ledger.MaskForStart(&site.AutoMask{After: time.Second, AtMost: boardsEach}, dead, detector, r.now))
		if masked := r.ledger.Orders().Masked; masked.Empty() == returned {
			t.Fatalf("the stop has returned: %v, and the mask is [%s]", returned, masked.Ranges())
		}
	}
	if !r.startsWithin(5*time.Second) || r.ids(1, all).Span().Len() < 4000 {
		t.Errorf("the next fill does not start, or only %v are built", r.ids(1, all))
	}
}

func TestABacklogWaitsForTheNextFillEvenIfAReadoutIsOutvotedAtTheStop(t *testing.T) {
	for _, skew := range []uint64{7, 20e6, math.MaxUint64 - 6} {
		r := awaitFeeders(t)
		for _, m := range r.machines {
			m.duty.Buffers = spilled{m}
		}
		wrong := r.machines[2]
		wrong.skew, r.builder.held = skew, true
		r.stall(false)
		if !r.startsWithin(30 * time.Second) {
			t.Fatalf("with a counter that is off by %d, the next fill does not start", int64(skew))
		}
		wrong.skew = 0
		r.run(3 * time.Second)
		if state, _ := wrong.duty.State(); !slices.Equal(state.Leftovers(), []ids.Fill{1}) {
			t.Errorf("a readout that is off by %d has dropped its part of the backlog", int64(skew))
		}
		r.builder.held = false
		r.elect()
		r.run(time.Second)
		stopped := r.ledger.Runs()[0].IDs
		r.finish(2)
		r.run(3 * time.Second)
		if !slices.Equal(r.ids(1, all), ids.Of(stopped)) || r.ids(1, without(2)).Overlaps(ids.Range{End: stopped.End - 7}) || len(r.ledger.Orders().Late) > 0 {
			t.Errorf("off by %d: of %v, %v are built, %v without the readout, and %+v is late", int64(skew), stopped, r.ids(1, all), r.ids(1, without(2)), r.ledger.Orders().Late)
		}
	}
}
