// Package hold is a readout's buffer: one run's fragments, until they are released.
// They stay in their rings at first, and go to the local disk when they grow old or
// a ring runs low.
//
// A record is all that the readout has of one event: its boards' fragments, end
// to end. Marks bring records in, and releases free them. Package book decides;
// this package adds the lock and the disk.
package hold

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold/book"
	"valmont.example/kestrel/internal/store/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// ErrClosed is returned by a Hold that has been closed.
var ErrClosed = errors.New("the hold is closed")

// Head is the newest mark.
type Head = book.Head

// Config describes a run as one readout sees it.
type Config struct {
	// Disk is where the hold makes a folder of its own.
	Disk  disk.FS
	Run   uint32
	Start time.Time // of beam time 0
	// Block is the beam time in a block. Buffer is how long memory is meant to last.
	Block, Buffer time.Duration
	SpillBytes    int64
	Metrics       *telemetry.Set
}

// Hold is one run's fragments in one readout. It is safe for concurrent use.
// No disk access happens under its lock, or in Mark.
type Hold struct {
	config Config
	dir    string

	eventsIn, bytesIn *telemetry.Counter

	mu      sync.Mutex
	book    *book.Book
	files   spillFiles
	changed chan struct{} // made when someone asks, closed at the next mark
	closed  bool

	wakeSpill, wakeJournal chan struct{}
	stop                   context.CancelFunc
	workers                sync.WaitGroup
	journalErr             error // of the last save; read after workers have ended
}

// Open starts a run's hold, or resumes it from what the disk kept: the spill,
// and the marks and releases up to the last time they were synced.
func Open(c Config) (*Hold, error) {
	if c.Disk == nil || c.Block <= 0 || c.Buffer <= 0 {
		return nil, errors.New("a hold needs a disk, a block length and a buffer time")
	}
	h := &Hold{
		config: c,
		// The start time keeps apart two runs that got one number from different ledgers.
		dir:         fmt.Sprintf("run-%d-%d", c.Run, c.Start.UnixMilli()),
		eventsIn:    c.Metrics.Counter("events_in"),
		bytesIn:     c.Metrics.Counter("bytes_in"),
		wakeSpill:   make(chan struct{}, 1),
		wakeJournal: make(chan struct{}, 1),
	}
	if err := h.recover(); err != nil {
		return nil, fmt.Errorf("recover run %d: %w", c.Run, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	h.stop = stop
	h.workers.Go(func() { h.spillLoop(ctx) })
	h.workers.Go(func() { h.journalLoop(ctx) })
	return h, nil
}

func (h *Hold) recover() error {
	state, err := readJournal(h.config.Disk, h.dir, h.config.Run)
	if err != nil {
		return err
	}
	state.marks.Block = h.config.Block
	residence := h.config.Metrics.Histogram("residence_us")
	h.book = book.New(state.marks, state.released, book.Hooks{
		Unspill:   h.files.forget,
		Residence: func(age time.Duration, events uint64) { residence.Record(age.Microseconds(), int64(events)) },
	})
	h.book.Buffer = h.config.Buffer
	spilled, err := recoverSpill(h.config.Disk, h.dir, h.config.Run, &h.files)
	for _, b := range spilled {
		h.book.Add(b)
	}
	h.book.Rewind()
	return err
}

// nowNs is the clock, as beam time.
func (h *Hold) nowNs() int64 { return int64(time.Since(h.config.Start)) }

// Buffer is how long the memory is meant to last.
func (h *Hold) Buffer() time.Duration { return h.config.Buffer }

// Resumed reports whether the hold was opened from an earlier process's journal, and whether the run had ended there.
func (h *Hold) Resumed() (resumed, ended bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.book.Recalled().Started, h.book.Recalled().Ended
}

// Head returns the newest mark, and a channel that closes at the next one, or
// when the run ends or the hold is closed.
func (h *Hold) Head() (Head, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.book.Head, h.nextChange()
}

func (h *Hold) nextChange() <-chan struct{} {
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.changed
}

func (h *Hold) announce() {
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

// Boundaries lists the first ID of block fromBlock and of each later one that
// has begun. Once the run has ended, the last entry is its end.
func (h *Hold) Boundaries(fromBlock uint64) []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.book.Boundaries[min(fromBlock, uint64(len(h.book.Boundaries))):])
}

// Mark declares that the events before beamNs are exactly those below nextID, and
// takes in those since the last mark: the records of the batches, which are in
// order and need to stay pinned only for the call, and the overflow. The rest are
// lost. There must be a mark at each block boundary, 0 included.
func (h *Hold) Mark(beamNs int64, nextID uint64, batches []*book.Batch, overflow ids.Set) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return ErrClosed
	}
	if err := h.book.Check(beamNs, nextID); err != nil {
		return err
	}
	for _, r := range overflow {
		h.overflowed(r)
	}
	h.book.Weigh(batches)
	for _, b := range batches {
		h.add(b)
	}
	if beamNs == h.book.NextBoundaryNs() {
		wake(h.wakeJournal)
	}
	h.book.Mark(beamNs, nextID)
	h.book.NoteLag(h.nowNs())
	h.announce()
	if oldest, _ := h.book.Oldest(); oldest.Fill >= h.book.SpillAtFill() {
		wake(h.wakeSpill)
	}
	return nil
}

// add enters records in batches of the book's size, less those that the spill has.
func (h *Hold) add(records *book.Batch) {
	for first := max(records.First, h.book.Floor()); first < records.End; {
		limit := records.BytesBefore(first) + book.BatchBytes
		events := 1 + sort.Search(int(min(records.End-first, book.MaxBatchEvents))-1, func(i int) bool {
			return records.BytesBefore(first+uint64(i)+1) >= limit
		})
		b := records.Cut(ids.Range{First: first, End: first + uint64(events)})
		first = b.End
		if bytes := b.Bytes(); bytes > maxBatchBytes { // several feeders' parts of an event that no builder would take
			h.overflowed(b.Range)
			continue
		} else if bytes > 0 {
			h.bytesIn.Add(int64(bytes))
			h.book.Head.Filled = b.First + uint64(sort.Search(events, func(i int) bool { return b.BytesBefore(b.First+uint64(i)) == bytes }))
		}
		h.eventsIn.Add(int64(events))
		b.Pin()
		h.book.Add(b)
	}
}

// overflowed enters events that came and found no room.
func (h *Hold) overflowed(r ids.Range) {
	events := h.book.Overflowed(r, h.nowNs())
	h.config.Metrics.Counter("overflow_events").Add(int64(events))
	h.countDead(events)
}

func (h *Hold) countDead(events uint64) {
	if events > 0 {
		h.config.Metrics.Counter("dead_time_events").Add(int64(events))
		h.config.Metrics.Counter(telemetry.Labelled("run_dead_time", fmt.Sprint(h.config.Run))).Add(int64(events))
	}
}

// End ends the run at the furthest mark that the readout has had, in this process or before.
func (h *Hold) End() { h.end(h.book.End) }

// EndAt ends the run at the start of a block that has begun. If the marks have
// gone further, the head moves back and the events since then are dropped: they
// are no part of the run.
func (h *Hold) EndAt(block uint64) { h.end(func() { h.book.EndAt(block) }) }

func (h *Hold) end(apply func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return
	}
	apply()
	if h.book.Head.Ended {
		h.book.DropFrom(h.book.Head.NextID)
	}
	h.announce()
	wake(h.wakeJournal)
}

// Release frees the events in s for good. It may repeat earlier releases, and
// may name events that have not arrived.
func (h *Hold) Release(s ids.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.closed {
		h.book.Release(s, h.nowNs())
	}
}

// GiveUp frees the events in s that are not released, as dead time. Like Release
// it may repeat itself, and name events that have not arrived.
func (h *Hold) GiveUp(s ids.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.closed {
		h.countDead(h.book.GiveUp(s, h.nowNs()))
	}
}

// Refusal is the answer to a grant of r, some of which Read has found gone.
func (h *Hold) Refusal(r ids.Range) wire.Piece {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.book.Refusal(r)
}

// Released is a copy of all that has been released. A restart can forget the
// last second or so of releases; those events then read as Lost.
func (h *Hold) Released() ids.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.book.Released.Clone()
}

// FirstUnreleased is the lowest ID of the run that has not been released.
func (h *Hold) FirstUnreleased() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.book.Head.Started {
		return 0
	}
	if waiting := h.book.Released.Missing(ids.Range{First: h.book.Boundaries[0], End: h.book.Head.NextID}); len(waiting) > 0 {
		return waiting[0].First
	}
	return h.book.Head.NextID
}

// Oldest describes the first unreleased event in memory: its ID, its age, and the
// share of the fullest ring that it keeps from the boards. With none, the ID is the head's.
func (h *Hold) Oldest() (id uint64, age time.Duration, fill float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if oldest, waiting := h.book.Oldest(); waiting {
		return oldest.ID, time.Duration(max(h.nowNs()-oldest.BeamNs, 0)), oldest.Fill
	}
	return h.book.Head.NextID, 0, 0
}

// Paced reports whether memory is being filled by a feeder's backlog, which waits for a spill that
// works. However full it is then, nothing is about to be lost.
func (h *Hold) Paced() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.files.blocked && h.book.CatchingUp(h.nowNs())
}

// OldestAge is the age of the oldest unreleased event in memory, or 0 if there is none.
func (h *Hold) OldestAge() time.Duration {
	_, age, _ := h.Oldest()
	return age
}

// SpillFill is the share of SpillBytes in use, from 0 to 1. It is 1 while the
// disk refuses what needs to be spilled.
func (h *Hold) SpillFill() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.files.blocked {
		return 1
	}
	return min(float64(h.files.bytes)/float64(max(h.config.SpillBytes, 1)), 1)
}

// Close syncs the marks and releases and gives back the memory, with whatever is
// still in it. The spill stays for the next Open.
func (h *Hold) Close() error {
	h.mu.Lock()
	h.closed = true
	h.announce()
	h.mu.Unlock()
	h.stop()
	h.workers.Wait()

	h.mu.Lock()
	defer h.mu.Unlock()
	h.book.DropFrom(0)
	return h.journalErr
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
