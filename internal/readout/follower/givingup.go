package follower

// Once a readout has ended a fill without its feeders, its last events are built without it. They are asked for again only
// if every readout has done the same, so no readout may take a feeder in between. The readouts therefore give up together,
// in three steps, of which the dispatcher tells them how far the others are:
//
//  1. A readout is *overdue* when its feeders have been away for long enough. It still takes any that returns.
//  2. Once all are overdue, it *resolves* to give up. It saves that, and bars its feeders. It takes that back if another
//     readout turns out to have got a feeder meanwhile, or to have been fed up to the stop.
//  3. Once all have resolved, it ends the fill. Its feeders stay barred until it has opened the fill again (unfed.go).

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// overdue is the fill whose feeders are overdue, or 0. The feed says so between any two steps, for as long as it holds.
type overdue struct{ fill, sinceStep ids.Fill }

func (o *overdue) step() { o.fill, o.sinceStep = o.sinceStep, 0 }

// gaveUp reports whether the readout has resolved to give up on the fill's feeders, and they have not been back since.
func (fill *Fill) gaveUp() bool {
	return fill != nil && (fill.Unfed || len(fill.Lacked) > 0 && !fill.Refed)
}

// resolved reports whether a restart would not change that, or else the disk takes no writes.
func (f *Follower) resolved(number ids.Fill) bool {
	return f.state.fill(number).gaveUp() && (f.synced.fill(number).gaveUp() || f.unsaved)
}

// MayEndUnfed is asked after each step while the feed would end a fill to which no feeder has come back. It refuses if the
// ledger has ended the fill already, since waiting then holds up nothing. It also refuses if other feeders have gone
// further. The boards are not off then, and the events would be incomplete for good.
func (f *Follower) MayEndUnfed(number ids.Fill) (may, holdsUpStop bool) {
	fill := f.state.fill(number)
	switch {
	case fill == nil:
		return true, false
	case f.needsFeedersStill(fill):
		return false, true
	case f.state.Orders.Epoch().Over(number):
		return !f.awaitsFeeders(fill), false
	case fill.gaveUp():
		may = f.resolved(number) && !f.regard.SomeUnresolved
		return may, !may
	case f.Barred(number): // it has reconsidered, and its feeders have had no chance yet
		return false, true
	case (f.regard.Awaited || f.fedToStop == wire.FillIDOf(&fill.Fill)) && fill.End == nil:
		return false, true
	}
	if f.overdue = (overdue{number, number}); !f.regard.SomeWait {
		// If the fill has an end, its feeders had given that, and the last events have died with a process since.
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked = fill.End == nil, f.Buffers.Lacking(number) })
	}
	return false, true
}

// reconsider takes back the resolve to give up on an open fill's feeders, if the dispatcher's last call gives a reason.
func (f *Follower) reconsider(number ids.Fill) {
	if !f.resolved(number) || f.state.Orders.Epoch().Over(number) {
		return
	}
	fill := f.state.fill(number)
	switch own, _ := f.Buffers.Progress(number, 0, 0); {
	case fill.Unfed && fill.End != nil && f.regard.Awaited: // a readout that had no say at the time has been fed
		f.Buffers.Rewind(number, nil)
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked, fill.End = false, nil, nil })
	case !own.Ended && (f.regard.SomeWait || fill.Unfed && f.regard.Awaited): // one that has been fed to the stop waits no more
		f.edit(number, func(fill *Fill) { fill.Unfed, fill.Lacked = false, nil })
	}
}

// Barred reports whether a fill's feeders must wait for their welcome.
func (f *Follower) Barred(number ids.Fill) bool {
	fill := f.state.fill(number)
	switch {
	case fill == nil || f.reopened.fill == number:
		return false
	case f.state.Orders.Epoch().Over(number):
		return f.awaitsFeeders(fill)
	}
	return (fill.gaveUp() || f.synced.fill(number).gaveUp() && !f.unsaved) && !f.Resumable(number)
}
