package histograms

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

// batchCells bounds one batch of [Book.TakeGrowth].
const batchCells = 4 * histogram.MaxCells

type growthKey struct {
	run  ids.Run
	menu string
	id   histogram.ID
}

// growth is the counts with one key that the alarms have not yet taken.
type growth struct {
	merged
	blocks ids.Set
}

func (b *Book) noteGrowth(p reportedPart, spec *histogram.Spec, e histogram.Entry) {
	key := growthKey{p.Run, p.Menu, e.ID}
	if b.growth[key] == nil {
		b.growth[key] = &growth{merged: merged{*spec, histogram.NewSum(spec.Cells())}}
	}
	g := b.growth[key]
	g.blocks.AddSet(ids.Of(p.Blocks))
	_ = g.sum.Add(e) // merge reports the error
}

// TakeGrowth returns the counts that have arrived since the last call, for each histogram that a menu has given an alarm.
// It must be called every [changes.Period]. It leaves out what only the ledger knows of a run.
//
// A backlog can bring any number of runs, so the counts come in batches of bounded size, the oldest run first. There is
// always one batch, which may be empty.
func (b *Book) TakeGrowth() iter.Seq[[]changes.Growth] {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := b.growth
	b.growth = map[growthKey]*growth{}
	return func(yield func([]changes.Growth) bool) {
		var batch []changes.Growth
		cells := 0
		for _, key := range slices.SortedFunc(maps.Keys(taken), func(x, y growthKey) int { return cmp.Compare(x.run, y.run) }) {
			g := taken[key]
			if cells += g.sum.Size(); cells > batchCells {
				if !yield(batch) {
					return
				}
				batch, cells = nil, g.sum.Size()
			}
			b.mu.Lock()
			reference, err := b.reference(g.spec.Reference, key.id)
			b.mu.Unlock()
			if err == nil { // an error ends the term
				h := model.Histogram{Spec: g.spec, Events: g.sum.Events(), Cells: g.sum.Cells(nil), Reference: reference}
				batch = append(batch, changes.Growth{Histogram: h, Run: key.run, Menu: key.menu, Blocks: g.blocks})
			}
		}
		yield(batch)
	}
}
