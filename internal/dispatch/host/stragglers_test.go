package host

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

// lacking is a readout's buffer that lacks all IDs past its marks, as a real one does.
type lacking struct{ *machine }

func (b lacking) Lacking(fill ids.Fill) ids.Set {
	return ids.Of(ids.Range{First: b.fills[fill].NextID, End: math.MaxUint64})
}

// returnOneFeeder ends a fill without its feeders, and then brings back that of readout 0. It returns the fill's last ID so far.
func returnOneFeeder(t *testing.T, spill bool) (r *rig, ended uint64) {
	r = endUnfed(t, 0)
	for _, m := range r.machines {
		m.duty.Buffers = lacking{m}
		m.fills[1].Ended, _ = m.duty.MayEndUnfed(1)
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
		"a forced stop": func(r *rig) {
			_, err := r.ledger.ForceStop("op", 0, r.now)
			r.must(err)
		},
		"a mask":               func(r *rig) { r.mask(true, 4, 5) },
		"an absent readout":    func(r *rig) { r.setStanding("readout-2", model.Absent) },
		"a memory that's full": func(r *rig) { r.machines[0].memoryFill = 0.8 },
	} {
		for _, spill := range []bool{true, false} {
			if spill && reason == "a memory that's full" {
				continue
			}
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

// The first feeder returns before the readouts have given up, so the stop itself waits for the others.
func TestWithNoSpillAStopWaitsForFeedersThatReturnMinutesApart(t *testing.T) {
	r := endUnfed(t, 0)
	first := r.machines[2]
	first.duty.Buffers, first.stalled, first.spillFill, first.memoryFill = aged{first}, false, 1, 0.1
	r.run(time.Minute)
	openbug.Expect(t, len(r.ids(1, without(0))) > 0, "with no spill, a stop that one feeder has reached waits only 30 s for the others")
}

func TestWhatAnAbsentReadoutBringsBackWaitsForTheFirstFeeder(t *testing.T) {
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
		m.fills[1].Ended, _ = m.duty.MayEndUnfed(1)
	}
	r.run(3 * time.Second)
	r.setStanding("readout-2", model.Present)
	r.isolate(2, false)
	if r.run(stragglersWithin / 2); len(r.ids(1, without(0))) > 0 {
		t.Fatal("the events have not waited at all")
	}
	r.run(stragglersWithin)
	openbug.Expect(t, len(r.ids(1, without(0))) > 0, "what an absent readout brings back waits only 30 s for the first feeder")
}
