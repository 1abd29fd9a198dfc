package dispatch

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

// These tests hold the dispatcher to the seven rules of docs/overload.md, on a site of 480 readouts.
// Each states its tolerance, and the time that the dispatcher has to notice a change.

const (
	// slowMachine has tracker boards, which two steps relieve. startMachine has boards that every event needs.
	slowMachine, startMachine = 43, 75
	// react is the time in which the dispatcher must have settled after a change.
	react = 5 * s
)

// forSeeds runs a test on healthy sites whose readout machines could carry 1.6 times the nominal beam.
func forSeeds(t *testing.T, name string, change func(*shape), test func(*testing.T, *rig)) {
	seeds := uint64(3)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(name, "/seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			r := newRig(large(seed + 1).with(change))
			r.setPorts(1.6)
			r.run(2 * s)
			test(t, r)
			t.Log(r)
		})
	}
}

func asItIs(*shape)     {}
func noSpill(sh *shape) { sh.spill = 0 }
func noLevels(sh *shape) {
	sh.levels = 0
}

func (r *rig) loadOf(resource model.Resource) model.Load {
	loads := r.Loads()
	return loads[slices.IndexFunc(loads, func(l model.Load) bool { return l.Resource == resource })]
}

// steadiness is the share of the events that were built at the two commonest adjacent levels, and the lower of those.
func (t tally) steadiness() (share float64, level int) {
	for l := range len(t.atLevel) - 1 {
		if both := (t.atLevel[l] + t.atLevel[l+1]) / t.built; both > share {
			share, level = both, l
		}
	}
	return share, level
}

func TestRule1CapacityIsMeasured(t *testing.T) {
	forSeeds(t, "the farm's load is right to a tenth before it is short", asItIs, func(t *testing.T, r *rig) {
		r.setPorts(100)
		for _, r.farm = range []float64{4, 2, 1.1} {
			if r.run(2 * s); math.Abs(r.loadOf(model.FarmResource).Load-1/r.farm) > 0.1 || r.early > 0 {
				t.Errorf("with a farm of %v times the beam: %+v", r.farm, r.Loads())
			}
		}
	})
	forSeeds(t, "builders that vanish count within a tick", asItIs, func(t *testing.T, r *rig) {
		r.kill(100)
		if r.run(2 * TickEvery); r.Loads()[0].Resource != model.FarmResource || r.Loads()[0].Load < 1 {
			t.Errorf("%+v", r.Loads())
		}
	})
	forSeeds(t, "a machine is named before and after it is short", asItIs, func(t *testing.T, r *rig) {
		for _, speed := range []float64{1.04, 0.8} {
			r.ports[slowMachine].speed = speed
			for r.run(2 * s); r.now%(10*s) != 0; r.run(s) {
				got := r.Loads()[0]
				if !slices.Contains(got.Nodes, "readout-260") || len(got.Nodes) != 6 || got.Load < 0.7 || speed < 1 && got.Load < 1 {
					t.Fatalf("with a port for %v of the beam, at %v: %+v", speed, r.now, r.Loads())
				}
			}
		}
	})
}

func TestAProjectedLoadNeverOutranksTheBottleneck(t *testing.T) {
	forSeeds(t, "both are short of the whole beam, and the readout even at the top level", noSpill, func(t *testing.T, r *rig) {
		r.farm, r.ports[startMachine].speed = 0.5, 0.6
		for r.run(2 * react); r.now < 16*s; r.run(s) {
			if loads := r.Loads(); !slices.Contains(loads[0].Nodes, "readout-450") || loads[1].Load >= 1 {
				t.Fatalf("at %v: %+v", r.now, loads)
			}
		}
	})
}

func TestRule2LiveWorkMeetsItsDeadline(t *testing.T) {
	for name, change := range map[string]func(*shape){"no spill": noSpill, "a small spill": func(sh *shape) { sh.spill = 0.2 }, "a second of spill": asItIs} {
		forSeeds(t, "a sixth of the farm with "+name, change, func(t *testing.T, r *rig) {
			r.kill(116)
			if r.run(15 * s); r.lost() > 0 || r.readout.overflow {
				t.Error("events were lost")
			}
		})
	}
	forSeeds(t, "builders hang and die while the farm is short", noSpill, func(t *testing.T, r *rig) {
		r.kill(110)
		for r.run(react); r.now < 20*s; r.run(2 * s) {
			r.nodes[3].limps = 0
			r.run(s)
			r.nodes[3].limps = 1
			r.kill(1)
		}
		if r.lost() > 0 {
			t.Error("events were lost")
		}
	})
}

func TestRule3ARemedyNeverAddsToTheBottleneck(t *testing.T) {
	forSeeds(t, "limping builders cost a busy readout under 1%", asItIs, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed = 1.1
		r.run(2 * s)
		healthy := r.measure(5 * s)
		for _, n := range r.nodes[:12] {
			n.limps = 5
		}
		r.run(2 * s)
		if limping := r.measure(10 * s); limping.sent/2 > 1.01*healthy.sent || r.early+r.lost() > 0 || r.worst > s {
			t.Errorf("the readouts sent %.1f%% more", 100*(limping.sent/2/healthy.sent-1))
		}
	})
	forSeeds(t, "the queue at a readout that lacks processor stays short", noSpill, func(t *testing.T, r *rig) {
		r.ports[startMachine].speed = 0.6
		for r.run(react); r.now < 15*s; r.run(100 * ms) {
			if queue := r.ports[startMachine].freeAt - r.now; queue > 400*ms {
				t.Fatalf("at %v the queue is %v", r.now, queue)
			}
		}
	})
	forSeeds(t, "slow stores cause no second fetch", asItIs, func(t *testing.T, r *rig) {
		r.stores = 0.7
		r.setPorts(100)
		if r.run(15 * s); r.Retried > 0 || r.lost()+r.unjudged > 0 {
			t.Errorf("%d events were given out again", r.Retried)
		}
	})
}

func TestRule4TheLevelIsComputed(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*rig)
		// mostDropped is the least share of the low-priority stream that must be dropped, plus a tenth.
		mostDropped float64
	}{
		"half the farm that is needed":    {func(r *rig) { r.kill(103) }, 0.57 + 0.1},
		"a third of it":                   {func(r *rig) { r.kill(116) }, 0.77 + 0.1},
		"a readout machine at 85%":        {func(r *rig) { r.ports[slowMachine].speed = 0.85 }, 0.22 + 0.1},
		"stores at half the speed needed": {func(r *rig) { r.stores = 0.5 }, 0.63 + 0.1},
	} {
		forSeeds(t, name, func(sh *shape) { sh.spill = 0.2 }, func(t *testing.T, r *rig) {
			c.trouble(r)
			r.run(2 * react)
			got := r.measure(15 * s)
			if share, level := got.steadiness(); share < 0.95 || got.dropped > c.mostDropped*15 || r.lost() > 0 {
				t.Errorf("%.0f%% of the beam was at levels %d and %d, and %.0f%% of the stream was dropped: %.1f", 100*share, level, level+1, 100*got.dropped/15, got.atLevel[:12])
			}
		})
	}
	forSeeds(t, "four builders whose slices vary widely", func(sh *shape) {
		*sh = small(4, len(charmPrescales), 3, 0).with(func(small *shape) {
			small.seed, small.lowLine, small.judging, small.trains = sh.seed, 1-startShare, 0.5, 0.5
		})
	}, func(t *testing.T, r *rig) {
		r.farm = 0.5
		r.run(2 * react)
		if share, _ := r.measure(30 * s).steadiness(); share < 0.9 || r.lost() > 0 {
			t.Errorf("%.0f%% of the beam was at two levels: %.1f", 100*share, r.atLevel[:12])
		}
	})
	// Only larger slices relieve it. That they are at their largest from level 7 on is an estimate, which dead time outweighs.
	forSeeds(t, "no level carries the beam", func(sh *shape) { sh.spill = 0.2 }, func(t *testing.T, r *rig) {
		r.ports[startMachine].speed = 0.6
		r.run(2 * react)
		got := r.measure(10 * s)
		if got.atLevel[r.levels-1] < 0.99*got.built || got.deadBelowTop > 0 || got.built < 0.95*10*0.6/(1-r.message*(1-1/mostEnlarged)) {
			t.Errorf("it built %.1f s of 10, at the levels %.1f", got.built, got.atLevel[:12])
		}
	})
	t.Run("the buffer's level does not outlast a pause in the beam", func(t *testing.T) {
		r := newRig(small(2, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.fillIn = 0.08 }))
		if r.run(12 * s); r.Ladder().Level == 0 {
			t.Fatal(r)
		}
		r.load, r.fillOut = 0, 0.2
		r.run(5 * s)
		if r.load = 1; r.measure(2*s).dropped > 0 {
			t.Error(r)
		}
	})
}

func TestRule5StepsComeInOrder(t *testing.T) {
	shortOfStageOne := func(spill float64) func(*shape) {
		return func(sh *shape) { sh.judging, sh.protected, sh.fillIn, sh.spill = 0.9, 0.72, 0.02, spill }
	}
	forSeeds(t, "parking takes no room while the spill will do", shortOfStageOne(10), func(t *testing.T, r *rig) {
		r.farm = 0.75
		if r.run(25 * s); r.dropped+r.early+r.lost() > 0 {
			t.Error("events were shed")
		}
	})
	forSeeds(t, "parking stops short of the prescales", shortOfStageOne(0), func(t *testing.T, r *rig) {
		for r.farm, r.fillOut = 0.85, 0.02; r.now < 20*s; {
			r.run(s)
		}
		if r.unjudged == 0 || r.peakFill > shedAbove || r.lost() > 0 {
			t.Error("nothing was parked, or too much")
		}
	})
	forSeeds(t, "so does parking every event", shortOfStageOne(0), func(t *testing.T, r *rig) {
		r.farm, r.fillOut = 0.75, 0.02
		if r.run(18 * s); r.unjudged < 0.3 || r.peakFill > shedAbove || r.lost() > 0 {
			t.Error("only the busy events were parked, or too much")
		}
	})
	forSeeds(t, "a slow port sheds nothing while the spill lasts", func(sh *shape) { sh.spill = 10 }, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.7, 0
		if r.run(15 * s); r.early+r.lost() > 0 {
			t.Error("events were shed")
		}
	})
	forSeeds(t, "dead time implies the top level", noSpill, func(t *testing.T, r *rig) {
		r.farm = 0.1
		if r.run(15 * s); r.deadBelowTop > 0 || r.lost() == 0 || r.readout.overflow {
			t.Errorf("%.2f s of dead time was named below the top level", r.deadBelowTop)
		}
	})
}

func TestRule6MoreIsNeverWorse(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"a short farm":    func(r *rig) { r.kill(116) },
		"a short readout": func(r *rig) { r.ports[slowMachine].speed = 0.6 },
		"a hopeless one":  func(r *rig) { r.ports[startMachine].speed = 0.7 },
	} {
		for _, disk := range []float64{0, 0.05, 0.3, 100} {
			forSeeds(t, fmt.Sprintf("a spill of speed %v with %s", disk, name), noSpill, func(t *testing.T, without *rig) {
				with := newRig(without.with(func(sh *shape) { sh.spill = 2 }))
				with.setPorts(1.6)
				with.run(2 * s)
				for _, r := range []*rig{without, with} {
					r.disk = disk
					trouble(r)
					r.run(20 * s)
				}
				if with.lost() > without.lost()*1.1 || with.readout.overflow {
					t.Errorf("with it: %v", with)
				}
			})
		}
	}
	for _, limps := range []int{3, 10, 100} {
		forSeeds(t, fmt.Sprint("builders that are slower by ", limps), noSpill, func(t *testing.T, r *rig) {
			r.kill(116)
			r.run(react)
			before := r.measure(15 * s)
			for range 12 {
				r.addBuilder(limps)
			}
			if after := r.measure(15 * s); r.lost() > 0 || after.dropped > before.dropped*1.05 {
				t.Errorf("the share that was dropped went from %.2f to %.2f", before.dropped/15, after.dropped/15)
			}
		})
	}
	forSeeds(t, "trouble leaves no trace", asItIs, func(t *testing.T, r *rig) {
		healthy := r.measure(2 * s)
		r.ports[slowMachine].speed, r.stores, r.farm = 0.5, 0.6, 0.4
		r.run(10 * s)
		r.ports[slowMachine].speed, r.stores, r.farm = 1.6, 1000, large(0).farm
		r.run(2 * s)
		if shed := r.measure(react).early; shed > 0 {
			t.Errorf("%.1f s of beam was shed after the cause had ended", shed)
		}
		if after := r.measure(2 * s); after.worst > healthy.worst*3/2 || r.waiting() > 0.3 || r.Loads()[0].Load > 0.7 {
			t.Errorf("residence was %v and is %v; %+v", healthy.worst, after.worst, r.Loads())
		}
	})
}

func TestRule7DelayIsNotAQueue(t *testing.T) {
	for name, late := range map[string]port{
		"stalls for 300 ms of every 340": {speed: 100, stalled: 300 * ms, stallEvery: 340 * ms},
		"answers 400 ms late":            {speed: 100, delay: 400 * ms},
	} {
		forSeeds(t, "a readout that "+name, func(sh *shape) { sh.builders, sh.farm = 280, 3.8 }, func(t *testing.T, r *rig) {
			r.ports[slowMachine] = late
			if r.run(15 * s); r.readout.written+r.early+r.lost() > 0 || r.worst > s {
				t.Error("the beam was held back")
			}
		})
	}
	for name, limit := range map[string]func(*rig){
		"a readout machine": func(r *rig) { r.ports[slowMachine].speed = 1 },
		"the farm":          func(r *rig) { r.farm = 1 },
		"the stores":        func(r *rig) { r.stores = 1 },
	} {
		for _, load := range []float64{1.15, 1.5} {
			forSeeds(t, fmt.Sprintf("%s delivers within 5%% of its best at %v times its limit", name, load), noLevels, func(t *testing.T, r *rig) {
				r.setPorts(3)
				r.farm, r.load = 3, load
				limit(r)
				r.run(3 * react)
				if got := r.measure(10 * s); got.built < 0.95*10 || r.readout.overflow {
					t.Errorf("it built %.1f s of the nominal beam in 10", got.built)
				}
			})
		}
	}
}

func TestAReadoutIsNamedAndDeliversThoughBuildersSeeLittleOfTheWait(t *testing.T) {
	for _, speed := range []float64{0.3, 0.6} {
		forSeeds(t, fmt.Sprint("at ", speed), func(sh *shape) { sh.spill, sh.hidden = 0, 0.75 }, func(t *testing.T, r *rig) {
			r.ports[startMachine].speed = speed
			r.run(react)
			built := 0.0
			for range 10 {
				if built += r.measure(s).built; !slices.Contains(r.Loads()[0].Nodes, "readout-450") {
					t.Errorf("at %v: %+v", r.now, r.Loads())
				}
			}
			if best := 10 * speed / (1 - r.message*(1-1/mostEnlarged)); built < 0.95*best {
				t.Errorf("it built %.1f s of the %.1f that it could", built, best)
			}
		})
	}
}

func TestANewDispatcherKnowsTheRateFromRareMarks(t *testing.T) {
	var d Dispatcher
	d.Mark(0, 0, []uint64{0}, false)
	d.Mark(14*s, 14_000, nil, false)
	d.Mark(15200*ms, 15_200, nil, false)
	if got := d.beam.rate(15200*ms, s/2); math.Abs(got-1000) > 1 {
		t.Errorf("it takes 1,000 events/s for %v", got)
	}
}

func TestSlicesInTwoStepsFitTheirBuildersWhateverTheProtectedLinesFetch(t *testing.T) {
	forSeeds(t, "they fetch 70% more than the menu says", noSpill, func(t *testing.T, r *rig) {
		r.protectedNeed, r.lowLine, r.farm = 0.7, 0.18, 0.88
		for _, n := range r.nodes {
			n.describe()
		}
		if r.run(20 * s); r.early == 0 || r.lost() > 0 || float64(r.Retried) > 0.05*r.head {
			t.Errorf("%d events were given out again", r.Retried)
		}
	})
}

func TestTheBeamsRateIsSeenThoughItsMarksAreBehindTheClock(t *testing.T) {
	const behind, step, window = 1500 * ms, 10 * ms, s / 2
	b := newBench(0)
	for at := 0 * ms; at <= 3*s; at += step {
		b.now = at + behind
		b.Tick(b.now, nil)
		b.Mark(at, uint64(at/ms), []uint64{0}[b.Blocks():], false)
	}
	if got := b.Dispatcher.beam.rate(b.now, window); math.Abs(got-1000) > 1 {
		t.Errorf("a beam of 1000 events/s reads as %.0f", got)
	}
	if got := b.Dispatcher.beam.rate(b.now+2*window, window); got != 0 {
		t.Errorf("a beam whose marks have stopped reads as %.0f", got)
	}
}
