package feed

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// The limits of version 1.
const (
	// maxPendingBytes bounds the fragment messages that no mark has covered yet.
	maxPendingBytes = 256 << 20
	// maxMarkEvents bounds the events that one mark covers, lost ones aside.
	maxMarkEvents = 1 << 22
)

// sorter turns the fragments of version 1, which come in any order, into packets. It does no I/O.
type sorter struct {
	// gap is true from a break until the first new fragment that a mark covers.
	// The events before it may have been sent to nobody, so they are lost, not empty.
	gap bool
	// maskedAt returns the boards that are masked for an event.
	maskedAt func(id uint64) parcel.Set

	pending []piece
	bytes   []byte // of pending
	spare   []byte
	ends    []uint32
}

// piece is the fragments of one message. They are bytes[from:to], apart from any that were too many to keep.
type piece struct {
	id       uint64
	from, to uint32
	unkept   int
}

// packer takes what a mark covers.
type packer interface {
	// pack is given each packet without its data, and a function that writes the data.
	pack(p board.Packet, write func(data []byte) error) error
	// Oversize is told of each event that is left empty for its size.
	Oversize(id uint64, bytes int)
}

// fragment keeps a copy of data until a mark covers its event. bytes is the full size of the message's fragments, of
// which data may be only the start.
func (s *sorter) fragment(id uint64, data []byte, bytes int) error {
	if len(s.bytes)+len(data)+(len(s.pending)+1)*(board.HeaderBytes+8) > maxPendingBytes {
		return board.Refuse(board.CodeLimit, "more than %d bytes of fragment messages that no mark covers: send marks more often", maxPendingBytes)
	}
	s.pending = append(s.pending, piece{id, uint32(len(s.bytes)), uint32(len(s.bytes) + len(data)), bytes - len(data)})
	s.bytes = append(s.bytes, data...)
	return nil
}

// cover packs the events between two marks. If it refuses them, it has packed none.
func (s *sorter) cover(from eventindex.Head, m merge.Mark, to packer) error {
	slices.SortFunc(s.pending, func(a, b piece) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.from, b.from)) })
	count, _ := slices.BinarySearchFunc(s.pending, m.ID, func(p piece, id uint64) int { return cmp.Compare(p.id, id) })
	covered, early := s.pending[:count], s.pending[count:]

	r := ids.Range{First: from.NextID, End: m.ID}
	if s.gap {
		if r.First = r.End; count > 0 {
			r.First = covered[0].id
		}
	}
	if r.Len() > maxMarkEvents {
		return board.Refuse(board.CodeLimit, "one mark covers the %d events %v: the limit is %d", r.Len(), r, maxMarkEvents)
	}
	if m.End && len(early) > 0 {
		return board.Refuse(board.CodeOrder, "the run cannot end before ID %d: event %d has a fragment", m.ID, early[0].id)
	}
	covered = s.withoutOversize(covered, to)
	for beamNs := from.BeamNs; !r.Empty(); {
		head, pieces := s.cut(r, covered, beamNs, m.BeamNs)
		err := to.pack(board.Packet{PacketHead: head, Offsets: append([]uint32{0}, s.ends...)}, func(data []byte) error {
			for _, p := range pieces {
				data = data[copy(data, s.bytes[p.from:p.to]):]
			}
			return nil
		})
		if err != nil {
			return err
		}
		r.First, covered, beamNs = head.End, covered[len(pieces):], head.LastNs
	}
	if count > 0 {
		s.gap = false
		s.keep(early)
	}
	return nil
}

// withoutOversize takes out the pieces of events that are too large even without the masked boards, in place.
func (s *sorter) withoutOversize(pieces []piece, to packer) []piece {
	kept := pieces[:0]
	for len(pieces) > 0 {
		var n, bytes int
		for ; n < len(pieces) && pieces[n].id == pieces[0].id; n++ {
			bytes += int(pieces[n].to-pieces[n].from) + pieces[n].unkept
		}
		for i := 0; i < n && bytes > event.MaxEventBytes; i++ {
			p := &pieces[i]
			left, fits := siftInPlace(s.bytes[p.from:p.to], s.maskedAt(p.id))
			if !fits {
				break
			}
			bytes -= int(p.to-p.from) - left
			p.to = p.from + uint32(left)
		}
		if bytes > event.MaxEventBytes {
			to.Oversize(pieces[0].id, bytes)
		} else {
			kept = append(kept, pieces[:n]...)
		}
		pieces = pieces[n:]
	}
	return kept
}

// cut chooses the next packet's events, from the start of r, and fills in s.ends.
func (s *sorter) cut(r ids.Range, pieces []piece, beamNs, markNs int64) (board.PacketHead, []piece) {
	head := board.PacketHead{Range: ids.Range{First: r.First, End: r.First}}
	var used int
	var size uint32
	for s.ends = s.ends[:0]; head.End < r.End && len(s.ends) < eventindex.MaxBatchEvents; head.End++ {
		next, more := used, size
		for ; next < len(pieces) && pieces[next].id == head.End; next++ {
			more += pieces[next].to - pieces[next].from
		}
		if more > eventindex.BatchBytes && len(s.ends) > 0 {
			break
		}
		// The beam time in the last fragment's tail has not been verified. It only sets the event's age, and a time
		// that cannot be true is replaced by an earlier one.
		if next > used && pieces[next-1].to-pieces[next-1].from >= event.MinFragmentBytes {
			if stated := int64(le.Uint64(s.bytes[pieces[next-1].to-16:])); stated >= beamNs && stated < markNs {
				beamNs = stated
			}
		}
		if len(s.ends) == 0 {
			head.FirstNs = beamNs
		}
		used, size, head.LastNs, s.ends = next, more, beamNs, append(s.ends, more)
	}
	return head, pieces[:used]
}

// keep drops all pending pieces but the given ones.
func (s *sorter) keep(pieces []piece) {
	kept := s.spare[:0]
	s.pending = s.pending[:0]
	for _, p := range pieces {
		from := uint32(len(kept))
		kept = append(kept, s.bytes[p.from:p.to]...)
		s.pending = append(s.pending, piece{p.id, from, uint32(len(kept)), p.unkept})
	}
	s.bytes, s.spare = kept, s.bytes
}
