package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

// The fill's start is moved as a takeover dates it after a step of the wall clock.
func TestAStopLandsAtItsRequestAfterAStepOfTheClock(t *testing.T) {
	for name, c := range map[string]struct{ step, marksLag time.Duration }{
		"a small step forward":              {1500 * ms, 0},
		"a step back while the feeders lag": {-8 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(1200 * ms)
			for _, m := range r.machines[:3] {
				m.stalled = true
			}
			r.run(c.marksLag)
			fill := r.machines[r.dispatchers()[0]].lead.fills[0]
			fill.start = fill.start.Add(-c.step)
			r.run(100 * ms)
			r.stopRun()
			if r.run(3 * time.Second); r.stopBlock(0) == 0 {
				t.Fatal("no stop was set")
			}
			want := 2 + uint64(c.marksLag/time.Second)
			t.Logf("the stop is at block %d, and belongs at %d", r.stopBlock(0), want)
			openbug.Expect(t, r.stopBlock(0) != want, "the stop is as far off as the step")
		})
	}
}
