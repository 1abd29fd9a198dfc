package hold

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold/book"
)

// The limits of one Read, which bound its Scratch.
const (
	MaxReadEvents     = 1 << 22
	maxReadSpillBytes = 1 << 30
)

// ErrReleased means that some of a range has been released.
var ErrReleased = errors.New("already released")

// Scratch is the working memory of one Read at a time. The zero value is ready.
type Scratch struct {
	index   []uint32
	data    [][]byte
	batches []book.Batch
	disk    []byte
}

// FromDisk reports whether any of the last Read came from the spill, and so lies in s.
func (s *Scratch) FromDisk() bool { return len(s.disk) > 0 }

// Read waits until r has been marked or the run has ended. It then calls send
// once, with an index entry for each event (its record's length, or Lost or
// Overflow) and the records end to end, cut into pieces at no particular places.
// They point into the pages, which cannot be reused until send returns, so send
// must not block, and must not keep or change the bytes.
func (h *Hold) Read(ctx context.Context, r ids.Range, scratch *Scratch, send func(index []uint32, data [][]byte) error) error {
	if r.Len() > MaxReadEvents {
		return fmt.Errorf("read of %d events: the limit is %d", r.Len(), MaxReadEvents)
	}
	scratch.index = slices.Grow(scratch.index[:0], int(r.Len()))[:r.Len()]
	for i := range scratch.index {
		scratch.index[i] = wire.Lost
	}
	marked, err := h.awaitAndPin(ctx, r, scratch)
	if err != nil {
		return err
	}
	defer func() {
		for i := range scratch.batches {
			h.memory.unpin(scratch.batches[i].Spans)
		}
	}()
	if err := h.gather(marked, scratch); err != nil {
		return err
	}
	return send(scratch.index, scratch.data)
}

// awaitAndPin copies the batches that hold r into s, and pins their pages. It
// returns r without what lies past the run's end.
func (h *Hold) awaitAndPin(ctx context.Context, r ids.Range, s *Scratch) (ids.Range, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for {
		if err := h.refusal(r); err != nil {
			return r, err
		}
		if head := h.book.Head; head.Ended || head.Started && r.End <= head.NextID {
			break
		}
		changed := h.nextChange()
		h.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		h.mu.Lock()
		if err := ctx.Err(); err != nil {
			return r, err
		}
	}
	r.End = min(r.End, h.book.Head.NextID)
	for _, dead := range h.book.Overflow.Within(r) {
		for id := dead.First; id < dead.End; id++ {
			s.index[id-r.First] = wire.Overflow
		}
	}
	s.batches = s.batches[:0]
	for _, b := range h.book.Overlapping(r) {
		h.memory.pin(b.Spans)
		s.batches = append(s.batches, *b)
	}
	return r, nil
}

func (h *Hold) refusal(r ids.Range) error {
	switch {
	case h.closed:
		return ErrClosed
	case h.book.Released.Overlaps(r):
		return ErrReleased
	}
	return nil
}

// gather fills in the index and the data from the batches, without the lock.
func (h *Hold) gather(r ids.Range, s *Scratch) error {
	var diskBytes int64
	for i := range s.batches {
		diskBytes += s.batches[i].Place.Bytes
	}
	if diskBytes > maxReadSpillBytes {
		return fmt.Errorf("read of %d bytes from the spill: the limit is %d", diskBytes, maxReadSpillBytes)
	}
	s.data, s.disk = s.data[:0], slices.Grow(s.disk[:0], int(diskBytes))[:diskBytes]
	disk := s.disk
	for i := range s.batches {
		b := &s.batches[i]
		want := b.Clip(r)
		index := s.index[want.First-r.First : want.End-r.First]
		if !b.Spilled() {
			from, to := lengths(index, b.Events, int(want.First-b.First))
			s.data = h.memory.appendPart(s.data, b.Spans, from, to)
			continue
		}
		data, err := h.readSpilled(b, want, index, disk[:b.Place.Bytes])
		if err != nil {
			return err
		}
		if disk = disk[b.Place.Bytes:]; len(data) > 0 {
			s.data = append(s.data, data)
		}
	}
	return nil
}

// readSpilled returns the records of want, a part of b, or leaves their index
// entries Lost if the disk no longer has them intact.
func (h *Hold) readSpilled(b *book.Batch, want ids.Range, index []uint32, buffer []byte) ([]byte, error) {
	events, data, err := readSpillRecord(h.dir, h.config.Run, b, buffer)
	if errors.Is(err, errDamaged) {
		// The file is also gone when its events have just been released.
		h.mu.Lock()
		defer h.mu.Unlock()
		if err = h.refusal(want); err == nil {
			h.config.Metrics.Counter("damaged_spill_reads").Add(1)
		}
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	from, to := lengths(index, events, int(want.First-b.First))
	return data[from:to], nil
}

// lengths fills index with the lengths of events[first:], and returns the bytes
// of the batch that those events take up.
func lengths(index []uint32, events []book.Event, first int) (from, to int) {
	var at uint32
	if first > 0 {
		at = events[first-1].End
	}
	from = int(at)
	for i, e := range events[first : first+len(index)] {
		index[i], at = e.End-at, e.End
	}
	return from, int(at)
}

// appendPart appends the bytes from..to of spans laid end to end. Neighbours in
// memory are joined, to keep a vectored send short.
func (m *Memory) appendPart(data [][]byte, spans []book.Span, from, to int) [][]byte {
	for _, s := range spans {
		if lo, hi := max(from, 0), min(to, s.Bytes); lo < hi {
			part := m.bytes[s.At+lo : s.At+hi]
			if n := len(data) - 1; n >= 0 && adjoins(data[n], part) {
				data[n] = data[n][:len(data[n])+len(part)]
			} else {
				data = append(data, part)
			}
		}
		from, to = from-s.Bytes, to-s.Bytes
	}
	return data
}

func adjoins(a, b []byte) bool { return cap(a) > len(a) && &a[:len(a)+1][len(a)] == &b[0] }
