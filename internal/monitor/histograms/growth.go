package histograms

import (
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

type growthKey struct {
	run  ids.Run
	menu string
	id   histogram.ID
}

func (b *Book) noteGrowth(p reportedPart, spec *histogram.Spec, e histogram.Entry) {
	key := growthKey{p.Run, p.Menu, e.ID}
	if b.growth[key] == nil {
		b.growth[key] = &changes.Growth{Histogram: model.Histogram{Spec: *spec, Cells: make([]uint64, spec.Cells())}, Run: p.Run, Menu: p.Menu}
	}
	g := b.growth[key]
	g.Events += e.Events
	g.Blocks.AddSet(ids.Of(p.Blocks))
	_ = e.AddTo(g.Cells) // merge reports the error
}

// TakeGrowth returns the counts that have arrived since the last call, for each histogram that a menu has given an alarm.
// It must be called every [changes.Period]. It leaves out what only the ledger knows of a run.
func (b *Book) TakeGrowth() (growth []changes.Growth) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, g := range b.growth {
		var err error
		if g.Reference, err = b.reference(g.Spec.Reference, key.id); err == nil { // an error ends the term
			growth = append(growth, *g)
		}
	}
	clear(b.growth)
	return growth
}
