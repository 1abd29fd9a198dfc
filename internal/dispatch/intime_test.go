package dispatch

import (
	"fmt"
	"testing"
	"time"
)

// In these tests the site has no spill, so only a timely step of the ladder keeps it from dead time.

// costlyProtectedLines makes a site like one with the reference menu, whose protected lines take most of stage one.
func costlyProtectedLines(sh *shape) {
	sh.nominal, sh.judging, sh.protected, sh.lowLine, sh.fillIn = 8000, 0.6, 0.72, 1-startShare, 0.01
}

func TestLosingHalfOfABusyFarmKeepsResidenceUnderASecond(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"killed": func(r *rig) { r.kill(len(r.nodes) / 2) },
		"hung": func(r *rig) {
			for _, n := range r.nodes[:len(r.nodes)/2] {
				n.limps = 0
			}
		},
	} {
		forSeeds(t, name, func(sh *shape) { sh.spill, sh.farm = 0, 1/0.7 }, func(t *testing.T, r *rig) {
			lose(r)
			if r.run(6 * s); r.worst > s || r.lost() > 0 {
				t.Error("the ladder was climbed too late")
			}
		})
	}
}

func TestAReadoutThatSlowsIsRelievedBeforeHalfOfTheMemoryIsUsed(t *testing.T) {
	for _, speed := range []float64{0.8, 0.33, 0.12} {
		forSeeds(t, fmt.Sprint("its port falls to ", speed), noSpill, func(t *testing.T, r *rig) {
			r.ports[slowMachine].speed, r.spillCost = speed, 0
			for r.Ladder() == (Rung{}) && r.now < 10*s {
				r.run(TickEvery)
			}
			if r.worst > 850*ms {
				t.Errorf("an event had waited %v at the first step", r.worst)
			}
			if r.run(4 * s); r.lost() > 0 {
				t.Error("events were lost")
			}
		})
	}
}

func TestAMomentsShortageShedsNothing(t *testing.T) {
	for speed, lasts := range map[float64]time.Duration{0: 600 * ms, 0.2: 300 * ms, 0.5: 500 * ms, 0.9: 2 * s} {
		forSeeds(t, fmt.Sprintf("the farm is at %v for %v", speed, lasts), noSpill, func(t *testing.T, r *rig) {
			r.farm = speed
			r.run(lasts)
			r.farm = large(0).farm
			if r.run(2 * s); r.early+r.lost() > 0 {
				t.Error("events were shed")
			}
		})
	}
}

func TestASiteWithAFewPercentToSpareShedsNothing(t *testing.T) {
	forSeeds(t, "of its farm, a readout and its stores", noSpill, func(t *testing.T, r *rig) {
		r.farm, r.ports[slowMachine].speed, r.stores = 1.06, 1.04, 1.04
		if r.run(8 * s); r.early+r.lost() > 0 {
			t.Error("events were shed")
		}
	})
}

// The readouts' memory holds what this shortage leaves waiting, although its first half second is that of a lasting one.
func TestAShortageOfASecondShedsNothing(t *testing.T) {
	forSeeds(t, "the farm carries half of the beam", noSpill, func(t *testing.T, r *rig) {
		r.farm = 0.5
		r.run(s)
		r.farm = large(0).farm
		if r.run(2 * s); r.early+r.lost() > 0 {
			t.Error("events were shed")
		}
	})
}
