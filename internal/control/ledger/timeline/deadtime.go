package timeline

// Dead time is no decision, so no segment ever wins an ID with it. A verdict of dead time only notes the ID in its
// block's record, which lets the block close as damaged. Any result on two racks still wins that ID, whenever it turns
// up and wherever it comes from. If the block has closed by then, it opens again under its next *revision*.
//
// Freeing a block *seals* it, because its events have left the site and its archive cannot be made again. A result that
// comes later still is kept beside the block (custody/keptresults.go).

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
)

// deadTime is what a fill's record says of dead time. Each block whose range is known has its own, in block.Dead.
type deadTime struct {
	// DeadAhead is the dead time in blocks whose range is not known yet.
	DeadAhead persist.PackedSet `json:"dead_ahead,omitzero"`

	// Records of format 4 and earlier have these two fields instead, which UpgradeDeadTime empties. They are the dead
	// time that could yield in open blocks, and that in any block which followed a restart of two racks.
	FormerOpenDead persist.PackedSet `json:"provisional_dead,omitzero"`
	FormerYielding persist.PackedSet `json:"yielding,omitzero"`
}

// DeadIn returns a set that has all the dead time of a block. For a filed block the set also has destroyed IDs, so the
// block must be unfiled before any of them is won.
func (f *Fill) DeadIn(number uint64) ids.Set {
	if b := f.Blocks[number]; b != nil {
		return b.Dead.Set
	}
	if v := f.VolumeOf(number); v != nil {
		return v.Gone.Set
	}
	return f.DeadAhead.Set
}

// deadAmong returns those of some IDs that are dead time in any block that is not filed.
func (f *Fill) deadAmong(set ids.Set) ids.Set {
	dead := set.Intersect(f.DeadAhead.Set)
	for _, b := range f.Blocks {
		if b.Dead.Overlaps(set.Span()) {
			dead.AddSet(set.Intersect(b.Dead.Set))
		}
	}
	return dead
}

// SetDead replaces the set that DeadIn returns for a block that is not filed.
func (fs *Fills) SetDead(f *Fill, number uint64, dead ids.Set) {
	if b := f.Blocks[number]; b != nil {
		b.Dead.Set = dead
		fs.SaveBlock(f, b)
		return
	}
	f.DeadAhead.Set = dead
	fs.Save(f)
}

// TakeDeadAhead moves the dead time of a block whose range has just become known into the block's record.
func (fs *Fills) TakeDeadAhead(f *Fill, b *BlockRecord) {
	if f.DeadAhead.Overlaps(b.Range()) {
		b.Dead.Set = f.DeadAhead.Within(b.Range())
		f.DeadAhead.Remove(b.Range())
		fs.Save(f)
	}
}

// hasDeadTime reports whether some block of a fill has dead time, or has closed as damaged.
func (f *Fill) hasDeadTime() bool {
	for _, b := range f.Blocks {
		if len(b.Dead.Set) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(f.Runs, func(r *Run) bool { return r.Damaged > 0 })
}

// Unanswered is the IDs of a block that no segment has won, and that are not dead time either.
func (f *Fill) Unanswered(b *BlockRecord) ids.Set {
	return f.Claimed.Missing(b.Range()).Minus(b.Dead.Set)
}

// Holes is the IDs that a block closed without, although nobody had reported them as dead time.
func (b *BlockRecord) Holes() ids.Set { return b.Gone.Minus(b.Dead.Set) }

// Destroyed is the IDs of a closed block that had a verdict, of which no copy is left.
// Those past the readouts' end that no segment has claimed never had one, and are dead time.
func (f *Fill) Destroyed(b *BlockRecord) ids.Set {
	gone := b.Holes()
	if len(gone) > 0 && f.Released != nil && *f.Released < b.End {
		return gone.Minus(f.Claimed.Missing(ids.Range{First: *f.Released, End: b.End}))
	}
	return gone
}
