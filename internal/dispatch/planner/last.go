package planner

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// This file chooses the readouts that are fetched last, and prices that step (journal/fetching-a-slow-readout-last.md).

const (
	// mostLast is the largest share of the boards that is fetched last. With more, nearly every event would be judged twice.
	mostLast = 0.25
	// After a pause in the results, the backlog must reach back over pausedBacklog of the readouts' memory.
	pausedBacklog = 0.375
	// A machine has recovered once its limit is over recoveredAbove times the beam. The margin keeps the choice steady.
	recoveredAbove = 1.5
	// lastShareGuess is the share of a slow machine's fragments that is taken to be fetched, until builders have reported it.
	lastShareGuess = 0.12
	// judgedAgain is the share of stage one's work that is done again once the last boards have come.
	judgedAgain = 0.25
)

// addSlowReadouts has the machines that are too slow for the beam fetched last, and reports whether it found any.
// They stay so until they have shown that they have recovered.
//
// Fetching a machine last loses no event, so it needs less evidence than a prescale does. It is enough that builders
// have measured the machine's speed, and that the backlog is more than a healthy site's.
func (pl *Planner) addSlowReadouts(b backlog) (added bool) {
	c, l := &pl.capacity, &pl.ladder
	// A menu with no start boards needs most events whole. A readout that only answers late would be waited for twice.
	if l.declared.Start.Empty() || pl.waits.provenDelay() >= pl.timing.Park/4 {
		return false
	}
	least := leastBacklog
	if !c.flowing() { // the readout may only be catching up after a pause
		least = pausedBacklog
	}
	behind := pl.behind(b, least) && !pl.spills.absorbs
	for _, limit := range c.limits {
		m := &c.machines.all[limit.machine]
		if limit.kind != model.ReadoutResource || m.last > 0 || limit.perS >= pl.rate {
			continue
		}
		scarcest := c.seconds(limit, wholeEvent)*pl.carries(step{}) >= 1-tolerance && limit.resource == c.bottleneck()
		if measured := behind && m.sending > 0; !measured && (!l.overloaded || !scarcest) {
			continue
		}
		spared := m.boards.Minus(l.declared.Start)
		if more := l.last.Union(spared); 2*spared.Len() > m.boards.Len() && float64(more.Len()) <= mostLast*float64(c.machines.boards) {
			pl.setLast(more)
			added = true
		}
	}
	return added
}

// dropRecoveredReadouts ends the step for the machines that have shown ample speed without a probe. That happens under
// early prescales, which do not fetch them last.
func (pl *Planner) dropRecoveredReadouts() {
	c, l := &pl.capacity, &pl.ladder
	for _, limit := range c.limits {
		if m := &c.machines.all[limit.machine]; limit.kind == model.ReadoutResource && m.last > 0 && l.at > 0 && limit.perS > recoveredAbove*pl.rate {
			pl.setLast(l.last.Minus(m.boards))
		}
	}
}

// assumeSlow gives a limit to the machines that the last dispatcher fetched last. They have been relieved ever since this one
// took over, so it has had no chance to measure them.
func (pl *Planner) assumeSlow() {
	c := &pl.capacity
	for i := range c.machines.all {
		if r := (resource{model.ReadoutResource, i}); c.machines.all[i].last > 0 && c.limitOf(r) == nil && pl.rate > 0 {
			c.limits = append(c.limits, limit{resource: r, perS: pl.rate / 2})
		}
	}
}

// setLast sets the boards that are fetched last.
func (pl *Planner) setLast(boards parcel.Set) {
	l, all := &pl.ladder, pl.capacity.machines.all
	l.last = boards
	for i := range all {
		was := all[i].last
		if all[i].last = all[i].shareOf(boards); was == 0 && all[i].last > 0 {
			l.probes = append(l.probes, probe{machine: i, ends: pl.ticked + pl.timing.Park/2})
		}
	}
	l.probes = slices.DeleteFunc(l.probes, func(p probe) bool { return all[p.machine].last == 0 })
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

// learnLast takes the share of the last boards' fragments that an attempt of so many events fetched.
func (p *prices) learnLast(share, events float64) {
	const memoryEvents = 512
	p.lastShare = (cmp.Or(p.lastShare, lastShareGuess)*memoryEvents + share*events) / (memoryEvents + events)
}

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
func (pl *Planner) FetchedLast() (names []string) {
	for i := range pl.capacity.machines.all {
		if m := &pl.capacity.machines.all[i]; m.last > 0 && pl.step().last {
			names = append(names, m.names...)
		}
	}
	return names
}
