package ledger

// A store that is written off may come back with released results. So while one is away, dead
// time claims no IDs: it only lets their block close without them, and a result that turns up
// on its return wins them and reopens it. An `incomplete` verdict is a decision, and must stand.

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

// lacksStore reports whether a store that may hold results of the run is written off.
func (l *Ledger) lacksStore(run uint32) bool {
	return slices.ContainsFunc(l.stores, func(st *store) bool { return st.Standing == api.Absent && st.Unsettled >= run })
}

// noteProvisional takes the free IDs of a part that is to win, and reports whether it may not claim them.
func (l *Ledger) noteProvisional(p api.Part, free ids.Set) (unclaimed bool) {
	if p.Grade == parcel.Firm || !l.lacksStore(p.Run) {
		return false
	}
	r, k := l.run(p.Run), keyOf(p.Run, p.Block)
	if l.saveRun(r); p.Grade == parcel.ProvisionalIncomplete {
		r.Doubted.Add(ids.One(p.Block))
		return false
	}
	r.Dead.AddSet(free)
	l.makeWay(k, free)
	l.noteDecision(k)
	l.considerArchive(r, p.Block)
	return true
}

// unanswered is the IDs of a range that have neither a claim nor provisional dead time.
func (r *run) unanswered(span ids.Range) ids.Set { return r.claimed.Missing(span).Minus(r.Dead.Set) }

// closeDead moves the provisional dead time of a block that closes to its record.
func (l *Ledger) closeDead(r *run, b *block) {
	if r.Dead.Overlaps(b.Range()) {
		b.Dead.Set = r.Dead.Within(b.Range()).Minus(r.claimed)
		r.Dead.Remove(b.Range())
		l.saveRun(r)
	}
}

// destroyed is the IDs of a closed block that had a verdict, of which no copy is left.
// Those past the readouts' end that no segment has claimed never had one, and are dead time.
func (r *run) destroyed(b *block) ids.Set {
	gone := b.Gone.Minus(b.Dead.Set)
	if len(gone) > 0 && r.Released != nil && *r.Released < b.End {
		return gone.Minus(r.claimed.Missing(ids.Range{First: *r.Released, End: b.End}))
	}
	return gone
}
