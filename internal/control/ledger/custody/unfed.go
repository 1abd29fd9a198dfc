package custody

// Readouts of site version 3 may give up on their feeders by the clock. The fill's last events are then built from the fragments
// that some readouts had spilled. The feeders may still return, and are then asked for those events again. A verdict that
// lacks boards could not yield to the whole result, so it is held back in two steps:
//
//  1. While no readout is known to have a feeder, such a verdict stays an offer, since only the fill's end shows which IDs are asked for.
//     So does dead time, whose block would otherwise close as one that awaits no results.
//  2. From then on, those on the IDs that are asked for are deferred (deferred.go), so the run ends and its blocks close.
//
// They count once the readouts have done with the fill, or an operator says that the feeders will not return.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// mayEndUnfed lists the fills that may be about to end with IDs that their feeders will be asked for again.
func (cl *Claims) mayEndUnfed() []*timeline.Fill {
	if cl.SiteVersion() != siteversion.Third {
		return nil
	}
	return slices.DeleteFunc(cl.fills.Open(), func(f *timeline.Fill) bool {
		fed := func(readout int) bool { return cl.orders.Fed(readout, f.Number) }
		return !f.External || f.Forced || slices.ContainsFunc(cl.members.Suppliers(cl.Head.Masked), fed)
	})
}

// awaitsEndOfFill reports whether an offer has a verdict that must wait in step 1. unfed is the fills that may end unfed.
func awaitsEndOfFill(o *tracker.Offer, unfed []*timeline.Fill) bool {
	return slices.ContainsFunc(unfed, func(f *timeline.Fill) bool {
		return slices.ContainsFunc(o.Parts, func(p model.Part) bool { return p.Fill == f.Number && p.Provisional() && !f.GivenUp.Has(p.Block) })
	})
}

// EndWaitsForFeeders ends a fill's wait once no readout holds the fill, and all that they have released is decided.
func (cl *Claims) EndWaitsForFeeders() {
	for _, f := range cl.fills.List {
		switch {
		case len(f.FeedersAwaited) == 0:
		case cl.orders.MayBeRefed(f):
			f.AskedForRefed = 0
		case f.AskedForRefed == 0:
			f.AskedForRefed = cl.rounds.Ask()
		case cl.rounds.OfferedUpTo(f.Number) > f.AskedForRefed && !cl.PendingIn(f):
			f.FeedersAwaited = nil
			cl.fills.Save(f)
		}
	}
}
