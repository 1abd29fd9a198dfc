package planner

// A step acts only on the slices that are given out after it. Those in flight were sized for a site that has since become far
// slower, or by a wrong estimate, and can take longer than the memory lasts. So they are taken back, and built on the floor
// (journal/taking-grants-back.md).

import "valmont.example/kestrel/internal/proto/timing"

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
