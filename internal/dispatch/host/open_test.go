package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	readout "valmont.example/kestrel/internal/readout/follower"
)

// stopAfterAStep restarts every process after a step of the clocks, and returns the block at which a stop then lands. The
// rig has one clock. It stands for the wall clock here, since no node outlives the step, and the feeders' marks go on as before it.
func stopAfterAStep(t *testing.T, step time.Duration, bootAfterwards string) uint64 {
	r := newSite(t, 3, 2)
	booted := r.now.Add(-time.Hour)
	for _, m := range r.machines[:r.readouts] {
		m.duty.Boot = readout.Boot{ID: "first", At: booted}
	}
	r.startRun()
	r.run(3 * time.Second)
	for i := range r.machines {
		r.kill(i)
	}
	r.now = r.now.Add(step)
	for i, m := range r.machines {
		m.early, m.skew, m.boot = -step, -uint64(step/ms), readout.Boot{ID: bootAfterwards, At: booted.Add(step)}
		r.start(i)
	}
	r.run(3200 * ms)
	r.stopRun()
	for waited := 0; r.stopBlock(0) == 0 && waited < 1000; waited++ {
		r.run(10 * ms)
	}
	return r.stopBlock(0)
}

func TestAStopLandsAtItsRequestIfAllRestartAfterAStepOfTheClock(t *testing.T) {
	for _, step := range []time.Duration{0, 1500 * ms, 5 * time.Second, 10 * time.Minute} {
		if block := stopAfterAStep(t, step, "first"); block != 7 {
			t.Errorf("after a step of %v the stop is at block %d", step, block)
		}
	}
}

func TestAStopLandsAtItsRequestIfAllRebootAfterAStepOfTheClock(t *testing.T) {
	const want = 7
	unstepped, stepped := stopAfterAStep(t, 0, "second"), stopAfterAStep(t, 5*time.Second, "second")
	if unstepped != want || stepped != want && stepped != want+5 {
		t.Fatalf("the stop is at block %d with no step, and at %d with one", unstepped, stepped)
	}
	openbug.Expect(t, stepped != want, "the stop is late by the step")
}
