package ledger

// IDs can turn up after their fill has finished: a readout that was cut off took them past the stop,
// or one with an old disk took the fill up again. A finished run never grows, so the ledger opens
// a further run of that fill for them, a late run, which ends once no more of them come.
//
// The first such IDs may be marked as part of the fill's last block, which is closed. So a late run
// has blocks of its own, after all others, and the sheets' block numbers are shifted to reach them.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// lateQuiet is how long a late run stays open after the last sign of more IDs. Those that come later still get a run of their own.
const lateQuiet = 5 * time.Second

// furtherRun describes the late run that would be opened for IDs past the end of a finished fill.
func (f *fill) furtherRun() runRecord {
	marked, schedule := uint64(0), f.schedule()
	if f.count() > 0 {
		marked = f.marked(f.count() - 1) // its block 0 is the rest of the fill's last block
	}
	if f.EndsAtBoundary {
		marked++
	}
	return runRecord{
		Fill: f.Number, First: f.count(), Marked: marked, Menu: schedule.Menus[schedule.MenuAt(marked)].Menu, Late: true,
		origin: origin{StartedBy: "ledger"},
	}
}

// awaitsLateIDs reports whether more IDs may still come past the fill's end, so that it must not finish yet. Results
// for those IDs arrive in any order, so the gaps between them stay open while a readout may still fill them.
func (f *fill) awaitsLateIDs(now time.Time) bool {
	held := now.Sub(f.heldAt) < lateQuiet && f.Released != nil && f.claimed.Span().End > *f.Released
	return f.Settling && (held || f.lastRun().Late && now.Sub(f.lateHeard) < lateQuiet)
}

// hasGapPastEnd reports whether the fill's blocks or results reach past the readouts' end, and some IDs there have no
// result. Only a readout that went past the end can supply those.
func (f *fill) hasGapPastEnd() bool {
	if !f.Settling || f.Released == nil {
		return false
	}
	past := ids.Range{First: max(*f.Released, ids.Of(f.span(), f.claimed.Span()).Span().First), End: max(f.span().End, f.claimed.Span().End)}
	return past.First < past.End && !f.claimed.Covers(past)
}

// mayBeHeld reports whether a readout that has a say has yet to tell that it has done with an ended fill.
func (od *orders) mayBeHeld(f *fill) bool { return od.mayHold(od.members.suppliers(od.head.Masked), f) }

// doneWith reports whether every readout has told that, so that none can release any more of the fill.
func (od *orders) doneWith(f *fill) bool {
	return !od.mayHold(slices.Concat(od.members.indexes(site.Readout, true), od.members.indexes(site.Readout, false)), f)
}

func (od *orders) mayHold(readouts []int, f *fill) bool {
	return slices.ContainsFunc(readouts, func(i int) bool {
		return od.beats.fillsEnded[i] < f.Number || slices.Contains(od.beats.leftovers[i], f.Number) && od.beats.awaited[i] != f.Number
	})
}

// lateRuns lists the fill's late runs. If the fill is finished, the list ends with the run that would be opened next.
func (f *fill) lateRuns() (late []runRecord) {
	first := len(f.runs)
	for f.runs[first-1].Late {
		first--
	}
	for _, r := range f.runs[first:] {
		late = append(late, r.runRecord)
	}
	if f.final() {
		late = append(late, f.furtherRun())
	}
	return late
}

// locate replaces the block numbers that parts have in their sheets with the ledger's. Once an ID has been claimed, its
// block never changes.
func (fs *fills) locate(parts []model.Part) []model.Part {
	located := make([]model.Part, 0, len(parts))
	for _, p := range parts {
		if f := fs.get(p.Fill); f != nil {
			located = f.appendLocated(located, p)
		} else {
			located = append(located, p)
		}
	}
	return located
}

func (f *fill) appendLocated(located []model.Part, p model.Part) []model.Part {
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
		place(span, min(r.First+min(max(p.Block, r.Marked)-r.Marked, maxEmptyBlocks-1), lastBlock))
		lastBlock = max(r.First, 1) - 1
	}
	if p.Block = min(p.Block, lastBlock); len(p.IDs) > 0 {
		located = append(located, p)
	}
	return located
}

// takeLate notes that a segment has won IDs past the known blocks. If the fill is finished, that opens a late run.
func (bl *blocks) takeLate(f *fill) {
	if f.lateHeard = bl.now; !f.final() {
		return
	}
	r := bl.tasks.gates.beginUnasked(f.furtherRun())
	f.EndsAtBoundary = false
	f.reopenEnd()
	bl.fills.save(f)
	bl.history.record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, which turned up after the fill of run %d had finished", r.Number, f.span().End, f.Number))
}

// lateNews is how long a late run is announced after it has drained. The history keeps its opening for good.
const lateNews = 10 * time.Minute

// LateRun returns the newest late run that is open or has drained within lateNews, or nil.
func (qu *queries) LateRun(now time.Time) *model.RunInfo {
	for _, r := range slices.Backward(qu.fills.announced()) {
		if r.unasked() && (!r.drained() || now.Sub(r.LastClosed) < lateNews) {
			return new(qu.info(r))
		}
	}
	return nil
}
