package follower

// A program of site version 3 or earlier ended a stopped fill by the clock if no feeder had come back to a restarted readout,
// and opened the fill again once the ledger had ended it. This program never gives up so, but an upgrade can find a fill in
// that state on the disk. This file sees such a fill through. The feeders are asked again for its last events, whose
// results fill the dead time and beat the incomplete verdicts that the ledger holds back. Later events go into the fill's
// tail. The wait ends with a forced stop, or when the next fill starts.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// reopened is the last fill that this process has opened again for its feeders, and how far its fragments then went.
type reopened struct {
	fill   ids.Fill
	filled uint64
}

// gaveUp reports whether an earlier program has given up on the fill's feeders, and they have not been back since.
func (fill *Fill) gaveUp() bool {
	return fill != nil && (fill.Unfed || len(fill.Lacked) > 0 && !fill.Refed)
}

// reconsider takes back that giving up, unless the whole site is ending the fill on the strength of it.
func (f *Follower) reconsider(number ids.Fill) {
	fill := f.state.fill(number)
	if !fill.gaveUp() || f.state.Orders.Epoch().Over(number) {
		return
	}
	if own, open := f.Buffers.Progress(number, 0, 0); !open || own.Ended && !f.regard.Awaited {
		return
	}
	if fill.Unfed {
		f.Buffers.Rewind(number, nil)
		f.edit(number, func(fill *Fill) { fill.End = nil })
	}
	f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked = false, nil })
}

// Barred reports whether a fill's feeders must wait for their welcome, since it would tell them of an end that is not final.
func (f *Follower) Barred(number ids.Fill) bool {
	fill := f.state.fill(number)
	switch {
	case fill == nil || f.reopened.fill == number:
		return false
	case f.state.Orders.Epoch().Over(number):
		return f.awaitsFeeders(fill)
	}
	return fill.gaveUp()
}

// awaitsFeeders reports whether feeders may still bring events that a leftover fill lacks, or that belong in its tail. They
// cannot if other readouts' feeders have carried the fill up to its stop, since those have dropped their part.
func (f *Follower) awaitsFeeders(fill *Fill) bool {
	if !fill.gaveUp() || !f.isLatest(fill) {
		return false
	}
	late := f.state.Orders.LateFill(fill.Number)
	return late == nil || !late.Forced && (len(late.Unfed) > 0 || fill.Unfed && (fill.End == nil || !late.AtBoundary || late.Blocks < fill.StopBlock))
}

// isLatest reports whether the site has neither lost a fill nor started another.
func (f *Follower) isLatest(fill *Fill) bool {
	orders := &f.state.Orders
	return !slices.Contains(orders.Lost, fill.Number) && orders.Fill != nil && orders.Fill.Number == fill.Number && orders.Fill.Start.Equal(fill.Start)
}

// needsFeedersStill reports whether some of what feeders have brought to a leftover fill has no result yet. That may last for
// as long as other feeders are away, so a process that restarts meanwhile must wait for its own once more.
func (f *Follower) needsFeedersStill(fill *Fill) bool {
	if late := f.state.Orders.LateFill(fill.Number); !fill.Refed || fill.End == nil || !f.isLatest(fill) || late != nil && late.Forced {
		return false
	}
	own, _ := f.Buffers.Progress(fill.Number, 0, 1)
	first, _ := own.Boundary(0)
	return !own.Released.Covers(ids.Range{First: first, End: *fill.End})
}

// holdForFeeders keeps a leftover fill open while it awaits its feeders, and reports whether it does.
func (f *Follower) holdForFeeders(number ids.Fill) bool {
	fill, late := f.state.fill(number), f.state.Orders.LateFill(number)
	if !f.awaitsFeeders(fill) {
		return false
	}
	own, open := f.Buffers.Progress(number, 0, 1)
	switch {
	case !open || late == nil:
	case f.reopened.fill != number:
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
func (s *State) withoutUnfed(number ids.Fill, released ids.Set) ids.Set {
	if late := s.Orders.LateFill(number); late != nil {
		return released.Minus(late.Unfed)
	}
	return released
}

// Awaited returns the leftover fill that is held only in case its feeders come back, or 0. Control does not wait for it.
func (s *State) Awaited() ids.Fill {
	for _, fill := range s.Fills {
		if fill.Unfed && !fill.Refed && fill.End == nil && s.Orders.Epoch().Over(fill.Number) {
			return fill.Number
		}
	}
	return 0
}

// FedFill is the newest fill, unless an earlier program has given up on its feeders. Control then holds verdicts back.
func (s *State) FedFill() ids.Fill {
	if newest := s.Orders.Epoch().Fill; !s.fill(newest).gaveUp() {
		return newest
	}
	return 0
}

// outdated reports whether the fill's buffer may have an end and releases that the site has taken back. The readout
// must then tell nobody of them, and answer no grant.
func (fill *Fill) outdated() bool { return fill.gaveUp() && !fill.current }

// noteCurrent finds out which buffers are outdated. That is so from a fill's end in the ledger until this process has
// opened the fill again. A new process must assume that end until it has heard a dispatcher.
func (f *Follower) noteCurrent() {
	for _, fill := range f.state.Fills {
		current := f.informed
		if f.state.Orders.Epoch().Over(fill.Number) {
			current = !f.Barred(fill.Number)
		}
		if fill.gaveUp() && fill.current != current {
			f.edit(fill.Number, func(fill *Fill) { fill.current = current })
		}
	}
}
