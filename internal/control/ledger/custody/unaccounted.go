package custody

// That an ID is claimed proves that its winner is on record only if no record has vanished. Control's database has a sum
// that shows this, but that of an earlier release had none. So for the claims that a leader has *inherited* in such a
// release's fills, a loser is deleted only once the winner's verdict is in a result or an archive.
// An ID of which no record knows is free again.

import (
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// firstSummedVersion is the first format of records that was stored only with a sum.
const firstSummedVersion = 4

// Inherit notes the claims that were loaded for the fills of earlier releases.
func (cl *Claims) Inherit(stored map[string][]byte) {
	for _, f := range cl.fills.List {
		record := stored[persist.NumberedKey(persist.FillPrefix, uint64(f.Number))]
		if f.Unsummed = f.Unsummed || record[len(persist.Magic)] < firstSummedVersion; f.Unsummed {
			cl.inherited[f] = f.Claimed.Clone()
		}
	}
}

// unproven is the inherited IDs of a part whose winner is not known to exist. If it does, it may still be parked.
func (cl *Claims) unproven(p model.Part) ids.Set {
	f := cl.fills.Get(p.Fill)
	if !f.Unsummed || p.Grade == parcel.ProvisionalDead {
		return nil
	}
	return f.Unjudged(p.Block, p.IDs.Intersect(cl.inherited[f]))
}

// unaccounted is the IDs of a part that are claimed, and whose winner is in no record. It is false if that cannot be told
// yet, because a parked segment's record does not list its IDs.
func (cl *Claims) unaccounted(p model.Part) (_ ids.Set, known bool) {
	f, set := cl.fills.Get(p.Fill), cl.unproven(p)
	if len(set) == 0 || f.Open[p.Block].Judging() || len(f.AwaitingPages) > 0 {
		return nil, len(set) == 0
	}
	// The winner's sheet may have named another block, so the whole fill must do without one.
	for _, w := range f.Open {
		if set = set.Minus(w.Covered); len(set) > 0 && w.Judging() {
			return nil, false
		}
	}
	for _, b := range f.Blocks {
		if b.IsClosed() {
			set = set.Minus(b.Decided())
		}
	}
	for _, v := range f.Volumes {
		set = set.Minus(v.Gone.Missing(v.IDs))
	}
	if len(set) == 0 || cl.Segments.HasUnreadable(f) {
		return nil, true
	}
	return set, true
}

// freeUnaccounted lets an offer win the IDs whose winner is in no record.
func (cl *Claims) freeUnaccounted(o *tracker.Offer) {
	for _, p := range o.Parts {
		if set, _ := cl.unaccounted(p); len(set) > 0 {
			f := cl.fills.Get(p.Fill)
			f.Claimed, cl.inherited[f] = f.Claimed.Minus(set), cl.inherited[f].Minus(set)
		}
	}
}

// mayBeTheWinner reports whether a part that has lost may itself be the winner, whose record has vanished.
func (cl *Claims) mayBeTheWinner(p model.Part) bool {
	_, known := cl.unaccounted(p)
	return !known
}
