// Package hold keeps one run's fragments in one readout until they are released:
// in memory at first, and on the local disk when they grow old or memory runs low.
//
// A record is all that the readout has of one event: its boards' fragments, end
// to end. Writers put records in, marks make them readable, and releases free
// them. Package book decides; this package adds the memory, the lock and the disk.
package hold

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/hold/book"
	"valmont.example/kestrel/internal/util/telemetry"
)

// ErrClosed is returned by a Hold that has been closed.
var ErrClosed = errors.New("the hold is closed")

// Head is the newest mark.
type Head = book.Head

// Config describes a run as one readout sees it.
type Config struct {
	// Dir is the readout's folder. The hold keeps to a folder of its own inside it.
	Dir   string
	Run   uint32
	Start time.Time // of beam time 0
	// Block is the beam time in a block. Buffer is how long memory is meant to last.
	Block, Buffer time.Duration
	SpillBytes    int64
	Memory        *Memory
	Metrics       *telemetry.Set
}

// Hold is one run's fragments in one readout. It is safe for concurrent use.
// No disk access happens under its lock, or in a call that a writer makes.
type Hold struct {
	config      Config
	dir         string
	memory      *Memory
	listeningNs int64

	eventsIn, bytesIn, deadTime *telemetry.Counter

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
	if c.Dir == "" || c.Block <= 0 || c.Buffer <= 0 || c.Memory == nil {
		return nil, errors.New("a hold needs a folder, a block length, a buffer time and memory")
	}
	h := &Hold{
		config: c,
		// The start time keeps apart two runs that got one number from different ledgers.
		dir:         filepath.Join(c.Dir, fmt.Sprintf("run-%d-%d", c.Run, c.Start.UnixMilli())),
		memory:      c.Memory,
		listeningNs: int64(max(c.Memory.created.Sub(c.Start), 0)),
		eventsIn:    c.Metrics.Counter("events_in"),
		bytesIn:     c.Metrics.Counter("bytes_in"),
		deadTime:    c.Metrics.Counter("dead_time_events"),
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
	state, err := readJournal(h.dir, h.config.Run)
	if err != nil {
		return err
	}
	state.marks.Block = h.config.Block
	residence := h.config.Metrics.Histogram("residence_us")
	h.book = book.New(state.marks, state.released, book.Hooks{
		Free:      h.memory.unpin,
		Unspill:   h.files.forget,
		Residence: func(age time.Duration, events uint64) { residence.Record(age.Microseconds(), int64(events)) },
	})
	spilled, err := recoverSpill(h.dir, h.config.Run, &h.files)
	for _, b := range spilled {
		h.book.Add(b)
	}
	if state.marks.Head.Started || len(spilled) > 0 {
		h.listeningNs = max(h.nowNs(), 1)
	}
	return err
}

// nowNs is the clock, as beam time.
func (h *Hold) nowNs() int64 { return int64(time.Since(h.config.Start)) }

// Buffer is how long the memory is meant to last.
func (h *Hold) Buffer() time.Duration { return h.config.Buffer }

// ListeningNs is the beam time since which this readout has been there to take
// fragments: 0, unless it was restarted or started late.
func (h *Hold) ListeningNs() int64 { return h.listeningNs }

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

// Mark declares that the events before beamNs are exactly those below nextID,
// and takes over what the writers, given in ID order, have added since the last
// mark. There must be a mark at each block boundary, 0 included. If the mark is
// refused, what the writers added is discarded.
func (h *Hold) Mark(beamNs int64, nextID uint64, writers ...*Writer) error {
	for _, w := range writers {
		w.closeBatch()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	err := h.book.Check(beamNs, nextID)
	if h.closed {
		err = ErrClosed
	}
	for _, w := range writers {
		if err == nil {
			h.takeOver(w)
		}
		w.discard()
	}
	if err != nil {
		return err
	}
	if beamNs == h.book.NextBoundaryNs() {
		wake(h.wakeJournal)
	}
	h.book.Mark(beamNs, nextID)
	h.announce()
	if h.memory.shortBytes() > 0 {
		wake(h.wakeSpill)
	}
	return nil
}

func (h *Hold) takeOver(w *Writer) {
	// Empty records use no page, but must not grow the book without bound.
	maxEvents := uint64(len(h.memory.bytes)/event.MinFragmentBytes + batchEvents)
	for _, b := range w.batches {
		if h.book.MemoryEvents()+b.Len() > maxEvents {
			h.memory.unpin(b.Spans)
			w.overflow.Add(b.Range)
			continue
		}
		h.eventsIn.Add(int64(b.Len()))
		h.bytesIn.Add(int64(b.Bytes()))
		h.book.Add(b)
	}
	clear(w.batches)
	w.batches = w.batches[:0]
	if dead := w.overflow.Minus(h.book.Released); len(dead) > 0 {
		h.book.Overflow.AddSet(dead)
		h.deadTime.Add(int64(dead.Len()))
	}
}

// End ends the run at the newest mark.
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

// OldestAge is the age of the oldest unreleased event in memory, or 0 if there is none.
func (h *Hold) OldestAge() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if oldestNs, waiting := h.book.OldestNs(); waiting {
		return time.Duration(max(h.nowNs()-oldestNs, 0))
	}
	return 0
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

// Remove closes the hold and deletes all its files.
func (h *Hold) Remove() error {
	_ = h.Close() // a journal that could not be saved is about to be deleted
	return os.RemoveAll(h.dir)
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
