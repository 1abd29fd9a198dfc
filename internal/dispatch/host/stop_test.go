package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// wantLateIDsBuilt checks that all that a readout has marked of fill 1 past its end has been built, and that the readout has let the fill go.
func (r *rig) wantLateIDsBuilt(readout int, end uint64) {
	r.Helper()
	m := r.machines[readout]
	marked := ids.Range{First: firstID, End: m.fills[1].NextID}
	if got := r.ids(1, all); marked.End <= end || !slices.Equal(got, ids.Of(marked)) {
		r.Errorf("the fill ended at %d, readout %d marked %v, and %v were built", end, readout, marked, got)
	}
	if state, _ := m.duty.State(); len(state.Leftovers()) > 0 || len(r.ledger.Orders().Late) > 0 {
		r.Errorf("readout %d still holds %v, and control lists %v", readout, state.Leftovers(), r.ledger.Orders().Late)
	}
}

// isolate cuts a readout off from every other node, or joins it again.
func (r *rig) isolate(readout int, isolated bool) {
	r.machines[readout].deaf, r.builder.unlinked = isolated, nil
	if clear(r.cut); isolated {
		r.builder.unlinked = []int{readout}
		for other := range r.machines {
			if other != readout {
				r.part(readout, other)
			}
		}
	}
}

func TestRunNextIsNeverHeardAndCostsNoEvent(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1300 * ms)
	r.isolate(2, true)
	r.run(2 * time.Second)
	before := r.ledger.Orders().Epoch()
	_, err := r.ledger.StartRun("op", userapi.StartRun{Next: true}, nil, r.now)
	r.must(err)
	if r.run(5 * time.Second); r.ledger.Orders().Epoch() != before {
		t.Errorf("the orders went from %+v to %+v", before, r.ledger.Orders().Epoch())
	}
	r.isolate(2, false)
	r.stopRun()
	r.run(3 * time.Second)
	if runs, got := r.ledger.Runs(), r.ids(1, all); len(runs) != 2 || !runs[1].Ended || !slices.Equal(got, ids.Of(runs[0].IDs, runs[1].IDs)) {
		t.Errorf("%v were built, and the runs are %+v", got, runs)
	}
	r.wantAllWhole(1)
}

func TestAStopWaitsForAReadoutNoLongerThanEventsDo(t *testing.T) {
	for name, giveUp := range map[string]func(*rig){
		"masked":       func(r *rig) { r.mask(true, 4, 5) },
		"absent":       func(r *rig) { r.setStanding("readout-2", model.Absent) },
		"a full spill": func(r *rig) { r.machines[0].spillFill = spillPressed },
	} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1200 * ms)
		r.isolate(2, true)
		r.stopRun()
		r.run(4 * time.Second)
		giveUp(r)
		if r.run(2 * time.Second); !r.machines[0].fills[1].Ended {
			t.Errorf("%s: the fill goes on", name)
		}
	}
}

// The stop does not wait for a dead process, and this one starts again behind a cut.
func TestWhatAReadoutMarksPastAStopThatItMissedIsBuilt(t *testing.T) {
	for _, generated := range []bool{false, true} {
		for away := range 3 {
			r := newSite(t, 3, 2)
			r.generated = generated
			r.startRun()
			r.run(1200 * ms)
			r.kill(away)
			r.stopRun()
			r.run(1500 * ms)
			r.isolate(away, true)
			r.start(away)
			if r.run(4 * time.Second); len(r.ledger.Orders().Open) == 0 {
				t.Fatal("the fill has ended without a readout that is still waited for")
			}
			r.isolate(away, false)
			r.wantWholeRunAndTail(away, 2)
		}
	}
}

// endWithout has fill 1 end while a readout is cut off and goes on marking.
func (r *rig) endWithout(away int) ids.Range {
	r.startRun()
	r.run(1200 * ms)
	r.isolate(away, true)
	r.setStanding(r.nodes()[away].Name(), model.Absent)
	return r.finish(1)
}

func TestWhatAReadoutMarksPastTheEndOfAFillIsBuiltAsBacklog(t *testing.T) {
	for _, farmNodes := range []int{0, 2} {
		for away := range 3 {
			r := newSite(t, 3, farmNodes)
			span := r.endWithout(away)
			r.setStanding(r.nodes()[away].Name(), model.Present)
			r.isolate(away, false)
			r.run(3 * time.Second)
			r.wantLateIDsBuilt(away, span.End)
			if late := r.ids(1, func(b built) bool { return b.Range.End > span.End && (b.Dead || slices.Contains(b.Skip, away)) }); len(late) > 0 {
				t.Errorf("%v were built without the one readout that has them", late)
			}
		}
	}
}

func TestBacklogOfAnEndedFillNeverHoldsUpTheNext(t *testing.T) {
	r := newSite(t, 3, 2)
	span := r.endWithout(2)
	r.setStanding("readout-2", model.Present)
	next, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "b", Block: time.Second, External: true}, nil, r.now)
	r.must(err)
	r.isolate(2, false)
	r.run(5 * time.Second)
	if late := r.ids(next.Number, func(b built) bool { return b.late > 100*ms }); len(late) > 0 || r.ids(next.Number, all).Len() < 3000 {
		t.Errorf("%v of the next fill were built, and %v waited long", r.ids(next.Number, all), late)
	}
	r.finish(next.Number)
	r.wantAllWhole(next.Number)
	r.wantLateIDsBuilt(2, span.End)
	if wrong := r.ids(1, func(b built) bool { return b.Setting.Menu != "a" }); len(wrong) > 0 {
		t.Errorf("%v were not built under their own fill's menu", wrong)
	}
}

func TestAReadoutWithNothingRealPastTheEndLetsTheFillGo(t *testing.T) {
	for name, spoil := range map[string]func(*machine){
		"its feeder stood still":   func(m *machine) { m.stalled = true },
		"its counter is far ahead": func(m *machine) { m.skew = 1 << 30 },
	} {
		r := newSite(t, 3, 2)
		spoil(r.machines[2])
		span := r.endWithout(2)
		r.setStanding("readout-2", model.Present)
		r.isolate(2, false)
		r.run(3 * time.Second)
		if state, _ := r.machines[2].duty.State(); len(state.Fills) > 0 || r.ids(1, all).Span() != span {
			t.Errorf("%s: it holds %+v, and %v were built of %v", name, state.Fills, r.ids(1, all), span)
		}
	}
}

// stopBlock is the block at which a readout has been told to end fill 1, or 0.
func (r *rig) stopBlock(readout int) uint64 {
	state, _ := r.machines[readout].duty.State()
	return state.Fills[0].StopBlock
}

func TestAStopIsNeverSetBeforeItsRequestHoweverLongTheMarksStandStill(t *testing.T) {
	for _, lagsFor := range []time.Duration{time.Second, 1900 * ms, 4 * time.Second, 20 * time.Second} {
		r := newSite(t, 2, 2)
		r.startRun()
		r.run(time.Second)
		r.machines[0].stalled, r.machines[1].stalled = true, true
		r.run(4 * time.Second)
		r.stopRun()
		if r.run(lagsFor); r.stopBlock(0) != 6 {
			t.Errorf("with marks that lag for %v more, a stop that was asked for at 5 s is set at block %d", lagsFor, r.stopBlock(0))
		}
		r.machines[0].stalled, r.machines[1].stalled = false, false
		if span := r.finish(1); span.Len() != 6000 {
			t.Errorf("with marks that lag for %v more, a fill that was stopped at 5 s has %v", lagsFor, span)
		}
	}
}

// The only readout is paused throughout. The host is paused twice, for longer than a stop waits for marks that lag.
func TestAHostThatWasPausedChoosesNoStopFromOldMarks(t *testing.T) {
	r := newSite(t, 1, 1)
	r.startRun()
	r.run(500 * ms)
	pause := func(machine int, lasts time.Duration) {
		r.machines[machine].frozen = func() bool { return true }
		r.run(lasts)
		r.machines[machine].frozen = nil
	}
	r.machines[0].frozen = func() bool { return true }
	r.run(200 * ms) // all that it has marked is released
	pause(1, 3*time.Second)
	r.stopRun()
	r.run(200 * ms)
	pause(1, 3*time.Second)
	r.run(3 * time.Second)
	r.machines[0].frozen = nil
	r.run(3 * time.Second)
	if span := r.finish(1); span.Len() < 3700 {
		t.Errorf("a fill that was stopped at 3.7 s has %v", span)
	}
}

func TestAStopTakesInTheBeamThatTheSiteHasHeldBack(t *testing.T) {
	r := newSite(t, 2, 2)
	r.builder.cannot = "a"
	r.startRun()
	r.run(time.Second)
	r.machines[0].stalled, r.machines[1].stalled = true, true // as feeders on TCP are while memory and spill are full
	r.run(4 * time.Second)
	r.stopRun()
	r.run(4 * time.Second)
	r.builder.cannot, r.machines[0].stalled, r.machines[1].stalled = "", false, false
	if span := r.finish(1); span.Len() != 6000 {
		t.Errorf("a fill that was stopped at 5 s has %v", span)
	}
}

func TestAReadoutThatWasAwayDuringAStopHearsOfItBeforeItTakesAnyMark(t *testing.T) {
	for name, c := range map[string]struct{ leave, back func(*rig) }{
		"paused":    {func(r *rig) { r.machines[1].frozen = func() bool { return true } }, func(r *rig) { r.machines[1].frozen = nil }},
		"restarted": {func(r *rig) { r.kill(1) }, func(r *rig) { r.start(1) }},
	} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1200 * ms)
		c.leave(r)
		r.stopRun()
		r.run(20 * time.Second)
		c.back(r)
		if span := r.finish(1); span.Len() != 2000 {
			t.Errorf("%s: a fill that was stopped at 1.2 s has %v", name, span)
		}
		r.wantAllWhole(1)
	}
}

// After a pause a readout's own process may begin to dispatch, and its calls are the first that the readout gets.
func TestAReadoutThatWasPausedDuringAStopDoesNotTakeItsOwnWordForNews(t *testing.T) {
	for _, farmNodes := range []int{0, 2} {
		for away := range 2 {
			r := newSite(t, 2, farmNodes)
			r.startRun()
			r.run(1200 * ms)
			r.machines[away].frozen = func() bool { return true }
			r.stopRun()
			r.run(20 * time.Second)
			r.isolate(away, true)
			r.machines[away].frozen = nil
			r.run(900 * ms)
			r.isolate(away, false)
			if span := r.finish(1); span.Len() > 3000 {
				t.Errorf("with readout %d paused, a fill that was stopped at 1.2 s has %v", away, span)
			}
			r.wantAllWhole(1)
		}
	}
}

// The readout's boards go on marking, and nothing shows it that it has missed any call.
func TestAReadoutThatHearsOfAStopLateEndsWithTheOthers(t *testing.T) {
	for _, hostDies := range []bool{false, true} {
		for late := range 3 {
			for at := 1000 * ms; at < 2000*ms; at += 100 * ms {
				r := newSite(t, 3, 2)
				r.startRun()
				r.run(at)
				r.part(late, 3, 4)
				r.stopRun()
				if r.run(100 * ms); hostDies {
					r.kill(r.dispatchers()[0])
				}
				r.run(700 * ms)
				clear(r.cut)
				span := r.finish(1)
				for i, m := range r.machines[:3] {
					if end := m.fills[1].NextID; end != span.End {
						t.Errorf("stop at %v, readout %d late, host dies: %v: readout %d ended at %d, and the fill has %v", at, late, hostDies, i, end, span)
					}
				}
				r.wantAllWhole(1)
			}
		}
	}
}

func TestAHostThatIsPausedAsItAnnouncesAStopCostsNoEvent(t *testing.T) {
	for pause := 100 * ms; pause < 3*time.Second; pause += 200 * ms {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1650 * ms)
		host := r.dispatchers()[0]
		r.part(host, 1)
		r.stopRun()
		r.run(50 * ms)
		r.machines[host].frozen = func() bool { return true }
		r.run(pause)
		r.machines[host].frozen = nil
		clear(r.cut)
		if span := r.finish(1); span.Len() > 3000 {
			t.Errorf("after a pause of %v, a fill that was stopped at 1.65 s has %v", pause, span)
		}
		r.wantAllWhole(1)
	}
}

func TestAStopWaitsForFeedersThatKeepPaceHoweverFarTheyLag(t *testing.T) {
	r := newSite(t, 2, 2)
	r.startRun()
	r.machines[0].early, r.machines[1].early = -40*time.Second, -40*time.Second
	r.run(45 * time.Second)
	r.stopRun()
	if r.run(3 * time.Second); r.stopBlock(0) != 46 {
		t.Errorf("a stop that was asked for at 45 s is set at block %d", r.stopBlock(0))
	}
}

func TestAMaskEndsAFillWhoseReadoutDiedAfterItsEnd(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	r.stopRun()
	for !r.machines[2].fills[1].Ended {
		r.run(ms)
	}
	r.kill(2)
	if r.run(3 * time.Second); len(r.ledger.Orders().Open) == 0 {
		t.Fatal("the fill has not waited for the readout")
	}
	r.maskReadouts(2)
	if r.run(3 * time.Second); len(r.ledger.Orders().Open) > 0 {
		t.Error("the fill has not ended")
	}
}

// wantWholeRunAndTail checks that run 1 has so many blocks of whole events, and that all that a readout has marked beyond
// them is built in the fill's tail.
func (r *rig) wantWholeRunAndTail(readout int, blocks uint64) {
	r.Helper()
	r.run(4 * time.Second)
	runs, run := r.ledger.Runs(), ids.Range{First: firstID, End: firstID + 1000*blocks}
	tail := ids.Range{First: run.End, End: r.machines[readout].fills[1].NextID}
	if len(runs) != 2 || !runs[0].Ended || runs[0].IDs != run || !runs[1].Late || !runs[1].Ended || runs[1].IDs != tail {
		r.Fatalf("the run should have %v and the tail %v, but the runs are %+v", run, tail, runs)
	}
	if partial := r.ids(1, func(b built) bool { return len(b.Skip) > 0 || b.Dead }); partial.Overlaps(run) {
		r.Errorf("the run has %v, and %v are not whole", run, partial)
	}
	if got := r.ids(1, all); !slices.Equal(got, ids.Of(run, tail)) {
		r.Errorf("%v were built of %v and %v", got, run, tail)
	}
}

func TestAReadoutThatIsCutOffAtAStopCostsTheRunNoEvent(t *testing.T) {
	for _, generated := range []bool{false, true} {
		for away := range 3 {
			for _, before := range []time.Duration{0, 200 * ms, 3 * time.Second} {
				r := newSite(t, 3, 2)
				r.generated = generated
				r.startRun()
				r.run(1200 * ms)
				r.isolate(away, true)
				r.run(before + dispatch.TickEvery)
				r.stopRun()
				r.run(4 * time.Second)
				r.isolate(away, false)
				r.wantWholeRunAndTail(away, 2+uint64(before/time.Second))
			}
		}
	}
}

func TestAReadoutBehindAFirewallThatRejectsCostsTheRunNoEvent(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1200 * ms)
		r.rejects = true
		r.isolate(2, true)
		r.run(time.Second)
		if takeover {
			r.kill(r.builder.at)
		}
		r.run(3 * time.Second)
		r.stopRun()
		r.run(4 * time.Second)
		r.isolate(2, false)
		r.wantWholeRunAndTail(2, 6)
	}
}

func TestAStopLiesAfterItsCommandHoweverSlowTheFeedersAre(t *testing.T) {
	for _, slowed := range []time.Duration{1, 9} {
		r := newSite(t, 2, 2)
		r.machines[0].slowed, r.machines[1].slowed = slowed, slowed
		r.startRun()
		r.run(10 * time.Second)
		r.stopRun()
		if r.run(3 * time.Second); r.stopBlock(0) != 11 {
			t.Errorf("with marks %d times slower than the clock, a stop that was asked for at 10 s is set at block %d", slowed+1, r.stopBlock(0))
		}
	}
}

func TestAFeederThatIsAwayJustBeforeTheStopIsNotTakenToHaveEnded(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1200 * ms)
	r.stopRun()
	r.run(750 * ms)
	r.machines[2].stalled = true
	r.run(10 * time.Second)
	if state, _ := r.machines[2].duty.State(); state.Fills[0].Abandoned {
		t.Error("the readout has been told not to wait for its feeder")
	}
	r.machines[2].stalled = false
	r.finish(1)
	r.wantAllWhole(1)
}
