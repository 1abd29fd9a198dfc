package catalog

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func (sg *Segments) listKept(s *tracker.Segment) {
	for _, k := range s.Blocks {
		sg.KeptResults[k] = append(sg.KeptResults[k], s)
	}
}

func (sg *Segments) unlistKept(s *tracker.Segment) {
	for _, k := range s.Blocks {
		sg.KeptResults[k] = slices.DeleteFunc(sg.KeptResults[k], func(other *tracker.Segment) bool { return other == s })
		if len(sg.KeptResults[k]) == 0 {
			delete(sg.KeptResults, k)
		}
	}
}

// KeptIn returns the kept results of a block that can be read, and the IDs that they have. The Lost of each source hides
// the block's other IDs.
func (sg *Segments) KeptIn(k persist.BlockKey, span ids.Range) (sources []model.Source, all ids.Set) {
	for _, s := range sg.KeptResults[k] {
		if own := s.Readable(slices.Index(s.Blocks, k)); len(own) > 0 {
			source := s.Source()
			source.Lost = map[ids.Fill]ids.Set{k.Fill(): own.Missing(span)}
			sources = append(sources, source)
			all.AddSet(own)
		}
	}
	return sources, all
}
