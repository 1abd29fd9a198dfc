package dispatch

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
)

// portBound is a site with no spill whose readouts spend little on messages.
func portBound(sh *shape) { sh.spill, sh.message = 0, 0.05 }

func TestASlowReadoutIsFetchedLastAndCostsNoEvent(t *testing.T) {
	for _, speed := range []float64{0.8, 0.33} {
		forSeeds(t, fmt.Sprint("its port is at ", speed), portBound, func(t *testing.T, r *rig) {
			r.ports[slowMachine].speed, r.spillCost = speed, 0
			r.run(react)
			if settled := r.measure(8 * s); settled.worst > 500*ms {
				t.Errorf("once it had settled, an event waited %v", settled.worst)
			}
			if r.dropped+r.unjudged+r.lost() > 0 || r.Ladder().FetchedLast != parcel.SetOf(258, 259, 260, 261, 262, 263) {
				t.Error("events were lost, or the wrong boards are fetched last")
			}
			if load := r.Loads()[0]; !slices.Contains(r.FetchedLast(), "readout-260") || !slices.Equal(load.Nodes, r.FetchedLast()) || load.Load < 1 {
				t.Errorf("it names %v, and the scarcest resource is %+v", r.FetchedLast(), load)
			}
			r.ports[slowMachine].speed = 1.6
			if r.run(react); r.measure(s).early > 0 {
				t.Error("the readout is still fetched last after its recovery")
			}
		})
	}
}

func TestASecondSlowReadoutIsFetchedLastToo(t *testing.T) {
	forSeeds(t, "some seconds after the first", portBound, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.5, 0
		r.run(4 * s)
		r.ports[7].speed = 0.5
		if r.run(6 * s); r.dropped+r.lost() > 0 || len(r.FetchedLast()) != 12 {
			t.Errorf("%v are fetched last", r.FetchedLast())
		}
	})
}

func TestANewDispatcherGoesOnFetchingASlowReadoutLast(t *testing.T) {
	forSeeds(t, "at a third of its need", portBound, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.33, 0
		r.run(react)
		r.farm = 0
		r.run(300 * ms)
		r.farm = large(0).farm
		r.takeOver()
		if after := r.measure(react); r.dropped+r.lost() > 0 || after.worst > s {
			t.Errorf("an event waited %v", after.worst)
		}
	})
}

func TestPrescalesFollowInTimeIfFetchingLastDoesNotHelp(t *testing.T) {
	forSeeds(t, "most events ask for its boards", func(sh *shape) { portBound(sh); sh.asksForABoard = 0.3 }, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.33, 0
		if r.run(8 * s); r.lost() > 0 || r.dropped == 0 {
			t.Error("events were lost, or no prescale was needed")
		}
	})
	forSeeds(t, "every event needs its boards", portBound, func(t *testing.T, r *rig) {
		r.ports[startMachine].speed, r.spillCost = 0.8, 0
		if r.run(react); r.fetchedLast > 0 {
			t.Error("it was fetched last")
		}
	})
}
