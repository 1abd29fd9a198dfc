package follower

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// Leftovers lists the fills that have ended in the ledger, and that this readout still holds. The readout names them in
// its heartbeats, and control then lists them in Orders.Late.
func (s *State) Leftovers() (fills []ids.Fill) {
	for _, fill := range s.Fills {
		if s.Orders.Epoch().Over(fill.Number) {
			fills = append(fills, fill.Number)
		}
	}
	return fills
}

// Finished reports whether the readout will never ask its feeders for a fill again. If so, the IDs that it took lie below
// end and have their results. That is 0 if it does not know.
func (s *State) Finished(number ids.Fill) (end uint64, finished bool) {
	if s.LastLetGo.Fill == number {
		end = s.LastLetGo.End
	}
	return end, s.Orders.Epoch().Over(number) && s.fill(number) == nil
}

// settleLeftovers drops each leftover fill whose IDs all have results. For the others, it tells the feeders to stop at
// the next boundary.
func (f *Follower) settleLeftovers() {
	for _, number := range f.state.Leftovers() {
		if f.holdForFeeders(number) {
			continue
		}
		if f.owes(f.state.fill(number)) {
			f.stopAt(number, 1)
			if !f.needsFeedersStill(f.state.fill(number)) {
				f.abandon(number)
			}
			f.makeRoom(number)
			continue
		}
		if own, _ := f.Buffers.Progress(number, 0, 0); !slices.Contains(f.state.Orders.Lost, number) {
			f.state.LastLetGo = letGo{number, own.NextID}
		}
		f.state.Fills = slices.DeleteFunc(slices.Clone(f.state.Fills), func(fill Fill) bool { return fill.Number == number })
		f.edits++
	}
}

// owes reports whether a leftover fill may have IDs without a result. It frees the IDs that control says have one.
func (f *Follower) owes(fill *Fill) bool {
	if slices.Contains(f.state.Orders.Lost, fill.Number) {
		return false
	}
	own, open := f.Buffers.Progress(fill.Number, 0, 1)
	first, marked := own.Boundary(0)
	if !open || !marked {
		return !open
	}
	late := f.state.Orders.LateFill(fill.Number)
	f.hideStrays(late, &own)
	// A last mark that lies beyond every fragment may be wrong, so it is no reason by itself to keep the fill.
	filled := min(own.Filled, own.NextID)
	if late == nil {
		return !own.Ended || !own.Released.Covers(ids.Range{First: first, End: filled})
	}
	settled, built := late.Released, ids.Of(ids.Range{First: first, End: late.Released})
	if fill.Refed {
		settled, built = late.Settled(), built.Minus(late.Unfed)
	}
	resending := !own.Ended && fill.End != nil && *fill.End > settled && own.NextID <= settled // after a restart
	if !late.Start.Equal(fill.Start) || !resending && (f.maskedAstray(late) || filled <= settled) {
		return false
	}
	f.Buffers.Free(fill.Number, built, nil)
	return !own.Ended || !own.Released.Covers(ids.Range{First: min(first, own.NextID), End: own.NextID})
}

// hideStrays takes the IDs that belong to no collision out of the readout's progress in a late fill, which may be nil.
// The readout still owes the earlier ones, if the fill has ended with a backlog.
func (f *Follower) hideStrays(late *model.LateFill, own *wire.FillProgress) {
	if late == nil || !f.ranAhead(late) {
		return
	}
	own.NextID, own.Filled, own.Holes = min(own.NextID, late.End), min(own.Filled, late.End), own.Holes.Within(ids.Range{End: late.End})
	own.Boundaries = slices.Clone(own.Boundaries)
	for i, first := range own.Boundaries {
		own.Boundaries[i] = min(first, late.End)
	}
}

// maskedAstray reports whether the readout is wholly masked, and did not pass the fill's end in step with the others. Its
// marks have no say, so the IDs that it alone has are then no events.
func (f *Follower) maskedAstray(late *model.LateFill) bool {
	own, _ := f.Buffers.Progress(late.Number, late.Blocks, 1)
	first, reached := own.Boundary(late.Blocks)
	inStep := reached && (first == late.End || f.guessed(late, &own, first))
	if !late.AtBoundary && late.Blocks > 0 { // no mark can be compared, and only a hole can hide a jump
		own, _ = f.Buffers.Progress(late.Number, late.Blocks-1, 1)
		first, reached = own.Boundary(late.Blocks - 1)
		inStep = inStep || reached && (!own.Holes.Overlaps(ids.Range{First: first, End: own.Filled}) || f.keptCount(late))
	}
	for _, change := range slices.Backward(late.Masks) {
		if inStep || !model.AllMasked(f.Self, change.Boards) {
			break
		} else if change.Begins() <= late.Released {
			return true
		}
	}
	return false
}

// ranAhead reports whether the readout's event counter was past a fill's end at the fill's last boundary or before, or
// was outvoted at that end. The counter is then wrong, and its IDs belong to no collision.
func (f *Follower) ranAhead(late *model.LateFill) bool {
	if outvoted := slices.Contains(late.Outvoted, f.Self.Index); outvoted || late.Blocks == 0 {
		return outvoted
	}
	last := late.Blocks - 1
	if late.AtBoundary {
		last++
	}
	own, _ := f.Buffers.Progress(late.Number, last, 1)
	first, reached := own.Boundary(last)
	return first > late.End && !f.guessed(late, &own, first) || !reached && own.NextID > late.End
}

// guessed reports whether a boundary's mark differs from the fill's end only because the feeder was away at that end.
func (f *Follower) guessed(late *model.LateFill, own *wire.FillProgress, mark uint64) bool {
	return own.Holes.Covers(ids.Range{First: min(mark, late.End), End: max(mark, late.End)}) && f.keptCount(late)
}

// keptCount reports whether the beam can have made all the readout's IDs past a fill's end, in the time for which the
// readout went on. Lost events leave a hole as a jump does, but only a jump puts the counter ahead.
func (f *Follower) keptCount(late *model.LateFill) bool {
	const timesRate, byChance, shortestSpan = 2, 16, 100 * time.Millisecond
	var own wire.FillProgress
	var perNs float64 // the fill's mean, or that of its last block
	for _, block := range []uint64{0, max(late.Blocks, 1) - 1} {
		own, _ = f.Buffers.Progress(late.Number, block, 1)
		if first, marked := own.Boundary(block); marked && first < late.Released {
			perNs = max(perNs, float64(late.Released-first)/float64(max(time.Duration(late.EndNs)-time.Duration(block)*late.Block, shortestSpan)))
		}
	}
	return late.EndNs > 0 && own.BeamNs > late.EndNs && own.Filled <= late.Released+uint64(timesRate*perNs*float64(own.BeamNs-late.EndNs))+byChance
}

// Unbuilt returns a leftover fill that has events in memory while no fill is open, or 0. A new fill must wait for those
// to be built or spilled, since makeRoom would give them up.
func (f *Follower) Unbuilt() ids.Fill {
	for _, number := range f.state.Leftovers() {
		if own, _ := f.Buffers.Progress(number, 0, 1); len(f.state.Orders.Open) == 0 && own.Load.Age > 0 {
			return number
		}
	}
	return 0
}

// makeRoom gives up the events of a leftover fill that the spill has not taken, once a newer fill is open. The leftover
// is built only after that newer fill, whose whole events need the memory now. The events given up are recorded as dead
// time when the leftover is built. Since a start waits for Unbuilt, that needs a readout which was away or masked at the
// start, or a feeder that returned during it.
func (f *Follower) makeRoom(number ids.Fill) {
	if own, _ := f.Buffers.Progress(number, 0, 1); len(f.state.Orders.Open) > 0 && own.Load.Age > f.Buffer*3/4 {
		f.Buffers.Free(number, nil, ids.Of(ids.Range{First: own.Load.Oldest, End: own.NextID}))
	}
}
