package merge

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// addBatch adds a batch to the step, given the indexes of the parts that come from masked lanes, in rising order. It
// leaves those parts out of each event that is too large with them.
func (s *step) addBatch(b *eventindex.Batch, masked []int) {
	for id := b.First; len(masked) > 0 && id < b.End && b.Bytes() > event.MaxEventBytes; id++ {
		if b.BytesBefore(id+1)-b.BytesBefore(id) <= event.MaxEventBytes {
			continue
		}
		if id > b.First {
			s.batches = append(s.batches, b.Cut(ids.Range{First: b.First, End: id}))
		}
		large := b.Cut(ids.One(id))
		for _, i := range slices.Backward(masked) {
			large.Parts = slices.Delete(large.Parts, i, i+1)
		}
		if len(large.Parts) > 0 {
			s.batches = append(s.batches, large)
		}
		if id+1 == b.End {
			return
		}
		b = b.Cut(ids.Range{First: id + 1, End: b.End})
	}
	s.batches = append(s.batches, b)
}
