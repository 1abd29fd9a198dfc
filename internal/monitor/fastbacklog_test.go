package monitor

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

var soundMass = &model.ReferenceHistogram{Run: 9, Events: 5000, Cells: []uint64{0, 5000, 0, 0}}

// hotGrowth is one node's report of some blocks, in stretches of so many. Each hot block has further entries.
func hotGrowth(run ids.Run, blocks ids.Range, stretch uint64, hot ids.Range, further uint64) changes.Growth {
	g := massGrowth(run, blocks.First, blocks.End, 1)
	g.Reference = soundMass
	for first := blocks.First; first < blocks.End; first += stretch {
		piece := changes.Piece{Blocks: ids.Range{First: first, End: min(first+stretch, blocks.End)}, Sum: new(histogram.NewSum(4))}
		events, added := 100*piece.Blocks.Len(), further*ids.Of(hot).Within(piece.Blocks).Len()
		_ = piece.Sum.Add(must(histogram.Entries(histogram.Append(nil, 0, events, events, []uint64{0, events, added, 0})))[0])
		g.Cells[2], g.Pieces = g.Cells[2]+added, append(g.Pieces, piece)
	}
	return g
}

// raisedBy has each growth arrive in a check of its own. Run 1 is the one that takes beam.
func raisedBy(t *testing.T, growth ...changes.Growth) bool {
	r, none := newRig(t), hotGrowth(growth[0].Run, ids.Range{}, 1, ids.Range{}, 0)
	sum := none.Histogram
	for _, g := range append([]changes.Growth{none}, growth...) {
		if g.Run == 1 {
			sum.Cells, sum.Events = slices.Clone(sum.Cells), sum.Events+g.Events
			sum.Cells[1], sum.Cells[2] = sum.Cells[1]+g.Cells[1], sum.Cells[2]+g.Cells[2]
		}
		r.CheckBacklog([]changes.Growth{g}, r.now)
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{sum}, nil }, r.now)
		r.pass(1, nil)
	}
	return len(r.records(histogramChanged)) > 0
}

func TestFurtherEntriesThatLastAreShownInABacklogThatArrivesAtOnce(t *testing.T) {
	minute := ids.Range{End: 60}
	for _, run := range []ids.Run{1, 12} {
		if !raisedBy(t, hotGrowth(run, minute, 4, minute, 100)) {
			t.Errorf("run %d: a hot minute raises nothing", run)
		}
		if !raisedBy(t, hotGrowth(run, minute, 4, ids.Range{First: 30, End: 55}, 200)) {
			t.Errorf("run %d: 25 hot seconds raise nothing", run)
		}
		if !raisedBy(t, hotGrowth(run, ids.Range{End: 10}, 1, minute, 100), hotGrowth(run, ids.Range{First: 10, End: 20}, 1, minute, 100)) {
			t.Errorf("run %d: 20 hot seconds in two reports raise nothing", run)
		}
	}
}

func TestABurstRaisesNothingWhereverTheNodesDivideIt(t *testing.T) {
	minute := ids.Range{End: 60}
	for _, run := range []ids.Run{1, 12} {
		for first := range uint64(56) {
			burst := ids.Range{First: first, End: first + 5}
			fine, coarse, whole := hotGrowth(run, minute, 1, burst, 5000), hotGrowth(run, minute, 4, burst, 5000), hotGrowth(run, minute, 60, burst, 5000)
			both := fine
			both.Events, both.Cells, both.Pieces = 2*fine.Events, []uint64{0, 2 * fine.Cells[1], 2 * fine.Cells[2], 0}, slices.Concat(fine.Pieces, whole.Pieces)
			earlier, later := hotGrowth(run, ids.Range{End: first + 5}, 1, burst, 5000), hotGrowth(run, ids.Range{First: first, End: 70}, 2, burst, 5000)
			for name, growth := range map[string][]changes.Growth{"by block": {fine}, "by four": {coarse}, "two nodes at once": {both}, "two nodes in turn": {earlier, later}} {
				if raisedBy(t, growth...) {
					t.Fatalf("run %d, %s: a burst in blocks %v raises the alarm", run, name, burst)
				}
			}
		}
	}
}
