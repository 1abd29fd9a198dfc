package sim

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// playRefed plays faults that restart the readouts while they hold unbuilt events. The feeders return within a second of the
// stop's return.
func playRefed(t *testing.T, seed uint64, from time.Duration, faults func(w *world)) (site *world) {
	_, err := play(seed, nil, func(w *world) {
		site = w
		w.readoutCount, w.beam, w.rate, w.runs, w.bufferBytes = 3, 9*time.Second, 20, 1, 1_000_000
		w.fed, w.extraBoard, w.feedersResend, w.noAftermath = true, false, true, true
		w.build()
		w.spillEvents = 100 * w.memoryEvents
		w.plan(fault{"readouts restarted without their feeders", func(w *world, _ time.Duration) {
			faults(w)
			once(w, w.stopHasReturned, func() {
				for _, c := range w.cards {
					c.unpluggedUntil = w.now + time.Duration(seed%4)*300*time.Millisecond
				}
			})
		}}, from, 70*time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
	return site
}

func (w *world) stopHasReturned() bool { return w.checker.told[0].ForRunControl().Ended }

// once does something as soon as a condition holds.
func once(w *world, holds func() bool, do func()) {
	if holds() {
		do()
	} else {
		w.after(50*time.Millisecond, func() { once(w, holds, do) })
	}
}

func stallFarm(w *world, lasts time.Duration) {
	for _, m := range w.farm {
		m.pause(lasts)
	}
}

func restartUnfed(w *world, readouts []*machine) {
	for _, c := range w.cards {
		c.unplug(time.Minute)
	}
	for _, m := range readouts {
		m.crash(100*time.Millisecond, false)
	}
}

// wantAllWhole demands a whole result for every event. It must be the decision, and no kept result.
func wantAllWhole(t *testing.T, w *world) {
	var dead, incomplete, kept uint64
	for _, run := range w.checker.told {
		dead, incomplete = dead+run.Totals.DeadTime, incomplete+run.Totals.Incomplete
	}
	for _, b := range w.checker.blocks {
		kept += b.KeptEvents
	}
	if dead+incomplete+kept > 0 {
		t.Errorf("seed %d: %d events are dead time and %d incomplete, and %d have kept results", w.seed, dead, incomplete, kept)
	}
}

func TestFeedersThatReturnAfterTheStopBringTheEventsThatDiedWithTheReadouts(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
		}))
	}
}

func TestFeedersAreAskedAgainByReadoutsThatHadReachedTheStop(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 9*time.Second, func(w *world) {
			stopOf := func() model.Fill { return w.readouts[0].running.readout.state.Load().Fills[0].Fill }
			once(w, func() bool { return stopOf().StopBlock != 0 }, func() {
				fill := stopOf()
				toStop := fill.Start.Add(time.Duration(fill.StopBlock) * fill.Block).Sub(epoch.Add(w.now))
				w.after(max(toStop-400*time.Millisecond, 0), func() { stallFarm(w, 2*time.Second) })
				w.after(toStop+300*time.Millisecond, func() { restartUnfed(w, w.readouts) })
			})
		}))
	}
}

// The last readout has not saved the stop, and restarts up to a second after the others.
func TestFeedersAreAskedAgainIfOnlySomeReadoutsHadReachedTheStop(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 9*time.Second, func(w *world) {
			stopOf := func() model.Fill { return w.readouts[0].running.readout.state.Load().Fills[0].Fill }
			once(w, func() bool { return stopOf().StopBlock != 0 }, func() {
				fill, last := stopOf(), w.readouts[2]
				toStop := fill.Start.Add(time.Duration(fill.StopBlock) * fill.Block).Sub(epoch.Add(w.now))
				w.after(max(toStop-400*time.Millisecond, 0), func() { stallFarm(w, 2*time.Second) })
				w.after(max(toStop-100*time.Millisecond, 0), func() { w.cardsOf(last)[0].unplug(time.Minute) })
				w.after(toStop+300*time.Millisecond, func() {
					restartUnfed(w, w.readouts[:2])
					last.crash(time.Duration(1+seed)*100*time.Millisecond, false)
				})
			})
		}))
	}
}

func TestEventsThatOnlySomeReadoutsHadSpilledAreBuiltWholeOnceTheFeedersReturn(t *testing.T) {
	for seed := range uint64(12) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 5*time.Second)
			w.after(time.Second, func() { restartUnfed(w, w.readouts[1:]) })
			w.after(4*time.Second, func() { restartUnfed(w, w.readouts[:1]) })
		}))
	}
}

func TestReadoutsMayRestartAgainWhileTheirFeedersSendAgain(t *testing.T) {
	for seed := range uint64(48) {
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 1500*time.Millisecond)
			w.after(time.Second, func() { restartUnfed(w, w.readouts) })
			refed := func(m *machine) bool {
				return m.running != nil && len(m.running.readout.fills) > 0 && m.running.readout.fills[0].joined
			}
			once(w, func() bool { return w.stopHasReturned() && slices.ContainsFunc(w.readouts, refed) }, func() {
				w.after(time.Duration(seed)*10*time.Millisecond, func() {
					for _, m := range w.readouts {
						m.crash(100*time.Millisecond, false)
					}
				})
			})
		}))
	}
}

func TestEventsAreWholeThoughTheirFeedersReturnFarApart(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 5, 6, 7} { // with the others, the feeders are back at once
		wantAllWhole(t, playRefed(t, seed, 5*time.Second, func(w *world) {
			stallFarm(w, 5*time.Second)
			w.after(time.Second, func() { restartUnfed(w, w.readouts[1:]) })
			w.after(4*time.Second, func() { restartUnfed(w, w.readouts[:1]) })
			once(w, w.stopHasReturned, func() {
				w.plan(fault{"most feeders stay away", func(w *world, _ time.Duration) {
					for i, c := range w.cards[1:] {
						c.unplug(time.Duration(i+1) * 50 * time.Second)
					}
				}}, 100*time.Millisecond, 110*time.Second)
			})
		}))
	}
}

func TestTheNextStartEndsAFillWhoseBoardsStayOff(t *testing.T) {
	for seed := range uint64(12) {
		var site *world
		_, err := play(seed, nil, func(w *world) {
			site = w
			w.readoutCount, w.beam, w.rate, w.runs, w.bufferBytes = 3, 9*time.Second, 20, 2, 1_000_000
			w.fed, w.extraBoard, w.noAftermath = true, false, true
			w.build()
			w.plan(fault{"boards stay off", func(w *world, _ time.Duration) {
				w.dark = w.operator.started
				for _, m := range w.readouts {
					m.crash(100*time.Millisecond, true)
				}
				w.after(3*time.Second, func() { w.operator.stopRun(w.dark) })
			}}, 5*time.Second, 40*time.Second)
		})
		if err != nil {
			t.Fatal(err)
		}
		if runs := site.checker.told; runs[0].CutShortNs == 0 || !runs[0].Forced || runs[1].Blocks == 0 || runs[1].Damaged > 0 {
			t.Errorf("seed %d: the runs are %+v", seed, runs)
		}
	}
}
