package marks

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// nearEnd is the share of a block by which a feeder's end may precede another's, and still show that the other's counter jumped.
const nearEnd = 0.1

// fewCollisions is how many may come by chance in any short time, however low the rate has been.
const fewCollisions = 16

// jumped reports whether one readout has a leap more IDs in a block than another. That tells a counter which has jumped from
// one beside a counter that lags or stands still. Until some block has had events, nothing does.
func (v *Vote) jumped(ids, others uint64) bool {
	return v.largest > 0 && ids > others && ids-others > max(2*v.widest, 2*others, leastLeap)
}

// jumpPast returns the hole that a readout's counter has left by jumping past another readout's end, or an empty range.
// A hole is a jump if the two counters agree without it, and clearly disagree with it. A hole of events that were lost
// does not put a counter ahead, so it is not mistaken for a jump.
func (v *Vote) jumpPast(mark, ended *Ballot) ids.Range {
	first, began := v.boundaryIn(ended, v.Wanted())
	if len(mark.Holes) == 0 || !ended.Ended || !began || mark.NextID <= ended.NextID {
		return ids.Range{}
	}
	var tolerance float64 // for the collisions between the two readouts' last marks
	if mark.BeamNs != ended.BeamNs {
		sinceNs := max(mark.BeamNs-int64(v.Wanted())*int64(v.Block), 1)
		perNs := max(float64(v.largest)/float64(v.Block), float64(mark.fragmentsIn(ids.Range{First: first, End: mark.NextID}))/float64(sinceNs))
		tolerance = 2*perNs*math.Abs(float64(mark.BeamNs-ended.BeamNs)) + fewCollisions
	}
	lead := float64(mark.NextID - ended.NextID)
	for _, hole := range mark.Holes {
		if size := float64(hole.Len()); hole.First >= first && size > 2*tolerance && math.Abs(lead-size) <= tolerance {
			return hole
		}
	}
	return ids.Range{}
}

// refuted reports whether the readouts that have ended outvote a mark inside the last block. Such a readout is against
// the mark if the mark has jumped past it, if it had far fewer IDs at that time or later, or if it had a leap fewer just
// before. Only a jump or a leap decides a tie. A few more IDs that have fragments are never refuted, since they may be
// events that the others have missed.
func (v *Vote) refuted(mark *Ballot, ballots []*Ballot) bool {
	if mark.BeamNs/int64(v.Block) != int64(v.Wanted()) {
		return false
	}
	first, known := mark.Boundary(v.Wanted())
	lead, leaps := 0, false
	for _, b := range ballots {
		if !b.Counts() {
			continue
		} else if !v.jumpPast(mark, b).Empty() {
			lead, leaps = lead-1, true
		} else if b.NextID+leastLeap >= mark.NextID {
			lead++
		} else if own, began := v.boundaryIn(b, v.Wanted()); b.Ended && began {
			leap := known && v.jumped(mark.NextID-first, b.NextID-own)
			if sooner := mark.BeamNs - b.BeamNs; sooner <= 0 || leap && float64(sooner) <= nearEnd*float64(v.Block) {
				lead, leaps = lead-1, leaps || leap
			}
		}
	}
	return lead < 0 || lead == 0 && leaps
}

// outvoteEnds takes the say from the readouts whose ends are refuted, the furthest first. No later boundary will.
func (v *Vote) outvoteEnds(ballots []*Ballot) {
	ends := slices.DeleteFunc(slices.Clone(ballots), func(b *Ballot) bool { return !b.Counts() })
	slices.SortFunc(ends, byMark)
	for _, b := range slices.Backward(ends) {
		if b.Outvoted = v.refuted(b, ballots); !b.Outvoted {
			return
		}
		for _, other := range ends {
			if other.Counts() && !v.refuted(other, ballots) {
				v.beforeJump = max(v.beforeJump, v.jumpPast(b, other).First)
			}
		}
	}
}
