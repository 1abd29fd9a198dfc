package planner

// A step acts only on the slices that are given out after it. Those in flight were sized for a site that has since become far
// slower, or by a wrong estimate, and can take longer than the memory lasts. So they are taken back, and built on the floor
// (journal/taking-grants-back.md).

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
)

// recallAbove is the share of the fullest memory that the backlog must take before anything is taken back.
const recallAbove = 0.55

// MayRecall reports whether the memory is about to run out, and a new attempt would be quicker than one of an earlier step.
func (pl *Planner) MayRecall() bool {
	g := pl.floor.read
	filling := pl.urgent() || g.inMemory > recallAbove*g.room
	return filling && pl.AfreshAtTheTop() && pl.step().parking != parkAll && pl.waits.provenDelay() < pl.timing.Park/4
}

// AfreshAtTheTop reports whether a new attempt would be at the top level, and would gain by that. With hundreds of readouts the
// messages cost as much as the bytes, so a readout that is short would gain nothing. SparedMachines has the exception.
func (pl *Planner) AfreshAtTheTop() bool {
	s := pl.step()
	return s.early && s.level == len(pl.ladder.levels)-1 && (pl.sizer.sliceBytes <= timing.ModestSliceBytes || pl.capacity.readoutsKeepUp())
}

// urgent reports whether the oldest slices cannot be left to end by themselves. Behind a readout's queue they are overtaken by
// later ones, so few events may be unfinished, and a hedge would only join that queue.
func (pl *Planner) urgent() bool {
	g := pl.floor.read
	return pl.floor.pressed || g.reach > recallAbove*g.room && !pl.capacity.readoutsKeepUp()
}

// Outdated reports whether a slice in flight was planned below the top third of the levels, and has work left to do. Within that
// third, a new attempt would save less than this one has done.
func (pl *Planner) Outdated(s *Slice) bool {
	return s.Builds() && !s.writing && (!s.Early || 3*s.Level < 2*(len(pl.ladder.levels)-1))
}

// Outlast reports whether so many events would take longer than the memory has left, at the speed at which results are coming.
func (pl *Planner) Outlast(events float64) bool {
	g := pl.floor.read
	left := min(ratio(g.room, pl.rate), pl.timing.Buffer.Seconds()) // the shortage may yet pass
	if pl.urgent() {
		left = min(ratio(giveUpAbove*g.room-g.reach, pl.rate), left)
	}
	perS := min(pl.capacity.eventsPerS(), pl.floor.finishing(pl.timing)) // the first stays as it was while no result comes
	return pl.capacity.measured && events > perS*max(left, pl.afresh().Seconds())
}

// SparedMachine is a slow readout machine that keeps builders waiting, and of which the present step asks little.
type SparedMachine struct {
	boards     parcel.Set // those that are spared
	eventsPerS float64
	afresh     time.Duration // how long new attempts would take
}

// SparedMachines lists such machines, once the memory is about to run out. A new attempt fetches from all the others again,
// so there are none while anything else is slow.
func (pl *Planner) SparedMachines() (spared []SparedMachine) {
	c := &pl.capacity
	if pl.ladder.last.Empty() || !pl.floor.pressed || !pl.sparesLast() ||
		slices.ContainsFunc(c.machines.all, func(m machine) bool { return m.last == 0 && m.lagging > pl.timing.Patience }) {
		return nil
	}
	for _, l := range c.limits {
		switch m := &c.machines.all[l.machine]; {
		case l.kind != model.ReadoutResource || m.last == 0:
			return nil
		case m.holdsUp || m.standsOut:
			afresh := pl.afresh()
			if pl.Losing(pl.ticked) { // its queue is mostly of events that are being given up
				afresh = pl.flow.calm
			} else if m.queues() { // it lacks processor time, which their messages take too
				afresh *= 2
			}
			spared = append(spared, SparedMachine{m.boards.Intersect(pl.ladder.last), l.perS, afresh})
		}
	}
	return spared
}

// Owes reports whether a live slice in flight asks the machine for most of its events. A probe does so on purpose.
func (m SparedMachine) Owes(s *Slice) bool {
	return s.Builds() && !s.Early && !s.Spilled && s.FetchedLast.Union(s.probed).Intersect(m.boards).Empty()
}

// OwesTooMuch reports whether the machine would take far longer over so many events than new attempts would, and the oldest of
// them, which has the given age, would not last until then.
func (pl *Planner) OwesTooMuch(m SparedMachine, events float64, age time.Duration) bool {
	takes := ratio(events, m.eventsPerS)
	return takes > m.afresh.Seconds() && (age.Seconds()+takes)*pl.rate > pl.floor.read.room
}

// afresh is how long slices that are taken back may take. A new attempt has two steps, and shares the site with all the others.
func (pl *Planner) afresh() time.Duration { return 4 * pl.flow.calm }

// sparesLast reports whether the present step asks little of the machines that are fetched last.
func (pl *Planner) sparesLast() bool {
	s := pl.step()
	return s.last || s.work(pl.ladder.levels).fetched < 0.5
}
