package dispatch

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// lostOnlyAtFirst runs a site that a prescale level can carry, and reports whether it had dead time before it settled.
func lostOnlyAtFirst(t *testing.T, r *rig) bool {
	t.Helper()
	if r.run(12 * s); r.measure(5*s).deadTime > 0 {
		t.Fatalf("no level carries this beam: %v", r)
	}
	return r.lost() > 0
}

// Slow writes put more whole slices in flight.
func TestTheWholeSlicesThatAStarvedReadoutOwesAreTakenBack(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.writeDelay = 150 * ms
	r.run(3 * s)
	r.ports[0].speed = 0.15
	if lostOnlyAtFirst(t, r) {
		t.Error(r)
	}
}

func TestHalfOfTheFarmTriesPrescalesBeforeParkingLosesBeam(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.judging, r.parkingCost = 0.8, 14
	r.run(2 * s)
	r.kill(2)
	if lostOnlyAtFirst(t, r) {
		t.Error(r)
	}
}

// A noisy board leaves its readout's port 37% of what whole events need, and shortens its ring. The load is steady, and
// the first step of the ladder carries it. The estimates keep coming down, and the ring is too short to absorb that.
func TestANoisyBoardHasNoDeadTimeOnceTheLadderIsClimbed(t *testing.T) {
	lostOnceSettled := func(ring time.Duration) (lost float64) {
		r := newRig(small(4, len(charmPrescales), 2, 0))
		r.run(2 * s)
		r.ports[0].speed, r.ports[0].ring = 0.37, ring
		r.run(3 * s)
		carried := 0
		for range 12 {
			second := r.measure(s)
			if lost += second.deadTime; second.deadTime == 0 && second.early > 0.95 {
				carried++
			}
		}
		if carried < 3 {
			t.Fatalf("building in two steps does not carry this beam: %v", r)
		}
		return lost
	}
	if lost := lostOnceSettled(rigBuffer); lost > 0 {
		t.Fatalf("with its usual ring, the readout loses %.2f s of beam", lost)
	}
	if lost := lostOnceSettled(300 * ms); lost > 0 {
		t.Errorf("with a short ring, the readout loses %.2f s of beam", lost)
	}
}

// The witness of a slice in two steps is one board of every event, which is too much for a slow readout.
func TestSlicesInTwoStepsNameTheSlowReadouts(t *testing.T) {
	r := newRig(large(1).with(noSpill))
	r.run(2 * s)
	r.ports[slowMachine].speed, r.spillCost = 0.12, 0
	r.run(4 * s)
	if !r.Ladder().Early {
		t.Fatalf("fetching the readout last carries this beam: %v", r)
	}
	for _, a := range r.attempts {
		if a.plan.Early && !a.plan.FetchedLast.Has(slowMachine*r.readouts/r.machines) {
			t.Fatalf("a slice has %+v", a.plan.Rung)
		}
	}
}

// The spill fills in 20 s, and stays nearly full from then on.
func TestALastingSmallShortageWithASpillNeverMeetsTheFloor(t *testing.T) {
	for name, shorten := range map[string]func(*rig){
		"the farm":         func(r *rig) { r.farm = 0.95 },
		"a readout's port": func(r *rig) { r.ports[0].speed, r.spillCost, r.asksForABoard = 0.95, 0, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(large(1).with(medium).with(withSpill(1)))
			r.run(2 * s)
			shorten(r)
			got := r.measure(60 * s)
			if t.Log(r); r.lost() > 0 || got.atLevel[r.levels-1] > 0 || got.dropped > 0.15*got.built {
				t.Errorf("the levels were %.1f", got.atLevel[:r.levels])
			}
		})
	}
}

func TestASuccessorKeepsTheFloorUnderWrongEstimates(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.planner.Misjudge(model.FarmResource, 10)
	r.run(2 * s)
	r.farm = 0.4
	for range 4 {
		for r.run(5 * s); r.Ladder().Level < r.levels-1; {
			r.run(TickEvery)
		}
		r.takeOver()
		r.planner.Misjudge(model.FarmResource, 10)
	}
	if r.run(5 * s); r.lost() > 0 {
		t.Error(r)
	}
	r.farm = 2
	if r.run(3 * s); r.measure(2*s).early > 0 {
		t.Errorf("3 s after the shortage: %v", r)
	}
}

func TestAFloorThatOutlastsTheBeamHoldsNoSpilledEventBack(t *testing.T) {
	r := newRig(large(1).with(medium).with(withSpill(2)))
	r.planner.Misjudge(model.FarmResource, 10)
	r.run(2 * s)
	r.farm = 0.4
	for r.run(12 * s); r.Ladder().Level < r.levels-1; {
		r.run(TickEvery)
	}
	r.load, r.farm = 0, 0
	r.run(s)
	r.farm = 2
	if r.run(5 * s); r.readout.written == 0 || r.waiting() > 0.001 {
		t.Errorf("%.2f s of beam are not built: %v", r.waiting(), r)
	}
}
