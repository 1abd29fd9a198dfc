package dispatch

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAFarmAFifthOfTheNeededSizeHasALoadOfAboutFive(t *testing.T) {
	forSeeds(t, "slowed tenfold from half busy", asItIs, func(t *testing.T, r *rig) {
		r.setPorts(100)
		r.farm = 2
		r.run(2 * s)
		r.farm = 0.2
		if r.run(5 * s); r.Loads()[0].Resource != model.FarmResource || r.Loads()[0].Load != 1 || r.Loads()[0].Need() < 3.5 || r.Loads()[0].Need() > 7 {
			t.Errorf("%+v", r.Loads())
		}
	})
}

func TestTheLoadOfAFarmThatParksItsBusyEventsDoesNotDrift(t *testing.T) {
	r := newRig(small(4, len(charmPrescales), 1/0.46, 0).with(costlyProtectedLines))
	r.run(3 * s)
	r.farm /= 10
	r.run(5 * s)
	var mean float64 // the control room smooths the load too
	for range 15 {
		r.run(s)
		mean += r.loadOf(model.FarmResource).Need() / 15
	}
	if math.Abs(mean/4.6-1) > 0.13 {
		t.Errorf("the beam needs 460%% of the farm, and the load is %.0f%%", 100*mean)
	}
}

func TestTheLoadOfAFarmWhoseBuildersComeAndGoIsNotOverstated(t *testing.T) {
	r := newRig(small(4, len(charmPrescales), 2, 0).with(costlyProtectedLines))
	r.run(3 * s)
	r.farm = 0.5
	var load, running, samples float64
	for r.now < 30*s {
		for _, n := range r.nodes {
			n.limps = min(r.random.IntN(4), 1) // so that it is silent for a quarter of the time
			running += float64(n.limps) / float64(len(r.nodes))
		}
		r.run(300 * ms)
		load, samples = load+r.loadOf(model.FarmResource).Need(), samples+1
	}
	if got, want := load/samples, samples/running/r.farm; math.Abs(got/want-1) > 0.15 {
		t.Errorf("the beam needs %.0f%% of the farm, and the mean load is %.0f%%", 100*want, 100*got)
	}
}
