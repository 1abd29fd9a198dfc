package dispatch

import (
	"testing"
	"time"
)

func TestNodesThatLimpInStageOneKeepResidenceUnderASecond(t *testing.T) {
	r := newRig(large(1).with(medium).with(costlyProtectedLines))
	r.judging, r.parkingCost, r.farm, r.writeDelay = 0.9, 9, 1/0.7, 50*ms
	r.run(3 * s)
	for _, n := range r.nodes[:3] {
		n.limps = 8
	}
	if r.run(6 * s); r.lost()+r.measure(3*s).early > 0 {
		t.Fatalf("the rest of the farm does not carry the beam: %v", r)
	}
	if r.worst > s {
		t.Error(r)
	}
}

// reissuedAfter hangs so many of a large site's builders, and returns when the first of their slices is given out again.
func reissuedAfter(hung int) time.Duration {
	r := newRig(large(1))
	r.run(2 * s)
	for _, n := range r.nodes {
		if len(n.jobs) > 0 && hung > 0 {
			n.limps, hung = 0, hung-1
		}
	}
	for r.Retried = 0; r.Retried == 0 && r.now < 3*s; {
		r.run(ms)
	}
	return r.now - 2*s
}

func TestAHungBuildersSliceGetsAHedgeLongBeforeItCountsAsSilent(t *testing.T) {
	if after := reissuedAfter(3); after > 100*ms {
		t.Errorf("its slice was given out again after %v", after)
	}
}
