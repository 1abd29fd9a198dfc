package ledger

// This file says from when a block has waited for its payloads. A fallback cannot be undone, so where the beam time is in
// doubt, the wait counts from the latest moment at which the block can have ended.

import "time"

// waitClock is what the gates know of a fill's times.
type waitClock struct {
	// startedBy is a time by which the fill had begun, as its marks prove. It is zero if the fill had ended before this
	// leader knew of it.
	startedBy time.Time
	seenStart time.Time
	// seenEnded is when this leader first knew that the fill had ended. No block can have ended later, even if the wall
	// clock has been set back since the fill began.
	seenEnded time.Time
}

// waitStart is the fill's start for the purpose of waiting. A new leader's wall clock may be ahead of the one that dated
// the fill, and so does not count alone.
func (f *fill) waitStart() time.Time {
	if !f.evidence.clockIsSound && f.startedBy.After(f.start) {
		return f.startedBy
	}
	return f.start
}

// waitingSince is when a block's wait began. While a recovery holds any blocks of its run, a payload for the whole run is
// refused, so the wait has yet to begin.
func (f *fill) waitingSince(number uint64, now time.Time) time.Time {
	since := f.waitStart().Add(time.Duration(f.marked(number)+1) * f.Block)
	if !f.seenEnded.IsZero() && f.seenEnded.Before(since) {
		since = f.seenEnded
	}
	switch r := f.runOfBlock(number); {
	case !r.heldBlocks().Empty() && now.After(since):
		return now
	case r.First < f.doubtedBefore && f.holdEnded.After(since):
		return f.holdEnded
	}
	return since
}

// followClocks has the gates looked at afresh if the time from which some blocks wait has moved.
func (gs *gates) followClocks() {
	for _, f := range gs.fills.list {
		if by := gs.now.Add(-f.marksReached()); by.Before(f.startedBy) {
			f.startedBy = by
		}
		if len(gs.menus.rules) == 0 || f.waitStart().Sub(f.seenStart).Abs() < time.Second && f.Ended != f.seenEnded.IsZero() {
			continue
		}
		if f.seenStart, f.seenEnded = f.waitStart(), (time.Time{}); f.Ended {
			f.seenEnded = gs.now
		}
		gs.changed()
	}
}
