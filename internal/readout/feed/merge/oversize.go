package merge

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// addBatch adds a batch to the step, given the indexes of the parts that come from masked lanes, in rising order. It
// leaves those parts, and the other parts' fragments of masked boards, out of each event that is too large with them.
func (s *step) addBatch(b *eventindex.Batch, masked []int, masks []model.MaskChange) {
	for id := b.First; len(masks) > 0 && id < b.End && b.Bytes() > event.MaxEventBytes; id++ {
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
		if large.Parts = sift(large.Parts, maskedAt(masks, id)); len(large.Parts) > 0 {
			s.batches = append(s.batches, large)
		}
		if id+1 == b.End {
			return
		}
		b = b.Cut(ids.Range{First: id + 1, End: b.End})
	}
	s.batches = append(s.batches, b)
}

// sift returns the parts of one event without the masked boards' fragments. If that cannot save the event, it returns them as they are.
func sift(parts []eventindex.Part, masked parcel.Set) (kept []eventindex.Part) {
	for _, p := range parts {
		start, fits := p.Offsets[0], false
		keep := func(from, to int) {
			kept = append(kept, eventindex.Part{Offsets: []uint32{start + uint32(from), start + uint32(to)}, Data: p.Data, Lease: p.Lease})
		}
		record := p.Data[start:p.Offsets[1]]
		if ring.Guard(func() { fits = board.Sift(len(record), masked.Has, func(at int) []byte { return record[at:] }, keep) }) != nil || !fits {
			return parts
		}
	}
	return kept
}

// HasMasks reports whether any board is or has been masked in the fill.
func (f *Fill) HasMasks() bool { return len(f.readout().MasksOf(f.Order.Number)) > 0 }

// MaskedAt returns the boards that the orders mask for an event. If the mask should begin later than they say, an event
// that is too large with those boards is incomplete instead of dead time.
func (f *Fill) MaskedAt(id uint64) parcel.Set {
	return maskedAt(f.readout().MasksOf(f.Order.Number), id)
}

func maskedAt(changes []model.MaskChange, id uint64) (masked parcel.Set) {
	for _, c := range changes {
		if c.Begins() <= id {
			masked = c.Boards
		}
	}
	return masked
}
