package ledger

// If all readouts restart and a stop gives up on their feeders, the fill's last events are built from the fragments that
// some readouts had spilled. The feeders may still return, and are then asked for those events again. A verdict that
// lacks boards could not yield to the whole result, so it is held back in two steps:
//
//  1. While no readout has a feeder, such a verdict stays an offer, since only the fill's end shows which IDs are asked for.
//  2. From then on, those on the IDs that are asked for are deferred (deferred.go), so the run ends and its blocks close.
//
// They count once the readouts have done with the fill, or an operator says that the feeders will not return.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// mayEndUnfed reports whether a fill may be about to end with IDs that its feeders will be asked for again.
func (cl *claims) mayEndUnfed(f *fill) bool {
	if !f.External || f.Ended || f.Forced || cl.SiteVersion() < siteversion.Third {
		return false
	}
	return !slices.ContainsFunc(cl.members.suppliers(cl.head.Masked), func(i int) bool { return cl.orders.beats.fed[i] == f.Number })
}

// awaitsEndOfFill reports whether an offer has a verdict that must wait in step 1. unfed is the fills that may end unfed.
func (o *offer) awaitsEndOfFill(unfed []*fill) bool {
	return slices.ContainsFunc(unfed, func(f *fill) bool {
		return slices.ContainsFunc(o.parts, func(p model.Part) bool { return p.Fill == f.Number && lacksBoards(p) && !f.GivenUp.Has(p.Block) })
	})
}

// awaitsFeedersFor reports whether feeders may still bring some of a part's events.
func (f *fill) awaitsFeedersFor(p model.Part) bool {
	return slices.ContainsFunc(p.IDs, f.FeedersAwaited.Overlaps)
}

// endWaitsForFeeders ends a fill's wait once no readout holds the fill, and all that they have released is decided.
func (cl *claims) endWaitsForFeeders() {
	for _, f := range cl.fills.list {
		switch {
		case len(f.FeedersAwaited) == 0:
		case cl.orders.mayBeRefed(f):
			f.askedForRefed = 0
		case f.askedForRefed == 0:
			f.askedForRefed = cl.rounds.ask()
		case cl.rounds.offeredUpTo(f.Number) > f.askedForRefed && !cl.pendingIn(f):
			f.FeedersAwaited = nil
			cl.fills.save(f)
		}
	}
}

// mayBeRefed reports whether a readout that has a say may still hold an ended fill, if only for its feeders.
func (od *orders) mayBeRefed(f *fill) bool {
	return slices.ContainsFunc(od.members.suppliers(od.head.Masked), func(i int) bool {
		return od.beats.fillsEnded[i] < f.Number || slices.Contains(od.beats.leftovers[i], f.Number)
	})
}

// giveUpOnFeeders is the operator's word that the feeders of an ended fill will not return.
func (rc *runControl) giveUpOnFeeders(who string, r *run) {
	if f := r.fill; len(f.FeedersAwaited) > 0 {
		f.FeedersAwaited = nil
		rc.fills.save(f)
		rc.history.record(who, "run stop", fmt.Sprintf("run %d, whose last events no longer wait for its feeders", r.Number))
		rc.answers.confirm()
	}
}

// heldForFeeders lists, by run, the events whose verdicts are deferred in step 2.
func (qu *queries) heldForFeeders() (list []model.HeldEvents) {
	for _, f := range qu.fills.list {
		if len(f.FeedersAwaited) == 0 {
			continue
		}
		held := map[ids.Run]ids.Set{}
		for s := range qu.segments.deferring {
			for _, p := range s.Deferred {
				if p.Fill == f.Number && !s.Gone && f.awaitsFeedersFor(p) {
					run, _ := f.place(p.Block)
					held[run] = union(held[run], p.IDs.Intersect(f.deadIn(p.Block)))
				}
			}
		}
		for _, r := range f.runs {
			if events := held[r.Number].Len(); events > 0 {
				list = append(list, model.HeldEvents{Run: r.Number, Events: events})
			}
		}
	}
	return list
}
