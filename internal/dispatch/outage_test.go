package dispatch

import (
	"fmt"
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestIDsOfAnySizeAreDispatchedAlike(t *testing.T) {
	// run gives how many events are named as dead time, and how many are given out, as a memory fills.
	run := func(first uint64, fill float64) (dead, given uint64) {
		b := newBench(2)
		for ; b.now < 2*s; b.now += TickEvery {
			events := uint64(b.now / ms)
			b.Mark(b.now, first+events, []uint64{first}[b.Blocks():], false)
			b.Load(b.now, 0, Load{Oldest: first, Age: b.now, MemoryFill: fill * float64(events) / 2000, SpillFill: 1})
			b.speak(b.all[0])
			for _, o := range b.Assign(b.now, b.Tick(b.now, nil)) {
				given += o.Range.Len()
			}
		}
		return b.GivenUp().Len(), given
	}
	for _, fill := range []float64{0.1, 1} {
		wantDead, wantGiven := run(1000, fill)
		if wantGiven == 0 || (wantDead > 0) != (fill == 1) {
			t.Fatalf("at a fill of %v, %d events were lost and %d given out", fill, wantDead, wantGiven)
		}
		for _, first := range []uint64{1<<53 + 1, 1<<62 + 511, 1<<63 + 1023, math.MaxUint64 - 1e6} {
			if dead, given := run(first, fill); dead != wantDead || given != wantGiven {
				t.Errorf("from ID %d at a fill of %v, %d events were lost and %d given out, not %d and %d", first, fill, dead, given, wantDead, wantGiven)
			}
		}
	}
}

func TestAnOutageThatTheSpillCoversShedsNothing(t *testing.T) {
	for _, outage := range []time.Duration{700 * ms, 1500 * ms, 4 * s} {
		for _, newDispatcher := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v, new dispatcher %v", outage, newDispatcher), func(t *testing.T) {
				r := newRig(small(4, len(charmPrescales), 3, 100))
				r.run(3 * s)
				r.farm, r.disk = 0, 0.88
				if r.run(outage); newDispatcher {
					r.takeOver()
				}
				// The nodes come back one by one, and the spill has some catching up to do.
				r.farm, r.disk = 0.3, 1.2
				r.run(500 * ms)
				r.farm = 3
				if r.run(10 * s); r.early+r.dropped+r.unjudged+r.lost() > 0 || r.waiting() > 0.3 {
					t.Error(r)
				}
			})
		}
	}
}

func TestAFarmThatOnlyTwitchesIsBlamedAndClimbsTheLadder(t *testing.T) {
	for _, newDispatcher := range []bool{false, true} {
		r := newRig(small(3, len(charmPrescales), 3, 0))
		if r.run(3 * s); newDispatcher {
			r.takeOver()
		}
		var before float64
		for round := range 30 {
			for _, n := range r.nodes {
				n.limps = 0
			}
			r.run(r.timing.Patience + 50*ms)
			for _, n := range r.nodes {
				n.limps = 1
			}
			if r.run(10 * ms); round == 15 {
				before = r.deadBelowTop
			}
		}
		if got := r.Loads()[0]; r.lost() == 0 || r.deadBelowTop > before || got.Resource != model.FarmResource || got.Load < 1 {
			t.Errorf("%.1f s of dead time below the top level; %v; %+v", r.deadBelowTop, r, r.Loads())
		}
	}
}

func TestANewDispatcherGoesOnFromTheRungOfTheLast(t *testing.T) {
	forSeeds(t, "with a sixth of the farm", noSpill, func(t *testing.T, r *rig) {
		r.kill(116)
		r.run(2 * react)
		r.farm = 0
		r.run(300 * ms)
		r.farm = large(0).farm
		r.takeOver()
		if after := r.measure(react); r.lost() > 0 || after.worst > rigBuffer*3/4 {
			t.Errorf("an event was in memory for %v", after.worst)
		}
		r.farm *= 6
		r.takeOver()
		if r.run(s); r.measure(2*s).early > 0 {
			t.Error("the rung outlasted the shortage")
		}
	})
}

func TestAReadoutThatIsBusyWithItsFeedersBacklogShedsNothing(t *testing.T) {
	forSeeds(t, "for two seconds", func(sh *shape) { sh.spill = 10 }, func(t *testing.T, r *rig) {
		p := &r.ports[slowMachine]
		p.paced, r.spillCost = true, 0.05
		r.run(r.loadEvery)
		p.speed = 0.4
		r.run(2 * s)
		p.paced, p.speed = false, 1.6
		if r.run(10 * s); r.early+r.lost() > 0 || r.waiting() > 0.3 {
			t.Error(r)
		}
	})
}
