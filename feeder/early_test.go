package feeder

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
)

// times lists the beam time in the fragments of each event that has come.
func (r *rig) times() map[uint64]int64 {
	times := map[uint64]int64{}
	for _, p := range r.Got().Packets {
		for i := range p.Len() {
			e, _ := event.Parse(p.Data[p.Offsets[i]:p.Offsets[i+1]], 3, p.First+i, 6)
			times[e.ID] = e.BeamTime()
		}
	}
	return times
}

func TestATimeThatIsALittleTooEarlyCostsNoOtherEvent(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 105)
		r.must(r.Event(105, 12*ms, payloadOf(105), []byte{})) // it was at 16 ms, after one at 13
		r.write(106, 108)
		r.must(r.Mark(25*ms, 108))
		r.want(ids.Range{First: 100, End: 108}, 0, 100, 103, 107)
		if times := r.times(); times[104] != 13*ms || times[105] != 12*ms {
			t.Errorf("the events have the times %v", times)
		}
	})
}

func TestAMarkThatIsALittleTooLateCostsNoEvent(t *testing.T) {
	for name, c := range map[string]struct {
		markNs     int64
		boundaries []uint64
	}{
		"behind the clock": {19*ms + 500, []uint64{100, 103, 107}},
		"past a boundary":  {21 * ms, []uint64{100, 103, 104}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				time.Sleep(time.Second)
				r.write(100, 104)
				r.must(r.Mark(c.markNs, 104))
				r.write(104, 106)
				r.must(r.Mark(17*ms, 106))
				if r.Event(106, 9*ms, nil, nil) == nil {
					t.Error("an event that goes back behind others is taken")
				}
				r.write(106, 108)
				r.must(r.Mark(25*ms, 108))
				r.want(ids.Range{First: 100, End: 108}, 0, c.boundaries...)
			})
		})
	}
}

func TestARunThatEndsBeforeAMarkThatWasTooLateHasAllItsEvents(t *testing.T) {
	withRig(t, func(r *rig) {
		time.Sleep(time.Second)
		r.write(100, 104)
		r.must(r.Mark(19*ms, 104))
		r.write(104, 106)
		r.finish <- nil
		r.want(ids.Range{First: 100, End: 106}, 0, 100, 103)
		if ends := r.Got().Ends; !slices.ContainsFunc(ends, func(m board.Mark) bool { return m.NextID == 106 }) {
			t.Errorf("the run ends at %+v", ends)
		}
	})
}
