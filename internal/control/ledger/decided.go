package ledger

// This file passes the settings of each closing block to the records of masks (decidedmasks.go) and menus (decidedmenus.go).

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// decidedShare is the IDs of a block that were decided under one setting.
type decidedShare struct {
	parcel.Setting
	ids ids.Set
}

// decidedShares lists the settings of an archive's decisions. gone is the block's IDs that have no verdict.
func decidedShares(archive nodeapi.Commit, gone ids.Set) (shares []decidedShare) {
	for i, share := range archive.Shares[:min(len(archive.Shares), len(archive.Parts))] {
		if share.Counts.DeadTime < share.Counts.Events() { // IDs of which nothing survives have no setting of their own
			shares = append(shares, decidedShare{share.Setting, archive.Parts[i].IDs.Minus(gone)})
		}
	}
	return shares
}

// withDeadTime adds to a block's shares the dead time that lies among the events of one mask. It would otherwise count as
// built under the ordered mask, and so pass for the beginning of an unmask that came late.
func withDeadTime(b *block, shares []decidedShare) []decidedShare {
	whole, known := b.Range(), b.holes().Clone()
	for _, share := range shares {
		known.AddSet(share.ids)
	}
	maskOf := func(id uint64) parcel.Set {
		if at := slices.IndexFunc(shares, func(s decidedShare) bool { return s.ids.Has(id) }); at >= 0 {
			return shares[at].Masked
		}
		return ""
	}
	for _, dead := range known.Missing(whole) {
		before, after := maskOf(dead.First-1), maskOf(dead.End)
		if mask := before.Union(after); !mask.Empty() && (before == after || dead.First == whole.First || dead.End == whole.End) {
			shares = append(shares, decidedShare{parcel.Setting{Masked: mask}, ids.Of(dead)})
		}
	}
	return shares
}

// noteDecided records the settings of a block that is about to close.
func (bl *blocks) noteDecided(f *fill, b *block, shares []decidedShare) {
	destroyed, changed := f.takeClaimedMasks(b)
	masked := slices.Concat(shares, destroyed)
	if len(shares) > 0 {
		masked = withDeadTime(b, masked)
		if f.DeadBlocks.Overlaps(b.Range()) { // a result has returned
			f.DeadBlocks, changed = packedSet{f.DeadBlocks.Minus(ids.Of(b.Range()))}, true
		}
	} else if len(f.Schedule.Masks) > 0 && !b.Range().Empty() {
		f.DeadBlocks.AddSet(b.holes().Missing(b.Range()))
		changed = true
	}
	changed = f.noteMasks(b.Range(), masked) || changed
	for _, share := range shares {
		changed = f.noteMenu(b.Block, share.Menu) || changed
	}
	if changed {
		bl.fills.save(f)
	}
	r := f.runOfBlock(b.Block)
	listed := func(s decidedShare) bool { return s.Menu == r.Menu || slices.Contains(r.ownMoves().targets(), s.Menu) }
	if r.First == b.Block && len(shares) > 0 && !slices.ContainsFunc(shares, listed) { // the run's menu was only a dispatcher's forecast
		r.Menu = shares[0].Menu
		bl.fills.saveRun(r)
	}
}

// tellChanges brings the history up to date with the fill's closed blocks.
func (bl *blocks) tellChanges(f *fill) {
	bl.tellMasks(f)
	bl.tellMenus(f)
}

// closedBelow is the ID below which all of the fill's blocks are closed.
func (f *fill) closedBelow() uint64 {
	if f.firstOpen == 0 {
		return 0
	}
	return f.firstID(f.firstOpen)
}
