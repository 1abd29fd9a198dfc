package sim

import (
	"slices"
	"testing"
	"time"
)

// restartAtRandom slows the readouts' disks, and restarts each readout up to twice within a few seconds. It pauses some too.
func restartAtRandom(w *world) {
	const within = 3 * time.Second
	for _, m := range w.readouts {
		if w.oneIn(2) {
			m.slowDiskUntil = w.now + 2*within
		}
		for range w.random.IntN(3) {
			w.after(w.between(0, within), func() { m.crash(100*time.Millisecond, false) })
		}
		if w.oneIn(4) {
			w.after(w.between(0, within), func() { m.pause(w.between(0, time.Second)) })
		}
	}
}

func TestReadoutsWithSlowDisksMayRestartAsTheirFeedersReturn(t *testing.T) {
	for seed := range shortened(48) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			once(w, w.stopHasReturned, func() { restartAtRandom(w) })
		}))
	}
}

func TestAReadoutMaySleepThroughTheReturnOfTheFeeders(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			once(w, w.stopHasReturned, func() { w.readouts[2].pause(1500 * time.Millisecond) })
		}))
	}
}

// The first readout has no spill. It is fed up to the stop, and waits for the others. It then loses its feeder and its memory once more.
func TestAReadoutThatWasFedAgainWaitsForItsFeederAfterAnotherRestart(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 5, 6, 7} { // with the others, the feeders are back at once
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.memoryEvents, w.spillEvents = 1000, 0
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			once(w, w.stopHasReturned, func() {
				w.plan(fault{"most feeders stay away", func(w *world, _ time.Duration) {
					for _, c := range w.cards[1:] {
						c.unplug(20 * time.Second)
					}
					w.after(5*time.Second, func() { restartUnfed(w, w.readouts[:1]) })
				}}, 100*time.Millisecond, 70*time.Second)
			})
		}))
	}
}

// The faults strike as the stop returns, so they include dispatchers and leaders that know nothing yet.
func TestAnyNodeMayFailAsTheStopReturnsWithoutTheFeeders(t *testing.T) {
	for seed := range shortened(96) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			for _, m := range w.readouts {
				if w.oneIn(2) {
					m.slowDiskUntil = 50 * time.Second
				}
			}
			once(w, w.stopHasReturned, func() {
				within := pick(w, time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)
				for _, m := range slices.Concat(w.readouts, w.farm, w.controls) {
					lasts := pick(w, 100*time.Millisecond, w.between(0, 4*time.Second))
					switch w.random.IntN(4) {
					case 0, 1:
						w.after(w.between(0, within), func() { m.crash(lasts, false) })
					case 2:
						w.after(w.between(0, within), func() { m.pause(lasts) })
					}
				}
				for _, c := range w.cards {
					c.unpluggedUntil = w.now + pick(w, 0, w.between(0, 4*time.Second))
				}
			})
		}))
	}
}
