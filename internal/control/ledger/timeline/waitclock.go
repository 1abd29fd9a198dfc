package timeline

import "time"

// waitClock is what the gates know of a fill's times.
type waitClock struct {
	// BegunBy is a time by which the fill had begun, as its marks prove. It is zero if the fill had ended before this
	// leader knew of it.
	BegunBy   time.Time
	SeenStart time.Time
	// SeenEnded is when this leader first knew that the fill had ended. No block can have ended later, even if the wall
	// clock has been set back since the fill began.
	SeenEnded time.Time
}

// WaitStart is the fill's start for the purpose of waiting. A new leader's wall clock may be ahead of the one that dated
// the fill, and so does not count alone.
func (f *Fill) WaitStart() time.Time {
	if !f.Evidence.ClockIsSound && f.BegunBy.After(f.Started) {
		return f.BegunBy
	}
	return f.Started
}

// WaitingSince is when a block's wait began. While a recovery holds any blocks of its run, a payload for the whole run is
// refused, so the wait has yet to begin.
func (f *Fill) WaitingSince(number uint64, now time.Time) time.Time {
	since := f.WaitStart().Add(time.Duration(f.Marked(number)+1) * f.Block)
	if !f.SeenEnded.IsZero() && f.SeenEnded.Before(since) {
		since = f.SeenEnded
	}
	switch r := f.RunOfBlock(number); {
	case !r.HeldBlocks().Empty() && now.After(since):
		return now
	case r.First < f.DoubtedBefore && f.HoldEnded.After(since):
		return f.HoldEnded
	}
	return since
}
