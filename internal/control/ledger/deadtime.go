package ledger

// Dead time is no decision, so no segment ever wins an ID with it. A verdict of dead time only notes the ID in its
// block's record, which lets the block close as damaged. Any result on two racks still wins that ID, whenever it turns
// up and wherever it comes from. If the block has closed by then, it opens again under its next *revision*.
//
// Freeing a block *seals* it, because its events have left the site and its archive cannot be made again. A result that
// comes later still is kept beside the block (keptresults.go).

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// deadTime is what a fill's record says of dead time. Each block whose range is known has its own, in block.Dead.
type deadTime struct {
	// DeadAhead is the dead time in blocks whose range is not known yet.
	DeadAhead packedSet `json:"dead_ahead,omitzero"`

	// Records of format 4 and earlier have these two fields instead, which upgradeDeadTime empties. They are the dead
	// time that could yield in open blocks, and that in any block which followed a restart of two racks.
	FormerOpenDead packedSet `json:"provisional_dead,omitzero"`
	FormerYielding packedSet `json:"yielding,omitzero"`
}

// deadIn returns a set that has all the dead time of a block. For a filed block the set also has destroyed IDs, so the
// block must be unfiled before any of them is won.
func (f *fill) deadIn(number uint64) ids.Set {
	if b := f.blocks[number]; b != nil {
		return b.Dead.Set
	}
	if v := f.volumeOf(number); v != nil {
		return v.Gone.Set
	}
	return f.DeadAhead.Set
}

// deadAmong returns those of some IDs that are dead time in any block that is not filed.
func (f *fill) deadAmong(set ids.Set) ids.Set {
	dead := set.Intersect(f.DeadAhead.Set)
	for _, b := range f.blocks {
		if b.Dead.Overlaps(set.Span()) {
			dead.AddSet(set.Intersect(b.Dead.Set))
		}
	}
	return dead
}

// setDead replaces the set that deadIn returns for a block that is not filed.
func (fs *fills) setDead(f *fill, number uint64, dead ids.Set) {
	if b := f.blocks[number]; b != nil {
		b.Dead.Set = dead
		fs.saveBlock(f, b)
		return
	}
	f.DeadAhead.Set = dead
	fs.save(f)
}

// takeDeadAhead moves the dead time of a block whose range has just become known into the block's record.
func (fs *fills) takeDeadAhead(f *fill, b *block) {
	if f.DeadAhead.Overlaps(b.Range()) {
		b.Dead.Set = f.DeadAhead.Within(b.Range())
		f.DeadAhead.Remove(b.Range())
		fs.save(f)
	}
}

// noteDead records that some IDs of an open block, which had no verdict so far, are dead time.
func (cl *claims) noteDead(k blockKey, dead ids.Set) {
	f := cl.fills.get(k.fill())
	cl.add(f, dead)
	cl.blocks.makeWay(k, dead)
	cl.fills.setDead(f, k.block(), union(f.deadIn(k.block()).Clone(), dead))
	cl.commits.NoteDecision(k.fill(), k.block())
}

// fillDead records that a result has won some IDs of a block, so that they are no longer dead time.
func (cl *claims) fillDead(k blockKey, won ids.Set) {
	f := cl.fills.get(k.fill())
	if dead := f.deadIn(k.block()); slices.ContainsFunc(won, dead.Overlaps) {
		cl.fills.setDead(f, k.block(), dead.Minus(won))
	}
}

// offerFills reports whether a readable offer has results for some of a block's dead time.
func (sg *segments) offerFills(f *fill, b *block) bool {
	fills := func(p model.Part) bool {
		return p.Fill == f.Number && p.Grade != parcel.ProvisionalDead && slices.ContainsFunc(p.IDs, b.Dead.Overlaps)
	}
	for s := range sg.offers {
		if slices.ContainsFunc(s.copies, replica.usable) && slices.ContainsFunc(s.offer.parts, fills) {
			return true
		}
	}
	return false
}

// hasDeadTime reports whether some block of a fill has dead time, or has closed as damaged.
func (f *fill) hasDeadTime() bool {
	for _, b := range f.blocks {
		if len(b.Dead.Set) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(f.runs, func(r *run) bool { return r.damaged > 0 })
}

// unanswered is the IDs of a block that no segment has won, and that are not dead time either.
func (f *fill) unanswered(b *block) ids.Set { return f.claimed.Missing(b.Range()).Minus(b.Dead.Set) }

// holes is the IDs that a block closed without, although nobody had reported them as dead time.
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

// upgradeDeadTime moves the dead time that a fill's record of format 4 or earlier lists into the blocks' records.
// Those formats also let a segment win IDs with dead time. Such IDs stay dead time.
func (cl *claims) upgradeDeadTime(f *fill) {
	if f.FormerOpenDead.IsZero() && f.FormerYielding.IsZero() {
		return
	}
	f.DeadAhead.Set = f.FormerOpenDead.Minus(f.claimed)
	cl.add(f, union(f.FormerOpenDead.Set, f.FormerYielding.Set))
	for _, number := range slices.Sorted(maps.Keys(f.blocks)) {
		if b := f.blocks[number]; !b.closed() && (len(b.Dead.Set) > 0 || f.DeadAhead.Overlaps(b.Range())) {
			b.Dead.Set = nil // in a reopened block, it also had the IDs that results have won since
			cl.fills.takeDeadAhead(f, b)
			cl.fills.saveBlock(f, b)
		}
	}
	f.FormerOpenDead, f.FormerYielding = packedSet{}, packedSet{}
	cl.fills.save(f)
}
