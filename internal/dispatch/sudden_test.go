package dispatch

import (
	"fmt"
	"testing"
)

// In these tests a part of a healthy site loses most of its speed at once, and a prescale level still carries the beam.

func withSpill(seconds float64) func(*shape) { return func(sh *shape) { sh.spill = seconds } }

func TestASuddenShortageThatALevelRelievesCausesNoDeadTime(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"a readout's processor falls to a fifth of the beam": func(r *rig) { r.ports[slowMachine].speed = 0.2 },
		"a readout's port falls to a fifth of the beam":      func(r *rig) { r.ports[slowMachine].speed, r.spillCost = 0.2, 0 },
		"the stores fall to a quarter of the beam":           func(r *rig) { r.stores = 0.25 },
		"nine tenths of the farm hang": func(r *rig) {
			for _, n := range r.nodes[:126] {
				n.limps = 0
			}
		},
		"nine tenths of the farm die with the dispatcher": func(r *rig) {
			r.kill(126)
			r.farm = 0
			r.run(400 * ms)
			r.farm = large(0).farm
			r.takeOver()
		},
	} {
		for _, spill := range []float64{0, 1} {
			forSeeds(t, fmt.Sprint(name, ", with a spill of ", spill), withSpill(spill), func(t *testing.T, r *rig) {
				trouble(r)
				if r.run(7 * s); r.lost() > 0 || r.readout.overflow {
					t.Error("events were lost")
				}
			})
		}
	}
}

func TestAReadoutThatFallsToAnEighthOfTheBeamCausesNoDeadTime(t *testing.T) {
	r := newRig(large(1))
	r.setPorts(1.6)
	r.run(2 * s)
	r.ports[slowMachine].speed = 0.12
	r.run(8 * s)
	settled := r.lost()
	if r.run(4 * s); r.lost() > settled {
		t.Fatalf("no level carries this beam: %v", r)
	}
	if settled > 0 {
		t.Error(r)
	}
}

func TestALightBeamIsNotShedHoweverSlowItsReadoutIs(t *testing.T) {
	for seed := range uint64(3) {
		for speed := 0.2; speed < 0.7; speed += 0.05 {
			r := newRig(small(4, len(charmPrescales), 3, 100).with(func(sh *shape) { sh.seed, sh.nominal = seed, 70 }))
			r.spillCost = 0.01
			r.run(3 * s)
			r.ports[0].speed = speed
			r.run(5 * s)
			r.ports[0].speed = 100
			if r.run(10 * s); r.early+r.lost() > 0 {
				t.Errorf("seed %d at a speed of %.2f: %v", seed, speed, r)
			}
		}
	}
}
