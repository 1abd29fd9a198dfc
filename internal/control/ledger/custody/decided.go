package custody

// This file passes the settings of each closing block to the records of masks (timeline/decidedmasks.go) and menus (timeline/decidedmenus.go).

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// decidedShares lists the settings of an archive's decisions. gone is the block's IDs that have no verdict.
func decidedShares(archive nodeapi.Commit, gone ids.Set) (shares []timeline.DecidedShare) {
	for i, share := range archive.Shares[:min(len(archive.Shares), len(archive.Parts))] {
		if share.Counts.DeadTime < share.Counts.Events() { // IDs of which nothing survives have no setting of their own
			shares = append(shares, timeline.DecidedShare{Setting: share.Setting, IDs: archive.Parts[i].IDs.Minus(gone)})
		}
	}
	return shares
}

// withDeadTime adds to a block's shares the dead time that lies among the events of one mask. It would otherwise count as
// built under the ordered mask, and so pass for the beginning of an unmask that came late.
func withDeadTime(b *timeline.BlockRecord, shares []timeline.DecidedShare) []timeline.DecidedShare {
	whole, known := b.Range(), b.Holes().Clone()
	for _, share := range shares {
		known.AddSet(share.IDs)
	}
	maskOf := func(id uint64) parcel.Set {
		if at := slices.IndexFunc(shares, func(s timeline.DecidedShare) bool { return s.IDs.Has(id) }); at >= 0 {
			return shares[at].Masked
		}
		return ""
	}
	for _, dead := range known.Missing(whole) {
		before, after := maskOf(dead.First-1), maskOf(dead.End)
		if mask := before.Union(after); !mask.Empty() && (before == after || dead.First == whole.First || dead.End == whole.End) {
			shares = append(shares, timeline.DecidedShare{Setting: parcel.Setting{Masked: mask}, IDs: ids.Of(dead)})
		}
	}
	return shares
}

// NoteDecided records the settings of a block that is about to close.
func (bl *Blocks) NoteDecided(f *timeline.Fill, b *timeline.BlockRecord, shares []timeline.DecidedShare) {
	destroyed, changed := f.TakeClaimedMasks(b)
	masked := slices.Concat(shares, destroyed)
	if len(shares) > 0 {
		masked = withDeadTime(b, masked)
		if f.DeadBlocks.Overlaps(b.Range()) { // a result has returned
			f.DeadBlocks, changed = persist.PackedSet{Set: f.DeadBlocks.Minus(ids.Of(b.Range()))}, true
		}
	} else if len(f.Schedule.Masks) > 0 && !b.Range().Empty() {
		f.DeadBlocks.AddSet(b.Holes().Missing(b.Range()))
		changed = true
	}
	changed = f.NoteMasks(b.Range(), masked) || changed
	for _, share := range shares {
		changed = f.NoteMenu(b.Block, share.Menu) || changed
	}
	if changed {
		bl.fills.Save(f)
	}
	r := f.RunOfBlock(b.Block)
	listed := func(s timeline.DecidedShare) bool {
		return s.Menu == r.Menu || slices.Contains(r.OwnMoves().Targets(), s.Menu)
	}
	if r.First == b.Block && len(shares) > 0 && !slices.ContainsFunc(shares, listed) { // the run's menu was only a dispatcher's forecast
		r.Menu = shares[0].Menu
		bl.fills.SaveRun(r)
	}
}

// TellChanges brings the history up to date with the fill's closed blocks.
func (bl *Blocks) TellChanges(f *timeline.Fill) {
	bl.tellMasks(f)
	bl.tellMenus(f)
}

// tellMasks writes in the history where changes of mask began late, and which events they covered. A change is told
// once the blocks up to its beginning have closed, and again if a block that closes later corrects that.
func (bl *Blocks) tellMasks(f *timeline.Fill) {
	if len(f.Deviations) == 0 {
		return
	}
	begun := f.MasksBegun(f.Span())
	for i := 1; i < len(begun) && (begun[i].Begins() < f.ClosedBelow() || f.Drained()); i++ {
		if len(f.MasksTold) < i {
			f.MasksTold = append(f.MasksTold, timeline.MaskTold{BeganID: f.Schedule.Masks[i-1].BeganID})
		}
		if begun.Withdrawn(i) {
			continue
		}
		change, covered, told := begun[i], f.Covered(begun, i), &f.MasksTold[i-1]
		run := f.RunOfID(change.Begins()).Number
		outcome := fmt.Sprintf("and began at ID %d of run %d", change.Begins(), run)
		cover := fmt.Sprintf("which began at ID %d of run %d, also covered", change.Begins(), run)
		if change.Begins() >= f.Span().End {
			outcome, cover = fmt.Sprintf("but run %d ended before it could begin", run), fmt.Sprintf("which had not begun when run %d ended, covered", run)
		}
		if told.BeganID != change.BeganID {
			bl.History.Record("ledger", "mask late", fmt.Sprintf("the mask [%s] was due at ID %d, %s", change.Boards.Ranges(), change.FromID, outcome))
		}
		if told.Covered != covered.Len() && len(covered) > 0 {
			bl.History.Record("ledger", "mask covered", fmt.Sprintf("the mask [%s], %s %d waiting events, from ID %d to %d",
				change.Boards.Ranges(), cover, covered.Len(), covered.Span().First, covered.Span().End-1))
		}
		if now := (timeline.MaskTold{BeganID: change.BeganID, Covered: covered.Len()}); *told != now {
			*told = now
			bl.fills.Save(f)
		}
	}
}

// tellMenus writes in the history where each late menu began, once the blocks up to that one have closed.
func (bl *Blocks) tellMenus(f *timeline.Fill) {
	f.LateMenus = slices.DeleteFunc(f.LateMenus, func(l timeline.LateMenu) bool {
		if l.Began >= f.FirstOpen && !f.Drained() {
			return false
		}
		run, block := f.Place(l.Began)
		detail := fmt.Sprintf("menu %s began %d blocks late, at block %d of run %d", l.Menu, l.Began-l.Due, block, run)
		if l.Began >= f.Count() {
			detail = fmt.Sprintf("menu %s had not begun when its fill ended, %d blocks after it was due and before block %d of run %d", l.Menu, l.Began-l.Due, block, run)
		}
		bl.History.Record("ledger", "menu late", detail)
		bl.fills.Save(f)
		return true
	})
}
