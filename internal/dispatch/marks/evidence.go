package marks

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// testimony is what one readout says of the block that ends at a boundary. Its mark is only a claim, and its fragments
// are the evidence for that claim.
type testimony struct {
	*Ballot
	// block is the IDs that the readout gives to the block, so block.End is its mark at the boundary.
	block ids.Range
	// whole means that the readout has told where the block begins too. Otherwise block is empty.
	whole bool
	// hole is the run of IDs without fragments in which the mark lies, or at whose edge. A feeder that was away can only
	// guess its boundaries, so such a mark shows no more than that the boundary is somewhere in the hole. If hole is
	// empty, the readout has witnessed the boundary.
	hole ids.Range
}

// testimonyOf returns a readout's testimony on the boundary at the start of a block, if it has marked that boundary.
func (v *Vote) testimonyOf(b *Ballot, block uint64) (t testimony, marked bool) {
	end, marked := v.boundaryIn(b, block)
	if !marked {
		return t, false
	}
	first, known := b.Boundary(block - 1)
	if !known {
		first = end
	} else if agreed := v.Boundaries[block-1]; touches(b.holeAt(first), agreed) {
		first = agreed
	}
	return testimony{Ballot: b, block: ids.Range{First: first, End: end}, whole: known, hole: b.holeAt(end)}, true
}

// holeAt returns the hole that a mark with this ID touches, or an empty range.
func (b *Ballot) holeAt(id uint64) ids.Range {
	for _, hole := range b.Holes {
		if touches(hole, id) {
			return hole
		}
	}
	return ids.Range{}
}

func touches(hole ids.Range, id uint64) bool {
	return !hole.Empty() && hole.First <= id && id <= hole.End
}

// allows reports whether the boundary can be at this ID, for all that the readout has seen.
func (t testimony) allows(id uint64) bool { return id == t.block.End || touches(t.hole, id) }

// fragmentsIn counts the IDs of r of which the readout has received a fragment.
func (b *Ballot) fragmentsIn(r ids.Range) uint64 {
	count := r.Len()
	for _, hole := range b.Holes {
		count -= hole.Clip(r).Len()
	}
	return count
}

// evidence is what the readouts that count have seen of one block.
type evidence struct {
	fewestIDs uint64 // that any of them gives to the block
	// collisions is the most events of which one trusted readout has fragments. The block has at least that many IDs.
	collisions uint64
}

func (v *Vote) weigh(testimonies []testimony) evidence {
	e := evidence{fewestIDs: math.MaxUint64}
	for _, t := range testimonies {
		if t.whole && t.Counts() {
			e.fewestIDs = min(e.fewestIDs, t.block.Len())
		}
	}
	for _, t := range testimonies {
		if v.trusted(t, e) {
			e.collisions = max(e.collisions, t.fragmentsIn(t.block))
		}
	}
	return e
}

// trusted reports whether a readout counts, and neither its marks' times nor its counter have run ahead.
func (v *Vote) trusted(t testimony, e evidence) bool {
	if !t.Counts() || t.Early || v.jumped(t.block.Len(), e.fewestIDs) {
		return false
	}
	// A counter that jumps leaves a hole of exactly as many IDs as it has too many.
	return !slices.ContainsFunc(t.Holes, func(hole ids.Range) bool {
		return hole.Clip(t.block) == hole && hole.Len() == t.block.Len()-e.fewestIDs
	})
}

// sound reports whether a readout is trusted, and has an ID for every collision that another has seen. A counter that
// stands still or lags has too few.
func (v *Vote) sound(t testimony, e evidence) bool {
	return v.trusted(t, e) && (!t.whole || t.block.Len() >= e.collisions)
}
