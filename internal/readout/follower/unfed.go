package follower

// After a power cut the boards often stay off, so a stop ends a fill even if no feeder has come back to a restarted
// readout. But a feeder on another machine may only be cut off, and still hold events from before the stop. The readout
// therefore opens such a fill again as soon as the ledger has ended it. Whatever a feeder then brings is built like any
// other leftover, and goes into the fill's tail. The feeders are also asked again for the fill's last events, which had
// been marked and were then built without them. Those results fill the dead time, and beat the incomplete verdicts, which the ledger holds back.
// The wait ends when the next fill starts.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// reopened is the last fill that this process has opened again for its feeders, and how far its fragments then went.
type reopened struct {
	fill   ids.Fill
	filled uint64
}

// MayEndUnfed is asked before the feed ends a fill to which no feeder has come back. It refuses if the ledger has ended
// the fill already, since waiting then holds up nothing. It also refuses if other feeders have gone further. The
// boards are not off then, and the events would be incomplete for good.
func (f *Follower) MayEndUnfed(number ids.Fill) (may, holdsUpStop bool) {
	fill := f.state.fill(number)
	switch {
	case fill == nil:
	case f.state.Orders.Epoch().Over(number):
		return !f.awaitsFeeders(fill), false
	case (f.regard.Awaited || f.fedToStop == wire.FillIDOf(&fill.Fill)) && fill.End == nil:
		return false, true
	case fill.End == nil && !fill.Unfed:
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked = true, f.Buffers.Lacking(number) })
	case !fill.Unfed: // its feeders had ended it, and the last events have died with a process since
		f.edit(number, func(fill *Fill) { fill.Lacked = f.Buffers.Lacking(number) })
	}
	return true, false
}

// takeBackUnfedEnd is called if other readouts' feeders come back before the whole site has ended the fill.
func (f *Follower) takeBackUnfedEnd(number ids.Fill) {
	if fill := f.state.fill(number); fill.Unfed && fill.End != nil && !f.state.Orders.Epoch().Over(number) {
		f.Buffers.Rewind(number, nil)
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked, fill.End = false, nil, nil })
	}
}

// awaitsFeeders reports whether feeders may still bring events that a leftover fill lacks, or that belong in its tail. They
// cannot if other readouts' feeders have carried the fill up to its stop, since those have dropped their part.
func (f *Follower) awaitsFeeders(fill *Fill) bool {
	orders := &f.state.Orders
	gaveUp := fill.Unfed || len(fill.Lacked) > 0 && !fill.Refed
	if !gaveUp || slices.Contains(orders.Lost, fill.Number) || orders.Fill == nil || orders.Fill.Number != fill.Number || !orders.Fill.Start.Equal(fill.Start) {
		return false
	}
	late := orders.LateFill(fill.Number)
	return late == nil || len(late.Unfed) > 0 || fill.Unfed && (fill.End == nil || !late.AtBoundary || late.Blocks < fill.StopBlock)
}

// holdForFeeders keeps a leftover fill open while it awaits its feeders, and reports whether it does.
func (f *Follower) holdForFeeders(number ids.Fill) bool {
	fill, late := f.state.fill(number), f.state.Orders.LateFill(number)
	if !f.awaitsFeeders(fill) {
		return false
	}
	own, open := f.Buffers.Progress(number, 0, 1)
	// Feeders can bring a new process to the stop before it gets here. They would not end the fill a second time.
	fedToStop := f.foundReopened == number && own.Ended && fill.StopBlock != 0 && own.BeamNs >= int64(fill.StopBlock)*int64(fill.Block)
	switch {
	case !open || late == nil:
	case f.reopened.fill != number && !fedToStop:
		f.reopenForFeeders(fill, late)
	case f.Buffers.Rewinding(number): // a new process that found Refed would trust the old releases
	case own.Ended: // the feeders have come, and have reached the stop
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Refed = false, true })
		return false
	case !fill.Refed && own.Filled > max(late.Settled(), f.reopened.filled):
		f.edit(number, func(fill *Fill) { fill.Refed = true })
	}
	return true
}

// reopenForFeeders is called once in each process, since the last may have died before it had saved the outcome.
func (f *Follower) reopenForFeeders(fill *Fill, late *model.LateFill) {
	number, again := fill.Number, late.Unfed
	if fill.Refed { // they may have been built again, and the feeders told so
		again = nil
	}
	f.stopAt(number, late.Blocks) // feeders that ended it by themselves had no stop, and a new one would go on for ever
	f.Buffers.Free(number, late.Built(), nil)
	f.Buffers.Rewind(number, again)
	own, _ := f.Buffers.Progress(number, 0, 0)
	f.reopened = reopened{number, own.Filled}
	f.edit(number, func(fill *Fill) { fill.Unfed, fill.End = true, nil })
}

// withoutUnfed leaves out the IDs that a fill's feeders are asked for again. It is applied to releases that may date from before
// the fill's end. Readouts and dispatchers would pass those on to each other, and the feeders would then drop the events.
func (f *Follower) withoutUnfed(number ids.Fill, released ids.Set) ids.Set {
	if late := f.state.Orders.LateFill(number); late != nil {
		return released.Minus(late.Unfed)
	}
	return released
}

// reopenedFill returns the leftover fill that is open again for its feeders, or 0.
func (s *State) reopenedFill() ids.Fill {
	for _, fill := range s.Fills {
		if fill.Unfed && fill.End == nil && s.Orders.Epoch().Over(fill.Number) {
			return fill.Number
		}
	}
	return 0
}

// Awaited returns the leftover fill that is held only in case its feeders come back, or 0. Control does not wait for it.
func (s *State) Awaited() ids.Fill {
	for _, fill := range s.Fills {
		if fill.Unfed && !fill.Refed && fill.End == nil {
			return fill.Number
		}
	}
	return 0
}
