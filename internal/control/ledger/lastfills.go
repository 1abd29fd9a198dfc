package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// RunStarts says where each run of a fill begins, and how far that is final. The list is empty if there is no such fill.
func (qu *queries) RunStarts(number ids.Fill) (starts model.RunStarts, final model.FinalRuns) {
	f := qu.fills.Get(number)
	if f == nil || f.LastRun().Number > timeline.LastNumber(qu.fills.Announced()) { // the next leader may lack that run
		return nil, final
	}
	for _, r := range f.Runs {
		starts = append(starts, model.RunStart{Run: r.Number, Block: r.First, ID: r.Span().First})
	}
	starts[0].ID, final.BelowID = 0, f.Span().End
	if !f.Ended { // `run next` and a stop take effect at blocks that the beam has yet to reach
		final.BelowBlock = cmp.Or(f.TailFrom, math.MaxUint64)
	}
	return starts, final
}

// MayLackRuns reports whether a later ledger is known to exist, or the stores are about to say whether one does.
func (qu *queries) MayLackRuns(now time.Time) bool {
	return qu.answers.Stale() != "" || !qu.commits.Current() && !qu.commits.Stalled(now)
}

// RunsOfLastFills describes the runs of the newest fills, fill by fill and oldest first. It leaves out late runs that began
// after the stop. Any other late run stands with its own fill, although its number may be above those of later fills.
func (qu *queries) RunsOfLastFills(fills int) (list []model.RunInfo) {
	var oldest *timeline.Fill
	var runs []*timeline.Run
	for _, r := range slices.Backward(qu.fills.Announced()) {
		if !r.Unasked() && r.OwnFill != oldest {
			if fills--; fills < 0 {
				break
			}
			oldest = r.OwnFill
		}
		if !r.Unasked() || r.BeforeStop() {
			runs = append(runs, r)
		}
	}
	for _, r := range slices.Backward(runs) {
		if oldest != nil && r.OwnFill.Number >= oldest.Number {
			list = append(list, qu.info(r))
		}
	}
	slices.SortStableFunc(list, func(a, b model.RunInfo) int { return cmp.Compare(a.Fill, b.Fill) })
	return list
}
