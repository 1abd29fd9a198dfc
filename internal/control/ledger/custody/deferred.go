package custody

// A verdict that lacks boards must not count while a whole result may come, from lost stores (doubt.go) or from feeders
// that were away (unfed.go). But it may be all that is left of its event. So it is *deferred*: its ID is dead time for now,
// and its segment stays on record and on two racks. Once the wait ends, it wins whatever no whole result has won.

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func lacksBoards(p model.Part) bool {
	return p.Grade != parcel.Firm && p.Grade != parcel.ProvisionalDead
}

// deferLacking makes an offer's verdicts that lack boards count as dead time, wherever whole results may come.
func (cl *Claims) deferLacking(o *tracker.Offer) {
	for i, p := range o.Parts {
		f := cl.fills.Get(p.Fill)
		if !lacksBoards(p) {
			continue
		}
		if !f.InDoubt.Has(p.Block) || !cl.members.StillLacking(f) {
			if !f.AwaitsFeedersFor(p.IDs) {
				continue
			}
			rest := p
			if rest.IDs = p.IDs.Minus(f.FeedersAwaited); len(rest.IDs) > 0 {
				o.Parts = append(o.Parts, rest)
			}
			p.IDs = p.IDs.Intersect(f.FeedersAwaited)
			o.Parts[i].IDs = p.IDs
		}
		p.IDs = cl.winnable(p)
		o.Deferred = append(o.Deferred, p)
		o.Parts[i].Grade, o.Parts[i].Missing = parcel.ProvisionalDead, 0
	}
}

// unclaimed is the rest of some parts, without the IDs that have been won.
func (cl *Claims) unclaimed(parts []model.Part) (rest []model.Part) {
	for _, p := range parts {
		if p.IDs = cl.undecided(p); len(p.IDs) > 0 {
			rest = append(rest, p)
		}
	}
	return rest
}

// noteDeferred tells the operator of the blocks that get their first deferred verdicts.
func (cl *Claims) noteDeferred(parts []model.Part) {
	for i, p := range parts {
		if !cl.Segments.Defers(persist.BlockOf(p)) && !slices.ContainsFunc(parts[:i], func(q model.Part) bool { return persist.BlockOf(q) == persist.BlockOf(p) }) {
			f, until := cl.fills.Get(p.Fill), "once written-off stores are back, and otherwise after `kestrel block close` on the damaged block"
			if !f.InDoubt.Has(p.Block) {
				until = "once the feeders have returned or the next fill has started, or after `kestrel block close` on the damaged block"
			}
			cl.Deletions.history.Record("ledger", "verdicts deferred",
				fmt.Sprintf("%s: events that lack boards are dead time while their whole results may return; they count %s", f.NameOfBlock(p.Block), until))
		}
	}
}

// ResumeDeferred lets deferred verdicts win where their wait has ended.
func (cl *Claims) ResumeDeferred() {
	if len(cl.Segments.Deferring) == 0 {
		return
	}
	all, waiting := slices.SortedFunc(maps.Keys(cl.Segments.Deferring), tracker.ByOrder), cl.contestedBlocks()
	var ready []*tracker.Segment
	var offers []*tracker.Offer
	for _, s := range all {
		if s.Gone || !s.Idle() {
			continue
		}
		o := &tracker.Offer{}
		for _, p := range cl.unclaimed(s.Deferred) {
			if f, k := cl.fills.Get(p.Fill), persist.BlockOf(p); f.InDoubt.Has(p.Block) || f.AwaitsFeedersFor(p.IDs) || waiting[k] || !cl.volumes.Unfiled(k) {
				o.Deferred = append(o.Deferred, p)
			} else {
				o.Parts = append(o.Parts, p)
			}
		}
		if len(o.Parts) > 0 || len(o.Deferred) == 0 {
			ready, offers = append(ready, s), append(offers, o)
		}
	}
	for i, won := range cl.winAll(offers) {
		cl.resume(ready[i], offers[i].Deferred, won)
	}
}

// contestedBlocks is the blocks in which an offer or a deferred verdict may be the better one, and cannot win yet.
func (cl *Claims) contestedBlocks() map[persist.BlockKey]bool {
	contested := map[persist.BlockKey]bool{}
	for s := range cl.Segments.Deferring {
		for _, p := range s.Deferred {
			contested[persist.BlockOf(p)] = contested[persist.BlockOf(p)] || !s.Gone && (!s.Idle() || !s.OnTwoRacks(tracker.Copy.Usable))
		}
	}
	for s := range cl.Segments.Offers {
		for _, p := range s.Offer.Parts {
			if slices.ContainsFunc(s.Copies, tracker.Copy.Usable) && len(cl.winnable(p)) > 0 {
				contested[persist.BlockOf(p)] = true
			}
		}
	}
	return contested
}

// resume gives an idle segment the IDs that it has won. It keeps the verdicts that are still deferred.
func (cl *Claims) resume(old *tracker.Segment, deferred []model.Part, won persist.ByBlock) {
	record := old.Without(nil)
	switch record.Deferred = deferred; {
	case len(won) > 0:
		for k, set := range won {
			record.Lost[k.Fill()] = persist.PackedSet{Set: record.Lost[k.Fill()].Minus(set)}
		}
		record.Blocks, record.WonSum = won.Keys(), won.Sum()
		cl.makeWay(won)
	case len(deferred) > 0:
		record.MakeIdle()
	default:
		cl.Segments.OfferAgain(old)
		return
	}
	cl.Segments.Replace(old, record)
}
