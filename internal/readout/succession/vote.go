package succession

import (
	"slices"
	"time"
)

// How many boundaries a readout is asked for at once.
const (
	fewBoundaries  = 8
	manyBoundaries = 4096
)

// ballot is what one readout's marks say of a run.
type ballot struct {
	Progress
	// live means that more marks can be expected from it.
	live bool
	// outvoted means that it has another ID at the last boundary than two others.
	outvoted bool
}

// vote follows a run's marks on all readouts, so that no single wrong mark counts.
// An ID exists once two readouts have marked it, and a block begins where two say so.
// A readout is believed alone only when no other is left to ask.
type vote struct {
	block time.Duration
	// boundaries is the first IDs of the blocks so far. Once ended, the last entry is the end.
	boundaries []uint64
	agreed     bool // two readouts gave the last boundary
	// The events before beamNs are those below nextID.
	nextID uint64
	beamNs int64
	ended  bool
}

// wanted is the first block whose boundary is needed. The last that is decided shows who is out of step.
func (v *vote) wanted() uint64 { return max(uint64(len(v.boundaries)), 1) - 1 }

// boundaryIn is a readout's mark at the start of a block. The end of a short block is not one.
func (v *vote) boundaryIn(b *ballot, block uint64) (uint64, bool) {
	first, known := b.boundary(block)
	return first, known && b.BeamNs >= int64(block)*int64(v.block)
}

// count moves the vote on, as far as the start of stopBlock if that is set.
func (v *vote) count(ballots []*ballot, stopBlock uint64) {
	if v.ended {
		return
	}
	for (stopBlock == 0 || uint64(len(v.boundaries)) <= stopBlock) && v.decide(ballots) {
	}
	if len(v.boundaries) == 0 {
		return
	}
	for _, b := range ballots {
		if first, known := v.boundaryIn(b, v.wanted()); known {
			b.outvoted = v.agreed && first != v.boundaries[v.wanted()]
		}
	}
	front := seconded(ballots)
	if front == nil || stopBlock != 0 && uint64(len(v.boundaries)) > stopBlock {
		return
	}
	// No ID is taken that may lie beyond the next boundary.
	next, nextID, bounded := uint64(len(v.boundaries)), front.NextID, false
	for _, b := range ballots {
		if first, known := v.boundaryIn(b, next); known {
			nextID, bounded = min(nextID, first), true
		}
	}
	if nextNs := int64(next) * int64(v.block); nextID >= v.nextID && (bounded || front.BeamNs < nextNs) {
		v.nextID, v.beamNs = nextID, max(v.beamNs, min(front.BeamNs, nextNs-1))
	}
}

// decide settles the next boundary, if it can. Where none agree it takes the
// lowest, since that invents no ID.
func (v *vote) decide(ballots []*ballot) bool {
	block := uint64(len(v.boundaries))
	var said []uint64
	awaited := false
	for _, b := range ballots {
		first, known := v.boundaryIn(b, block)
		switch {
		case !known:
			awaited = awaited || b.live
		case slices.Contains(said, first):
			v.begin(first, true)
			return true
		default:
			said = append(said, first)
		}
	}
	if awaited || len(said) == 0 {
		return false
	}
	v.begin(slices.Min(said), false)
	return true
}

func (v *vote) begin(first uint64, agreed bool) {
	v.nextID, v.beamNs, v.agreed = max(v.nextID, first), int64(len(v.boundaries))*int64(v.block), agreed
	v.boundaries = append(v.boundaries, v.nextID)
}

// seconded is the furthest mark that another readout has reached too, or that of the only live readout.
func seconded(ballots []*ballot) *ballot {
	var first, second, only *ballot
	live := 0
	for _, b := range ballots {
		if b.live {
			live, only = live+1, b
		}
		switch {
		case first == nil || b.after(first):
			first, second = b, first
		case second == nil || b.after(second):
			second = b
		}
	}
	switch {
	case live == 1:
		return only
	case second == nil:
		return first
	}
	return second
}

func (b *ballot) after(o *ballot) bool {
	return b.NextID > o.NextID || b.NextID == o.NextID && b.BeamNs > o.BeamNs
}

// endOf is where a run ends that has ended on all these readouts: at the furthest mark
// that two have, or after the last event that any has a fragment of.
func endOf(ballots []*ballot) (nextID uint64, beamNs int64) {
	if b := seconded(ballots); b != nil {
		nextID = b.NextID
	}
	for _, b := range ballots {
		if !b.outvoted {
			nextID, beamNs = max(nextID, min(b.Filled, b.NextID)), max(beamNs, b.BeamNs)
		}
	}
	return nextID, beamNs
}

// end ends the vote, once the boundaries up to the end are known. If stopBlock is set, readouts that went past
// it have no say in the end. It reports false if the readouts' end contradicts what the vote has said so far.
func (v *vote) end(ballots []*ballot, stopBlock uint64) (consistent bool) {
	nextID, beamNs := endOf(slices.DeleteFunc(slices.Clone(ballots), func(b *ballot) bool {
		return stopBlock != 0 && b.BeamNs > int64(stopBlock)*int64(v.block)
	}))
	last := uint64(beamNs / int64(v.block))
	for !v.ended && uint64(len(v.boundaries)) <= last {
		if len(ballots) == 0 {
			v.begin(0, false)
		} else if !v.decide(ballots) {
			return true
		}
	}
	// A boundary stands even if one readout alone has marked it, since the ledger may have the block before.
	nextID = max(nextID, v.boundaries[min(last, v.wanted())])
	switch {
	case v.ended:
		return nextID == v.nextID
	case nextID < v.nextID || uint64(len(v.boundaries)) > last+1:
		return false
	}
	if beamNs%int64(v.block) != 0 || nextID > v.boundaries[last] {
		v.boundaries = append(v.boundaries, nextID)
	}
	v.nextID, v.beamNs, v.ended = nextID, beamNs, true
	return true
}
