package host

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// lacking is a readout's buffer that lacks all IDs past its marks, as a real one does.
type lacking struct{ *machine }

func (b lacking) Lacking(fill ids.Fill) ids.Set {
	return ids.Of(ids.Range{First: b.fills[fill].NextID, End: math.MaxUint64})
}

func (r *rig) forceStop() {
	_, err := r.ledger.ForceStop("op", 0, r.now)
	r.must(err)
}

// returnOneFeeder ends a fill without its feeders, and then brings back that of readout 0. It returns the fill's last ID so far.
func returnOneFeeder(t *testing.T, spill bool) (r *rig, ended uint64) {
	r = endUnfed(t, 0)
	for _, m := range r.machines {
		m.duty.Buffers = lacking{m}
		m.overdue = true
	}
	r.run(5 * time.Second)
	ended = r.ids(1, all).Span().End
	first := r.machines[0]
	if first.stalled = false; !spill {
		first.duty.Buffers, first.spillFill, first.memoryFill = aged{first}, 1, 0.1
	}
	return r, ended
}

func TestATailIsWholeThoughItsFeedersReturnMinutesApart(t *testing.T) {
	for _, spill := range []bool{true, false} {
		r, ended := returnOneFeeder(t, spill)
		for _, m := range r.machines[1:] {
			r.run(time.Minute)
			m.stalled = false
		}
		r.run(3 * time.Second)
		if built := r.ids(1, all).Span(); built.End < ended+3000 {
			t.Errorf("with a spill: %v, the tail is %d to %d", spill, ended, built.End)
		}
		r.wantAllWhole(1)
	}
}

func TestATailStopsWaitingForFeedersOnceThereIsAReason(t *testing.T) {
	for reason, arise := range map[string]func(r *rig){
		"a forced stop":     (*rig).forceStop,
		"a mask":            func(r *rig) { r.mask(true, 4, 5) },
		"an absent readout": func(r *rig) { r.setStanding("readout-2", model.Absent) },
	} {
		for _, spill := range []bool{true, false} {
			r, ended := returnOneFeeder(t, spill)
			r.machines[1].stalled = false
			r.run(stragglersWithin + 5*time.Second)
			if built := r.ids(1, all).Span(); built.End > ended {
				t.Errorf("with a spill: %v, the IDs from %d to %d were built before %s", spill, ended, built.End, reason)
			}
			arise(r)
			r.run(3 * time.Second)
			if built := r.ids(1, without(2)); !built.Covers(ids.Range{First: ended, End: ended + 3000}) {
				t.Errorf("with a spill: %v, after %s only %v of the tail from %d is built", spill, reason, built, ended)
			}
		}
	}
}

func TestAFullMemoryEndsATailsWaitOnlyIfEventsAreStillComingThatNoSpillTakes(t *testing.T) {
	for _, spill := range []bool{true, false} {
		for _, stillComing := range []bool{true, false} {
			r, ended := returnOneFeeder(t, spill)
			first := r.machines[0]
			if r.machines[1].stalled, first.memoryFill = false, 0.8; stillComing {
				first.slowed = 2
			}
			r.run(5 * time.Second)
			if spoiled := r.ids(1, without(2)); spoiled.Has(ended) != (stillComing && !spill) {
				t.Errorf("with a spill: %v, and events still coming: %v, %v are built without a readout", spill, stillComing, spoiled)
			}
		}
	}
}

// returnAbsentReadout ends a fill without its feeders and without readout 2, which then returns with later events.
func returnAbsentReadout(t *testing.T) *rig {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	r.isolate(2, true)
	r.machines[0].stalled, r.machines[1].stalled = true, true
	r.run(2 * time.Second)
	r.machines[2].stalled = true
	r.setStanding("readout-2", model.Absent)
	r.stopRun()
	r.run(3 * time.Second)
	for _, m := range r.machines[:2] {
		m.overdue = true
	}
	r.run(3 * time.Second)
	r.setStanding("readout-2", model.Present)
	r.isolate(2, false)
	if r.run(3 * stragglersWithin); len(r.ids(1, without(0))) > 0 {
		t.Fatalf("%v have been built without the feeders", r.ids(1, without(0)))
	}
	return r
}

func TestWhatAnAbsentReadoutBringsBackWaitsForTheFirstFeeder(t *testing.T) {
	r := returnAbsentReadout(t)
	for _, m := range r.machines[:3] {
		m.stalled = false
	}
	if r.run(5 * time.Second); r.ids(1, all).Span().Len() < 3500 {
		t.Errorf("only %v are built", r.ids(1, all))
	}
	if spoiled := r.ids(1, without(0)); len(spoiled) > 0 {
		t.Errorf("%v are built without the feeders", spoiled)
	}
}

func TestWhatAnAbsentReadoutBringsBackIsBuiltAfterAForcedStop(t *testing.T) {
	r := returnAbsentReadout(t)
	r.forceStop()
	if r.run(5 * time.Second); r.ids(1, without(0)).Span().Len() < 1900 {
		t.Errorf("only %v are built", r.ids(1, all))
	}
}

// The first feeder returns before the readouts have given up, so the stop itself waits for the others.
func TestWithNoSpillAStopWaitsForFeedersThatReturnMinutesApart(t *testing.T) {
	r := endUnfed(t, 0)
	first := r.machines[2]
	first.duty.Buffers, first.stalled, first.spillFill, first.memoryFill = aged{first}, false, 1, 0.1
	for _, m := range r.machines[:2] {
		r.run(time.Minute)
		m.stalled = false
	}
	if span := r.finish(1); span.Len() < 4500 {
		t.Errorf("a run that was stopped after 4.5 s has %v", span)
	}
	r.wantAllWhole(1)
}

func TestAForcedStopEndsATailsWaitForAFeederThatHasLeftAgain(t *testing.T) {
	for _, spill := range []bool{true, false} {
		r, ended := returnOneFeeder(t, spill)
		r.machines[1].stalled = false
		last := r.machines[2].fills[1]
		last.NextID, last.Filled, last.BeamNs = last.NextID+100, last.Filled+100, last.BeamNs+int64(100*ms)
		r.run(stragglersWithin + 5*time.Second)
		r.forceStop()
		if r.run(5 * time.Second); !r.ids(1, without(2)).Covers(ids.Range{First: ended + 100, End: ended + 3000}) {
			t.Errorf("with a spill: %v, only %v of the tail from %d is built", spill, r.ids(1, all), ended)
		}
	}
}
