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
	spec histogram.Spec
	// sums is by the blocks that the reports have named.
	sums map[ids.Range]*histogram.Sum
}

func (b *Book) noteGrowth(p reportedPart, spec *histogram.Spec, e histogram.Entry) {
	key := growthKey{p.Run, p.Menu, e.ID}
	if b.growth[key] == nil {
		b.growth[key] = &growth{*spec, map[ids.Range]*histogram.Sum{}}
	}
	g := b.growth[key]
	if g.sums[p.Blocks] == nil {
		g.sums[p.Blocks] = new(histogram.NewSum(spec.Cells()))
	}
	_ = g.sums[p.Blocks].Add(e) // merge reports the error
}

func (g *growth) total(key growthKey, reference *model.ReferenceHistogram) changes.Growth {
	total := changes.Growth{Run: key.run, Menu: key.menu}
	total.Spec, total.Cells, total.Reference = g.spec, make([]uint64, g.spec.Cells()), reference
	for blocks, sum := range g.sums {
		sum.AddTo(total.Cells)
		total.Blocks.AddSet(ids.Of(blocks))
		total.Events, total.Pieces = total.Events+sum.Events(), append(total.Pieces, changes.Piece{Blocks: blocks, Sum: sum})
	}
	return total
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
			if cells += g.spec.Cells(); cells > batchCells {
				if !yield(batch) {
					return
				}
				batch, cells = nil, g.spec.Cells()
			}
			b.mu.Lock()
			reference, err := b.reference(g.spec.Reference, key.id)
			b.mu.Unlock()
			if err == nil { // an error ends the term
				batch = append(batch, g.total(key, reference))
			}
		}
		yield(batch)
	}
}
