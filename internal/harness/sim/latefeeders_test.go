package sim

import (
	"testing"
	"time"
)

// The readouts restart, and their feeders stay away until long after the stop has returned.
func TestWhatFeedersBringAfterTheStopHasReturnedIsInTheStoppedRun(t *testing.T) {
	for seed := range uint64(24) {
		var site *world
		_, err := play(seed, nil, func(w *world) {
			site = w
			w.readoutCount, w.beam, w.rate, w.runs, w.bufferBytes = 1+int(seed%3), 9*time.Second, 20, 1, 1_000_000
			w.fed, w.extraBoard, w.feedersResend, w.noAftermath = true, false, true, true
			w.build()
			w.spillEvents = 100 * w.memoryEvents
			w.plan(fault{"readouts restarted without their feeders", func(w *world, lasts time.Duration) {
				for i, m := range w.readouts {
					m.crash(100*time.Millisecond, false)
					w.cards[i].unplug(lasts - time.Duration(i)*3*time.Second)
					if seed%2 == 1 { // the wait must outlast another restart
						w.after(lasts-10*time.Second, func() { m.crash(100*time.Millisecond, false) })
					}
				}
			}}, 5*time.Second, 90*time.Second)
		})
		if err != nil {
			t.Fatal(err)
		}
		stopped := site.checker.told[0]
		atStop := site.cards[0].drivers[0].schedule.IDAt(int64(site.checker.stopAsked[stopped.Fill].Sub(stopped.Start)))
		if wantAllWhole(t, site); stopped.IDs.End < atStop || stopped.CutShortNs > 0 {
			t.Errorf("seed %d: the stop came at ID %d, and the run has the IDs %v", seed, atStop, stopped.IDs)
		}
	}
}
