package buffer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
)

const (
	// holdsInDepth sets how long one request to hold the spill lasts: the buffer time divided by this.
	holdsInDepth = 8
	// spillChecks is how many times in one buffer time the events' ages are checked while any may be due.
	// With no spill a check only sets the gauges, and must not add to the load that has made the events late.
	spillChecks, checksWithoutSpill = 40, 6
	// youngShare is the share of the buffer time below which no event is due for its age. See Index.DueBeforeNs.
	youngShare = 0.4
	// groupBytes is the most that is written before one sync. It is large enough for the largest batch.
	groupBytes = 16 << 20
	// writeBytes is the most that the spill has in the disk's queue at once. On a shared disk the stores' syncs wait
	// behind it, and those syncs are what ends the need to spill.
	writeBytes        = 1 << 20
	maxSpillFileBytes = 64 << 20
)

// spiller is the one goroutine that writes the spill.
type spiller struct {
	*Buffer
	buffer  []byte // aligned, and made when first needed
	out     disk.File
	file    uint64
	size    int64
	records []eventindex.Batch // that are synced in out

	gaugesAtRest bool
}

func (buf *Buffer) spillLoop(ctx context.Context) {
	s := spiller{Buffer: buf}
	defer s.closeFile()
	defer s.setGauges(0, 0, 0) // there may be no later run to reset them
	clock := buf.config.CheckClock
	for urgent := buf.wakeSpill; clock.Wait(ctx, s.untilCheck(), urgent); {
		s.updateGauges()
		more, err := s.spillGroup()
		if s.noteBlocked(err); err != nil {
			urgent = nil // try again at the next check, not at every mark
			continue
		}
		if urgent = buf.wakeSpill; more {
			buf.wakeSpill.Ask()
		}
	}
}

// untilCheck is the time until the next check. While all events are young, the spiller rests until the oldest of them
// could be due. Mark wakes it sooner if a ring fills.
func (s *spiller) untilCheck() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	every := s.config.Depth / spillChecks
	if s.config.SpillBytes == 0 {
		every = s.config.Depth / checksWithoutSpill
	}
	next := s.config.Clock.UntilBeat(max(every, time.Millisecond))
	if s.files.blocked || s.files.bytes > 0 {
		return next
	}
	return max(next, s.youngFor())
}

// youngFor is how long it is certain that no event in memory is due for its age. The caller holds buf.mu.
func (buf *Buffer) youngFor() time.Duration {
	oldestNs := buf.index.Head.BeamNs // the next mark's events are no older than this
	if oldest, waiting := buf.index.Oldest(); waiting {
		oldestNs = oldest.BeamNs
	}
	return time.Duration(youngShare*float64(buf.config.Depth)) - max(buf.Lag(oldestNs), 0)
}

// Spill asks for room in the rings, and reports whether waiting may bring any. It will not if the spill is full,
// failing or on hold, or if memory holds nothing that is to be spilled or is being read.
func (buf *Buffer) Spill() (hopeful bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.wakeSpill.Ask()
	if !buf.spilling.IsZero() && buf.config.Clock.Now().Sub(buf.spilling) > buf.config.Depth/8 {
		buf.index.NoteStall(buf.nowNs())
	}
	_, spillable := buf.index.Oldest()
	return (spillable || buf.lent.Load() > 0) && !buf.files.blocked && !buf.closed && !buf.spillHeld()
}

// HoldSpill pauses the spill for a moment, at the dispatcher's request. A spill that cannot keep up with the excess
// saves nothing, and takes processor and disk time from the slices that could get through.
func (buf *Buffer) HoldSpill() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.heldUntil = buf.config.Clock.Now().Add(buf.config.Depth / holdsInDepth)
}

// spillHeld reports whether a request to hold the spill is in force. Such a request is ignored while a feeder is
// catching up, since that feeder waits for the spill and loses nothing however slow it is.
func (buf *Buffer) spillHeld() bool {
	return buf.config.Clock.Now().Before(buf.heldUntil) && !buf.index.CatchingUp(buf.nowNs())
}

var errSpillFull = errors.New("the spill is full")

// spillGroup moves one group of batches that are due from memory to the disk.
func (s *spiller) spillGroup() (more bool, err error) {
	s.noteSpilling(s.config.Clock.Now())
	defer s.noteSpilling(time.Time{})
	s.closeSpent()
	s.measureDisk()
	due, more, err := s.takeDue()
	if len(due) == 0 {
		return false, err
	}
	err = s.write(due)
	if err != nil {
		// After a failed write or sync the file's end cannot be trusted.
		s.closeFile()
		s.mu.Lock()
		s.files.doubt()
		s.mu.Unlock()
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var events uint64
	for _, b := range due {
		s.files.keep(b.Place.File)
		events += s.index.Spilled(b.Range, b.Place, s.nowNs())
		s.records = append(s.records, eventindex.Batch{Range: b.Range, Place: b.Place})
	}
	s.config.Metrics.Counter("spilled_events").Add(int64(events))
	return more, nil
}

// measureDisk shrinks the spill to what the disk can spare.
func (s *spiller) measureDisk() {
	if s.config.Spare == nil || s.config.SpillBytes == 0 {
		return
	}
	spare := min(s.config.Spare(), s.config.SpillBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files.limit = min(s.config.SpillBytes, s.files.bytes+spare)
}

func (s *spiller) noteSpilling(since time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spilling = since
}

// closeSpent closes the current file if that is long enough or has no needed batch, so that it can be deleted.
func (s *spiller) closeSpent() {
	if s.out == nil {
		return
	}
	s.mu.Lock()
	needed := s.files.batches(s.file) > 0
	s.mu.Unlock()
	if needed && s.size < min(maxSpillFileBytes, s.config.SpillBytes/16) {
		return
	}
	if needed && len(s.records) >= leastListed {
		_ = s.append(encodeFooter(s.config.Fill, s.records)) // a restart scans a file whose footer is not sound
	}
	s.closeFile()
}

// takeDue chooses the next group of batches to spill, and pins them.
func (s *spiller) takeDue() (due []eventindex.Batch, more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.spillHeld()
	room := int(min(s.files.limit-s.files.bytes, groupBytes)) / disk.BlockBytes * disk.BlockBytes
	beforeNs := s.index.DueBeforeNs(s.nowNs(), timing.SpillAge(s.config.Depth))
	due = s.index.Due(beforeNs, func(b *eventindex.Batch) bool {
		if held {
			return false
		}
		room -= roundUp(spillRecordBytes(b.Len(), b.Bytes()), spillAlign)
		more = room < 0
		return !more
	})
	for i := range due {
		due[i].Pin()
		s.lent.Add(1)
	}
	if more && len(due) == 0 {
		err = errSpillFull
	}
	return due, more, err
}

// write unpins the batches, makes them durable and sets their places. It copies them before any call to the disk, so a
// disk that hangs keeps no released event in its ring.
func (s *spiller) write(due []eventindex.Batch) error {
	if s.buffer == nil {
		s.buffer = disk.Aligned(int(min(s.config.SpillBytes, groupBytes)))
	}
	group := s.buffer[:0]
	for i := range due {
		at := len(group)
		group = appendSpillRecord(group, s.config.Fill, &due[i])
		due[i].Unpin()
		s.lent.Add(-1)
		due[i].Place = eventindex.Place{At: int64(at), Bytes: int64(len(group) - at)}
		group = pad(group, spillAlign)
	}
	if err := s.prepare(); err != nil {
		return err
	}
	at := s.size
	for i := range due {
		due[i].Place.File, due[i].Place.At = s.file, at+due[i].Place.At
	}
	err := s.append(pad(group, disk.BlockBytes))
	if err == nil {
		err = s.out.Sync()
	}
	if err != nil {
		_ = s.out.Truncate(at) // otherwise a restart would prefer these doubtful records to the sound ones in the ring
	}
	return err
}

// append writes whole blocks at the end of the current file.
func (s *spiller) append(blocks []byte) (err error) {
	at := s.size
	s.size += int64(len(blocks))
	s.mu.Lock()
	s.files.grow(s.file, int64(len(blocks)))
	s.mu.Unlock()
	for done := 0; done < len(blocks) && err == nil; done += writeBytes {
		_, err = s.out.WriteAt(blocks[done:min(done+writeBytes, len(blocks))], at+int64(done))
	}
	return err
}

// prepare makes sure that the spiller has an open file whose name is durable.
func (s *spiller) prepare() (err error) {
	if s.out != nil {
		return nil
	}
	if err := s.config.Disk.MakeDir(s.dir); err != nil {
		return err
	}
	s.mu.Lock()
	s.file, s.size, s.records = s.files.begin(), 0, s.records[:0]
	s.mu.Unlock()
	if s.out, err = s.config.Disk.Create(spillPath(s.dir, s.file)); err != nil {
		return err
	}
	return s.config.Disk.SyncDir(s.dir)
}

func (s *spiller) closeFile() {
	if s.out != nil {
		_ = s.out.Close() // all that counts was synced
		s.out = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files.writing = 0
}

func (s *spiller) noteBlocked(err error) {
	s.mu.Lock()
	was := s.files.blocked
	s.files.blocked = err != nil
	s.mu.Unlock()
	if err != nil && !was && s.config.SpillBytes > 0 { // on a site with no spill, every readout would say so whenever events are late
		slog.Error("cannot spill: dead time follows when readout memory is full", "run", s.config.Fill, "error", err)
	}
}

func (s *spiller) updateGauges() {
	s.mu.Lock()
	oldest, waiting := s.index.Oldest()
	ended := s.index.Head.Ended
	s.mu.Unlock()
	if !waiting {
		oldest.BeamNs = s.nowNs()
	}
	// A finished run zeroes the gauges once, and then leaves them to the next run.
	idle := ended && !waiting && s.SpillFill() == 0
	if idle && s.gaugesAtRest {
		return
	}
	s.gaugesAtRest = idle
	s.setGauges(max(s.nowNs()-oldest.BeamNs, 0), oldest.Fill, s.SpillFill())
}

func (s *spiller) setGauges(oldestAgeNs int64, memoryFill, spillFill float64) {
	s.config.Metrics.Gauge("oldest_age_ms").Set(float64(oldestAgeNs / 1e6))
	s.config.Metrics.Gauge("memory_fill").Set(memoryFill)
	if s.config.SpillBytes == 0 { // the dispatcher takes a missing spill for a full one, but the crew must not
		spillFill = 0
	}
	s.config.Metrics.Gauge("spill_fill").Set(spillFill)
}
