package host

// A readout that has no feeder ends a stopped fill after a while, since the boards may be off. Only the dispatcher can see
// that other readouts are fed, and that such an end would make their events incomplete.
//
// A readout counts as unfed only once it has said so itself, and it keeps that on its disk. One that is unheard, or has
// restarted and is still waiting for its feeders, may yet need the others.

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// feeding is what a dispatcher knows of the feeders of a fill that is stopping.
type feeding struct {
	// unheard means that a readout which is waited for does not answer, so that nothing is known of its feeders.
	unheard bool
	// marked means that a readout has marks, and has not given up on its feeders.
	marked bool
	// fedToNs is how far feeders have taken the fill, without ending it themselves.
	fedToNs int64
	// These are as in wire.Regard.
	someWait, someUnresolved bool
}

// gaveUp reports whether a readout has ended the fill without its feeders, or would. One whose journal has the stop is not
// unfed, but its marks show no more that the boards are on.
func (f *follower) gaveUp() bool { return f.overdue || f.unfed || len(f.lacked) > 0 }

// askFrom is the block from which the readouts are asked for their boundaries. A readout that is asked from the stop's
// takes the others to be fed, and waits for its own feeders without a limit. So that is avoided if they have given up.
func (t *tracker) askFrom() uint64 {
	from := t.vote.Wanted()
	if !t.ordered.Stop || t.late != nil || t.feeding.fedToNs >= int64(from)*int64(t.vote.Block) {
		return from
	}
	for i := range t.readouts {
		if t.readouts[i].gaveUp() {
			return from - 1
		}
	}
	return from
}

// awaits reports whether a readout must not end the fill for lack of its feeders.
func (t *tracker) awaits(f *follower) bool {
	return t.awaitsFirstMark(f) || t.fedPast(f) || t.feeding.unheard && f.heard && !f.Mute && !f.unfed && !f.resolved
}

// awaitsFirstMark reports whether another readout's events wait for one that has no mark yet.
func (t *tracker) awaitsFirstMark(f *follower) bool {
	v := &t.vote
	return t.feeding.marked && f.BeamNs == 0 && !f.Mute && len(v.Boundaries) > 0 && !t.released.Covers(ids.Range{First: v.Boundaries[0], End: v.NextID})
}

// fedPast reports whether another readout's feeders have taken a stopped fill further than this one has got.
func (t *tracker) fedPast(f *follower) bool { return !f.Mute && f.BeamNs < t.feeding.fedToNs }

// noteFed finds how far feeders have taken a stopped fill. An unfed end before there does not count. The furthest readout
// is awaited only while another is unheard, so no two can wait for each other.
func (l *lead) noteFed(now time.Time, t *tracker) {
	var known feeding
	waits := t.ordered.Stop && t.ordered.External && !t.ordered.Forced && !t.abandoned && t.late == nil && !t.vote.Ended
	for i := 0; waits && i < len(t.readouts); i++ {
		f := &t.readouts[i]
		if !f.Counts() || l.skipped(i) {
			continue
		}
		known.unheard = known.unheard || !f.heard || l.silent(now, i)
		if !f.Ended && !f.unfed {
			known.someWait, known.someUnresolved = known.someWait || f.heard && !f.overdue, known.someUnresolved || !f.resolved
		}
		if f.gaveUp() || f.BeamNs == 0 {
			continue
		}
		// After a power cut the readouts' saved marks differ, so short of the stop only a new fragment shows a feeder.
		if known.marked = true; t.reachedStop(f) || !f.Ended && f.Filled > f.Load.Recalled {
			known.fedToNs = max(known.fedToNs, f.BeamNs)
		}
	}
	t.feeding = known
	for i := 0; t.ordered.Stop && i < len(t.readouts); i++ {
		if f := &t.readouts[i]; f.unfed {
			f.Ended = !t.fedPast(f)
		}
	}
}

// builtUnfed returns the IDs of an ended fill that were built without some readout, if every readout with a say gave up on
// its feeders. No feeder has then been told that it may drop them, so they can yet be built whole. The ledger holds their
// incomplete verdicts back meanwhile.
func (t *tracker) builtUnfed() (unfed ids.Set) {
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute {
			if len(f.lacked) == 0 {
				return nil
			}
			unfed.AddSet(f.lacked)
		}
	}
	return unfed.Within(ids.Range{First: t.vote.Boundaries[0], End: t.vote.NextID})
}

// allKnowOfEnd reports whether a fill's IDs may be given out. A readout that has yet to hear that some are asked for again
// would tell a builder that they are released or lost.
func (l *lead) allKnowOfEnd(t *tracker) bool {
	for i := 0; t.late != nil && len(t.late.Unfed) > 0 && i < len(t.readouts); i++ {
		if !t.readouts[i].heard && !l.skipped(i) {
			return false
		}
	}
	return true
}
