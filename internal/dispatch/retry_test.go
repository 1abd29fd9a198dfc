package dispatch

import "testing"

// stallUntilItSheds runs a site at half of the beam until the ladder has been up for 0.1 s, or for 1.7 s at most.
func (r *rig) stallUntilItSheds() {
	for end := r.now + 1600*ms; r.now < end && !r.Ladder().Early; {
		r.run(TickEvery)
	}
	r.run(100 * ms)
}

func TestAStallNearTheLimitLeavesNoTraceThoughTwoStepsSaveNothing(t *testing.T) {
	forSeeds(t, "the farm has 3% to spare", func(sh *shape) {
		seed := sh.seed
		*sh = small(12, len(charmPrescales), 1.03, 0)
		sh.seed, sh.nominal, sh.lowLine, sh.earlyCost = seed, 138_000, 1-startShare, 1.03
	}, func(t *testing.T, r *rig) {
		r.setPorts(100)
		r.run(2 * s)
		r.farm = 0.5
		if r.stallUntilItSheds(); r.Ladder() == (Rung{}) {
			t.Fatal("the stall did not start the ladder")
		}
		r.farm = 1.03
		if r.run(react); r.measure(10*s).early > 0 || r.lost() > 0 {
			t.Error("events are still being shed")
		}
	})
}

func TestAStallShedsNothingWhileASpillStandsBehindTheMemory(t *testing.T) {
	r := newRig(small(12, len(charmPrescales), 1.3, 2).with(func(sh *shape) { sh.nominal, sh.sharedMachine = 138_000, true }))
	r.setPorts(1.1)
	r.run(3 * s)
	r.farm = 0.8
	r.run(2800 * ms)
	r.farm = 1.3
	if r.run(8 * s); r.early+r.unjudged+r.lost() > 0 {
		t.Error(r)
	}
}

func TestASuccessorThatHasInheritedPrescalesTriesWholeEvents(t *testing.T) {
	forSeeds(t, "the farm has 3% to spare", func(sh *shape) {
		seed := sh.seed
		*sh = small(12, len(charmPrescales), 1.03, 0)
		sh.seed, sh.nominal, sh.lowLine, sh.earlyCost = seed, 138_000, 1-startShare, 1.03
	}, func(t *testing.T, r *rig) {
		r.setPorts(100)
		r.run(2 * s)
		r.farm = 0.5
		if r.stallUntilItSheds(); !r.Ladder().Early {
			t.Fatal("the stall did not start the prescales")
		}
		r.farm = 1.03
		r.takeOver()
		if r.run(20 * s); r.measure(10*s).early > 0 {
			t.Error("events are still being shed")
		}
	})
}
