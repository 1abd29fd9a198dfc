package sim

import (
	"testing"
	"time"
)

// The readouts restart, and their feeders stay away until long after the stop has ended the fill.
func TestWhatFeedersBringAfterTheFillHasEndedWithoutThemIsInItsTail(t *testing.T) {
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
			w.plan(fault{"time for the tail", func(*world, time.Duration) {}}, 100*time.Second, 10*time.Second)
		})
		if err != nil {
			t.Fatal(err)
		}
		runs := site.checker.told
		stopped, tail := runs[0], runs[len(runs)-1]
		if stopped.Totals.DeadTime > 0 {
			t.Errorf("seed %d: %d events that the feeders held are dead time in the stopped run", seed, stopped.Totals.DeadTime)
		}
		atStop := site.cards[0].drivers[0].schedule.IDAt(int64(site.checker.stopAsked[stopped.Fill].Sub(stopped.Start)))
		if lost := tail.Totals.DeadTime + tail.Totals.Incomplete; !tail.Late || tail.IDs.End < atStop || lost > 0 {
			t.Errorf("seed %d: the stop came at ID %d, and the last run has the IDs %v, of which %d are lost", seed, atStop, tail.IDs, lost)
		}
	}
}
