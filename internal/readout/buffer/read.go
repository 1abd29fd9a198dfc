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

	index   []uint32
	data    [][]byte
	batches []eventindex.Batch
	disk    []byte
	whole   bool // every event is in memory, so no entry of the index is Lost or Overflow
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
	if r.Len() > MaxReadEvents {
		return fmt.Errorf("read of %d events: the limit is %d", r.Len(), MaxReadEvents)
	}
	scratch.index = slices.Grow(scratch.index[:0], int(r.Len()))[:r.Len()]
	marked, err := buf.awaitAndPin(ctx, r, scratch)
	if err != nil {
		return err
	}
	defer func() {
		for i := range scratch.batches {
			scratch.batches[i].Unpin()
		}
		buf.lent.Add(-1)
	}()
	if err := buf.gather(marked, scratch); err != nil {
		return err
	}
	if !scratch.whole {
		buf.tellLack(r.First, scratch.index)
	}
	if shrunk := ring.Guard(func() { err = send(scratch.index, scratch.data) }); shrunk != nil {
		return shrunk
	}
	return err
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

// Leading returns as much of the start of r as a piece of maxBytes needs from the spill, with some to spare. It is never
// empty unless r is. A maxBytes of 0 is no limit.
func (buf *Buffer) Leading(r ids.Range, maxBytes int) ids.Range {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	left := min(2*maxBytes, maxReadSpillBytes/2)
	for i, b := range buf.index.Overlapping(r) {
		if maxBytes > 0 && i > 0 && b.Spilled() { // r may have little of the first
			if left -= int(b.Place.Bytes); left < 0 {
				return ids.Range{First: r.First, End: min(r.End, b.End)}
			}
		}
	}
	return r
}

// awaitAndPin copies the batches that hold r into s, and pins them. It
// returns r without what lies past the run's end.
func (buf *Buffer) awaitAndPin(ctx context.Context, r ids.Range, s *Scratch) (ids.Range, error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	for {
		if err := buf.refusal(r); err != nil {
			return r, err
		}
		if head := buf.index.Head; head.Ended || head.Started && r.End <= head.NextID {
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
			return r, err
		}
	}
	r.End = min(r.End, buf.index.Head.NextID)
	s.batches = s.batches[:0]
	buf.lent.Add(1)
	s.behind = buf.index.HoldsBefore(buf.nowNs() - int64(buf.config.Depth/behindInDepth))
	var inMemory uint64
	for _, b := range buf.index.Overlapping(r) {
		b.Pin()
		if s.batches = append(s.batches, *b); len(b.Parts) > 0 {
			inMemory += b.Clip(r).Len()
		}
	}
	if s.whole = inMemory == uint64(len(s.index)); !s.whole {
		buf.indexLacks(r, s.index)
	}
	return r, nil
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

func (buf *Buffer) refusal(r ids.Range) error {
	switch answer := buf.index.Refusal(r).Answer; {
	case buf.closed:
		return ErrClosed
	case answer == wire.GivenUp:
		return ErrGivenUp
	case answer == wire.Released:
		return ErrReleased
	}
	return nil
}

// gather fills in the index and the data from the batches, without the lock.
func (buf *Buffer) gather(r ids.Range, s *Scratch) error {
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
	room := s.disk
	for i := range s.batches {
		b := &s.batches[i]
		want := b.Clip(r)
		index := s.index[want.First-r.First : want.End-r.First]
		parts := b.Parts
		if b.Spilled() {
			var err error
			if parts, err = buf.readSpilled(s.Reads, *b, want, room); err != nil {
				if errors.Is(err, errLeftReading) {
					s.disk = nil // that read may yet write into it
				}
				return err
			}
			room = room[spillReadBytes(b):]
		}
		s.data = appendRecords(s.data, index, parts, int(want.First-b.First))
	}
	return nil
}

// readSpilled returns the records of b, or no part if the disk no longer has them intact.
func (buf *Buffer) readSpilled(reads *DiskReads, b eventindex.Batch, want ids.Range, buffer []byte) ([]eventindex.Part, error) {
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
		start := offsets[0]
		for i, end := range offsets[1:][:len(index)] {
			index[i], start = end-start, end
		}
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
