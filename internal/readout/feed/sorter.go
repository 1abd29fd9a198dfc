package feed

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/hold/book"
)

// sorter checks one connection's messages, and turns fragments that come in any
// order into records in ID order. It does no I/O.
type sorter struct {
	// marks follows the hold's. Up to resumed, the head when the feeder connected,
	// the feeder is repeating itself.
	marks   book.Marks
	resumed book.Head
	// gap is true from a break until the first new fragment that a mark covers.
	// The events before it may have been sent to nobody, so they are Lost, not empty.
	gap bool

	pending []piece
	bytes   []byte // of pending
	spare   []byte
}

// piece is the fragments of one message: bytes[from:to].
type piece struct {
	id       uint64
	from, to uint32
}

func newSorter(marks book.Marks, restarted bool) *sorter {
	return &sorter{marks: marks, resumed: marks.Head, gap: restarted || marks.Head.Started}
}

// fragment keeps a copy of data until a mark covers its event.
func (s *sorter) fragment(id uint64, data []byte) error {
	switch head := s.marks.Head; {
	case id < s.resumed.NextID:
		return nil
	case !head.Started:
		return refuse(codeOrder, "fragment of event %d before the first mark, which must be at 0 ns", id)
	case id < head.NextID:
		return refuse(codeOrder, "fragment of event %d after the mark (%d ns, ID %d) that covers it", id, head.BeamNs, head.NextID)
	case id-head.NextID >= maxIDJump:
		return refuse(codeLimit, "fragment of event %d: more than 2^32 beyond the last mark's ID, %d", id, head.NextID)
	case len(s.bytes)+len(data)+(len(s.pending)+1)*(headerBytes+8) > maxPendingBytes:
		return refuse(codeLimit, "more than %d bytes of fragment messages since the mark at %d ns: send marks more often", maxPendingBytes, head.BeamNs)
	}
	s.pending = append(s.pending, piece{id, uint32(len(s.bytes)), uint32(len(s.bytes) + len(data))})
	s.bytes = append(s.bytes, data...)
	return nil
}

// mark gives sink the records that a mark covers, and reports whether the mark
// is new. If the mark is refused, sink has been given nothing.
func (s *sorter) mark(m message, sink beam.Sink) (fresh bool, err error) {
	if s.resumed.Started && m.beamNs < s.resumed.BeamNs && m.kind != kindEnd {
		return false, s.checkRepeat(m)
	}
	if err := s.marks.Check(m.beamNs, m.id); err != nil {
		return false, refuse(codeOrder, "%v", err)
	}
	if s.marks.Head.Started {
		if err := s.cover(m, sink); err != nil {
			return false, err
		}
	}
	s.marks.Mark(m.beamNs, m.id)
	return true, nil
}

// checkRepeat catches a feeder that has begun its numbering afresh.
func (s *sorter) checkRepeat(m message) error {
	blockNs := int64(s.marks.Block)
	block := m.beamNs / blockNs
	if m.id > s.resumed.NextID || m.id < s.marks.Boundaries[block] || m.beamNs%blockNs == 0 && m.id != s.marks.Boundaries[block] {
		return refuse(codeOrder, "mark (%d ns, ID %d) contradicts earlier ones: block %d begins at ID %d, and the run has reached (%d ns, ID %d)",
			m.beamNs, m.id, block, s.marks.Boundaries[block], s.resumed.BeamNs, s.resumed.NextID)
	}
	return nil
}

func (s *sorter) cover(m message, sink beam.Sink) error {
	slices.SortFunc(s.pending, func(a, b piece) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.from, b.from)) })
	count, _ := slices.BinarySearchFunc(s.pending, m.id, func(p piece, id uint64) int { return cmp.Compare(p.id, id) })
	covered, early := s.pending[:count], s.pending[count:]

	r := ids.Range{First: s.marks.Head.NextID, End: m.id}
	if r.Len() > maxIDJump {
		return refuse(codeLimit, "mark's ID %d is more than 2^32 beyond the last mark's, %d", r.End, r.First)
	}
	if s.gap {
		if r.First = r.End; count > 0 {
			r.First = covered[0].id
		}
	}
	if r.Len() > maxMarkEvents {
		return refuse(codeLimit, "one mark covers the %d events %v: the limit is %d", r.Len(), r, maxMarkEvents)
	}
	if m.kind == kindEnd && len(early) > 0 {
		return refuse(codeOrder, "the run cannot end before ID %d: event %d has a fragment", m.id, early[0].id)
	}
	if err := checkSizes(covered); err != nil {
		return err
	}
	s.emit(r, covered, m.beamNs, sink)
	s.gap = s.gap && count == 0
	if count > 0 {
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
			return refuse(codeLimit, "event %d has more than %d bytes", p.id, event.MaxEventBytes)
		}
	}
	return nil
}

// emit makes a record, perhaps empty, for each ID in r.
func (s *sorter) emit(r ids.Range, pieces []piece, markNs int64, sink beam.Sink) {
	beamNs := s.marks.Head.BeamNs
	for id := r.First; id < r.End; id++ {
		count, size := 0, 0
		for ; count < len(pieces) && pieces[count].id == id; count++ {
			size += int(pieces[count].to - pieces[count].from)
		}
		record := sink.Space(size)
		for _, p := range pieces[:count] {
			record = append(record, s.bytes[p.from:p.to]...)
		}
		pieces = pieces[count:]
		// The time in the last tail has not been verified. It only sets the event's
		// age, and one that cannot be true is replaced by an earlier.
		if size >= event.MinFragmentBytes {
			if stated := int64(le.Uint64(record[size-16:])); stated >= beamNs && stated < markNs {
				beamNs = stated
			}
		}
		sink.Add(id, beamNs, record)
	}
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
