package host

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
)

func (r *rig) forceStop() {
	_, err := r.ledger.ForceStop("op", 0, r.now)
	r.must(err)
}

// stopUnfed stops a run after 4.5 s, whose feeders all fell silent after 1.5 s.
func stopUnfed(t *testing.T) *rig {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	r.stall(true)
	r.run(3 * time.Second)
	r.stopRun()
	r.run(4 * time.Second)
	return r
}

func (r *rig) stall(stalled bool) {
	for _, m := range r.machines {
		m.stalled = stalled
	}
}

// awaitFeeders is stopUnfed up to the moment at which the stop has returned.
func awaitFeeders(t *testing.T) *rig {
	r := stopUnfed(t)
	if r.run(25 * time.Second); r.ledger.Runs()[0].ForRunControl().Ended {
		t.Fatal("the stop has returned within 29 s")
	}
	r.run(2 * time.Second)
	if run := r.ledger.Runs()[0]; !run.ForRunControl().Ended || !run.AwaitsFeeders || run.Ended {
		t.Fatalf("after 31 s the run is %+v", run)
	}
	return r
}

// askToStart repeats a start as a run control does, until the fill has started or is to end without its feeders.
func (r *rig) askToStart(meanwhile func()) (took time.Duration, gaveUp bool) {
	for began := r.now; r.now.Sub(began) < 2*time.Minute; r.run(100 * ms) {
		_, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: time.Second, External: true}, nil, r.now)
		if gaveUp = r.ledger.Runs()[0].Forced; err == nil || gaveUp {
			return r.now.Sub(began), gaveUp
		} else if !errors.Is(err, rpc.ErrNotReady) {
			r.Fatal(err)
		}
		meanwhile()
	}
	r.Fatal("the next fill does not start")
	return 0, false
}

func TestFeedersThatReturnAfterTheStopHasReturnedCompleteTheRun(t *testing.T) {
	r := awaitFeeders(t)
	for _, m := range r.machines {
		r.elect()
		if r.run(time.Minute); !r.ledger.Runs()[0].AwaitsFeeders {
			t.Fatalf("the run is %+v", r.ledger.Runs()[0])
		}
		m.stalled = false
	}
	if span := r.finish(1); span.Len() < 4500 || len(r.ledger.Runs()) > 1 || r.ledger.Runs()[0].AwaitsFeeders {
		t.Errorf("a run that was stopped after 4.5 s has %v, in %+v", span, r.ledger.Runs())
	}
	r.wantAllWhole(1)
}

func TestTheNextStartGivesUpOnFeedersThatStayAway(t *testing.T) {
	r := awaitFeeders(t)
	if took, gaveUp := r.askToStart(func() {}); !gaveUp || took > 3*time.Second {
		t.Errorf("after %v, the start has given up on the feeders: %v", took, gaveUp)
	}
	recorded := func(c model.Change) bool {
		return strings.Contains(c.Detail, "without waiting for the feeders of readout-0, readout-1, readout-2")
	}
	if history := r.ledger.History(0); !slices.ContainsFunc(history, recorded) {
		t.Errorf("the history is %+v", history)
	}
}

func TestAStartThatIsRefusedForAnotherReasonGivesUpNothing(t *testing.T) {
	r := awaitFeeders(t)
	for range 100 {
		_, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: time.Second, External: true}, rpc.ErrNotReady, r.now)
		if r.run(time.Second); err == nil || r.ledger.Runs()[0].Forced {
			t.Fatalf("the start gets %v, and the run is %+v", err, r.ledger.Runs()[0])
		}
	}
}

func TestTheNextStartFirstBuildsWhatHasReturned(t *testing.T) {
	r := awaitFeeders(t)
	for _, m := range r.machines {
		m.slowed = 10 // they need 20 s more to reach the stop
	}
	if took, gaveUp := r.askToStart(func() { r.stall(false) }); gaveUp || took < 10*time.Second || r.ids(1, all).Span().Len() < 4500 {
		t.Errorf("the start took %v, and gave up: %v, with %v built", took, gaveUp, r.ids(1, all))
	}
	r.wantAllWhole(1)
}

func TestFeedersThatTrickleDoNotCostTheNextFill(t *testing.T) {
	r := awaitFeeders(t)
	for _, m := range r.machines {
		m.stalled, m.slowed = false, 22
	}
	if took, gaveUp := r.askToStart(func() {}); !gaveUp || took.Round(time.Second) != time.Minute {
		t.Errorf("after %v, the start has given up on the feeders: %v", took, gaveUp)
	}
}

// aged is a readout's buffer whose events were already a minute old when they arrived. It has no spill, so they all stay in memory.
type aged struct{ *machine }

func (b aged) Progress(fill ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	p, open := b.machine.Progress(fill, fromBlock, count)
	p.Load.Age += time.Minute
	if waiting := p.Released.Missing(ids.Range{First: firstID, End: p.NextID}); len(waiting) > 0 {
		p.Load.Oldest = waiting[0].First
	}
	return p, open
}

func TestWithNoSpillOnlyAForcedStopGivesUpOnASilentReadout(t *testing.T) {
	r := stopUnfed(t)
	r.kill(2)
	for _, m := range r.machines[:2] {
		m.duty.Buffers, m.stalled, m.spillFill, m.memoryFill = aged{m}, false, 1, 0.1
	}
	if r.run(3 * endedWaitsFor); len(r.ids(1, without(2))) > 0 || !r.ledger.Runs()[0].AwaitsFeeders {
		t.Errorf("%v are built without the readout, and the run is %+v", r.ids(1, without(2)), r.ledger.Runs()[0])
	}
	r.forceStop()
	if span := r.finish(1); span.Len() < 4500 {
		t.Errorf("a run that was stopped after 4.5 s has %v", span)
	}
}

func TestAFullSpillDoesNotEndTheWaitIfNoEventIsComingThatNeedsRoom(t *testing.T) {
	r := stopUnfed(t)
	r.machines[0].stalled, r.machines[1].stalled, r.machines[0].spillFill = false, false, 0.97
	if r.run(time.Minute); len(r.ids(1, without(2))) > 0 {
		t.Errorf("%v are built without the last feeder", r.ids(1, without(2)))
	}
}

func TestWithNoSpillASuccessorWaitsForTheOtherFeedersToo(t *testing.T) {
	r := stopUnfed(t)
	first := r.machines[2]
	first.duty.Buffers, first.stalled, first.spillFill, first.memoryFill = aged{first}, false, 1, 0.1
	r.run(2 * time.Second)
	host := r.dispatchers()[0]
	r.kill(host)
	r.start(host)
	r.run(2 * endedWaitsFor)
	if spoiled := r.ids(1, without(1)); len(spoiled) > 0 {
		t.Errorf("%v have been built without the other feeders", spoiled)
	}
	r.mask(true, 0, 1, 2, 3)
	if r.run(5 * time.Second); !r.ledger.Runs()[0].Ended || r.ids(1, all).Span().Len() < 4500 {
		t.Errorf("a mask does not end the wait, and %v are built", r.ids(1, all))
	}
}

func TestWithNoSpillAStopWaitsForFeedersThatReturnMinutesApart(t *testing.T) {
	r := stopUnfed(t)
	first := r.machines[2]
	first.duty.Buffers, first.stalled, first.spillFill, first.memoryFill = aged{first}, false, 1, 0.1
	for _, m := range r.machines[:2] {
		r.run(time.Minute)
		m.stalled = false
	}
	if span := r.finish(1); span.Len() < 4500 {
		t.Errorf("a run that was stopped after 4.5 s has %v", span)
	}
	r.wantAllWhole(1)
}

// A readout with two feeders goes on as soon as it hears that the silent one is masked, and serves the slices that wait for it.
func TestAMaskCoversEveryEventThatAwaitedAFeederAfterAStop(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	r.machines[1].stalled, r.builder.held, r.builder.heedsCancels = true, true, true
	r.run(time.Second)
	r.stopRun()
	r.run(2 * time.Second)
	reached := r.machines[1].fills[1].NextID
	r.mask(true, 2)
	r.run(10 * ms)
	r.machines[1].stalled = false
	r.run(200 * ms)
	r.builder.held = false
	r.finish(1)
	unmasked := r.ids(1, func(b built) bool { return !b.Cover.Union(b.Setting.Masked).Has(2) })
	if unmasked.Span().End > reached {
		t.Errorf("the feeder fell silent at ID %d, and %v were built without its mask", reached, unmasked)
	}
}
