package custody

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
)

// NoteDead records that some IDs of an open block, which had no verdict so far, are dead time.
func (cl *Claims) NoteDead(k persist.BlockKey, dead ids.Set) {
	f := cl.fills.Get(k.Fill())
	cl.Add(f, dead)
	cl.blocks.makeWay(k, dead)
	cl.fills.SetDead(f, k.Block(), persist.Union(f.DeadIn(k.Block()).Clone(), dead))
	cl.commits.NoteDecision(k.Fill(), k.Block())
}

// fillDead records that a result has won some IDs of a block, so that they are no longer dead time.
func (cl *Claims) fillDead(k persist.BlockKey, won ids.Set) {
	f := cl.fills.Get(k.Fill())
	cl.fills.NoteGain(f, k.Block(), won)
	if dead := f.DeadIn(k.Block()); slices.ContainsFunc(won, dead.Overlaps) {
		cl.fills.SetDead(f, k.Block(), dead.Minus(won))
	}
}

// UpgradeDeadTime moves the dead time that a fill's record of format 4 or earlier lists into the blocks' records.
// Those formats also let a segment win IDs with dead time. Such IDs stay dead time.
func (cl *Claims) UpgradeDeadTime(f *timeline.Fill) {
	if f.FormerOpenDead.IsZero() && f.FormerYielding.IsZero() {
		return
	}
	f.DeadAhead.Set = f.FormerOpenDead.Minus(f.Claimed)
	cl.Add(f, persist.Union(f.FormerOpenDead.Set, f.FormerYielding.Set))
	for _, number := range slices.Sorted(maps.Keys(f.Blocks)) {
		if b := f.Blocks[number]; !b.IsClosed() && (len(b.Dead.Set) > 0 || f.DeadAhead.Overlaps(b.Range())) {
			b.Dead.Set = nil // in a reopened block, it also had the IDs that results have won since
			cl.fills.TakeDeadAhead(f, b)
			cl.fills.SaveBlock(f, b)
		}
	}
	f.FormerOpenDead, f.FormerYielding = persist.PackedSet{}, persist.PackedSet{}
	cl.fills.Save(f)
}
