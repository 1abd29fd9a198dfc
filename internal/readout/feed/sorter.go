package feed

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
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

	pending []piece
	bytes   []byte // of pending
	spare   []byte
	ends    []uint32
}

// piece is the fragments of one message: bytes[from:to].
type piece struct {
	id       uint64
	from, to uint32
}

// packer is given each packet, with a function that writes its data.
type packer func(head board.PacketHead, ends []uint32, write func(data []byte)) error

// fragment keeps a copy of data until a mark covers its event.
func (s *sorter) fragment(id uint64, data []byte) error {
	if len(s.bytes)+len(data)+(len(s.pending)+1)*(board.HeaderBytes+8) > maxPendingBytes {
		return board.Refuse(board.CodeLimit, "more than %d bytes of fragment messages that no mark covers: send marks more often", maxPendingBytes)
	}
	s.pending = append(s.pending, piece{id, uint32(len(s.bytes)), uint32(len(s.bytes) + len(data))})
	s.bytes = append(s.bytes, data...)
	return nil
}

// cover packs the events between two marks. If it refuses them, it has packed none.
func (s *sorter) cover(from eventindex.Head, m mark, pack packer) error {
	slices.SortFunc(s.pending, func(a, b piece) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.from, b.from)) })
	count, _ := slices.BinarySearchFunc(s.pending, m.id, func(p piece, id uint64) int { return cmp.Compare(p.id, id) })
	covered, early := s.pending[:count], s.pending[count:]

	r := ids.Range{First: from.NextID, End: m.id}
	if s.gap {
		if r.First = r.End; count > 0 {
			r.First = covered[0].id
		}
	}
	if r.Len() > maxMarkEvents {
		return board.Refuse(board.CodeLimit, "one mark covers the %d events %v: the limit is %d", r.Len(), r, maxMarkEvents)
	}
	if m.end && len(early) > 0 {
		return board.Refuse(board.CodeOrder, "the run cannot end before ID %d: event %d has a fragment", m.id, early[0].id)
	}
	if err := checkSizes(covered); err != nil {
		return err
	}
	for beamNs := from.BeamNs; !r.Empty(); {
		head, pieces := s.cut(r, covered, beamNs, m.beamNs)
		err := pack(head, s.ends, func(data []byte) {
			for _, p := range pieces {
				data = data[copy(data, s.bytes[p.from:p.to]):]
			}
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

func checkSizes(pieces []piece) error {
	var size uint32
	for i, p := range pieces {
		if i > 0 && pieces[i-1].id != p.id {
			size = 0
		}
		if size += p.to - p.from; size > event.MaxEventBytes {
			return board.Refuse(board.CodeLimit, "event %d has more than %d bytes", p.id, event.MaxEventBytes)
		}
	}
	return nil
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
		// The time in the last tail has not been verified. It only sets the event's
		// age, and one that cannot be true is replaced by an earlier.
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
		s.pending = append(s.pending, piece{p.id, from, uint32(len(kept))})
	}
	s.bytes, s.spare = kept, s.bytes
}
