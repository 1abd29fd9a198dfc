package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// goesOnAlone reports whether readout 0 of three, with half of the farm and no control, builds the beam once its spill is nearly full.
func goesOnAlone(t *testing.T, loseOthers func(*rig)) bool {
	r := newRig(t, 3)
	r.machines[0].Farm = farmOf(2)
	r.startRun()
	r.run(time.Second)
	r.down = true
	r.kill(1)
	r.kill(2)
	loseOthers(r)
	r.run(4 * time.Second)
	r.wantAllWhole(1)
	r.machines[0].spillFill = spillPressed
	r.run(300 * ms)
	return r.ids(1, all).Covers(ids.Range{First: firstID + 4200, End: firstID + 5200})
}

func TestWithControlAndMostReadoutsStoppedTheRestGoOn(t *testing.T) {
	if !goesOnAlone(t, func(*rig) {}) {
		t.Error("the last readout's events are not built")
	}
}

// Machines that are off look like the larger side of a partition (journal/bugs/a-minority-of-readouts.md).
func TestWithControlAndMostReadoutsMachinesOffTheRestWait(t *testing.T) {
	if goesOnAlone(t, func(r *rig) { r.part(0, 1, 2) }) {
		t.Error("a readout that may be on the small side of a partition has gone on alone")
	}
}
