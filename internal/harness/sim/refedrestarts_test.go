package sim

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/readout/follower"
)

// hasGivenUp reports whether a readout has ended its fill without its feeders.
func hasGivenUp(m *machine) bool {
	return m.running != nil && slices.ContainsFunc(m.running.readout.state.Load().Fills, func(f follower.Fill) bool { return f.Unfed })
}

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
			once(w, func() bool { return w.checker.told[0].Ended }, func() { restartAtRandom(w) })
		}))
	}
}

// The readouts have given up, and the ledger has yet to hear of it.
func TestFeedersMayReturnWhileTheSiteEndsTheFillWithoutThem(t *testing.T) {
	for seed := range shortened(48) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			once(w, func() bool { return !slices.ContainsFunc(w.readouts, func(m *machine) bool { return !hasGivenUp(m) }) }, func() {
				restartAtRandom(w)
				for _, c := range w.cards {
					c.unpluggedUntil = w.now + w.between(0, 2*time.Second)
				}
			})
		}))
	}
}

// The paused readout still has the releases that the others have taken back.
func TestAReadoutMaySleepThroughTheEndOfAFillWithoutFeeders(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			ended := func() bool {
				return w.now > 20*time.Second && w.quorum.leader != nil && len(w.quorum.leader.Ledger.Orders().Open) == 0
			}
			once(w, ended, func() { w.readouts[2].pause(1500 * time.Millisecond) })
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
			once(w, func() bool { return w.checker.told[0].Ended }, func() {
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

// Only one readout has saved its resolve. While it is down, the others' feeders return and reach the stop.
func TestAReadoutThatHadResolvedToGiveUpWaitsOnceOthersHaveReachedTheStop(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			first, others := w.readouts[2], w.readouts[:2]
			for _, m := range others {
				m.slowDiskUntil = time.Minute
			}
			once(w, func() bool { return hasGivenUp(first) }, func() {
				first.crash(3*time.Second, false)
				for _, m := range others {
					m.slowDiskUntil = 0
					m.crash(100*time.Millisecond, false)
				}
				for _, c := range w.cards {
					c.unpluggedUntil = w.now
				}
			})
		}))
	}
}

// The faults strike as the first readout resolves to give up, so they include dispatchers that know nothing yet, and
// builders that wake after the fill's end.
func TestAnyNodeMayFailWhileTheReadoutsGiveUpOnTheirFeeders(t *testing.T) {
	for seed := range shortened(96) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			for _, m := range w.readouts {
				if w.oneIn(2) {
					m.slowDiskUntil = 50 * time.Second
				}
			}
			once(w, func() bool { return slices.ContainsFunc(w.readouts, hasGivenUp) }, func() {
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
