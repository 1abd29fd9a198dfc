package ledger

// That an ID is claimed proves that its winner is on record only if no record has vanished. Control's database has a sum
// that shows this, but that of an earlier release had none. So for the claims that a leader has *inherited* in such a
// release's fills, a loser is deleted only once the winner's verdict is in a result or an archive.
// An ID of which no record knows is free again.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// firstSummedVersion is the first format of records that was stored only with a sum.
const firstSummedVersion = 4

// inherit notes the claims that were loaded for the fills of earlier releases.
func (cl *claims) inherit(stored map[string][]byte) {
	for _, f := range cl.fills.list {
		record := stored[numberedKey(fillPrefix, uint64(f.Number))]
		if f.Unsummed = f.Unsummed || record[len(magic)] < firstSummedVersion; f.Unsummed {
			cl.inherited[f] = f.claimed.Clone()
		}
	}
}

// unjudged is those of some IDs on which the block has no verdict that stage two has committed.
func (f *fill) unjudged(number uint64, set ids.Set) ids.Set {
	if v := f.volumeOf(number); v != nil {
		return set.Intersect(v.Gone.Set)
	} else if b := f.blocks[number]; b != nil && b.closed() {
		return set.Minus(b.decided())
	} else if w := f.open[number]; w != nil {
		return set.Minus(w.covered)
	}
	return set
}

// unproven is the inherited IDs of a part whose winner is not known to exist. If it does, it may still be parked.
func (cl *claims) unproven(p model.Part) ids.Set {
	f := cl.fills.get(p.Fill)
	if !f.Unsummed || p.Grade == parcel.ProvisionalDead {
		return nil
	}
	return f.unjudged(p.Block, p.IDs.Intersect(cl.inherited[f]))
}

// judging reports whether stage two has yet to commit some segment of the block.
func (w *work) judging() bool {
	return w != nil && slices.ContainsFunc(w.segments, (*seg).awaitsJudging)
}

// unaccounted is the IDs of a part that are claimed, and whose winner is in no record. It is false if that cannot be told
// yet, because a parked segment's record does not list its IDs.
func (cl *claims) unaccounted(p model.Part) (_ ids.Set, known bool) {
	f, set := cl.fills.get(p.Fill), cl.unproven(p)
	if len(set) == 0 || f.open[p.Block].judging() || len(f.awaitingPages) > 0 {
		return nil, len(set) == 0
	}
	// The winner's sheet may have named another block, so the whole fill must do without one.
	for _, w := range f.open {
		if set = set.Minus(w.covered); len(set) > 0 && w.judging() {
			return nil, false
		}
	}
	for _, b := range f.blocks {
		if b.closed() {
			set = set.Minus(b.decided())
		}
	}
	for _, v := range f.volumes {
		set = set.Minus(v.Gone.Missing(v.IDs))
	}
	if len(set) == 0 || cl.segments.hasUnreadable(f) {
		return nil, true
	}
	return set, true
}

// hasUnreadable reports whether a segment of the fill is destroyed, or is being salvaged. It may be any ID's winner.
func (sg *segments) hasUnreadable(f *fill) bool {
	unreadable := func(s *seg) bool {
		return (s.Gone || s.Salvage != nil) && slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return k.fill() == f.Number })
	}
	for s := range sg.gone {
		if unreadable(s) {
			return true
		}
	}
	for _, w := range f.open {
		if slices.ContainsFunc(w.segments, unreadable) {
			return true
		}
	}
	return false
}

// freeUnaccounted lets an offer win the IDs whose winner is in no record.
func (cl *claims) freeUnaccounted(o *offer) {
	for _, p := range o.parts {
		if set, _ := cl.unaccounted(p); len(set) > 0 {
			f := cl.fills.get(p.Fill)
			f.claimed, cl.inherited[f] = f.claimed.Minus(set), cl.inherited[f].Minus(set)
		}
	}
}

// mayBeTheWinner reports whether a part that has lost may itself be the winner, whose record has vanished.
func (cl *claims) mayBeTheWinner(p model.Part) bool {
	_, known := cl.unaccounted(p)
	return !known
}
