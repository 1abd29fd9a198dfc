package ledger

// A store that is written off may come back with released results. So while one is away, dead
// time claims no IDs: it only lets their block close without them, and a result that the store
// brings back wins them and reopens it. An `incomplete` verdict is a decision, and must stand.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// unconfirmed is what a run's record says of provisional verdicts that counted while a store was written off.
type unconfirmed struct {
	Dead    packedSet `json:"provisional_dead,omitzero"` // IDs of open blocks; a closed block has its own
	Doubted packedSet `json:"doubted,omitzero"`          // blocks in which `incomplete` won
}

// unanswered is the IDs of a range that have neither a claim nor provisional dead time.
func (r *run) unanswered(span ids.Range) ids.Set { return r.claimed.Missing(span).Minus(r.Dead.Set) }

// holes is the IDs that a block closed without. A result that turns up wins them.
func (b *block) holes() ids.Set { return b.Gone.Minus(b.Dead.Set) }

// destroyed is the IDs of a closed block that had a verdict, of which no copy is left.
// Those past the readouts' end that no segment has claimed never had one, and are dead time.
func (r *run) destroyed(b *block) ids.Set {
	gone := b.holes()
	if len(gone) > 0 && r.Released != nil && *r.Released < b.End {
		return gone.Minus(r.claimed.Missing(ids.Range{First: *r.Released, End: b.End}))
	}
	return gone
}

// closeDead moves the provisional dead time of a block that closes to its record.
func (bl *blocks) closeDead(r *run, b *block) {
	if r.Dead.Overlaps(b.Range()) {
		b.Dead.Set = r.Dead.Within(b.Range()).Minus(r.claimed)
		r.Dead.Remove(b.Range())
		bl.runs.save(r)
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
	var ready []*seg
	// By grade: the IDs on which an offer that cannot be decided yet has a better verdict.
	waiting := [parcel.Grades]byBlock{{}, {}, {}}
	wait := func(s *seg) {
		for _, p := range s.offer.parts {
			for worse := p.Grade + 1; worse < parcel.Grades; worse++ {
				waiting[worse].add(keyOf(p.Run, p.Block), cl.winnable(s.offer, p))
			}
		}
	}
	contested := func(p api.Part) bool {
		return slices.ContainsFunc(p.IDs, waiting[p.Grade][keyOf(p.Run, p.Block)].Overlaps)
	}
	offered := map[uint32]uint64{} // by run
	heard := func(s *seg) bool {
		run := s.offer.firstRun
		if _, known := offered[run]; !known {
			offered[run] = cl.rounds.offeredUpTo(run)
		}
		return s.Order < offered[run]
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
	cl.claim(ready)
}

// noteProvisional records the IDs that a part wins while a store is written off.
// It returns true for dead time, which then leaves those IDs unclaimed.
func (cl *claims) noteProvisional(p api.Part, free ids.Set) (unclaimed bool) {
	if p.Grade == parcel.Firm || !cl.members.lacksStore(p.Run) {
		return false
	}
	r, k := cl.runs.get(p.Run), keyOf(p.Run, p.Block)
	if cl.runs.save(r); p.Grade == parcel.ProvisionalIncomplete {
		r.Doubted.Add(ids.One(p.Block))
		return false
	}
	r.Dead.AddSet(free)
	cl.blocks.makeWay(k, free)
	cl.commits.noteDecision(k)
	cl.tasks.considerArchive(r, p.Block)
	return true
}

// returning reports whether a store that was written off has yet to offer all that it came back with.
func (st *store) returning() bool { return st.Returned > 0 && st.offered == 0 }

// endReturns records that stores have offered all that they came back with, and that it is decided.
// Until then a new leader must hear them out again.
func (cl *claims) endReturns() {
	for _, st := range cl.members.stores {
		switch {
		case st.Returned == 0:
		case st.returning():
			if cl.rounds.asked == 0 { // a new session begins a round if any was ever asked for
				cl.rounds.ask()
			}
		case !slices.ContainsFunc(cl.segments.sortedOffers(), func(s *seg) bool { return s.offer.broughtBack }):
			st.Returned = 0
			cl.members.save(st.member)
		}
	}
}
