package host

import (
	"testing"
	"time"

	readout "valmont.example/kestrel/internal/readout/follower"
)

// The rig has one clock. So the readouts see the step as a process does that restarts on the same boot.
func TestAStopLandsAtItsRequestIfAllRebootAfterTheyHaveSeenAStep(t *testing.T) {
	for _, step := range []time.Duration{0, 5 * time.Second, 10 * time.Minute} {
		r := newSite(t, 3, 2)
		booted := r.now.Add(-time.Hour)
		for _, m := range r.machines[:r.readouts] {
			m.duty.Boot = readout.Boot{ID: "first", At: booted}
		}
		restart := func(by time.Duration, boot string) {
			for i := range r.machines {
				r.kill(i)
			}
			r.now = r.now.Add(by)
			for i, m := range r.machines {
				m.early, m.skew, m.boot = -step, -uint64(step/ms), readout.Boot{ID: boot, At: booted.Add(step)}
				r.start(i)
			}
		}
		r.startRun()
		r.run(2 * time.Second)
		restart(step, "first")
		r.run(time.Second)
		restart(0, "second")
		r.run(3200 * ms)
		r.stopRun()
		for waited := 0; r.stopBlock(0) == 0 && waited < 1000; waited++ {
			r.run(10 * ms)
		}
		if block := r.stopBlock(0); block != 7 {
			t.Errorf("after a step of %v the stop is at block %d", step, block)
		}
	}
}
