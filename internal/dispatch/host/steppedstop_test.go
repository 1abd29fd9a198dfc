package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// restartAfterAStep restarts every process, control's too, after 20 s of beam and a step of the clocks. The rig has one
// clock. It stands for the wall clock here, since no node outlives the step, and the feeders' marks go on as before it.
func restartAfterAStep(t *testing.T, step time.Duration, bootAfterwards string) *rig {
	r := newSite(t, 3, 2)
	booted := r.now.Add(-time.Hour)
	for _, m := range r.machines[:r.readouts] {
		m.duty.Boot = model.Boot{ID: "first", At: booted}
	}
	r.startRun()
	r.run(20 * time.Second)
	for i := range r.machines {
		r.kill(i)
	}
	r.now = r.now.Add(step)
	for i, m := range r.machines {
		m.early, m.skew, m.boot = -step, -uint64(step/ms), model.Boot{ID: bootAfterwards, At: booted.Add(step)}
		r.start(i)
	}
	r.elect()
	return r
}

func TestAStopLandsAtItsRequestIfAllRestartOrRebootAfterAStepOfTheClock(t *testing.T) {
	for _, boot := range []string{"first", "second"} {
		for _, step := range []time.Duration{0, 1500 * ms, 5 * time.Second, 10 * time.Minute, -8 * time.Second} {
			r := restartAfterAStep(t, step, boot)
			r.run(3200 * ms)
			r.stopRun()
			r.run(4 * time.Second)
			if blocks := r.ledger.Runs()[0].Blocks; blocks != 24 {
				t.Errorf("on the %s boot after a step of %v, a run that was stopped at 23.2 s has %d blocks", boot, step, blocks)
			}
			if boot == "first" && len(r.ledger.Runs()) > 1 {
				t.Errorf("after a step of %v the fill has a tail, though the readouts have kept its time", step)
			}
		}
	}
}

func TestAStopWaitsForFeedersThatLagIfAllRebootAfterTheClockIsSetBack(t *testing.T) {
	r := restartAfterAStep(t, -8*time.Second, "second")
	stall := func(stalled bool) {
		for _, m := range r.machines[:r.readouts] {
			m.stalled = stalled
		}
	}
	stall(true)
	r.run(10 * time.Second)
	r.stopRun()
	r.run(time.Second)
	stall(false)
	r.run(5 * time.Second)
	// The clock would put the stop at 22 s. The marks are back at 31 s.
	if runs := r.ledger.Runs(); len(runs) != 1 || !runs[0].Ended || runs[0].Blocks != 32 {
		t.Errorf("after a stop at 30 s the runs are %+v", runs)
	}
}
