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
	s, g := pl.step(), pl.floor.read
	// With hundreds of readouts the messages cost as much as the bytes, so a readout that is short would gain nothing.
	if pl.sizer.sliceBytes > timing.ModestSliceBytes && !pl.capacity.readoutsKeepUp() {
		return false
	}
	filling := pl.urgent() || g.inMemory > recallAbove*g.room
	return filling && s.early && s.level == len(pl.ladder.levels)-1 && s.parking != parkAll && pl.waits.provenDelay() < pl.timing.Park/4
}

// urgent reports whether the oldest slices cannot be left to end by themselves. Behind a readout's queue they are overtaken by
// later ones, so few events may be unfinished, and a hedge would only join that queue.
func (pl *Planner) urgent() bool {
	g := pl.floor.read
	return pl.floor.pressed || g.reach > recallAbove*g.room && !pl.capacity.readoutsKeepUp()
}

// Outdated reports whether a slice in flight was planned below the top level, and has work left to do.
func (pl *Planner) Outdated(s *Slice) bool {
	return s.Builds() && !s.writing && (!s.Early || s.Level < len(pl.ladder.levels)-1)
}

// Outlast reports whether so many events would take longer than the memory has left, at the speed at which results are coming.
func (pl *Planner) Outlast(events float64) bool {
	g := pl.floor.read
	left := min(ratio(g.room, pl.rate), pl.timing.Buffer.Seconds()) // the shortage may yet pass
	if pl.urgent() {
		left = min(ratio(giveUpAbove*g.room-g.reach, pl.rate), left)
	}
	// A new attempt has two steps, and shares the site with all the others.
	afresh := 4 * pl.flow.calm
	perS := min(pl.capacity.eventsPerS(), pl.floor.finishing(pl.timing)) // the first stays as it was while no result comes
	return pl.capacity.measured && events > perS*max(left, afresh.Seconds())
}

// SlowMachine is a readout machine that keeps many builders waiting, and that the present step spares.
type SlowMachine struct {
	boards     parcel.Set // those that are spared
	eventsPerS float64
}

// Spared lists such machines.
func (pl *Planner) Spared() (slow []SlowMachine) {
	c := &pl.capacity
	if slices.ContainsFunc(c.machines.all, func(m machine) bool { return m.last == 0 && (x("G") && m.start > 0.5 || x("H")) && m.lagging > pl.timing.Patience }) {
		return nil
	}
	if x("I") && slices.ContainsFunc(c.limits, func(l limit) bool { return l.kind != model.ReadoutResource || c.machines.all[l.machine].last == 0 }) {
		return nil
	}
	for _, l := range c.limits {
		if m := &c.machines.all[l.machine]; l.kind == model.ReadoutResource && m.last > 0 && (m.holdsUp || m.standsOut) && pl.step().rounds() > 1 {
			slow = append(slow, SlowMachine{m.boards.Intersect(pl.ladder.last), l.perS})
		}
	}
	return slow
}

// Owes reports whether a slice in flight asks the machine for most of its events.
func (m SlowMachine) Owes(s *Slice) bool {
	if s.Early {
		return s.each.fetched > 0.5
	}
	return s.Builds() && !s.Spilled && s.FetchedLast.Intersect(m.boards).Empty() && s.probed.Intersect(m.boards).Empty()
}

// OwesTooMuch reports whether the machine would take so long over so many events that the oldest, of the given age, is lost.
func (pl *Planner) OwesTooMuch(m SlowMachine, events float64, age time.Duration) bool {
	takes := ratio(events, m.eventsPerS)
	return takes > float64(za)/10*pl.flow.calm.Seconds() && (age.Seconds()+takes)*pl.rate > float64(zb)/100*pl.floor.read.room
}
