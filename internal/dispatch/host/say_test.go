package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func (r *rig) maskReadouts(readouts ...int) {
	var boards []int
	for _, i := range readouts {
		boards = append(boards, boardsEach*i, boardsEach*i+1)
	}
	r.mask(true, boards...)
}

func (r *rig) wantNothingLeft() {
	r.Helper()
	r.run(2 * time.Second)
	for i, m := range r.machines[:r.readouts] {
		if state, _ := m.duty.State(); len(state.Fills) > 0 {
			r.Errorf("readout %d still holds %+v", i, state.Fills)
		}
	}
}

func TestMaskedReadoutsHaveNoSayInAFillsIDsOrItsEnd(t *testing.T) {
	for name, spoil := range map[string]func(*machine){
		"counter far ahead":  func(m *machine) { m.skew = 20e6 },
		"counter just ahead": func(m *machine) { m.skew = 5 },
		"counter behind":     func(m *machine) { m.skew -= 700 },
		"time ahead":         func(m *machine) { m.early = 600 * time.Second },
	} {
		for _, site := range []struct {
			readouts int
			masked   []int
		}{{6, []int{0, 1}}, {6, []int{4, 5}}, {3, []int{0, 1}}, {2, []int{0}}, {2, []int{1}}} {
			t.Run(name, func(t *testing.T) {
				r := newSite(t, site.readouts, 2)
				for _, i := range site.masked {
					spoil(r.machines[i])
				}
				r.maskReadouts(site.masked...)
				r.startRun()
				if r.run(2500 * ms); r.ids(1, all).Len() < 2400 {
					t.Errorf("%+v: %v are built after 2.5 s", site, r.ids(1, all))
				}
				span := r.finish(1)
				if r.wantNothingLeft(); span.Len() != 3000 || !slices.Equal(r.ids(1, func(b built) bool { return !b.Dead }), ids.Of(span)) {
					t.Errorf("%+v: the fill has %v, and %v were built", site, span, r.ids(1, all))
				}
			})
		}
	}
}

func TestAMaskedReadoutsLastIDsAreDecidedUnlessItsCounterHasJumped(t *testing.T) {
	const end = firstID + 1500
	for name, c := range map[string]struct {
		hole   ids.Range
		jumped bool
	}{
		"no hole":                    {},
		"events lost before the end": {hole: ids.Range{First: end - 100, End: end - 50}},
		"events lost across the end": {hole: ids.Range{First: end - 400, End: end + 10}},
		"a jump":                     {ids.Range{First: end - 100, End: end + 500}, true},
	} {
		r := newRig(t, 2)
		r.maskReadouts(1)
		r.startRun()
		r.run(1400 * ms)
		want := ids.Range{First: firstID, End: firstID + 2000}
		if r.machines[1].fills[1].Holes = ids.Of(c.hole); c.jumped {
			r.machines[1].skew, want.End = c.hole.Len(), end
		}
		r.run(100 * ms)
		r.machines[0].fills[1].Ended = true
		r.run(2 * time.Second)
		if r.wantNothingLeft(); len(r.ledger.Orders().Open) > 0 || !slices.Equal(r.ids(1, all), ids.Of(want)) || r.ledger.Runs()[0].IDs.End != end {
			t.Errorf("%s: %v were built, the run has %v, and %v are open", name, r.ids(1, all), r.ledger.Runs()[0].IDs, r.ledger.Orders().Open)
		}
	}
}

func TestTwoReadoutsWithOneWrongCounterDoNotOutvoteTheRest(t *testing.T) {
	for _, wrong := range [][]int{{0, 1}, {3, 4}} {
		for _, from := range []time.Duration{0, 1500 * ms} {
			r := newSite(t, 5, 2)
			r.startRun()
			r.run(from)
			for _, i := range wrong {
				if r.machines[i].skew = 20e6; from == 0 {
					clear(r.machines[i].fills)
				}
			}
			r.run(3500*ms - from)
			if h := r.machines[r.dispatchers()[0]].Health(r.now); !slices.Equal(h.OutOfStep, wrong) {
				t.Errorf("with %v wrong from %v, the dispatcher says %+v", wrong, from, h)
			}
			if span := r.finish(1); span.Len() != 4000 {
				t.Errorf("with %v wrong from %v, the fill has %v", wrong, from, span)
			}
		}
	}
}

func TestAReadoutWhoseMarksAreAheadInTimeDoesNotPutOffAStop(t *testing.T) {
	for _, readouts := range []int{2, 3} {
		for _, takeover := range []bool{false, true} {
			r := newSite(t, readouts, 2)
			r.machines[0].early = 600 * time.Second
			r.startRun()
			r.run(2500 * ms)
			if r.stopRun(); takeover {
				r.run(100 * ms)
				r.kill(r.dispatchers()[0])
				r.run(2 * time.Second)
			}
			if r.run(3 * time.Second); len(r.ledger.Orders().Open) > 0 || r.ledger.Runs()[0].Blocks > 5 {
				t.Errorf("%d readouts, takeover %v: a fill that was stopped at 2.5 s is %+v", readouts, takeover, r.ledger.Runs()[0])
			}
		}
	}
}

func TestAFillDoesNotStopUnaskedWhenOneFeederHasEndedAndTheOtherIsLate(t *testing.T) {
	for name, upset := range map[string]func(r *rig){
		"cut off before the other's end": func(r *rig) {
			r.machines[0].stalled = true
			r.run(2 * time.Second)
			r.machines[1].fills[1].Ended = true
		},
		"held up after the other's end": func(r *rig) {
			r.machines[1].fills[1].Ended = true
			r.run(2 * time.Second)
			r.machines[0].stalled = true
		},
		"held up as a masked feeder ends": func(r *rig) {
			r.maskReadouts(1)
			r.run(2 * time.Second)
			r.machines[0].stalled, r.machines[1].fills[1].Ended = true, true
		},
	} {
		r := newSite(t, 2, 2)
		r.startRun()
		r.run(1500 * ms)
		upset(r)
		if r.run(20 * time.Second); len(r.ledger.Orders().Open) == 0 || r.stopBlock(0) != 0 {
			t.Errorf("%s: the fill has been stopped", name)
		}
	}
}

func TestAReadoutWhoseDiskHangsIsNamedAndDoesNotKeepAFillFromEnding(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	r.machines[1].diskHangs = true
	r.stopRun()
	r.run(4 * time.Second)
	if r.finish(1); !r.machines[1].duty.Health(r.now).Unsaved {
		t.Error("the readout does not report its disk")
	}
}

func TestASuccessorWithOtherBoundariesGoesOnFromTheLedgers(t *testing.T) {
	r := newRig(t, 2)
	r.startRun()
	r.run(1500 * ms)
	r.machines[0].skew--
	r.run(2 * time.Second)
	r.kill(0)
	r.maskReadouts(0)
	r.run(3 * time.Second)
	r.stopRun()
	if r.run(3 * time.Second); len(r.ledger.Orders().Open) > 0 || r.ledger.Runs()[0].IDs.Len() != 7000 {
		t.Errorf("a fill that was stopped at 6.5 s is %+v", r.ledger.Runs()[0])
	}
}

func TestTheRateDoesNotCountMarksThatCatchUpAsBeam(t *testing.T) {
	var m meter
	start := time.Unix(1, 0)
	m.observe(start, 4_096_000, int64(4096*time.Second))
	if m.observe(start.Add(500*ms), 7_500_000, int64(7500*time.Second)); m.perS != 1000 {
		t.Errorf("a beam of 1,000 events a second is measured as %v", m.perS)
	}
}

func TestAMaskedReadoutsFullMemoryCausesNoDeadTime(t *testing.T) {
	r := newSite(t, 3, 2)
	r.maskReadouts(2)
	r.machines[2].babbles = true
	r.builder.cannot = "a"
	r.startRun()
	r.run(3 * time.Second)
	r.builder.cannot = ""
	if r.finish(1); len(r.ids(1, func(b built) bool { return b.Dead })) > 0 {
		t.Errorf("%v are dead time", r.ids(1, func(b built) bool { return b.Dead }))
	}
}

func TestADispatcherWhoseClockWasSteppedTakesTheBeamTimeFromTheReadouts(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	fill := r.machines[r.dispatchers()[0]].lead.fills[0]
	fill.start = fill.start.Add(-10 * time.Minute) // as a takeover dates it after the step
	for _, m := range r.machines[:3] {
		m.stalled = true
	}
	r.stopRun()
	if r.run(3 * time.Second); r.stopBlock(0) != 2 {
		t.Errorf("a stop that was asked for at 1.5 s is set at block %d", r.stopBlock(0))
	}
}

func TestAReadoutWhoseLastMarkIsFarAheadDoesNotSetTheEnd(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	wrong := r.machines[2].fills[1]
	wrong.Ended, wrong.NextID, wrong.Filled = true, wrong.NextID+65536, wrong.NextID+65536
	r.run(2 * time.Second)
	if span := r.finish(1); span.Len() != 4000 {
		t.Errorf("a fill that was stopped at 3.5 s has %v", span)
	}
}

func TestASuccessorThatCatchesUpInStagesMovesNoMask(t *testing.T) {
	r := newSite(t, 2, 2)
	run, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: ms, External: true}, nil, r.now)
	r.must(err)
	r.run(run.Start.Sub(r.now) + 4500*ms)
	from := r.mask(true, 3).FromID
	r.run(time.Second)
	for _, m := range r.machines[:2] { // the beam becomes much stronger
		m.skew = 900
	}
	r.run(100 * ms)
	for _, m := range r.machines[:2] {
		m.skew = 1e4
	}
	r.run(100 * ms)
	r.kill(r.dispatchers()[0])
	r.run(2 * time.Second)
	if masks := r.ledger.Orders().Open[0].Masks; masks[0].Begins() != from {
		t.Errorf("a mask that began at %d is recorded as %+v", from, masks)
	}
}

func TestALateFillDoesNotWaitForAReadoutThatHasSinceDiedAndBeenMasked(t *testing.T) {
	r := newSite(t, 4, 2)
	span := r.endWithout(2)
	r.kill(1)
	r.maskReadouts(1)
	r.setStanding("readout-2", model.Present)
	r.isolate(2, false)
	r.run(5 * time.Second)
	r.wantLateIDsBuilt(2, span.End)
}

func TestIDsOfWhichNoReadoutHasAnythingAreDeadTimeWithoutBeingFetched(t *testing.T) {
	const jump = 1 << 20
	void := ids.Range{First: firstID + 1500, End: firstID + 1500 + jump}
	for lacking, want := range map[int]ids.Set{2: nil, 3: ids.Of(void)} {
		r := newSite(t, 3, 2)
		r.startRun()
		for _, m := range r.machines[:lacking] {
			m.void = void
		}
		r.run(1500 * ms)
		for _, m := range r.machines[:3] {
			m.skew = jump
		}
		r.run(5 * time.Second)
		if dead := r.ids(1, func(b built) bool { return b.Dead }); len(dead.Minus(want)) > 0 || dead.Len() < want.Len()*9/10 {
			t.Errorf("with %d of 3 readouts lacking %v, %v are dead time", lacking, void, dead)
		}
		if long := r.ids(1, func(b built) bool { return b.Range.Len() > jump/2 }); len(long) != len(want) {
			t.Errorf("with %d of 3 readouts lacking %v, %v are in one slice", lacking, void, long)
		}
	}
}

func TestMaskedReadoutsGoLastInLine(t *testing.T) {
	r := newRig(t, 4)
	r.maskReadouts(0, 1)
	if r.run(time.Second); !slices.Equal(r.ledger.Orders().Succession, []int{2, 3, 0, 1}) {
		t.Errorf("the line is %v", r.ledger.Orders().Succession)
	}
}

func TestACounterThatJumpsJustBeforeTheFeedersEndInventsNoID(t *testing.T) {
	for _, readouts := range []int{2, 3} {
		r := newRig(t, readouts)
		r.startRun()
		r.run(2500 * ms)
		end, wrong := r.machines[0].fills[1].NextID, r.machines[1].fills[1]
		wrong.NextID, wrong.Filled = end+65536, end+65536
		for _, m := range r.machines {
			m.fills[1].Ended = true
		}
		r.run(10 * time.Second)
		if state, _ := r.machines[1].duty.State(); len(state.Fills) > 0 || r.ids(1, all).Span().End != end {
			t.Errorf("of %d readouts: it holds %+v, and %v were built of a fill that ends at ID %d", readouts, state.Fills, r.ids(1, all), end)
		}
	}
}
