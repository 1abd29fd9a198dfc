package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

// The rig has one clock. It stands for the wall clock here, since no node outlives the step, and the feeders' marks go on as before it.
func TestAStopLandsAtItsRequestIfAllRestartAfterAStepOfTheClock(t *testing.T) {
	stopAfter := func(step time.Duration) uint64 {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(3 * time.Second)
		for i := range r.machines {
			r.kill(i)
		}
		r.now = r.now.Add(step)
		for i, m := range r.machines {
			m.early, m.skew = -step, -uint64(step/ms)
			r.start(i)
		}
		r.run(3200 * ms)
		r.stopRun()
		for waited := 0; r.stopBlock(0) == 0 && waited < 1000; waited++ {
			r.run(10 * ms)
		}
		return r.stopBlock(0)
	}
	const want = 7
	unstepped, stepped := stopAfter(0), stopAfter(5*time.Second)
	if unstepped != want || stepped != want && stepped != want+5 {
		t.Fatalf("the stop is at block %d with no step, and at %d with one", unstepped, stepped)
	}
	openbug.Expect(t, stepped != want, "the stop is late by the step")
}
