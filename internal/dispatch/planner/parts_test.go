package planner

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	ms = time.Millisecond
	s  = time.Second

	rigEventBytes = 120_000
	startShare    = 0.12
)

// idleRun has one event a millisecond up to head, and none of them is ever built.
type idleRun struct{ head uint64 }

func (r *idleRun) All() ids.Range                  { return ids.Range{End: r.head} }
func (r *idleRun) Ended() bool                     { return false }
func (r *idleRun) IDAt(at time.Duration) uint64    { return min(uint64(max(at, 0)/ms), r.head) }
func (r *idleRun) Rate(_, _ time.Duration) float64 { return float64(min(r.head, 1) * 1000) }
func (r *idleRun) Durable(ids.Range) bool          { return false }
func (r *idleRun) Unfinished(of ids.Range) ids.Set { return ids.Of(of) }
func (r *idleRun) Queued(of ids.Range) uint64      { return of.Len() }

// forReadouts is a planner for a run that has no events yet.
func forReadouts(readouts int) *Planner {
	return New(Config{Timing: timing.For(readouts, 2*s), Readouts: readouts, EventBytes: rigEventBytes}, &idleRun{})
}

func whole(events uint64, given time.Duration) *Attempt {
	return &Attempt{Slice: Slice{Events: events, each: wholeEvent}, Given: given}
}

func TestLateSlicesAreNotParkedOnStoresThatAreAtTheirLimit(t *testing.T) {
	pl := busyLargeSite()
	for writeS, parked := range map[float64]bool{0.15: true, 0.3: false} {
		pl.capacity.recent = sums{slices: 1, writing: writeS}
		if after := pl.parkAfter(step{}, s); (after > 0) != parked {
			t.Errorf("with writes of %v s, a late slice is parked after %v", writeS, after)
		}
	}
}

func TestTheSpillStaysHeldWhileAStarvedReadoutSends(t *testing.T) {
	for name, c := range map[string]struct {
		laggards []wire.Laggard
		blocked  time.Duration
		held     bool
	}{
		"it sends":                      {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}}, 400 * ms, true},
		"the farm is gone":              {nil, 400 * ms, false},
		"it has stopped":                {[]wire.Laggard{{Readout: 7, Waited: s}}, 400 * ms, false},
		"another readout has stopped":   {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}, {Readout: 9, Waited: s}}, 400 * ms, false},
		"no slice ends though it sends": {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}}, s, false},
	} {
		pl := busyLargeSite()
		pl.spills.held, pl.capacity.blocked = true, c.blocked
		for pl.ticked = s; pl.ticked < s+c.blocked; pl.ticked += 50 * ms {
			pl.noteLaggards(pl.ticked, c.laggards)
		}
		if pl.HoldsSpill() != c.held {
			t.Errorf("%s: the spill is held: %v", name, pl.HoldsSpill())
		}
	}
}

func TestOnlyTheFirstResultsThatAnOutageHeldUpGoUnmeasured(t *testing.T) {
	for apart, measured := range map[time.Duration]bool{5 * ms: false, 100 * ms: true} {
		c := &busyLargeSite().capacity
		c.blocked = s
		for i := range time.Duration(30) {
			c.note(2*s+i*apart, &Attempt{Given: s}, wire.Result{Ending: wire.Durable}, wholeEvent.times(100))
		}
		if (c.fresh.slices > 0) != measured {
			t.Errorf("of 30 results that came %v apart, %.0f were measured", apart, c.fresh.slices)
		}
	}
}

func TestTheReserveIsOfTheBufferThatTheDisksReallyHold(t *testing.T) {
	b := buffer{bytes: 1e15, protected: protectedInflow{reserve: 100 * s, bytes: 1000, events: 1, beamEvents: 1000, beamS: 1}}
	if b.observe(0, 0.5, 1e9); math.Abs(b.prescalesAt()-0.83) > 1e-6 {
		t.Errorf("prescales begin at %v", b.prescalesAt())
	}
}

func TestWhatALevelSavesIsLearnedFromSlicesThatAreCutShort(t *testing.T) {
	b := forReadouts(8)
	b.Follow(wire.MenuCosts{Levels: []wire.LevelCost{{Examined: 1, Fetched: 1}, {Fetched: startShare}}})
	finish := func(at step, r wire.Result) {
		b.Measure(0, &Attempt{Slice: Slice{Events: 200, step: at, each: at.work(b.ladder.levels)}}, r)
	}
	finish(step{}, wire.Result{JudgingCPU: 200 * ms})
	for range 10 {
		finish(step{level: 1, early: true}, wire.Result{JudgingCPU: 133 * ms, Unjudged: 10})
	}
	if got := b.capacity.prices.judging.of(1, 0); got < 0.6 || got > 0.8 {
		t.Errorf("the protected lines take 0.7 of stage one, and are priced at %.2f", got)
	}
}
