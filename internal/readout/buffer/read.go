package buffer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/prefetch"
	"valmont.example/kestrel/internal/util/words"
)

// These are the limits of one Read, which bound its Scratch.
const (
	MaxReadEvents     = 1 << 22
	maxReadSpillBytes = 1 << 30
)

// These errors say why part of a range is no longer in the buffer.
var (
	ErrReleased = errors.New("already released")
	ErrGivenUp  = errors.New("given up")
)

// Scratch is the working memory of one Read at a time. The zero value is ready.
type Scratch struct {
	// Reads, if set, limits the wait for the spill.
	Reads *DiskReads
	// Unmarked makes a Read wait for no mark. After a restart, the spill has events that no feeder has marked again.
	Unmarked bool

	index   []uint32
	data    [][]byte
	batches []eventindex.Batch
	disk    []byte
	whole   bool // every event of the span is in memory, so no entry of the index is Lost or Overflow
	behind  bool
}

// FromDisk reports whether any of the last Read came from the spill, and so lies in s.
func (s *Scratch) FromDisk() bool { return len(s.disk) > 0 }

// behindInDepth sets the age at which an event without a result means that the site is behind: the buffer time divided by this.
const behindInDepth = 8

// Behind reports whether, at the last Read, some event had waited long for its result.
func (s *Scratch) Behind() bool { return s.behind }

// Read waits until r has been marked or the run has ended. It then calls send
// once, with an index entry for each event (its record's length, or Lost or
// Overflow) and the records end to end, cut into pieces at no particular places.
// They point into the rings, which cannot be reused until send returns, so send
// must not block, and must not keep or change the bytes.
func (buf *Buffer) Read(ctx context.Context, r ids.Range, scratch *Scratch, send func(index []uint32, data [][]byte) error) error {
	return buf.ReadSet(ctx, ids.Set{r}, scratch, send)
}

// ReadSet is Read for events that need not be consecutive. The index has no entries for those in between.
func (buf *Buffer) ReadSet(ctx context.Context, events ids.Set, scratch *Scratch, send func(index []uint32, data [][]byte) error) error {
	count := events.Len()
	if count > MaxReadEvents {
		return fmt.Errorf("read of %d events: the limit is %d", count, MaxReadEvents)
	}
	scratch.index = slices.Grow(scratch.index[:0], int(count))[:count]
	marked, err := buf.awaitAndPin(ctx, events, scratch)
	if err != nil {
		return err
	}
	defer func() {
		for i := range scratch.batches {
			scratch.batches[i].Unpin()
		}
		buf.lent.Add(-1)
	}()
	if err := buf.gather(events, marked, scratch); err != nil {
		return err
	}
	if !scratch.whole {
		buf.TellLacks(events, scratch.index)
	}
	if shrunk := ring.Guard(func() { err = send(scratch.index, scratch.data) }); shrunk != nil {
		return shrunk
	}
	return err
}

// LostIn returns the IDs of r that have been marked in the first so many blocks, have never arrived, and are still wanted.
// Those below the first boundary count too, since a feeder that joins late can only guess where the fill began. So does the
// rest of a hole in which those blocks end, since the feeder may have stayed with another machine for any length of time.
func (buf *Buffer) LostIn(blocks uint64, r ids.Range) ids.Set {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	ix := buf.index
	if len(ix.Boundaries) == 0 {
		return nil
	}
	marked := ids.Range{End: ix.Head.NextID}
	if blocks < uint64(len(ix.Boundaries)) {
		marked.End = ix.Boundaries[blocks]
		if holes := ix.Holes(ids.One(marked.End)); len(holes) > 0 && holes[0].First <= marked.End {
			marked.End = holes[0].End
		}
	}
	return ix.Lacking(r.Clip(marked)).Minus(ix.Released).Minus(ix.GivenUp).Minus(ix.Overflow)
}

// TellLacks passes to OnLack the events that an index gives as missing. The index may end early.
func (buf *Buffer) TellLacks(events ids.Set, index []uint32) {
	for _, r := range events {
		n := min(r.Len(), uint64(len(index)))
		buf.tellLack(r.First, index[:n])
		index = index[n:]
	}
}

// tellLack passes the span of an index's missing events to OnLack.
func (buf *Buffer) tellLack(first uint64, index []uint32) {
	lacks := func(entry uint32) bool { return entry == wire.Lost || entry == wire.Overflow }
	from, end := slices.IndexFunc(index, lacks), len(index)
	if from < 0 || buf.config.OnLack == nil {
		return
	}
	for !lacks(index[end-1]) {
		end--
	}
	buf.config.OnLack(ids.Range{First: first + uint64(from), End: first + uint64(end)})
}

// Leading returns as many of the first events as a piece of maxBytes needs from the spill, with some to spare. It is never
// empty unless events is. A maxBytes of 0 is no limit.
func (buf *Buffer) Leading(events ids.Set, maxBytes int) ids.Set {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	left := min(2*maxBytes, maxReadSpillBytes/2)
	for i, b := range buf.index.Overlapping(events.Span()) {
		if maxBytes > 0 && i > 0 && b.Spilled() && events.Overlaps(b.Range) { // little of the first may be wanted
			if left -= int(b.Place.Bytes); left < 0 {
				return events.Within(ids.Range{End: b.End})
			}
		}
	}
	return events
}

// awaitAndPin copies the batches that hold the events into s, and pins them. It
// returns the events' span, without what lies past the run's end.
func (buf *Buffer) awaitAndPin(ctx context.Context, events ids.Set, s *Scratch) (marked ids.Range, _ error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	for marked = events.Span(); ; {
		if err := buf.refusal(events); err != nil {
			return marked, err
		}
		if head := buf.index.Head; s.Unmarked || head.Ended || head.Started && marked.End <= head.NextID {
			break
		}
		changed := buf.nextChange()
		buf.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		buf.mu.Lock()
		if err := ctx.Err(); err != nil {
			return marked, err
		}
	}
	if !s.Unmarked {
		marked.End = min(marked.End, buf.index.Head.NextID)
	}
	s.batches = s.batches[:0]
	buf.lent.Add(1)
	s.behind = buf.index.HoldsBefore(buf.nowNs() - int64(buf.config.Depth/behindInDepth))
	var inMemory uint64
	for _, b := range buf.index.Overlapping(marked) {
		held := b.Clip(marked)
		if !events.Overlaps(held) {
			continue
		}
		b.Pin()
		if s.batches = append(s.batches, *b); len(b.Parts) > 0 {
			inMemory += held.Len()
		}
	}
	if s.whole = inMemory == events.Span().Len(); !s.whole {
		index := s.index
		for _, r := range events {
			buf.indexLacks(r.Clip(marked), index[:r.Len()])
			index = index[r.Len():]
		}
	}
	return marked, nil
}

// indexLacks gives each event the entry that it keeps if no batch has its record. The caller holds buf.mu.
func (buf *Buffer) indexLacks(marked ids.Range, index []uint32) {
	for i := range index {
		index[i] = wire.Lost
	}
	for _, dead := range buf.index.Overflow.Within(marked) {
		for id := dead.First; id < dead.End; id++ {
			index[id-marked.First] = wire.Overflow
		}
	}
}

func (buf *Buffer) refusal(events ids.Set) error {
	if buf.closed {
		return ErrClosed
	}
	if buf.index.Refusal(events.Span()).Answer == wire.Sent {
		return nil
	}
	for _, r := range events {
		switch buf.index.Refusal(r).Answer {
		case wire.GivenUp:
			return ErrGivenUp
		case wire.Released:
			return ErrReleased
		default:
		}
	}
	return nil
}

// gather fills in the index and the data from the batches, without the lock.
func (buf *Buffer) gather(events ids.Set, marked ids.Range, s *Scratch) error {
	var diskBytes int
	for i := range s.batches {
		diskBytes += spillReadBytes(&s.batches[i])
	}
	if diskBytes > maxReadSpillBytes {
		return fmt.Errorf("read of %d bytes from the spill: the limit is %d", diskBytes, maxReadSpillBytes)
	}
	if diskBytes > cap(s.disk) {
		s.disk = disk.Aligned(diskBytes)
	}
	s.data, s.disk = s.data[:0], s.disk[:diskBytes]
	room, index := s.disk, s.index // the index begins at the first of events
	for i := range s.batches {
		b := &s.batches[i]
		for events[0].End <= b.First {
			events, index = events[1:], index[events[0].Len():]
		}
		held, parts := b.Clip(marked), b.Parts
		if b.Spilled() {
			var err error
			if parts, err = buf.readSpilled(s.Reads, *b, events.Within(held), room); err != nil {
				if errors.Is(err, errLeftReading) {
					s.disk = nil // that read may yet write into it
				}
				return err
			}
			room = room[spillReadBytes(b):]
		} else if len(events) > 1 { // each range would wait for memory by itself
			prefetch.Slice(parts[0].Offsets[held.First-b.First : held.End-b.First])
		}
		for rest, at := events, uint64(0); len(rest) > 0 && rest[0].First < held.End; rest, at = rest[1:], at+rest[0].Len() {
			want := rest[0].Clip(held)
			s.data = appendRecords(s.data, index[at+want.First-rest[0].First:][:want.Len()], parts, int(want.First-b.First))
		}
	}
	return nil
}

// readSpilled returns the records of b, or no part if the disk no longer has them intact.
func (buf *Buffer) readSpilled(reads *DiskReads, b eventindex.Batch, want ids.Set, buffer []byte) ([]eventindex.Part, error) {
	part, err := reads.do(spillSpot{buf, b.Place}, func() (eventindex.Part, error) {
		return readSpillRecord(buf.config.Disk, buf.dir, buf.config.Fill, &b, buffer)
	})
	if errors.Is(err, errDamaged) {
		// The file is also gone when its events have just been released.
		buf.mu.Lock()
		defer buf.mu.Unlock()
		if err = buf.refusal(want); err == nil {
			buf.config.Metrics.Counter("damaged_spill_reads").Add(1)
		}
		return nil, err
	}
	return []eventindex.Part{part}, err
}

// appendRecords appends to data the records of a batch's events, starting at the event numbered first, and writes their
// lengths to index until it is full. If there are no parts, it changes neither.
func appendRecords(data [][]byte, index []uint32, parts []eventindex.Part, first int) [][]byte {
	if len(parts) == 1 {
		offsets := parts[0].Offsets[first:][:len(index)+1]
		words.Lengths(index, offsets)
		return appendPiece(data, parts[0].Data[offsets[0]:offsets[len(index)]])
	}
	for i := 0; i < len(index) && len(parts) > 0; i++ {
		index[i] = 0
		for _, p := range parts {
			piece := p.Data[p.Offsets[first+i]:p.Offsets[first+i+1]]
			data, index[i] = appendPiece(data, piece), index[i]+uint32(len(piece))
		}
	}
	return data
}

// appendPiece appends a piece to data. It merges the piece with the last one if they are adjacent in memory, to keep a
// vectored send short.
func appendPiece(data [][]byte, piece []byte) [][]byte {
	if len(piece) == 0 {
		return data
	}
	if n := len(data) - 1; n >= 0 && cap(data[n]) >= len(data[n])+len(piece) && &data[n][:len(data[n])+1][len(data[n])] == &piece[0] {
		data[n] = data[n][:len(data[n])+len(piece)]
		return data
	}
	return append(data, piece)
}
