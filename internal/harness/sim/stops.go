package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// This file checks that a stop is neither early nor late, and that every readout takes all of the stopped run.

// stopSkew is by how much a stop may seem early, because clocks differ and feeders lag a little.
const stopSkew = time.Second / 2

// stepDelaysStop is the most by which a clock that was set forward may keep the boards going after a stop.
const stepDelaysStop = 30 * time.Second

// stopDarkRun stops the run whose boards stay off. Unless the next start has ended the run by then, the operator forces the stop.
func (o *operator) stopDarkRun() {
	number := o.dark
	o.stopRun(number)
	o.after(merge.SilentPatience+10*time.Second, func() {
		o.command("forced stop", func(l *ledger.Ledger, now time.Time) error {
			if open := l.Orders().Open; len(open) == 0 || !o.isDark(open[0].Number) {
				return nil
			}
			o.seen["forced stop"]++
			_, err := l.ForceStop("sim", 0, now)
			return err
		})
	})
}

// expectStop is called when a leader has just recorded a stop. Whatever has happened to the stores and to earlier
// commands, the stop must soon reach the boards, unless control or a node on its way has a fault. If the beam time is
// lost the boards may go on for stepDelaysStop, but stoppedInTime still checks the run's end.
func (c *checker) expectStop(fill ids.Fill) {
	w, asked, leader := c.w, epoch.Add(c.w.now), c.w.quorum.leader
	if len(c.sessions[fill]) == 0 { // the readouts may not have heard of the fill either
		return
	}
	calm := func() bool {
		troubled := func(m *machine) bool { return m.troubledSince(asked) || epoch.Add(m.slowDiskUntil).After(asked) }
		return w.quorum.leader == leader && !w.quorum.tampered && !w.isDark(fill) && !slices.ContainsFunc(slices.Concat(w.controls, w.readouts, w.farm), troubled)
	}
	wantEnded := func() {
		if _, ended := c.firstStops[fill]; !ended && calm() {
			w.failf("stop held back: no readout has ended run %d, %v after the command", fill, epoch.Add(w.now).Sub(asked))
		}
	}
	w.after(stopWithin, func() {
		if calm() {
			c.calmStops = append(c.calmStops, fill)
		}
		if w.beamTimeMayBeLost(leader) {
			w.after(stepDelaysStop, wantEnded)
		} else {
			wantEnded()
		}
	})
}

// ended is called when a readout ends a fill. The readout may drop no collision from before the order to stop.
func (c *checker) ended(fill model.Fill, stop uint64) {
	asked, known := c.stopAsked[fill.Number]
	early := fill.Start.Add(time.Duration(stop) * fill.Block).Before(asked.Add(-stopSkew))
	if !known || early && (!c.stoppedInDoubt[fill.Number] || !c.w.lagMayPassForStep()) {
		c.w.failf("early stop: run %d ends at block %d, before it was asked to", fill.Number, stop)
	}
	first, known := c.firstStops[fill.Number]
	if !known && (c.w.seen["readout skipped"] > 0 || c.w.skipsAReadout()) {
		c.w.seen["stop after a readout was skipped"]++
	}
	if !known || stop < first {
		c.firstStops[fill.Number] = stop
	}
}

// lagMayPassForStep reports whether feeders have had a constant lag since the readouts rebooted, so that none kept the
// fill's time. Nobody can tell such a lag from a clock that was set forward.
func (w *world) lagMayPassForStep() bool {
	lagsAfterReboot := func(c *card) bool { return c.laggingUntil > c.at.darkUntil }
	return slices.ContainsFunc(w.cards, lagsAfterReboot) && !slices.ContainsFunc(w.readouts, func(m *machine) bool { return m.darkUntil == 0 })
}

// endedWithoutFeeders is called when a readout ends a fill inside a block, because its feeders did not reach the stop.
// Without the site's order, only a process that the synthetic detector has not joined may do that.
func (c *checker) endedWithoutFeeders(b *boards, block uint64) {
	fill := b.fill.Number
	if asked, known := c.stopAsked[fill]; !known || !b.troubledSince(asked) || b.joined || b.fill.External {
		c.w.failf("early stop: %s ends run %d in block %d, without waiting for its feeders", b.node.Name(), fill, block)
	}
	c.w.seen["fill ended without its feeder"]++
	if first, known := c.firstStops[fill]; !known || block < first {
		c.firstStops[fill] = block
	}
}

// stoppedRun returns the last run of a fill that an operator began, and whether control has opened another after it.
func (c *checker) stoppedRun(fill ids.Fill) (last model.RunInfo, tail bool) {
	for _, run := range model.RunsOfFill(c.told, fill) {
		if run.Late {
			return last, true
		}
		last = run
	}
	return last, false
}

// stoppedInTime checks where a drained fill's stopped run has ended.
func (c *checker) stoppedInTime(fill ids.Fill) {
	run, tail := c.stoppedRun(fill)
	asked, known := c.stopAsked[fill]
	if !known || c.w.quorum.tampered || c.w.isDark(fill) || run.Blocks == 0 {
		return
	}
	length := time.Duration(run.Blocks) * run.Block
	late := run.Start.Add(length).Sub(asked)
	firstStop, ended := c.firstStops[fill]
	if tail {
		c.w.seen["tail"]++
	}
	switch {
	case late > stopWithin && slices.Contains(c.calmStops, fill):
		c.w.failf("late stop: run %d ends %v after its stop", run.Number, late)
	case c.w.seen["fill ended without its feeder"] > 0:
	case late < -stopSkew && !c.w.lagMayPassForStep():
		c.w.failf("early stop: run %d ends %v before its stop", run.Number, -late)
	case ended && time.Duration(run.OffsetNs)+length > time.Duration(firstStop)*run.Block:
		c.w.failf("two stops: run %d has %d blocks, though a readout ended its fill at block %d", run.Number, run.Blocks, firstStop)
	}
}

// holdsAFill is asked once the site has drained.
func (m *machine) holdsAFill() bool {
	return m.running != nil && len(m.running.readout.state.Load().Fills) > 0
}

// noteStops records, for each stop that a leader has just placed, whether that leader could know the beam time.
func (c *checker) noteStops(l *leader) {
	for _, fill := range l.Ledger.Orders().Open {
		if _, noted := c.stoppedInDoubt[fill.Number]; fill.StopAt == 0 {
			delete(c.stoppedInDoubt, fill.Number)
		} else if !noted {
			c.stoppedInDoubt[fill.Number] = c.w.beamTimeMayBeLost(l)
		}
	}
}
