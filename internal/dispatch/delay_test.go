package dispatch

import "testing"

func ampleFarm(sh *shape) { sh.builders, sh.farm = 280, 3.8 }

func TestAReadoutThatAnswersOverAQuarterOfTheBufferLateHoldsNothingBack(t *testing.T) {
	forSeeds(t, "by 600 ms", ampleFarm, func(t *testing.T, r *rig) {
		r.ports[slowMachine] = port{speed: 100, delay: 600 * ms}
		if r.run(8 * s); r.readout.written+r.early+r.lost() > 0 {
			t.Error("the beam was held back")
		}
	})
}

// Two steps wait twice for a late readout, which must not look like a shortage of its own.
func TestAShortageLeavesNoTraceThoughAReadoutAnswersLate(t *testing.T) {
	for name, late := range map[string]port{
		"300 ms late":                    {speed: 100, delay: 300 * ms},
		"stalls for 450 ms of every 500": {speed: 100, stalled: 450 * ms, stallEvery: 500 * ms},
	} {
		forSeeds(t, name, ampleFarm, func(t *testing.T, r *rig) {
			r.ports[slowMachine] = late
			r.run(2 * s)
			r.farm = 0.6
			r.run(5 * s)
			r.farm = 3.8
			if r.run(react); r.measure(2*s).early > 0 || r.lost() > 0 {
				t.Error("events were lost, or are still being shed")
			}
		})
	}
}

func TestAQueueAtAPortIsNotTakenForADelay(t *testing.T) {
	forSeeds(t, "no level carries the beam", func(sh *shape) { sh.spill, sh.hidden = 0, 0.4 }, func(t *testing.T, r *rig) {
		r.ports[startMachine].speed, r.spillCost = 0.6, 0
		r.run(2 * react)
		if got := r.measure(5 * s); got.built < 0.9*5*0.6/(1-r.message*(1-1/mostEnlarged)) {
			t.Errorf("it built %.1f s of 5", got.built)
		}
	})
}

func TestADelayThatBeginsUnderOverloadDoesNotKeepTheLadderUp(t *testing.T) {
	forSeeds(t, "300 ms late", ampleFarm, func(t *testing.T, r *rig) {
		r.farm = 0.6
		r.run(3 * s)
		r.ports[slowMachine] = port{speed: 100, delay: 300 * ms}
		r.run(3 * s)
		r.farm = 3.8
		if r.run(react); r.measure(2*s).early > 0 || r.lost() > 0 {
			t.Error("events were lost, or are still being shed")
		}
	})
}
