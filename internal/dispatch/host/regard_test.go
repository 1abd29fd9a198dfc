package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

func (r *rig) wantRegard(readout int, want wire.Regard) {
	r.Helper()
	if got, recent := r.machines[readout].duty.Regard(r.now); got != want || !recent {
		r.Errorf("readout %d is regarded as %+v (recently: %v), want %+v", readout, got, recent, want)
	}
}

func TestAReadoutIsHurriedBeforeItIsSkipped(t *testing.T) {
	for _, stuck := range []int{0, 3} {
		r := newRig(t, 4)
		r.startRun()
		r.run(time.Second)
		r.machines[stuck].stalled = true
		r.run(4 * time.Second)
		r.wantRegard(stuck, wire.Regard{})
		r.machines[1].spillFill = spillPressed - 0.1
		r.run(300 * ms)
		r.wantRegard(stuck, wire.Regard{Hurried: true})
		r.wantRegard(2, wire.Regard{})
		r.machines[stuck].stalled = false
		r.run(time.Second)
		r.wantRegard(stuck, wire.Regard{})
		r.finish(1)
		r.wantAllWhole(1)
	}
}

func TestAReadoutKnowsWhenItIsOutvotedOrCutOff(t *testing.T) {
	r := newRig(t, 4)
	r.startRun()
	r.machines[3].skew = 100
	r.run(2500 * ms)
	r.wantRegard(3, wire.Regard{Outvoted: true})
	r.wantRegard(2, wire.Regard{})
	r.part(3, 0, 1, 2)
	r.run(500 * ms)
	if _, recent := r.machines[3].duty.Regard(r.now); recent {
		t.Error("a readout that is cut off takes the last word for recent")
	}
}
