package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// stopBeforeAFullBuffer stops a fill whose last seconds are spilled. The buffer has no room for them, and empties slowly.
func stopBeforeAFullBuffer(t *testing.T, generated bool) (r *rig, pass func(seconds int)) {
	r = newRig(t, 3)
	r.generated = generated
	for _, m := range r.machines {
		m.Dispatch.BufferBytes = 1 << 30
	}
	r.startRun()
	r.run(time.Second)
	r.builder.unlinked, r.builder.bufferFill = []int{1}, 0.9
	r.run(3 * time.Second)
	r.stopRun()
	for _, m := range r.machines {
		m.duty.Buffers = spilled{m}
	}
	r.run(4 * time.Second)
	r.builder.unlinked = nil
	return r, func(seconds int) {
		for range seconds {
			r.builder.bufferFill -= 0.01
			r.run(time.Second)
		}
	}
}

func TestEventsThatAwaitRoomHoldUpNeitherTheStopNorTheNextStart(t *testing.T) {
	for _, c := range []struct{ forced, generated bool }{{}, {forced: true}, {generated: true}} {
		r, pass := stopBeforeAFullBuffer(t, c.generated)
		if c.forced {
			r.forceStop()
		}
		pass(2)
		if run := r.ledger.Runs()[0]; run.Ended || !run.ForRunControl().Ended || !run.AwaitsRoom {
			t.Fatalf("%+v: the stop does not return, or nothing waits: %+v", c, run)
		}
		if r.elect(); !r.startsWithin(time.Second) {
			t.Fatalf("%+v: the next fill does not start", c)
		}
		r.builder.bufferFill = 0.1
		r.run(3 * time.Second)
		stopped := r.ledger.Runs()[0].IDs
		r.finish(2)
		if r.wantAllWhole(1); stopped.Len() < 3000 || !slices.Equal(r.ids(1, all), ids.Of(stopped)) {
			t.Errorf("%+v: after the next fill, %v are built of %v", c, r.ids(1, all), stopped)
		}
	}
}

func TestWithNoStartEventsAwaitRoomInTheirOwnFill(t *testing.T) {
	r, pass := stopBeforeAFullBuffer(t, false)
	if pass(25); len(r.ledger.Orders().Open) != 1 {
		t.Fatal("the events have not waited in their fill")
	}
	r.builder.bufferFill = 0.1
	r.finish(1)
	r.wantAllWhole(1)
}

// Stage two is held, or waits for a payload. A spill that is needed for the next outage is emptied only as far as harms nothing else.
func TestAfterTheStopNoClockEndsTheWaitForRoom(t *testing.T) {
	for _, c := range []struct {
		spill, buffer float64
		waits         bool
	}{{0.07, 0.55, true}, {0.5, 0.55, false}, {0.5, 0.75, true}} {
		r, _ := stopBeforeAFullBuffer(t, false)
		r.builder.bufferFill = c.buffer
		for _, m := range r.machines {
			m.spillFill = c.spill
		}
		r.run(time.Minute)
		r.elect()
		r.run(time.Second)
		if run := r.ledger.Runs()[0]; run.AwaitsRoom != c.waits || r.ids(1, all).Covers(ids.Range{First: firstID, End: firstID + 4000}) == c.waits {
			t.Fatalf("%+v: %v are built of the run %+v", c, r.ids(1, all), run)
		}
	}
}

func TestALeftBacklogWaitsForRoomAfterTheNextFill(t *testing.T) {
	r, pass := stopBeforeAFullBuffer(t, false)
	if pass(2); !r.startsWithin(time.Second) {
		t.Fatal("the next fill does not start")
	}
	r.run(3 * time.Second)
	stopped := r.ledger.Runs()[0].IDs
	if b := r.ledger.Status(r.now).Backlog; b.OldestOpenS-b.LeftForS > 3 {
		t.Errorf("the backlog counts as stalled during the next fill: %+v", b)
	}
	r.stopRun()
	if r.run(time.Minute); r.ids(1, all).Covers(stopped) {
		t.Fatal("the backlog was pushed into the buffer")
	}
	r.builder.bufferFill = 0.1
	if r.run(5 * time.Second); !r.ids(1, all).Covers(stopped) {
		t.Errorf("%v are built of %v", r.ids(1, all), stopped)
	}
}

// Such events hold up the next fill, so they must not wait for ever.
func TestEventsInMemoryDoNotWaitForABufferThatIsNotEmptying(t *testing.T) {
	r, _ := stopBeforeAFullBuffer(t, false)
	r.machines[0].duty.Buffers, r.builder.bufferFill = r.machines[0], 0.55
	if r.run(15 * time.Second); len(r.ledger.Orders().Open) > 0 {
		t.Error("the fill has not ended")
	}
}

func TestAStopReturnsWhileAFullBufferBlocksEveryBuilder(t *testing.T) {
	r, _ := stopBeforeAFullBuffer(t, false)
	r.builder.cannot, r.builder.bufferFill = "a", 0.94 // it offers no credit
	r.run(3 * time.Second)
	r.elect()
	if r.run(time.Second); !r.ledger.Runs()[0].AwaitsRoom {
		t.Errorf("the run is %+v", r.ledger.Runs()[0])
	}
}

func TestARunThatLacksAReadoutIsNotSaidToAwaitOnlyRoom(t *testing.T) {
	r, pass := stopBeforeAFullBuffer(t, false)
	pass(2)
	r.kill(2)
	if pass(5); r.ledger.Runs()[0].AwaitsRoom || !r.ledger.Runs()[0].AwaitsFeeders {
		t.Errorf("while a readout is away, the run is %+v", r.ledger.Runs()[0])
	}
	r.start(2)
	r.machines[2].duty.Buffers = spilled{r.machines[2]}
	if pass(5); !r.ledger.Runs()[0].AwaitsRoom {
		t.Errorf("once it is back, the run is %+v", r.ledger.Runs()[0])
	}
}
