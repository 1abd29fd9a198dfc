package timeline

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// LateQuiet is how long a late run stays open after the last sign of more IDs. Those that come later still get a run of their own.
const LateQuiet = 5 * time.Second

// FurtherRun describes the late run that would be opened for IDs past the end of a finished fill.
func (f *Fill) FurtherRun() RunRecord {
	marked, schedule := uint64(0), f.FullSchedule()
	if f.Count() > 0 {
		marked = f.Marked(f.Count() - 1) // its block 0 is the rest of the fill's last block
	}
	if f.EndsAtBoundary {
		marked++
	}
	return RunRecord{
		Fill: f.Number, First: f.Count(), Marked: marked, Menu: schedule.Menus[schedule.MenuAt(marked)].Menu, Late: true,
		Origin: Origin{StartedBy: "ledger"},
	}
}

// AwaitsLateIDs reports whether more IDs may still come past the fill's end, so that it must not finish yet. Results
// for those IDs arrive in any order, so the gaps between them stay open while a readout may still fill them.
func (f *Fill) AwaitsLateIDs(now time.Time) bool {
	held := now.Sub(f.HeldAt) < LateQuiet && f.Released != nil && f.Claimed.Span().End > *f.Released
	return f.Settling && (held || f.LastRun().Late && now.Sub(f.LateHeard) < LateQuiet)
}

// HasGapPastEnd reports whether the fill's blocks or results reach past Released, and some IDs there have no
// result. Only a readout that still holds the fill can supply those.
func (f *Fill) HasGapPastEnd() bool {
	if !f.Settling || f.Released == nil {
		return false
	}
	past := ids.Range{First: max(*f.Released, ids.Of(f.Span(), f.Claimed.Span()).Span().First), End: max(f.Span().End, f.Claimed.Span().End)}
	if f.Last != nil {
		past.First, past.End = min(past.First, max(*f.Released, f.Last.First)), max(past.End, f.Last.End)
	}
	return past.First < past.End && !f.Claimed.Covers(past)
}

// UnbuiltBlocks lists the blocks whose events were in the readouts' spills as the fill ended, and do not all have results yet.
func (f *Fill) UnbuiltBlocks() (unbuilt []model.BlockIDs) {
	if !f.Settling || f.Released == nil || f.LastRun().Late {
		return nil
	}
	add := func(cut *model.BlockCut) {
		if rest := (ids.Range{First: max(cut.First, *f.Released), End: cut.End}); rest.First < rest.End && !f.Claimed.Covers(rest) {
			unbuilt = append(unbuilt, model.BlockIDs{Block: cut.Block, First: cut.First, End: cut.End})
		}
	}
	for number := f.FirstOpen; number < f.Count(); number++ {
		if b := f.BlockAt(number); b != nil {
			add(&b.BlockCut)
		}
	}
	if f.Last != nil {
		add(f.Last)
	}
	return unbuilt
}

// lateRuns lists the fill's late runs. If the fill is finished, the list ends with the run that would be opened next.
func (f *Fill) lateRuns() (late []RunRecord) {
	first := len(f.Runs)
	for f.Runs[first-1].Late {
		first--
	}
	for _, r := range f.Runs[first:] {
		late = append(late, r.RunRecord)
	}
	if f.Final() {
		late = append(late, f.FurtherRun())
	}
	return late
}

// Locate replaces the block numbers that parts have in their sheets with the ledger's. Once an ID has been claimed, its
// block never changes.
func (fs *Fills) Locate(parts []model.Part) []model.Part {
	located := make([]model.Part, 0, len(parts))
	for _, p := range parts {
		if f := fs.Get(p.Fill); f != nil {
			located = f.appendLocated(located, p)
		} else {
			located = append(located, p)
		}
	}
	return located
}

func (f *Fill) appendLocated(located []model.Part, p model.Part) []model.Part {
	place := func(span ids.Range, block uint64) {
		if own := p.IDs.Within(span); len(own) > 0 {
			located, p.IDs = append(located, model.Part{Fill: p.Fill, Block: block, IDs: own, Grade: p.Grade, Missing: p.Missing, Masked: p.Masked}), p.IDs.Minus(own)
		}
	}
	for _, g := range f.Gaps {
		place(g.IDs, g.Block)
	}
	lastBlock := uint64(math.MaxUint64) // the last block of the run that the loop looks at next
	for _, r := range slices.Backward(f.lateRuns()) {
		span := ids.Range{First: f.firstID(r.First), End: math.MaxUint64}
		if r.First == 0 {
			span.First = 0 // the fill had no block, so all of its IDs are late
		}
		place(span, min(r.First+min(max(p.Block, r.Marked)-r.Marked, MaxEmptyBlocks-1), lastBlock))
		lastBlock = max(r.First, 1) - 1
	}
	if p.Block = min(p.Block, lastBlock); len(p.IDs) > 0 {
		located = append(located, p)
	}
	return located
}

// MaxEmptyBlocks bounds the empty blocks that are added to a fill to reach a result with a damaged, very high block
// number.
const MaxEmptyBlocks = 1 << 16
