package dispatch

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// This file chooses the readouts that are fetched last, and prices that step (journal/fetching-a-slow-readout-last.md).

const (
	// mostLast is the largest share of the boards that is fetched last. With more, nearly every event would be judged twice.
	mostLast = 0.25
	// A machine counts as slow while its limit is under slowBelow times the beam. The margin keeps the choice steady.
	slowBelow = 1.5
	// lastShareGuess is the share of a slow machine's fragments that is taken to be fetched, until builders have reported it.
	lastShareGuess = 0.12
	// Until the step has been measured, it is kept while it is estimated to carry unprovenLast of the beam.
	unprovenLast = 0.5
	// mostBacklogAtLast replaces mostBacklog at this step. The oldest events are in slices that the slow machine already
	// has, and no prescale would hasten those.
	mostBacklogAtLast = 0.75
	// judgedAgain is the share of stage one's work that is done again once the last boards have come.
	judgedAgain = 0.25
)

// chooseLast chooses the boards that the step for slow readouts fetches last. The step is closed if there are none.
func (d *Dispatcher) chooseLast() {
	c, l, machines := &d.capacity, &d.ladder, d.capacity.machines.all
	l.last = l.inherited.FetchedLast
	// A menu with no start boards needs most events whole. A readout that only answers late would be waited for twice.
	if !l.declared.Start.Empty() && d.waits.provenDelay() < d.timing.Park/4 {
		for _, limit := range c.limits {
			if limit.kind != model.ReadoutResource || limit.perS >= slowBelow*d.rate {
				continue
			}
			all := machines[limit.machine].boards
			spared := all.Minus(l.declared.Start)
			if more := l.last.Union(spared); 2*spared.Len() > all.Len() && float64(more.Len()) <= mostLast*float64(c.machines.boards) {
				l.last = more
			}
		}
	}
	for i := range machines {
		machines[i].last = machines[i].shareOf(l.last)
	}
}

// extendTrial keeps the step on trial while whole slices from before it are unfinished, and for one measurement more. Its own
// slices overtake those, whose bytes count only when they end. So the slow machine meanwhile seems to deliver far less than it does.
func (d *Dispatcher) extendTrial(now time.Duration) {
	whole := func(a *attempt) bool { return !a.ended && !a.takenBack && !a.probing && a.step.rounds() == 1 }
	if begun := d.inFlight.last >= 1 || d.capacity.recent.done.last >= 1; begun && slices.ContainsFunc(d.order, whole) {
		d.ladder.lastOnTrialUntil = now + d.timing.Buffer/8
	}
}

// assumeSlow gives a limit to the machines that the last dispatcher fetched last. They have been relieved ever since this one
// took over, so it has had no chance to measure them.
func (d *Dispatcher) assumeSlow(boards parcel.Set) {
	c := &d.capacity
	for i := range c.machines.all {
		if r := (resource{model.ReadoutResource, i}); c.machines.all[i].shareOf(boards) > 0 && c.limitOf(r) == nil && d.rate > 0 {
			c.limits = append(c.limits, limit{resource: r, perS: d.rate / 2})
		}
	}
}

// shareOf is the share of the machine's boards that are among the given ones.
func (m *machine) shareOf(boards parcel.Set) float64 {
	if boards.Empty() {
		return 0
	}
	return ratio(float64(m.boards.Intersect(boards).Len()), float64(m.boards.Len()))
}

// noteLast takes so many events that were built with the given boards fetched last.
func (m *machines) noteLast(boards parcel.Set, events float64) {
	for i := 0; i < len(m.all) && events > 0; i++ {
		m.all[i].freshSpared += events * m.all[i].shareOf(boards)
	}
}

// forgetFresh drops what noteLast has taken since the last fold, as a measurement begins afresh.
func (m *machines) forgetFresh() {
	for i := range m.all {
		m.all[i].freshSpared = 0
	}
}

// learnLast takes the share of the last boards' fragments that an attempt fetched.
func (p *prices) learnLast(share float64) { p.lastShare = smooth(cmp.Or(p.lastShare, share), share) }

// savedByLast is the share of a whole event's cost that a machine is spared if all its boards are fetched last. The step saves
// no messages, and those cost a processor more than they cost a port.
func (p *prices) savedByLast(m *machine) float64 {
	messages := messageShare / 2
	if m.dedicated && m.queues() {
		messages = messageShare
	}
	return (1 - messages) * (1 - cmp.Or(p.lastShare, lastShareGuess))
}

// FetchedLast names the readouts on the machines that the present step fetches last.
func (d *Dispatcher) FetchedLast() (names []string) {
	for i := range d.capacity.machines.all {
		if m := &d.capacity.machines.all[i]; m.last > 0 && d.step().last {
			names = append(names, m.names...)
		}
	}
	return names
}
