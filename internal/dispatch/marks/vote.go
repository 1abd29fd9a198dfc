// Package marks works out which IDs a fill has, and where its blocks begin, from the marks of all readouts.
//
// Invariant: no single wrong mark counts, and no minority leads the rest. Most readouts are heard only now and then, so
// an ID exists once two that are in step have marked it, and a block begins where two say so. The fill's first ID, a
// leap, and a boundary that is disputed need the majority. A readout is believed alone only when no other is left to ask.
//
// A mark is only a claim, and a fragment is evidence. Fragments decide a tie between a counter that stands still and one
// that goes on, and a mark among lost events yields to a readout that has those events.
package marks

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// A leap is a step of the IDs by more than twice the largest block so far, and by more than leastLeap. Until a block
// has closed, it is one by more than firstLeap.
const leastLeap, firstLeap = 1 << 10, 1 << 20

// Ballot is what one readout's marks say of a fill.
type Ballot struct {
	wire.FillProgress
	// Live means that more marks can be expected from it.
	Live bool
	// Mute means that the readout has no say. The vote only finds out whether it is outvoted.
	Mute bool
	// Early means that its marks are far ahead of the clock, which counts against it in a tie.
	Early bool
	// Outvoted means that the readout's ID at the last boundary, or at the end, differs from the one with the most support.
	Outvoted bool
}

// Counts reports whether the readout has a say, and is in step.
func (b *Ballot) Counts() bool { return !b.Mute && !b.Outvoted }

// Vote follows one fill. Callers set Block, and only read the rest.
type Vote struct {
	Block time.Duration
	// Boundaries is the first IDs of the blocks so far. Once ended, the last entry is the end.
	Boundaries []uint64
	largest    uint64 // the most IDs in a block
	widest     uint64 // the same by any one readout that counts, since a tie goes to a counter that lags
	// Misplaced is the blocks that begin where no readout says so any more, as when a machine without cables has marked
	// a readout's earlier blocks. They have other blocks' events, or lack their own.
	Misplaced ids.Set
	// The events before BeamNs are those below NextID.
	NextID uint64
	BeamNs int64
	Ended  bool
	// beforeJump is the furthest ID that a readout reached in step, before a jump for which its end was outvoted.
	beforeJump uint64

	testimonies []testimony // scratch
}

// Wanted returns the first block whose boundary the readouts are asked for. That is the last decided boundary, which
// shows which readouts are out of step.
func (v *Vote) Wanted() uint64 { return max(uint64(len(v.Boundaries)), 1) - 1 }

// boundaryIn is a readout's mark at the start of a block. The end of a short block is not one.
func (v *Vote) boundaryIn(b *Ballot, block uint64) (uint64, bool) {
	first, known := b.Boundary(block)
	return first, known && b.BeamNs >= int64(block)*int64(v.Block)
}

// Count moves the vote on, as far as the ballots allow.
func (v *Vote) Count(ballots []*Ballot) {
	if v.Ended {
		return
	}
	for v.decide(ballots) {
	}
	if len(v.Boundaries) == 0 {
		return
	}
	v.findOutvoted(ballots)
	front := seconded(ballots)
	if front != nil && v.leapsTo(front.NextID) {
		front = median(ballots)
	}
	// A mark up to the last boundary says nothing of later IDs. If its ID is higher, it is a guess that has lost the vote.
	if front == nil || front.BeamNs <= int64(v.Wanted())*int64(v.Block) || v.refuted(front, ballots) {
		return
	}
	// No ID is taken that may lie beyond the next boundary.
	next, nextID, bounded := uint64(len(v.Boundaries)), front.NextID, false
	for _, b := range ballots {
		if first, known := v.boundaryIn(b, next); known && b.Counts() {
			nextID, bounded = min(nextID, first), true
		}
	}
	if nextNs := int64(next) * int64(v.Block); nextID >= v.NextID && (bounded || front.BeamNs < nextNs) {
		v.NextID, v.BeamNs = nextID, max(v.BeamNs, min(front.BeamNs, nextNs-1))
	}
}

func (v *Vote) findOutvoted(ballots []*Ballot) {
	t := v.tally(ballots, v.Wanted())
	for _, b := range ballots {
		if said, marked := v.testimonyOf(b, v.Wanted()); marked && len(t.claims) > 0 {
			b.Outvoted = !said.allows(t.claims[0].first) && t.clear()
		} else if next := b.BeamNs/int64(v.Block) + 1; next > 0 && next < int64(len(v.Boundaries)) && b.NextID > v.Boundaries[next] {
			b.Outvoted = true // its marks have stopped at an ID that the others reached only later
		}
	}
}

func (v *Vote) leapsTo(id uint64) bool {
	if len(v.Boundaries) < 2 {
		return id > v.NextID+firstLeap || len(v.Boundaries) == 0
	}
	return id > v.NextID+max(2*v.largest, leastLeap)
}

// decide settles the next boundary, if it can.
func (v *Vote) decide(ballots []*Ballot) bool {
	t := v.tally(ballots, uint64(len(v.Boundaries)))
	if len(t.claims) == 0 || !t.final() && (!t.undisputed() || v.leapsTo(t.claims[0].first)) {
		return false
	}
	v.checkStart(ballots)
	if v.begin(t.claims[0].first); len(t.claims) > 1 {
		v.findOutvoted(ballots)
	}
	for _, b := range ballots {
		if said, marked := v.testimonyOf(b, v.Wanted()); marked && b.Counts() {
			v.widest = max(v.widest, v.largest, b.fragmentsIn(said.block))
		}
	}
	return true
}

// checkStart is called as a block ends. It finds out whether some readout that has marked the block's start still bears it out.
func (v *Vote) checkStart(ballots []*Ballot) {
	block, denied := v.Wanted(), false
	for _, b := range ballots {
		if first, marked := v.boundaryIn(b, block); marked && !b.Mute && len(v.Boundaries) > 0 {
			if agreed := v.Boundaries[block]; first == agreed || touches(b.holeAt(first), agreed) {
				return
			}
			denied = true
		}
	}
	if denied {
		v.Misplaced.Add(ids.One(block))
	}
}

func (v *Vote) begin(first uint64) {
	v.NextID, v.BeamNs = max(v.NextID, first), int64(len(v.Boundaries))*int64(v.Block)
	if len(v.Boundaries) > 0 {
		v.largest = max(v.largest, v.NextID-v.Boundaries[v.Wanted()])
	}
	v.Boundaries = append(v.Boundaries, v.NextID)
}

// seconded returns the furthest mark that a second readout which counts has also reached. If only one of those is live,
// it returns that readout's mark.
func seconded(ballots []*Ballot) *Ballot {
	var first, second, only *Ballot
	live := 0
	for _, b := range ballots {
		if !b.Counts() {
			continue
		}
		if b.Live {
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

// median returns the furthest mark that most of the live readouts which count have reached.
func median(ballots []*Ballot) *Ballot {
	live := slices.DeleteFunc(slices.Clone(ballots), func(b *Ballot) bool { return !b.Live || !b.Counts() })
	if len(live) == 0 {
		return seconded(ballots)
	}
	slices.SortFunc(live, byMark)
	return live[(len(live)-1)/2]
}

func byMark(a, b *Ballot) int {
	return cmp.Or(cmp.Compare(a.NextID, b.NextID), cmp.Compare(a.BeamNs, b.BeamNs))
}

func (b *Ballot) after(o *Ballot) bool {
	return b.NextID > o.NextID || b.NextID == o.NextID && b.BeamNs > o.BeamNs
}

// endOf returns the end of a fill that has ended on all these readouts. The end is the furthest mark that two of them
// have, or follows the last event of which any has a fragment, whichever is later. A mark at a boundary may be a guess,
// and counts only through the vote on that boundary.
func (v *Vote) endOf(ballots []*Ballot) (nextID uint64, beamNs int64) {
	if b := seconded(ballots); b != nil && b.BeamNs%int64(v.Block) != 0 {
		nextID = b.NextID
	}
	for _, b := range ballots {
		if b.Counts() {
			nextID, beamNs = max(nextID, min(b.Filled, b.NextID)), max(beamNs, b.BeamNs)
		}
	}
	return nextID, beamNs
}

// End ends the vote, given the ballots of the readouts on which the fill has ended, once the boundaries up to
// the end are known. It reports false if that end contradicts what the vote has said so far.
func (v *Vote) End(ballots []*Ballot) (consistent bool) {
	nextID, beamNs := v.endOf(ballots)
	last := uint64(beamNs / int64(v.Block))
	for !v.Ended && uint64(len(v.Boundaries)) <= last {
		if len(ballots) == 0 {
			v.begin(0)
		} else if !v.decide(ballots) {
			return true
		}
	}
	if !v.Ended { // the last boundary may outvote a readout too
		v.findOutvoted(ballots)
		v.outvoteEnds(ballots)
		nextID, _ = v.endOf(ballots)
	}
	// A boundary stands even if one readout alone has marked it, since the ledger may have the block before.
	nextID = max(nextID, v.beforeJump, v.Boundaries[min(last, v.Wanted())])
	switch {
	case v.Ended:
		return nextID == v.NextID
	case nextID < v.NextID || uint64(len(v.Boundaries)) > last+1:
		return false
	}
	if beamNs%int64(v.Block) != 0 || nextID > v.Boundaries[last] {
		v.checkStart(ballots)
		v.Boundaries = append(v.Boundaries, nextID)
	}
	v.NextID, v.BeamNs, v.Ended = nextID, beamNs, true
	return true
}
