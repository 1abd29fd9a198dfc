package sim

import (
	"slices"
	"time"
	"unsafe"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
)

// This file has the machines' clocks, and the fault that sets them. Like time.Now, a machine's clock gives a wall time,
// which can be stepped, together with a monotonic reading, which cannot.

// steadyClock is the machine's time without any step. The boards keep it, since they run on the collider's clock.
func (m *machine) steadyClock() time.Time { return epoch.Add(m.now + m.skew) }

// wallClock is what time.Now would return on the machine.
func (m *machine) wallClock() time.Time {
	if m.family != steppedClocks {
		return m.steadyClock()
	}
	return clockReading(m.steadyClock().Add(m.clockStep), m.now+m.skew)
}

// kernelBoot identifies the time since the machine last lost power.
func (m *machine) kernelBoot() model.Boot {
	return model.Boot{ID: m.darkUntil.String(), At: m.wallClock().Add(m.darkUntil - m.now)}
}

// timeFields is the layout of a time.Time. TestAStepMovesOnlyTheWallTime fails if a version of Go changes it.
type timeFields struct {
	wall      uint64
	monotonic time.Duration
	location  *time.Location
}

// withMonotonic is any time that has a monotonic reading. Only the real clock can make one.
var withMonotonic = time.Now()

// clockReading makes a time whose wall time and monotonic reading are chosen apart, which package time has no call for.
func clockReading(wall time.Time, monotonic time.Duration) time.Time {
	t := withMonotonic.Add(wall.Sub(withMonotonic))
	fields := (*timeFields)(unsafe.Pointer(&t))
	fields.monotonic, fields.location = monotonic, nil // which means UTC
	return t
}

// drawClockSteps adds a few steps of the clocks to a schedule.
func (w *world) drawClockSteps() {
	for range 1 + w.random.IntN(3) {
		w.plan(fault{"clocks set", stepClocks}, w.between(3*time.Second, w.beam+2*time.Second), w.between(time.Second, 2*longestFault))
	}
}

// stepClocks sets the wall clock of one machine, of a role's machines or of all, by up to an hour either way. Some of
// them then restart, and so must date the fill afresh. Half of the steps are corrected after the given time.
//
// Kestrel requires clocks to agree when a fill begins, so nothing happens until every readout has taken events.
func stepClocks(w *world, lasts time.Duration) {
	if slices.ContainsFunc(w.readouts, func(m *machine) bool { return len(m.entered) == 0 }) {
		return
	}
	step := pick(w, 1, -time.Duration(1)) * w.between(300*time.Millisecond, pick(w, 3*time.Second, time.Minute, time.Hour))
	for _, m := range pick(w, []*machine{w.anyNode()}, w.readouts, w.farm, w.controls, slices.Concat(w.readouts, w.farm, w.stores, w.controls)) {
		m.stepClock(step)
		if w.oneIn(2) {
			w.after(w.between(0, time.Second), func() { m.crash(w.between(0, time.Second/2), false) })
		}
	}
	if w.oneIn(2) {
		w.after(lasts, func() {
			for _, m := range w.machines {
				m.stepClock(-m.clockStep)
			}
		})
	}
}

// tellMembers stands in for the heartbeats by which control's members get the orders.
func (l *leader) tellMembers() {
	orders := l.Ledger.Orders()
	for _, p := range l.voters() {
		p.noteClock()
		p.clockSteps.NoteOrders(orders)
		if f := orders.Fill; f != nil && p.heardOrders && l.seen["clock stepped"] == 0 && p.steadyClock().Before(f.Start) {
			p.keptStart = f.Start
		}
		p.heardOrders = p.heardOrders || orders.Fill == nil || p.steadyClock().After(orders.Fill.Start)
	}
}

// beatWithSync stands in for the heartbeats in which a store gets the orders and tells the beam time.
func (p *process) beatWithSync(l *ledger.Ledger, kept model.KeptTime, now time.Time) {
	l.HearKeptTime(p.node.Name(), kept, now)
	if orders := l.OrdersFor(0); orders != nil {
		p.keepTime(orders)
	}
}

// keepTime passes orders to the process's timekeeper, and saves what that keeps.
func (p *process) keepTime(orders *model.Orders) {
	if p.keeper.Note(orders, p.wallClock()) {
		p.savedStart = p.keeper.Save(p.kernelBoot())
	}
}

// hearsTimekeeper reports whether some node saw the fill ordered, has not lost power since, and has been sound since the leader's election.
func (w *world) hearsTimekeeper(l *leader) bool {
	f := l.Ledger.Orders().Fill
	return f != nil && slices.ContainsFunc(slices.Concat(w.readouts, w.farm, w.stores), func(m *machine) bool {
		kept := m.savedStart.StartNs == f.Start.UnixNano() && m.savedStart.Dating.Boot == m.kernelBoot().ID
		return kept && m.running != nil && !m.troubledSince(epoch.Add(l.elected))
	})
}

// beamTimeMayBeLost reports whether a clock has been set, every readout's machine has lost power since the fill was
// ordered, and no process that the leader hears saw that order. The boards may then stop early or late.
func (w *world) beamTimeMayBeLost(l *leader) bool {
	if f := l.Ledger.Orders().Fill; f != nil && f.Start.Equal(l.keptStart) || w.hearsTimekeeper(l) {
		return false
	}
	return w.seen["clock stepped"] > 0 && !slices.ContainsFunc(w.readouts, func(m *machine) bool { return m.darkUntil == 0 })
}

// stepLooksLikeLag reports whether no node that control hears can know that the beam is past a given time. That needs a
// leader that started during the fill and whose clock had been set, no sound process that saw the fill ordered,
// no sound readout that has run since the fill began, and a rebooted readout whose
// feeders have not marked that time. Such a site is just like one with true clocks and a younger fill.
func (w *world) stepLooksLikeLag(at time.Time) bool {
	return slices.ContainsFunc(w.voters(), func(p *process) bool {
		l := p.leader
		if l == nil || !l.clockWasSet || l.Ledger.Orders().Fill == nil || l.began.Before(l.Ledger.Orders().Fill.Start) || w.hearsTimekeeper(l) {
			return false
		}
		keptTime := func(m *machine) bool { return m.darkUntil == 0 && !m.troubledSince(epoch.Add(l.elected)) }
		lags := func(m *machine) bool { return m.darkUntil > 0 && !m.hasMarked(at) }
		return !slices.ContainsFunc(w.readouts, keptTime) && slices.ContainsFunc(w.readouts, lags)
	})
}

// hasMarked reports whether a readout's present process has taken a mark for a later time than the given one.
func (m *machine) hasMarked(at time.Time) bool {
	return m.running != nil && slices.ContainsFunc(m.running.readout.fills, func(b *boards) bool {
		head, _ := b.buffer.Head()
		return b.fill.Start.Add(time.Duration(head.BeamNs)).After(at)
	})
}

func (m *machine) stepClock(step time.Duration) {
	if step != 0 {
		m.logf("has its clock set by %v", step)
		m.seen["clock stepped"]++
		m.noteClock()
		m.clockStep += step
		m.noteClock()
	}
}

// noteClock stands in for the frequent looks that a control member takes at its clock.
func (m *machine) noteClock() {
	if m.running != nil {
		m.running.clockSteps.Note(m.wallClock(), m.now)
	}
}
