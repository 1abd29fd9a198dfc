package host

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
	readout "valmont.example/kestrel/internal/readout/follower"
)

func TestTheNextInLineTakesOverWithControlDownAndKeepsTheDuty(t *testing.T) {
	r := newRig(t, 5)
	r.startRun()
	r.run(time.Second)
	r.wantDispatchers(0)
	r.down = true
	r.kill(0)
	r.run(600 * ms)
	r.wantDispatchers(1)
	r.kill(1)
	r.run(900 * ms)
	r.wantDispatchers(2)
	r.start(0)
	r.start(1)
	r.run(200 * ms)
	r.wantDispatchers(2)
	r.down = false
	r.finish(1)
	r.wantAllWhole(1)
}

func TestADispatcherThatRestartsGoesOnFromItsDisk(t *testing.T) {
	for _, readouts := range []int{1, 3} {
		r := newRig(t, readouts)
		r.startRun()
		r.run(1500 * ms)
		r.down = true
		r.kill(0)
		r.run(300 * ms)
		r.start(0)
		r.run(100 * ms)
		if got := r.ids(1, all); len(got) != 1 || got[0].End < firstID+1850 {
			t.Errorf("with %d readouts, 100 ms after the restart %v are built", readouts, got)
		}
		r.down = false
		r.finish(1)
		r.wantAllWhole(1)
	}
}

func TestAWipedDispatcherGetsTheOrdersFromTheOthersWithControlDown(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.switchMenu("b")
	r.run(2500 * ms)
	r.down = true
	r.kill(0)
	r.machines[0].disk, r.machines[0].fills = readout.State{}, map[ids.Fill]*wire.FillProgress{}
	r.start(0)
	r.run(time.Second)
	if last := r.built[len(r.built)-1]; last.Range.End < firstID+3400 || last.Setting.Menu != "b" || last.by != 0 {
		t.Errorf("the last slice is %+v", last)
	}
}

func TestTwoDispatchersCostOnlyWork(t *testing.T) {
	r := newRig(t, 4)
	r.startRun()
	r.part(0, 2, 3)
	r.part(1, 2, 3)
	r.run(3 * time.Second)
	r.wantDispatchers(0, 2)
	r.switchMenu("b")
	r.run(2 * time.Second)
	clear(r.cut)
	r.run(200 * ms)
	r.wantDispatchers(0)
	r.finish(1)
	r.wantAllWhole(1)
}

func TestAMenuChangesAtOneBoundaryWhoeverDispatches(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(1200 * ms)
	r.switchMenu("b")
	r.run(10 * ms)
	from := firstID + 1000*r.ledger.Orders().Open[0].Menus[1].FromBlock
	r.down = true
	r.kill(0)
	r.run(1500 * ms)
	r.start(0)
	r.run(time.Second)
	r.down = false
	span := r.finish(1)
	if got := r.ids(1, func(b built) bool { return b.Setting.Menu == "b" }); !slices.Equal(got, ids.Set{{First: from, End: span.End}}) {
		t.Errorf("menu b judged %v of %v", got, span)
	}
}

func TestAMenuThatIsHeardOfLateWaitsForTheNextBoundary(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(200 * ms)
	r.switchMenu("b")
	r.down = true
	r.run(2300 * ms)
	r.down = false
	span := r.finish(1)
	if got := r.ids(1, func(b built) bool { return b.Setting.Menu == "b" }); !slices.Equal(got, ids.Of(ids.Range{First: firstID + 3000, End: span.End})) {
		t.Errorf("menu b judged %v of %v", got, span)
	}
}

func TestAMaskHoldsFromItsRecordedIDAcrossTakeovers(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	from := r.mask(true, 3).FromID
	r.run(10 * ms)
	r.kill(0) // the events before the mask are still to be given out when the others take over
	r.run(900 * ms)
	r.start(0)
	r.run(time.Second)
	until := r.mask(false, 3).FromID
	r.run(time.Second)
	r.finish(1)
	masked := r.ids(1, func(b built) bool { return b.Setting.Masked == parcel.SetOf(3) })
	if unmasked := r.ids(1, func(b built) bool { return b.Setting.Masked.Empty() }); from < firstID+1500 ||
		!slices.Equal(masked, ids.Set{{First: from, End: until}}) || len(unmasked.Intersect(masked)) > 0 {
		t.Errorf("%v were masked and %v not, for a mask from %d until %d", masked, unmasked, from, until)
	}
}

func TestMaskingADeadReadoutsBoardsEndsTheWaitForIt(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	r.kill(2)
	r.run(2 * time.Second)
	from := r.mask(true, 4, 5).FromID
	r.run(2 * time.Second)
	if h := r.machines[0].Health(r.now); len(h.Awaited)+len(h.Skipped) > 0 {
		t.Errorf("a masked readout still counts as a fault: %+v", h)
	}
	span := r.finish(1)
	if got := r.ids(1, func(b built) bool { return b.Setting.Masked == parcel.SetOf(4, 5) }); !slices.Equal(got, ids.Set{{First: from, End: span.End}}) {
		t.Errorf("%v were masked, from %d of %v", got, from, span)
	}
	r.startRun()
	r.run(3 * time.Second)
	if first := r.built[slices.IndexFunc(r.built, func(b built) bool { return b.fill == 2 })]; first.Setting.Masked != parcel.SetOf(4, 5) {
		t.Errorf("the next run begins with %+v", first)
	}
	r.stopRun()
	r.run(10 * ms)
	r.down = true // so that the end is reported long after the fill has drained
	r.run(3 * time.Second)
	r.down = false
	r.finish(2)
}

func TestAStuckReadoutIsAwaitedThenSkippedThenTakenBack(t *testing.T) {
	type fault struct{ begin, end func(r *rig, i int) }
	for name, f := range map[string]fault{
		"killed":       {(*rig).kill, (*rig).start},
		"feeder stuck": {func(r *rig, i int) { r.machines[i].stalled = true }, func(r *rig, i int) { r.machines[i].stalled = false }},
		"cut from the farm": {
			func(r *rig, i int) { r.builder.unlinked = []int{i} }, func(r *rig, _ int) { r.builder.unlinked = nil },
		},
	} {
		for _, at := range []struct{ readouts, stuck int }{{4, 0}, {4, 3}, {2, 0}, {2, 1}} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, at.readouts)
				health := func() Health { return r.machines[r.builder.at].Health(r.now) }
				press := func(fill float64) { r.machines[(at.stuck+1)%at.readouts].spillFill = fill }
				r.startRun()
				r.run(time.Second)
				f.begin(r, at.stuck)
				r.run(4 * time.Second)
				if h := health(); !slices.Equal(h.Awaited, []int{at.stuck}) || h.Rate < 900 || h.Rate > 1100 {
					t.Fatalf("%+v: after 4 s the dispatcher says %+v", at, h)
				}
				r.wantAllWhole(1)
				press(spillPressed)
				r.run(300 * ms)
				press(0)
				r.run(time.Second)
				if h := health(); !slices.Equal(h.Skipped, []int{at.stuck}) || !r.ids(1, all).Covers(ids.Range{First: firstID + 4200, End: firstID + 6200}) {
					t.Fatalf("%+v: once spill is pressed the dispatcher says %+v, and %v are built", at, h, r.ids(1, all))
				}
				f.end(r, at.stuck)
				r.run(time.Second)
				span := r.finish(1)
				if lacking := r.ids(1, without(at.stuck)).Span(); lacking.First < firstID+3800 || lacking.End > firstID+6500 {
					t.Errorf("%+v: %v of %v were built without it", at, lacking, span)
				}
				if run := r.ledger.Runs()[0]; !slices.Equal(run.Absent, []int{at.stuck}) {
					t.Errorf("%+v: the run records %v as absent", at, run.Absent)
				}
			})
		}
	}
}

func TestSpilledEventsWaitForASkippedReadoutWhileThatLosesNothing(t *testing.T) {
	for name, end := range map[string]func(r *rig){
		"it is back":   func(r *rig) { r.start(2) },
		"it is absent": func(r *rig) { r.setStanding("readout-2", model.Absent) },
		"it is back after the spills have filled": func(r *rig) {
			for _, fill := range []float64{0.95, 1} {
				r.machines[0].spillFill = fill
				if r.run(3 * time.Second); r.ids(1, all).Has(firstID + 2000) {
					t.Errorf("a spill with a fill of %v had the spilled events built without it", fill)
				}
			}
			r.start(2)
		},
		"it is masked": func(r *rig) { r.mask(true, 4, 5) },
		"it is back after a stop": func(r *rig) {
			r.stopRun()
			if r.run(5 * time.Second); r.ids(1, all).Has(firstID + 2000) {
				t.Error("a stop had the spilled events built without it")
			}
			r.start(2)
		},
	} {
		r, spilled := newRig(t, 3), ids.Range{First: firstID + 1100, End: firstID + 3800}
		r.startRun()
		r.run(time.Second)
		r.kill(2)
		r.run(4 * time.Second)
		r.machines[0].spillFill = spillPressed
		if r.run(20 * time.Second); r.ids(1, all).Overlaps(spilled) {
			t.Errorf("%s: %v are built without it", name, r.ids(1, all))
		}
		end(r)
		if r.run(2 * time.Second); !r.ids(1, all).Covers(spilled) {
			t.Errorf("%s: only %v are built", name, r.ids(1, all))
		}
	}
}

func TestAReadoutThatIsBackWithinHalfTheBufferIsNotSkippedHoweverFullTheRestAre(t *testing.T) {
	for killed := range 3 {
		r := newRig(t, 3)
		r.startRun()
		r.run(time.Second)
		for _, m := range r.machines {
			m.spillFill = 1
		}
		r.kill(killed)
		r.run(1200 * ms) // and the time that it takes to be heard
		r.start(killed)
		r.run(time.Second)
		r.finish(1)
		r.wantAllWhole(1)
	}
}

func TestAReadoutThatComesBackFullEndsTheWaitForAnotherOnlyAfterAMoment(t *testing.T) {
	for gap, skipped := range map[time.Duration]bool{600 * ms: false, 3 * time.Second: true} {
		r := newRig(t, 5)
		r.startRun()
		r.run(time.Second)
		first, last := (r.builder.at+3)%5, (r.builder.at+4)%5
		r.kill(first)
		r.kill(last)
		r.run(6 * time.Second)
		r.machines[first].memoryFill = 0.8
		r.start(first)
		if r.run(gap); len(r.ids(1, without(last))) > 0 != skipped {
			t.Errorf("after %v, %v are built without the other", gap, r.ids(1, without(last)))
		}
	}
}

func TestADispatcherThatIsCutOffFromMostReadoutsSkipsNone(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.part(0, 1, 2)
	r.machines[0].spillFill = 1
	r.run(5 * time.Second)
	clear(r.cut)
	r.finish(1)
	r.wantAllWhole(1)
}

// The rig's one builder is all of the farm, half of it or a small part.
func TestWhenMostReadoutsAreDownTheRestGoOnWithoutThem(t *testing.T) {
	for i := range 9 {
		r, left := newRig(t, 3), i%3
		r.machines[left].Farm = farmOf([]int{1, 2, 12}[i/3])
		r.startRun()
		r.run(time.Second)
		r.kill((left + 1) % 3)
		r.kill((left + 2) % 3)
		r.run(4 * time.Second)
		r.wantAllWhole(1)
		r.machines[left].spillFill = spillPressed
		r.run(300 * ms)
		r.machines[left].spillFill = 0
		if h := r.machines[left].Health(r.now); len(h.Skipped) != 2 || !r.ids(1, all).Covers(ids.Range{First: firstID + 4200, End: firstID + 5200}) || r.ledger.Runs()[0].Blocks < 5 {
			t.Fatalf("readout %d says %+v, and %v are built", left, h, r.ids(1, all))
		}
		r.start((left + 1) % 3)
		r.start((left + 2) % 3)
		r.run(2 * time.Second)
		r.finish(1)
		if lacking := r.ids(1, func(b built) bool { return len(b.Skip) > 0 }).Span(); lacking.First < firstID+3800 || lacking.End > firstID+5500 {
			t.Errorf("%v were built without readouts that were back", lacking)
		}
	}
}

func TestAReadoutThatIsCutOffWithLittleOfTheFarmSkipsNone(t *testing.T) {
	r := newRig(t, 3)
	r.machines[0].Farm = farmOf(2)
	r.startRun()
	r.part(0, 1, 2)
	r.machines[0].deaf = true
	r.builder.unlinked, r.machines[0].spillFill = []int{1, 2}, 1
	r.run(5 * time.Second)
	r.wantAllWhole(1)
}

func TestADispatcherWithOldOrdersDoesNotSkipAReadoutThatIsBack(t *testing.T) {
	for name, miss := range map[string]func(r *rig){
		"it is cut off": func(*rig) {},
		"it restarts":   func(r *rig) { r.kill(0); r.start(0) },
	} {
		for _, readouts := range []int{2, 3} {
			r := newRig(t, readouts)
			r.startRun()
			r.kill(1)
			r.setStanding("readout-1", model.Absent)
			r.run(2 * time.Second)
			r.part(0, 1, 2)
			r.machines[0].deaf = true
			r.run(time.Second)
			r.start(1)
			r.setStanding("readout-1", model.Present)
			miss(r)
			r.run(3 * time.Second)
			clear(r.cut)
			r.machines[0].deaf = false
			r.finish(1)
			if lacking := r.ids(1, without(1)).Span(); lacking.Len() < 1500 || lacking.End > firstID+3050 {
				t.Errorf("%s, of %d: %v were built without a readout that was away until %d", name, readouts, lacking, firstID+3000)
			}
		}
	}
}

func TestAReadoutThatIsRecordedAbsentIsSkippedThoughItRuns(t *testing.T) {
	for name, fault := range map[string]func(r *rig){
		"control is down":       func(r *rig) { r.down = true },
		"only builders hear it": func(r *rig) { r.part(2, 0, 1) },
	} {
		r := newRig(t, 3)
		r.startRun()
		r.setStanding("readout-2", model.Absent)
		r.run(time.Second)
		fault(r)
		r.run(3 * time.Second)
		if lacking := r.ids(1, without(2)); !lacking.Covers(ids.Range{First: firstID + 100, End: firstID + 3900}) {
			t.Errorf("%s: only %v were built without it", name, lacking)
		}
	}
}

func TestAReadoutWhoseCounterRanAheadIsTakenBackOnceItIsPutRight(t *testing.T) {
	for _, at := range []struct{ readouts, wrong int }{{3, 0}, {3, 2}, {2, 0}, {2, 1}} {
		r := newRig(t, at.readouts)
		m := r.machines[at.wrong]
		r.startRun()
		r.run(1500 * ms)
		m.skew, m.ordered = 1<<30, true
		r.run(2 * time.Second)
		m.skew = 0
		r.run(1500 * ms)
		if h, head := r.machines[0].Health(r.now), m.fills[1].NextID; head != firstID+5000 || len(h.OutOfStep)+len(h.Awaited)+len(h.Skipped) > 0 {
			t.Errorf("%+v: it is at ID %d, and the dispatcher says %+v", at, head, h)
		}
		if r.finish(1); len(r.ids(1, func(b built) bool { return b.Dead })) > 0 {
			t.Errorf("%+v: its full memory made dead time", at)
		}
	}
}

func TestAReadoutWhoseCounterLagsIsWaitedForOnlyWhileThatLosesNothing(t *testing.T) {
	r := newRig(t, 3)
	r.machines[2].skew -= firstID
	r.startRun()
	r.run(3 * time.Second)
	if h := r.machines[0].Health(r.now); !slices.Equal(h.Awaited, []int{2}) {
		t.Errorf("the dispatcher says %+v", h)
	}
	r.machines[0].spillFill = spillPressed
	r.run(time.Second)
	if !r.ids(1, without(2)).Covers(ids.Range{First: firstID + 3000, End: firstID + 3900}) {
		t.Errorf("once spill is pressed, %v are built", r.ids(1, all))
	}
	r.machines[2].skew = 0
	r.run(2 * time.Second)
	r.finish(1)
	if lacking := r.ids(1, without(2)).Span(); lacking.End > firstID+4200 {
		t.Errorf("%v were built without it", lacking)
	}
}

func TestWrongMarksAreOutvotedAndInventNoID(t *testing.T) {
	for _, at := range []struct{ readouts, wrong int }{{3, 0}, {3, 1}, {5, 4}, {2, 0}, {2, 1}} {
		for _, lasts := range []time.Duration{10 * ms, 1200 * ms, time.Hour} {
			if at.readouts == 2 && lasts == time.Hour {
				continue // nothing tells which of the two has the true last event
			}
			r := newRig(t, at.readouts)
			r.startRun()
			r.run(1500 * ms)
			r.machines[at.wrong].skew = 32768
			r.run(min(lasts, 2*time.Second))
			if lasts < time.Hour {
				r.machines[at.wrong].skew = 0
			} else if h := r.machines[0].Health(r.now); !slices.Equal(h.OutOfStep, []int{at.wrong}) {
				t.Errorf("%+v: the dispatcher says %+v", at, h)
			}
			r.run(time.Second)
			if span := r.finish(1); span.Len() > 6000 {
				t.Errorf("%+v for %v: the run has %v", at, lasts, span)
			}
			r.wantAllWhole(1)
		}
	}
}

func TestARunEndsAfterTheLastEventThatAnyReadoutHas(t *testing.T) {
	for _, c := range []struct {
		name           string
		at             time.Duration
		marked, filled uint64 // beyond the others
	}{
		{"one more event", 2500 * ms, 1, 1}, {"one more on a boundary", 2000 * ms, 1, 1}, {"a wrong end mark", 2500 * ms, 32768, 0},
	} {
		for odd := range 3 {
			r := newRig(t, 3)
			r.startRun()
			r.run(c.at)
			end := r.machines[0].fills[1].NextID
			for i, m := range r.machines {
				p := m.fills[1]
				if p.Ended = true; i == odd {
					p.NextID, p.Filled = end+c.marked, end+c.filled
				}
			}
			r.run(time.Second)
			if run := r.ledger.Runs()[0]; run.IDs.End != end+c.filled || !slices.Equal(r.ids(1, all), ids.Of(run.IDs)) || len(r.ledger.Orders().Open) > 0 {
				t.Errorf("%s on readout %d: the run has %v, and %v were built", c.name, odd, run.IDs, r.ids(1, all))
			}
			if got := r.ids(1, func(b built) bool { return len(b.Skip) > 0 }); got.Len() != c.filled {
				t.Errorf("%s on readout %d: %v are incomplete", c.name, odd, got)
			}
		}
	}
}

func TestARunIsStoppedWhenOneFeedersEndIsLost(t *testing.T) {
	for lost := range 2 {
		r := newRig(t, 2)
		r.startRun()
		r.run(1490 * ms)
		r.machines[lost].stalled = true
		r.run(10 * ms)
		r.machines[1-lost].fills[1].Ended = true
		r.run(1500 * ms)
		state, _ := r.machines[lost].duty.State()
		if h := r.machines[0].Health(r.now); state.Fills[0].StopBlock == 0 || !slices.Equal(h.Awaited, []int{lost}) {
			t.Fatalf("the stop is %d, and the dispatcher says %+v", state.Fills[0].StopBlock, h)
		}
		r.machines[lost].fills[1].Ended = true // as a readout with a stop and no feeder does
		if span := r.finish(1); span.Len() != 1500 || r.ids(1, without(lost)).Len() != 10 {
			t.Errorf("the run has %v, and %v are incomplete", span, r.ids(1, without(lost)))
		}
	}
}

func TestAStopComesAfterTheBlocksThatALostReadoutClosed(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(100 * ms)
	r.machines[1].stalled, r.machines[2].stalled = true, true
	r.run(4 * time.Second)
	r.kill(0)
	r.stopRun()
	r.run(3 * time.Second)
	state, _ := r.machines[1].duty.State()
	if closed, stop := r.ledger.Runs()[0].Blocks, state.Fills[0].StopBlock; closed < 2 || stop < closed {
		t.Errorf("the ledger has %d blocks, and the stop is at block %d", closed, stop)
	}
}

func TestTheEndIsReportedOnlyOnceEveryReadoutHasItOnDisk(t *testing.T) {
	r := newRig(t, 2)
	r.startRun()
	r.stopRun()
	for len(r.ledger.Orders().Open) > 0 {
		r.run(10 * ms)
	}
	for i, m := range r.machines {
		if restarted := m.disk; restarted.Fence(1, ids.One(firstID+1000), true) == wire.Sent || !m.fills[1].Released.Covers(ids.Range{First: firstID, End: firstID + 1000}) {
			t.Errorf("readout %d has %+v on disk, and has released %v", i, restarted.Fills, m.fills[1].Released)
		}
	}
}

func TestAFailedWriteIsReportedAndStopsNothing(t *testing.T) {
	r := newRig(t, 2)
	r.machines[1].diskErr = errors.New("no space")
	r.startRun()
	r.finish(1)
	if !r.machines[1].duty.Health(r.now).Unsaved || r.machines[0].duty.Health(r.now).Unsaved {
		t.Error("the failing disk is not the one reported")
	}
	r.machines[1].diskErr = nil
	if r.run(10 * ms); r.machines[1].duty.Health(r.now).Unsaved {
		t.Error("it is still reported after a good write")
	}
}

func TestARunEndsOnlyOnceSomeReadoutsDiskRemembersIt(t *testing.T) {
	for readouts := 1; readouts <= 2; readouts++ {
		r := newRig(t, readouts)
		r.startRun()
		r.run(1200 * ms)
		for _, m := range r.machines {
			m.diskErr = errors.New("no space")
		}
		r.stopRun()
		if r.run(5 * time.Second); len(r.ledger.Orders().Open) == 0 {
			t.Fatalf("with %d readouts, the run has ended, and a restart would take it up again", readouts)
		}
		r.machines[0].diskErr = nil
		if span := r.finish(1); span.Len() > 4000 {
			t.Errorf("with %d readouts, the run went on past its stop, to %v", readouts, span)
		}
		r.wantAllWhole(1)
	}
}

func TestAnOldDiskReleasesNothingAndReopensNoRun(t *testing.T) {
	for old := range 2 {
		r := newRig(t, 2)
		r.startRun()
		disk := r.machines[old].disk
		span := r.finish(1)
		r.kill(old)
		r.machines[old].disk, r.machines[old].fills, r.down = disk, map[ids.Fill]*wire.FillProgress{}, true
		r.part(0, 1)
		r.start(old)
		r.run(3 * time.Second)
		clear(r.cut)
		r.run(time.Second)
		m := r.machines[old]
		if state, _ := m.duty.State(); len(state.Fills) != len(state.Leftovers()) || m.fills[1].Released.Span().End > span.End || r.ids(1, all).Span() != span {
			t.Errorf("readout %d takes %+v and has released %v, of %v", old, state.Fills, m.fills[1].Released, span)
		}
		r.down = false
		r.run(2 * time.Second)
		r.wantLateIDsBuilt(old, span.End)
	}
}

func TestOrdersFromALedgerThatLacksARunAreRefused(t *testing.T) {
	r := newRig(t, 2)
	first := r.startRun()
	r.resetLedger()
	r.run(time.Second)
	for range 2 {
		for i, m := range r.machines {
			if state, _ := m.duty.State(); m.duty.Ready(r.now) || !m.duty.Health(r.now).OrdersRefused || len(state.Fills) != 1 || !state.Fills[0].Start.Equal(first.Start) {
				t.Fatalf("readout %d is ready: %v; it takes %+v", i, m.duty.Ready(r.now), state.Fills)
			}
		}
		_, _ = r.ledger.StartRun("op", userapi.StartRun{Menu: "b", Block: time.Second}, nil, r.now) // another run 1
		r.run(time.Second)
	}
	if got := r.ids(1, func(b built) bool { return b.Setting.Menu == "a" }); len(got) != 1 || got.Len() < 2900 {
		t.Errorf("the beam did not go on: %v", got)
	}
}

func TestALedgerThatHasLostARunsEndIsToldAgain(t *testing.T) {
	r := newRig(t, 2)
	r.startRun()
	before := *r.ledger.Orders()
	r.finish(1)
	m := r.machines[0]
	m.Obey(r.now, before)
	report, due := m.BlockReport(r.now)
	if state, _ := m.duty.State(); !due || report.Fill != 1 || !report.Ended || len(state.Fills) > 0 {
		t.Errorf("it takes %+v, and reports %+v", state.Fills, report)
	}
}

// The ledger has blocks on the word of the last live readout, so no later count may take them back.
func TestARunKeepsTheBlocksThatOneReadoutMarkedAfterTheOthersEnded(t *testing.T) {
	for _, successor := range []bool{false, true} {
		for last := range 3 {
			r := newRig(t, 3)
			r.startRun()
			r.run(2 * time.Second)
			for i, m := range r.machines {
				m.fills[1].Ended = i != last
			}
			r.run(2500 * ms)
			p := r.machines[last].fills[1]
			if p.Ended, p.Filled = true, firstID+2000; successor {
				r.kill(0)
				r.start(0)
			}
			r.run(2 * time.Second)
			if run := r.ledger.Runs()[0]; len(r.ledger.Orders().Open) > 0 || run.IDs.End < firstID+4000 || !r.ids(1, all).Covers(run.IDs) {
				t.Errorf("readout %d went on alone: the run is %+v, and %v were built", last, run, r.ids(1, all))
			}
		}
	}
}

func TestControlIsRemindedOfAnEndThatOnlyAnotherReadoutHeardOf(t *testing.T) {
	r := newRig(t, 1)
	n, fill := r.machines[0].Node, model.Fill{Number: 1, Period: model.Period{Start: r.now, Block: time.Second}}
	n.Obey(r.now, model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	n.Adopt(r.now, &model.Orders{Version: 2, Fill: &fill})
	n.Step(r.now)
	if report, due := n.BlockReport(r.now); !due || report.Fill != 1 || !report.Ended {
		t.Errorf("the report is %+v; due: %v", report, due)
	}
}

func TestAStuckReadoutThatIsUnmaskedIsWaitedForAgain(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.kill(2)
	r.mask(true, 4, 5)
	r.run(4 * time.Second)
	from := r.mask(false, 4, 5).FromID
	r.run(4 * time.Second)
	r.start(2)
	span := r.finish(1)
	if lacking := r.ids(1, without(2)); lacking.Span().End > from || span.End < from+2000 {
		t.Errorf("%v of %v were built without a readout that was unmasked from %d", lacking, span, from)
	}
}
