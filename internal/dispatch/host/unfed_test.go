package host

import (
	"math"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAStoppedFillsReadoutsAreToldThatTheyAreAwaited(t *testing.T) {
	r := stopUnfed(t)
	r.mask(true, 4, 5)
	r.run(time.Second)
	for i, m := range r.machines {
		if regard, _ := m.duty.Regard(r.now); regard.Awaited != (i < 2) {
			t.Errorf("readout %d is regarded as %+v", i, regard)
		}
	}
}

// endUnfed upgrades a site whose first readouts have just given up on their feeders.
func endUnfed(t *testing.T, readouts int) *rig {
	r := stopUnfed(t)
	for i, m := range r.machines {
		if r.kill(i); i < readouts {
			m.disk.Fills = slices.Clone(m.disk.Fills)
			saved, buffer := &m.disk.Fills[0], m.fills[1]
			buffer.Ended, saved.End, saved.Unfed = true, new(buffer.NextID), true
			saved.Lacked = ids.Of(ids.Range{First: buffer.NextID, End: math.MaxUint64})
		}
	}
	for i := range r.machines {
		r.start(i)
	}
	r.run(5 * time.Second)
	return r
}

func TestAReadoutTakesBackAnUnfedEndIfOtherFeedersReturn(t *testing.T) {
	for _, ended := range []int{1, 2} {
		r := endUnfed(t, ended)
		r.machines[2].stalled = false
		r.run(time.Second)
		r.machines[0].stalled, r.machines[1].stalled = false, false
		if span := r.finish(1); span.Len() < 4500 {
			t.Errorf("a run that was stopped after 4.5 s has %v", span)
		}
		r.wantAllWhole(1)
	}
}

// returnOneFeeder ends a fill without its feeders, and then brings back that of readout 0. It returns the fill's last ID so far.
func returnOneFeeder(t *testing.T, spill bool) (r *rig, ended uint64) {
	if r = endUnfed(t, 3); !r.ledger.Runs()[0].Ended {
		t.Fatal("the fill has not ended")
	}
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
			r.run(endedWaitsFor + 5*time.Second)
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
