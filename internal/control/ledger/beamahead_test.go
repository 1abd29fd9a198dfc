package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAMaskDoesNotWaitForTheBeamOfAFillThatIsStopping(t *testing.T) {
	r := newRig(t, 2)
	r.pass(5 * time.Second)
	if err := r.AwaitFront(r.clock); !errors.Is(err, catalog.ErrAgain) {
		t.Fatalf("with no report of the beam, it gave %v", err)
	}
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	r.pass(TickPeriod)
	r.elect()
	r.must(r.AwaitFront(r.clock))
}

func TestALeaderWhoseClockWasSteppedTakesTheBeamTimeFromTheDispatcher(t *testing.T) {
	for _, step := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		r := newRig(t, 2)
		r.pass(5 * time.Second)
		f := r.fills.Get(1)
		start := f.Started
		f.Started = start.Add(-step) // as a load dates it after the step
		for range 5 {
			r.pass(250 * time.Millisecond)
			clock := int64(r.clock.Sub(start))
			_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{BeamNs: clock - 1e7, ClockNs: clock}}, r.clock)
			r.must(err)
		}
		if !f.Started.Equal(start) {
			t.Errorf("after a step of %v, its beam time is off by %v", step, start.Sub(f.Started))
		}
	}
}

func TestAFillWhoseMarksEndBeforeItsStopIsRecordedAsCutShort(t *testing.T) {
	r := newRig(t, 2)
	r.fills.Get(1).External = true
	r.pass(time.Minute)
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	r.end(0)
	r.pass(time.Second)
	r.wantInHistory("run cut short", "before the stop")
	info := r.queries.info(r.fills.Run(1))
	info.Drained = true
	if f := model.RecordsOfFills([]model.RunInfo{info}, nil)[0]; f.Exact || f.Recorded == 1 {
		t.Errorf("the fill's record is %+v", f)
	}
}

func TestReportsThatWereHeldUpDoNotSetTheLeadersClock(t *testing.T) {
	for name, age := range map[string]func(clock int64) int64{
		"are only nearer to the marks": func(int64) int64 { return 0 },
		"outrank its own":              func(clock int64) int64 { return clock + 1e11 },
	} {
		for _, elected := range []bool{false, true} { // a first leader's dating yields to no reading for the marks' sake
			r := newRig(t, 2)
			if r.pass(time.Minute); elected {
				r.elect()
			}
			start := r.fills.Get(1).Started
			for _, clock := range []int64{2e9, 2e9, 2.1e9, 2.5e9, 3e9} {
				_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{BeamNs: clock, ClockNs: clock, ClockAgeNs: age(clock)}}, r.clock)
				r.must(err)
			}
			for range 6 { // two dispatchers take turns, and each report takes 4 s
				r.pass(2 * time.Second)
				clock := int64(r.clock.Sub(start) - 4*time.Second)
				_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{BeamNs: clock, ClockNs: clock, ClockAgeNs: age(clock)}}, r.clock)
				r.must(err)
			}
			if off := r.fills.Get(1).Started.Sub(start); off != 0 {
				t.Errorf("elected %v: after readings that %s, its beam time is off by %v", elected, name, off)
			}
		}
	}
}

func TestAStatusTimesTheRunByTheClockAsItIsNowSet(t *testing.T) {
	r := newRig(t, 2)
	r.pass(5 * time.Second)
	f := r.fills.Get(1)
	f.Start = f.Start.Add(-10 * time.Minute) // as it seems once the clock has been set forward
	r.cut(1, false)
	if s := r.Status(r.clock); !s.Run.Began().Equal(f.Started) || s.Backlog.OldestOpenS == 0 || s.Backlog.OldestOpenS > 5 {
		t.Errorf("the run is %v old, and its oldest open block %.0f s", r.clock.Sub(s.Run.Began()), s.Backlog.OldestOpenS)
	}
}

func TestAJumpOfTheCounterDoesNotPutOffAMask(t *testing.T) {
	r := newRig(t, 1)
	r.pass(10 * time.Second)
	var nextID uint64
	for _, events := range []uint64{1000, 1000, 1 << 24, 1000} {
		r.pass(time.Second)
		nextID += events
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime()), NextID: nextID}})
	}
	if ahead := r.mask(1, true).FromID - nextID; ahead > 1000 {
		t.Errorf("the mask is %d events ahead of the beam", ahead)
	}
}

func TestANewLeaderPlacesNoCommandUntilItsClockIsBorneOut(t *testing.T) {
	t.Run("a store has kept the time", func(t *testing.T) { bearOutClock(t, true, 2, 5) })
	t.Run("only the readouts' machines have", func(t *testing.T) { bearOutClock(t, false, 7, 8) })
}

// bearOutClock demands that a new leader needs so many reports, or at the most so many if its clock has been set.
func bearOutClock(t *testing.T, withKeeper bool, usual, most int) {
	for _, step := range []time.Duration{0, 1500 * time.Millisecond, 10 * time.Minute, -10 * time.Minute} {
		r := newRig(t, 2)
		r.must(r.AwaitClock(r.clock))
		r.pass(time.Minute)
		start := r.fills.Get(1).Started
		r.elect()
		f := r.fills.Get(1)
		f.Started = start.Add(-step) // as a load dates it after the step
		reports := 0
		for ; r.AwaitClock(r.clock) != nil; reports++ {
			r.pass(250 * time.Millisecond)
			clock := int64(r.clock.Sub(start))
			if withKeeper {
				r.keeperSays("store-0", time.Duration(clock))
			}
			r.report(nodeapi.BlockReport{Fill: 1, Front: model.Front{BeamNs: clock - 1e7, ClockNs: clock, ClockAgeNs: clock}})
		}
		if !f.Started.Equal(start) || reports > most || step == 0 && reports != usual {
			t.Errorf("after a step of %v and %d reports, its beam time is off by %v", step, reports, start.Sub(f.Started))
		}
	}
}
