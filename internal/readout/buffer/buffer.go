// Package buffer is a readout's buffer, which holds one fill's fragments until they are released. They stay in their
// rings at first, and are spilled to the local disk when they grow old or a ring runs low. Its invariant is that a
// fragment leaves its ring only when it is released, given up, or synced in the spill.
//
// A record is all that the readout has of one event: its boards' fragments, end
// to end. Marks bring records in, and releases free them. Package eventindex decides;
// this package adds the lock and the disk.
package buffer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// ErrClosed is returned by a Buffer that has been closed.
var ErrClosed = errors.New("the buffer is closed")

// Head is the newest mark.
type Head = eventindex.Head

// Config describes a fill as one readout sees it.
type Config struct {
	// Disk is where the buffer makes a folder of its own.
	Disk  disk.FS
	Fill  ids.Fill
	Start time.Time // of beam time 0
	// Block is the beam time in a block. Depth is how long memory is meant to last.
	Block, Depth time.Duration
	SpillBytes   int64
	// New means that the disk is known to have nothing of the fill, so that Open need not wait for it.
	New bool
	// Readout is the readout's index, by which readouts take turns to write their journals afresh.
	Readout int
	// Spare, if set, measures how many more bytes the disk has for this spill.
	Spare func() int64
	// MayJournal, if set, is asked before each write of the journal. While it says no, a restart finds only the earlier marks.
	MayJournal func() bool
	// OnLack, if set, is told of the events that a Read is about to give as Lost or Overflow.
	OnLack  func(ids.Range)
	Metrics *telemetry.Set
	Clock   pace.Clock // by default the system's
	// CheckClock paces the checks for events that are due to be spilled. Its waits may end early. By default it is Clock.
	CheckClock pace.Clock
	// SiteVersion is the version whose formats may be written. By default it is the newest.
	SiteVersion func() siteversion.Version
}

// Buffer is one run's fragments in one readout. It is safe for concurrent use.
// No disk access happens under its lock, or in Mark.
type Buffer struct {
	config Config
	dir    string
	stepNs atomic.Int64 // what SetClock has added to the clock
	// lent counts the reads, and copies for the spill, that have batches pinned. Those may have been released meanwhile.
	lent atomic.Int32

	eventsIn, bytesIn *telemetry.Counter
	recalledTold      *eventindex.Told // never changes

	mu      sync.Mutex
	index   *eventindex.Index
	files   spillFiles
	changed chan struct{} // created on demand, and closed at the next mark
	waiters []*Waiter     // in the order of their IDs
	closed  bool
	witness witness
	told    eventindex.Told
	// heldBack is what SetHeldBack last said.
	heldBack bool
	// heldUntil is when the last request to hold the spill lapses.
	heldUntil time.Time
	// spilling is when the write to the spill began that is under way, or zero.
	spilling time.Time

	wakeSpill, wakeJournal pace.WakeUp
	stop                   context.CancelFunc
	workers                pace.Group
	journalErr             error // of the last save; read after workers have ended
}

// Open starts a run's buffer, or resumes it from what the disk kept: the spill,
// and the marks and releases up to the last time they were synced.
func Open(c Config) (*Buffer, error) {
	if c.Disk == nil || c.Block <= 0 || c.Depth <= 0 {
		return nil, errors.New("a buffer needs a disk, a block length and a buffer time")
	}
	c.Clock = cmp.Or(c.Clock, pace.System)
	c.CheckClock = cmp.Or(c.CheckClock, c.Clock)
	if c.SiteVersion == nil {
		c.SiteVersion = func() siteversion.Version { return siteversion.Spoken().Newest }
	}
	buf := &Buffer{
		config: c,
		// The start time keeps apart two runs that got one number from different ledgers.
		dir:         fmt.Sprintf("run-%d-%d", c.Fill, c.Start.UnixMilli()),
		eventsIn:    c.Metrics.Counter("events_in"),
		bytesIn:     c.Metrics.Counter("bytes_in"),
		files:       spillFiles{limit: c.SpillBytes},
		wakeSpill:   pace.NewWakeUp(),
		wakeJournal: pace.NewWakeUp(),
	}
	if err := buf.recover(); err != nil {
		return nil, fmt.Errorf("recover run %d: %w", c.Fill, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	buf.stop, buf.workers = stop, c.Clock.Group()
	buf.workers.Go(func() { buf.spillLoop(ctx) })
	buf.workers.Go(func() { buf.journalLoop(ctx) })
	return buf, nil
}

func (buf *Buffer) recover() (err error) {
	var state checkpoint
	if !buf.config.New {
		if state, err = readJournal(buf.config.Disk, buf.dir, buf.config.Fill); err != nil {
			return err
		}
	}
	state.marks.Block = buf.config.Block
	if buf.recalledTold = state.told; state.told != nil {
		buf.told = *state.told
	}
	residence := buf.config.Metrics.Histogram("residence_us")
	buf.index = eventindex.New(state.marks, state.released, eventindex.Hooks{
		Unspill:   buf.files.forget,
		Residence: func(age time.Duration, events uint64) { residence.Record(age.Microseconds(), int64(events)) },
	})
	buf.witness.released = state.released.Clone()
	buf.index.Depth = buf.config.Depth
	if buf.config.New {
		return nil
	}
	spilled, err := recoverSpill(buf.config.Disk, buf.dir, buf.config.Fill, &buf.files)
	for _, b := range spilled {
		buf.index.Add(b)
	}
	buf.index.Rewind()
	return err
}

// nowNs is the clock, as beam time.
func (buf *Buffer) nowNs() int64 {
	return int64(buf.config.Clock.Now().Sub(buf.config.Start)) + buf.stepNs.Load()
}

// SetClock gives the present beam time. It corrects a Start that was dated after a step of the wall clock.
func (buf *Buffer) SetClock(beamTime time.Duration) {
	if off := int64(beamTime) - buf.nowNs(); time.Duration(off).Abs() > buf.config.Depth/8 {
		buf.stepNs.Store(buf.stepNs.Load() + off)
	}
}

// Lag is how far the clock is past a beam time.
func (buf *Buffer) Lag(beamNs int64) time.Duration { return time.Duration(buf.nowNs() - beamNs) }

// Depth is how long the memory is meant to last.
func (buf *Buffer) Depth() time.Duration { return buf.config.Depth }

// Resumed reports whether the buffer was opened from an earlier process's journal, and whether the run had ended there.
func (buf *Buffer) Resumed() (resumed, ended bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Recalled().Started, buf.index.Recalled().Ended
}

// Recalled is the ID of the newest mark in an earlier process's journal, or 0.
func (buf *Buffer) Recalled() uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Recalled().NextID
}

// RecalledNs is the beam time of that mark.
func (buf *Buffer) RecalledNs() int64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Recalled().BeamNs
}

// Head returns the newest mark, and a channel that closes at the next one, or
// when the run ends or the buffer is closed.
func (buf *Buffer) Head() (Head, <-chan struct{}) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Head, buf.nextChange()
}

// Newest returns the newest mark, for a caller that will not wait for the next.
func (buf *Buffer) Newest() Head {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Head
}

// Backlog is the beam time from the oldest unreleased event, in memory or spilled, to the newest mark.
func (buf *Buffer) Backlog() time.Duration {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Backlog()
}

func (buf *Buffer) nextChange() <-chan struct{} {
	if buf.changed == nil {
		buf.changed = make(chan struct{})
	}
	return buf.changed
}

func (buf *Buffer) announce() {
	buf.wakeWaiters()
	if buf.changed != nil {
		close(buf.changed)
		buf.changed = nil
	}
}

// Boundaries lists the first ID of block fromBlock and of each later one that
// has begun. Once the run has ended, the last entry is its end.
func (buf *Buffer) Boundaries(fromBlock uint64) []uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return slices.Clone(buf.index.Boundaries[min(fromBlock, uint64(len(buf.index.Boundaries))):])
}

// Holes returns the ranges of marked IDs, in or next to r, of which no fragment is known to have arrived.
func (buf *Buffer) Holes(r ids.Range) ids.Set {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Holes(r)
}

// Mark declares that the events before beamNs are exactly those below nextID, and takes in the events since the last
// mark. batches has their records, in order, and need stay pinned only during the call. overflow has the events that
// found no room. Any other event in the range is lost. There must be a mark at each block boundary, including time 0.
func (buf *Buffer) Mark(beamNs int64, nextID uint64, batches []*eventindex.Batch, overflow ids.Set) error {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.closed {
		return ErrClosed
	}
	if err := buf.index.Check(beamNs, nextID); err != nil {
		return err
	}
	for _, r := range overflow {
		buf.overflowed(r)
	}
	buf.index.Weigh(batches, beamNs, buf.nowNs())
	for _, b := range batches {
		for _, r := range buf.index.Lacking(ids.Range{First: max(b.First, buf.index.Head.NextID), End: b.End}) {
			buf.add(b, r)
		}
	}
	if beamNs == buf.index.NextBoundaryNs() {
		buf.wakeJournal.Ask()
	}
	buf.index.NoteHoles(nextID)
	buf.index.Mark(beamNs, nextID)
	buf.index.NoteLag(buf.nowNs())
	buf.announce()
	if oldest, _ := buf.index.Oldest(); oldest.Fill >= buf.index.SpillAtFill() {
		buf.wakeSpill.Ask()
	}
	return nil
}

// add enters the records of r into the index, cut into batches of the index's size.
func (buf *Buffer) add(records *eventindex.Batch, r ids.Range) {
	for first := r.First; first < r.End; {
		limit := records.BytesBefore(first) + eventindex.BatchBytes
		events := 1 + sort.Search(int(min(r.End-first, eventindex.MaxBatchEvents))-1, func(i int) bool {
			return records.BytesBefore(first+uint64(i)+1) >= limit
		})
		if last := first + uint64(events) - 1; events > 1 && records.BytesBefore(last+1)-records.BytesBefore(last) > event.MaxEventBytes {
			events-- // an event that is too large shares its batch with no other
		}
		b := records.Cut(ids.Range{First: first, End: first + uint64(events)})
		first = b.End
		if bytes := b.Bytes(); events == 1 && bytes > event.MaxEventBytes {
			buf.overflowed(b.Range)
			continue
		} else if bytes > 0 {
			buf.bytesIn.Add(int64(bytes))
			buf.index.Head.Filled = b.First + uint64(sort.Search(events, func(i int) bool { return b.BytesBefore(b.First+uint64(i)) == bytes }))
		}
		buf.eventsIn.Add(int64(events))
		b.Pin()
		buf.index.Add(b)
	}
}

// overflowed records events that arrived and found no room.
func (buf *Buffer) overflowed(r ids.Range) {
	events := buf.index.Overflowed(r, buf.nowNs())
	buf.config.Metrics.Counter("overflow_events").Add(int64(events))
	buf.countDead(events)
}

// Drop records events of the next mark that found no room, and that are to be dead time in every readout. Grants for
// them are refused as given up, which makes the dispatcher name them as dead time.
func (buf *Buffer) Drop(s ids.Set) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.closed || buf.index.Head.Ended {
		return
	}
	for _, r := range s {
		buf.overflowed(r)
		buf.index.Drop(r, buf.nowNs())
	}
}

func (buf *Buffer) countDead(events uint64) {
	if events > 0 {
		buf.config.Metrics.Counter("dead_time_events").Add(int64(events))
	}
}

// End ends the run at the furthest mark that the readout has had, in this process or before.
func (buf *Buffer) End() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.closed {
		return
	}
	buf.index.End()
	buf.index.DropFrom(buf.index.Head.NextID)
	buf.announce()
	buf.wakeJournal.Ask()
}

// Reopen undoes End, in this process or an earlier one, so that marks can follow the last one.
func (buf *Buffer) Reopen() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.closed {
		buf.index.Reopen()
		buf.wakeJournal.Ask()
	}
}

// Rewind is Reopen for a run that has ended without its feeders. They are asked for every event that the buffer lacks and
// that is not released. The IDs in again no longer count as released, so no feeder must have been told that they are.
func (buf *Buffer) Rewind(again ids.Set) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.closed {
		buf.index.AskAgain(again)
		buf.witness.retract(buf.config.Clock.Now(), again)
		buf.wakeJournal.Ask()
	}
}

// EndIfWhole ends the run again where an earlier process had ended it, if every event before there is here or is released.
func (buf *Buffer) EndIfWhole() {
	buf.mu.Lock()
	ix := buf.index
	end := ix.Furthest().Head
	whole := end.Ended && !ix.Head.Ended && len(ix.Lacking(ids.Range{First: ix.Boundaries[0], End: end.NextID}).Minus(ix.Released)) == 0
	buf.mu.Unlock()
	if whole {
		buf.End()
	}
}

// Release frees the events in s for good. It may repeat earlier releases, and
// may name events that have not arrived.
func (buf *Buffer) Release(s ids.Set) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.closed {
		buf.index.Release(s, buf.nowNs())
		buf.noteRelease()
	}
}

// GiveUp frees the events in s that are not released, as dead time. Like Release
// it may repeat itself, and name events that have not arrived.
func (buf *Buffer) GiveUp(s ids.Set) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.closed {
		buf.countDead(buf.index.GiveUp(s, buf.nowNs()))
	}
}

// Refusal returns the answer to a grant of r, after Read has found some of r released or given up.
func (buf *Buffer) Refusal(r ids.Range) wire.Piece {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Refusal(r)
}

// Released is a copy of all that has been released. A restart can forget the
// last second or so of releases; those events then read as Lost.
func (buf *Buffer) Released() ids.Set {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.index.Released.Clone()
}

// FirstUnreleased is the lowest ID of the run that has not been released.
func (buf *Buffer) FirstUnreleased() uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.firstOutside(buf.index.Released)
}

// firstOutside is the lowest marked ID that is not in a set, or else the next ID to be marked. The caller holds buf.mu.
func (buf *Buffer) firstOutside(released ids.Set) uint64 {
	if !buf.index.Head.Started {
		return 0
	}
	if waiting := released.Missing(ids.Range{First: buf.index.Boundaries[0], End: buf.index.Head.NextID}); len(waiting) > 0 {
		return waiting[0].First
	}
	return buf.index.Head.NextID
}

// Oldest describes the first unreleased event in memory: its ID, its age, and the share of the fullest ring that cannot
// be reused because of it. If there is no such event, the ID is the head's.
func (buf *Buffer) Oldest() (id uint64, age time.Duration, fill float64) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if oldest, waiting := buf.index.Oldest(); waiting {
		return oldest.ID, time.Duration(max(buf.nowNs()-oldest.BeamNs, 0)), oldest.Fill
	}
	return buf.index.Head.NextID, 0, 0
}

// Paced reports whether nothing is about to be lost, however full memory is. That is so after SetHeldBack, and while
// a feeder that is catching up or has a burst can be made to wait for a working spill.
func (buf *Buffer) Paced() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.heldBack || !buf.files.blocked && buf.index.CatchingUp(buf.nowNs())
}

// SetHeldBack says whether all events that are yet to come can wait for room without a limit.
func (buf *Buffer) SetHeldBack(heldBack bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.heldBack = heldBack
}

// NotePause is called when the process has been kept from running for so long.
func (buf *Buffer) NotePause(lasted time.Duration) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.index.NotePause(lasted, buf.nowNs())
}

// Void is the first range of unreleased IDs that is longer than a slice, and of which nothing has arrived or found room.
func (buf *Buffer) Void() ids.Range {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if at := slices.IndexFunc(buf.index.Overflow, func(r ids.Range) bool { return r.Len() > wire.MaxSliceEvents }); at >= 0 {
		return buf.index.Overflow[at]
	}
	return ids.Range{}
}

// OldestAge is the age of the oldest unreleased event in memory, or 0 if there is none.
func (buf *Buffer) OldestAge() time.Duration {
	_, age, _ := buf.Oldest()
	return age
}

// SpillFill is the share in use of SpillBytes, or of the less that the disk has room for, from 0 to 1. It is 1 while the
// disk refuses what needs to be spilled, and 0 until a write has shown that the disk works.
func (buf *Buffer) SpillFill() float64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.files.blocked {
		return 1
	}
	if !buf.files.proven {
		return 0
	}
	return min(float64(buf.files.bytes)/float64(max(buf.files.limit, 1)), 1)
}

// SpillRoom is how many more bytes the spill may take.
func (buf *Buffer) SpillRoom() int64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.files.blocked {
		return 0
	}
	return buf.files.limit - buf.files.bytes
}

// Abandon gives back the memory of a run that is over, without waiting for the disk. Close must follow.
func (buf *Buffer) Abandon() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.closed = true
	buf.announce()
	buf.index.DropFrom(0)
}

// Close syncs the marks and releases, and gives the memory back, including any events still in it. The spill stays on
// disk for the next Open.
func (buf *Buffer) Close() error {
	buf.mu.Lock()
	buf.closed = true
	buf.announce()
	buf.mu.Unlock()
	buf.stop()
	buf.workers.Wait()

	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.index.DropFrom(0)
	return buf.journalErr
}
