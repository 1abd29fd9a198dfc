package buffer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/store/disk"
)

const (
	// spillAtPercent of the buffer time is the age at which events go to disk. It
	// lies above the half that a healthy run may use, and leaves the rest for the write.
	spillAtPercent = 55
	// spillChecks is how often in one buffer time the ages are looked at.
	spillChecks = 40
	// groupBytes is the most that is written for one sync. It holds the largest batch.
	groupBytes = 16 << 20
	// writeBytes is the most that waits in the disk's queue. On a shared disk the
	// stores' syncs, which end the need to spill, wait behind it.
	writeBytes        = 1 << 20
	maxSpillFileBytes = 64 << 20
)

// spiller is the one goroutine that writes the spill.
type spiller struct {
	*Buffer
	buffer []byte // aligned, and made when first needed
	out    disk.File
	file   uint64
	size   int64

	gaugesAtRest bool
}

func (buf *Buffer) spillLoop(ctx context.Context) {
	s := spiller{Buffer: buf}
	defer s.closeFile()
	defer s.setGauges(0, 0, 0) // no other run may follow to do so
	clock, period := buf.config.Clock, max(buf.config.Depth/spillChecks, time.Millisecond)
	for urgent := buf.wakeSpill; clock.Wait(ctx, clock.UntilBeat(period), urgent); {
		s.updateGauges()
		more, err := s.spillGroup()
		if s.noteBlocked(err); err != nil {
			urgent = nil // try again at the next check, not at every mark
			continue
		}
		if urgent = buf.wakeSpill; more {
			wake(buf.wakeSpill)
		}
	}
}

// Spill asks for room in the rings, and reports whether waiting may bring any. It
// cannot if the spill is full, failing or resting, or memory holds nothing to spill.
func (buf *Buffer) Spill() (hopeful bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	wake(buf.wakeSpill)
	_, spillable := buf.index.Oldest()
	return spillable && !buf.files.blocked && !buf.closed && !buf.index.SpillRests(buf.nowNs())
}

var errSpillFull = errors.New("the spill is full")

// spillGroup moves one group of batches that are due from memory to the disk.
func (s *spiller) spillGroup() (more bool, err error) {
	due, more, err := s.takeDue()
	if len(due) == 0 {
		return false, err
	}
	places, err := s.write(due)
	if err != nil {
		// After a failed write or sync the file's end cannot be trusted.
		s.closeFile()
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var events uint64
	for i, place := range places {
		s.files.keep(place.File)
		events += s.index.Spilled(due[i].Range, place, s.nowNs())
	}
	s.config.Metrics.Counter("spilled_events").Add(int64(events))
	return more, nil
}

// takeDue chooses the next group, and pins it. It also leaves a file that is
// long enough, or has nothing of use, so that it can be deleted.
func (s *spiller) takeDue() (due []eventindex.Batch, more bool, err error) {
	s.mu.Lock()
	rests := s.index.SpillRests(s.nowNs())
	spent := s.out != nil && (s.files.batches(s.file) == 0 || s.size >= min(maxSpillFileBytes, s.config.SpillBytes/16))
	room := int(min(s.config.SpillBytes-s.files.bytes, groupBytes)) / disk.BlockBytes * disk.BlockBytes
	beforeNs := s.nowNs() - int64(s.config.Depth)/100*spillAtPercent
	due = s.index.Due(beforeNs, func(b *eventindex.Batch) bool {
		if rests {
			return false
		}
		room -= roundUp(spillRecordBytes(b.Len(), b.Bytes()), spillAlign)
		more = room < 0
		return !more
	})
	for i := range due {
		due[i].Pin()
	}
	s.mu.Unlock()
	if spent {
		s.closeFile()
	}
	if more && len(due) == 0 {
		err = errSpillFull
	}
	return due, more, err
}

// write unpins the batches, and returns their places once they are durable.
func (s *spiller) write(due []eventindex.Batch) (places []eventindex.Place, err error) {
	err = s.prepare()
	group := s.buffer[:0]
	for i := range due {
		if err == nil {
			at := len(group)
			group = appendSpillRecord(group, s.config.Run, &due[i])
			places = append(places, eventindex.Place{File: s.file, At: s.size + int64(at), Bytes: int64(len(group) - at)})
			group = pad(group, spillAlign)
		}
		due[i].Unpin()
	}
	if err != nil {
		return nil, err
	}
	group = pad(group, disk.BlockBytes)
	at := s.size
	s.size += int64(len(group))
	s.mu.Lock()
	s.files.grow(s.file, int64(len(group)))
	s.mu.Unlock()
	for done := 0; done < len(group) && err == nil; done += writeBytes {
		_, err = s.out.WriteAt(group[done:min(done+writeBytes, len(group))], at+int64(done))
	}
	if err == nil {
		err = s.out.Sync()
	}
	if err != nil {
		_ = s.out.Truncate(at) // or a restart would prefer these records to the ring's, which are sound
	}
	return places, err
}

// prepare makes sure of a buffer, and of a file whose name is durable.
func (s *spiller) prepare() (err error) {
	if s.buffer == nil {
		s.buffer = disk.Aligned(int(min(s.config.SpillBytes, groupBytes)))
	}
	if s.out != nil {
		return nil
	}
	if err := s.config.Disk.MakeDir(s.dir); err != nil {
		return err
	}
	s.mu.Lock()
	s.file, s.size = s.files.begin(), 0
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
	if err != nil && !was {
		slog.Error("cannot spill: dead time follows when readout memory is full", "run", s.config.Run, "error", err)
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
	// A finished run sets the gauges to rest once, and then leaves them to the next.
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
	s.config.Metrics.Gauge("spill_fill").Set(spillFill)
}
