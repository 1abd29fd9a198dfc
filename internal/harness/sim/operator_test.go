package sim

import (
	"testing"
	"time"
)

// The hold fills the buffer, so the stopped fill cannot end. The next run is refused until it has, and the resume is queued behind that command.
func TestTheOperatorResumesStageTwoAheadOfACommandThatWaitsForIt(t *testing.T) {
	for seed := range uint64(3) {
		outcome, err := play(seed+1, nil, func(w *world) {
			w.beam, w.rate, w.runs, w.bufferBytes = 20*time.Second, 40, 2, 10_000
			w.scripted, w.noAftermath, w.feedersResend = true, true, false
			w.build()
			w.spillEvents = 100 * w.memoryEvents
			w.plan(fault{"stage two held", holdStageTwo}, 2*time.Second, 16*time.Second)
			w.after(14*time.Second, w.orderStop)
			w.after(16*time.Second, func() { w.operator.startRun(2*time.Second, true) })
		})
		if err != nil || outcome.Seen["buffer full"] == 0 {
			t.Errorf("%v; the buffer was full %d times", err, outcome.Seen["buffer full"])
		}
	}
}
