package dispatch

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

// dearParking is a site with no spill whose farm is 70% busy, mostly with stage one. As on real builders, parking an event
// takes nine times as long as fetching it.
func dearParking(sh *shape) {
	seed := sh.seed
	*sh = small(4, len(charmPrescales), 1/0.7, 0).with(costlyProtectedLines)
	sh.seed, sh.judging, sh.parkingCost, sh.fillIn = seed, 0.95, 9, 0.0005
}

func TestAFarmThatIsALittleShortParksOnlyItsBusyEvents(t *testing.T) {
	forSeeds(t, "by a tenth", dearParking, func(t *testing.T, r *rig) {
		r.farm = 0.9
		r.run(2 * react)
		if got := r.measure(20 * s); got.unjudged > 0.02*got.built || r.early+r.lost() > 0 {
			t.Errorf("%.1f%% of the events were parked", 100*got.unjudged/got.built)
		}
	})
}

func TestDearParkingDoesNotMakeJudgingSeemSlow(t *testing.T) {
	forSeeds(t, "half of the farm is lost", dearParking, func(t *testing.T, r *rig) {
		r.kill(2)
		r.run(react)
		var mean float64
		for range 20 {
			r.run(500 * ms)
			mean += r.loadOf(model.FarmResource).Need() / 20
		}
		if math.Abs(mean/1.4-1) > 0.15 || r.early+r.lost() > 0 || r.worst > 1200*ms {
			t.Errorf("the beam needs 140%% of the farm, and the load is %.0f%%", 100*mean)
		}
	})
}

func TestParkingThatIsSlowerThanJudgingGivesWayToPrescales(t *testing.T) {
	forSeeds(t, "half of the farm is lost", func(sh *shape) { dearParking(sh); sh.judging, sh.parkingCost = 0.9, 14 }, func(t *testing.T, r *rig) {
		r.kill(2)
		if r.run(parkedMemory + 15*s); r.lost() > 0 {
			t.Error("there was dead time, which prescales would have avoided")
		}
		r.farm *= 3
		if r.run(3 * s); r.measure(2*s).early > 0 {
			t.Error("the prescales outlasted the shortage")
		}
	})
}

func TestParkingThatFallsBehindGoesOnIfJudgingIsSlowerStill(t *testing.T) {
	forSeeds(t, "a tenth of the farm is left", func(sh *shape) { dearParking(sh); sh.parkingCost = 2 }, func(t *testing.T, r *rig) {
		r.farm /= 10
		r.run(8 * s)
		if settled := r.measure(20 * s); settled.deadTime == 0 || settled.unjudged < 0.75*settled.built || settled.dropped > 0.25*settled.built {
			t.Errorf("of 20 s, %.1f were built and %.1f parked", settled.built, settled.unjudged)
		}
	})
}
