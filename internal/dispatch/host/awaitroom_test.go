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
