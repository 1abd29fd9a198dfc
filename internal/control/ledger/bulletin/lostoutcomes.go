package bulletin

import (
	"fmt"
	"math"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	LostOutcomesAction = "outcomes may be lost"
	LostFreeingAction  = "lost freeing found"
)

// RecordAbout records a fact about those of some blocks that do not have it yet.
func (hi *History) RecordAbout(f *timeline.Fill, blocks ids.Set, action, what string) {
	for _, r := range blocks.Minus(f.BlocksWith(action)) {
		which := fmt.Sprintf("from its block %d up to block %d", r.First, r.End)
		if r.End == math.MaxUint64 {
			which = fmt.Sprintf("from its block %d on", r.First)
		}
		hi.RecordFact("ledger", action, timeline.Subject{Run: f.Number.FirstRun(), Blocks: r}, fmt.Sprintf("in the fill of run %d, %s, %s", f.Number, what, which))
		f.LostOutcomes = append(f.LostOutcomes, hi.Facts[len(hi.Facts)-1])
	}
}

// RecordLostOutcomes records that lost commits may have decided events of some blocks.
func (hi *History) RecordLostOutcomes(f *timeline.Fill, blocks ids.Set) {
	hi.RecordAbout(f, blocks, LostOutcomesAction, "a recovery has gone on without records that may have had decisions")
}

// KnownOf returns the history's most telling sentence about some blocks of a fill, or nothing if no recovery concerns them.
func (hi *History) KnownOf(f *timeline.Fill, blocks ids.Range) (known string) {
	for _, fact := range f.LostOutcomes {
		if !fact.Blocks.Clip(blocks).Empty() && (known == "" || fact.Action == LostFreeingAction) {
			known = hi.Entries[fact.Seq-1].Detail
		}
	}
	return known
}

// LostInBlock returns the IDs of a closed block whose outcome is lost in recovery. A lost history deleted the archive of
// a block that it freed, so such an archive is not called destroyed either.
func (hi *History) LostInBlock(f *timeline.Fill, b *timeline.BlockRecord, archive *tracker.Segment) model.LostOutcomes {
	lost := b.Gone.Set
	if archive != nil && archive.Gone && b.Freed == nil && f.BlocksWith(LostFreeingAction).Has(b.Block) {
		lost = ids.Of(b.Range())
	}
	if known := hi.KnownOf(f, ids.One(b.Block)); known != "" && len(lost) > 0 {
		return model.LostOutcomes{IDs: lost, Known: known}
	}
	return model.LostOutcomes{}
}
