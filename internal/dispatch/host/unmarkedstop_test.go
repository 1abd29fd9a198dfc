package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// The readouts and the boards lose power with events in flight, and the boards stay off. Some readouts come back with
// their head at 0: they have an empty disk, are spares, or were rewound to the first block.
func TestAStopEndsAfterAPowerCutThoughAReadoutHasNoMark(t *testing.T) {
	for _, blank := range [][]int{{}, {2}} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(2500 * ms)
		r.builder.held = true
		r.run(50 * ms)
		for i := range 3 {
			r.machines[i].stalled = true
			r.kill(i)
		}
		r.run(500 * ms)
		r.builder.held = false
		for _, i := range blank {
			r.machines[i].fills[1] = &wire.FillProgress{}
		}
		for i := range 3 {
			r.start(i)
		}
		r.run(2 * time.Second)
		r.stopRun()
		r.run(30 * time.Second)
		for _, m := range r.machines[:3] {
			m.overdue = true
		}
		r.run(time.Minute)
		if !r.ledger.Runs()[0].Ended {
			regard, _ := r.machines[2].duty.Regard(r.now)
			t.Errorf("with no mark on %v, the run has not ended 90 s after the stop; readout 2 is %+v", blank, regard)
		}
	}
}
