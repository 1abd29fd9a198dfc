package marks

import "slices"

// nearEnd is the share of a block by which a feeder's end may precede another's, and still show that the other's counter jumped.
const nearEnd = 0.1

// idsBefore is how many IDs a readout has in the block that ends at a boundary.
func (v *Vote) idsBefore(b *Ballot, block uint64) (ids uint64, known bool) {
	first, began := b.Boundary(block - 1)
	if end, ended := v.boundaryIn(b, block); began && ended {
		return end - first, true
	}
	return 0, false
}

// jumped reports whether one readout has a leap more IDs in a block than another. That tells a counter which has jumped from
// one beside a counter that lags or stands still. Until some block has had events, nothing does.
func (v *Vote) jumped(ids, others uint64) bool {
	return v.largest > 0 && ids > others && ids-others > max(2*v.widest, 2*others, leastLeap)
}

// refuted reports whether the readouts that have ended outvote a mark inside the last block. Such a readout is against
// the mark if it had far fewer IDs at that time or later, or a leap fewer just before. Only a leap decides a tie. A few more
// IDs are never refuted, since they may be events that the others have missed.
func (v *Vote) refuted(mark *Ballot, ballots []*Ballot) bool {
	if mark.BeamNs/int64(v.Block) != int64(v.Wanted()) {
		return false
	}
	first, known := mark.Boundary(v.Wanted())
	lead, leaps := 0, false
	for _, b := range ballots {
		if !b.Counts() {
			continue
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
	}
}
