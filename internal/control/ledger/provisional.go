package ledger

// A store that was written off, or came back without its disk, may return with results of released events. So while such
// a store is away, dead time claims no IDs, and only lets their block close without them. If the store brings back a
// result, that result wins the IDs and reopens the block. An `incomplete` verdict is different: it is a decision, and so
// it stands. It therefore does not count in a block that is in doubt (doubt.go).

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// unconfirmed is what a fill's record says of provisional verdicts that counted while a store was written off.
type unconfirmed struct {
	Dead    packedSet `json:"provisional_dead,omitzero"` // IDs of open blocks; a closed block has its own
	Doubted packedSet `json:"doubted,omitzero"`          // blocks in which `incomplete` won, or a mask that reached back
	// Coverable is the IDs of open blocks to which a later mask may have reached back (coveredmask.go).
	Coverable packedSet `json:"coverable,omitzero"`
	// Unsummed means that an earlier release has stored the fill, so that records of it may have vanished (unaccounted.go).
	Unsummed bool `json:"unsummed,omitempty"`
	doubt
	shaken
}

// unanswered is the IDs of a range that have neither a claim nor provisional dead time.
func (f *fill) unanswered(span ids.Range) ids.Set { return f.claimed.Missing(span).Minus(f.Dead.Set) }

// holes is the IDs that a block closed without. A result that turns up wins them.
func (b *block) holes() ids.Set { return b.Gone.Minus(b.Dead.Set) }

// destroyed is the IDs of a closed block that had a verdict, of which no copy is left.
// Those past the readouts' end that no segment has claimed never had one, and are dead time.
func (f *fill) destroyed(b *block) ids.Set {
	gone := b.holes()
	if len(gone) > 0 && f.Released != nil && *f.Released < b.End {
		return gone.Minus(f.claimed.Missing(ids.Range{First: *f.Released, End: b.End}))
	}
	return gone
}

// closeDead moves the provisional dead time of a block that closes to its record.
func (bl *blocks) closeDead(f *fill, b *block) {
	if f.Dead.Overlaps(b.Range()) {
		b.Dead.Set = f.Dead.Within(b.Range()).Minus(f.claimed)
		f.Dead.Remove(b.Range())
		bl.fills.save(f)
	}
}

// settleProvisional decides the offers that have provisional verdicts.
//
// A provisional verdict says that a readout no longer has an event. The reason may be
// that the event was judged, stored on two racks and released. That result must
// win, so a provisional verdict waits until any such result has been offered, and then
// for every offer with a better verdict on the same IDs.
func (cl *claims) settleProvisional() {
	if cl.lastProvisional == 0 {
		return
	}
	cl.beginEpoch()
	var ready []*seg
	// waiting[g] has the IDs on which some offer that cannot be decided yet has a verdict better than grade g.
	waiting := [parcel.Grades]byBlock{{}, {}, {}, {}}
	wait := func(s *seg) {
		for _, p := range s.offer.parts {
			for worse := p.Grade + 1; worse < parcel.Grades; worse++ {
				waiting[worse].add(keyOf(p.Fill, p.Block), cl.winnable(s.offer, p))
			}
		}
	}
	contested := func(p model.Part) bool {
		return slices.ContainsFunc(p.IDs, waiting[p.Grade][keyOf(p.Fill, p.Block)].Overlaps)
	}
	offered := map[ids.Fill]uint64{} // by fill
	heard := func(s *seg) bool {
		fill := s.offer.firstFill
		if _, known := offered[fill]; !known {
			offered[fill] = cl.rounds.offeredUpTo(fill)
		}
		return s.Order < offered[fill] && s.offer.asked < offered[fill]
	}
	anyProvisional := false
	for s := range cl.segments.offers {
		anyProvisional = anyProvisional || s.offer.provisional
		switch {
		case s.onTwoRacks(replica.usable) && (!s.offer.provisional || heard(s)) && cl.canClaim(s):
			ready = append(ready, s)
		case slices.ContainsFunc(s.copies, replica.usable):
			wait(s)
		}
	}
	if !anyProvisional {
		cl.lastProvisional = 0
	}
	slices.SortFunc(ready, byOrder)
	for before := -1; len(ready) != before; {
		before = len(ready)
		ready = slices.DeleteFunc(ready, func(s *seg) bool {
			held := slices.ContainsFunc(s.offer.parts, contested)
			if held {
				wait(s)
			}
			return held
		})
	}
	for _, s := range ready {
		cl.deferInDoubt(s.offer)
	}
	cl.claim(ready)
}

// mayBeBeaten reports whether a better verdict than a part's may be on a store that has not offered it.
func (cl *claims) mayBeBeaten(p model.Part) bool {
	f := cl.fills.get(p.Fill)
	return p.Grade != parcel.Firm && (cl.members.lacksStore(p.Fill) || f.InDoubt.Has(p.Block) || f.Shaken.Has(p.Block))
}

// noteProvisional records the IDs that a part wins while a store is away.
// It returns true for dead time, which then leaves those IDs unclaimed.
func (cl *claims) noteProvisional(p model.Part, free ids.Set, epoch uint32) (unclaimed bool) {
	if !cl.mayBeBeaten(p) {
		return false
	}
	f, k := cl.fills.get(p.Fill), keyOf(p.Fill, p.Block)
	cl.noteShaken(f, p, free, epoch)
	if cl.fills.save(f); p.Grade != parcel.ProvisionalDead {
		if f.Shaken.Has(p.Block) && !f.Doubted.Has(p.Block) {
			f.Itemised.Add(ids.One(p.Block))
		}
		f.Doubted.Add(ids.One(p.Block))
		return false
	}
	f.Dead.AddSet(free)
	cl.blocks.makeWay(k, free)
	cl.commits.noteDecision(k)
	cl.tasks.considerArchive(f, p.Block)
	return true
}

// returning reports whether a store that was away has yet to offer all the segments that it came back with. It
// takes no writes until then, so that a later attempt cannot be mistaken for one of those.
func (st *store) returning() bool { return st.Returned > 0 || st.LostFrom > 0 }

// endReturns lets a returning store take writes once it has offered all that it holds. Its offers that
// are not decided by then are kept on record, since a new leader could not tell them from later ones.
func (cl *claims) endReturns() {
	cl.endDoubts()
	cl.resumeDeferred()
	for _, st := range cl.members.stores {
		if !st.returning() && len(st.BroughtBack) == 0 {
			continue
		} else if st.offered == 0 {
			if cl.rounds.asked == 0 { // a new session begins a round if any was ever asked for
				cl.rounds.ask()
			}
			continue
		}
		var undecided []segment.ID
		for _, s := range cl.segments.sortedOffers() {
			if s.offer.broughtBack && s.replicaOn(st) != nil {
				undecided = append(undecided, s.id)
			}
		}
		if st.returning() || len(undecided) == 0 {
			st.Returned, st.LostFrom, st.BroughtBack = 0, 0, undecided
			cl.members.save(st.member)
			cl.orders.revise()
		}
	}
}
