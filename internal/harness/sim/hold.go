package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/hold/book"
)

// This file stands in for readout/hold, and for boards that write a ring.

// readoutDisk is what a readout has synced of one run.
type readoutDisk struct {
	marks    book.Marks
	released ids.Set
	spill    []ids.Range
}

// holding is one run in one readout process.
type holding struct {
	*readout
	run       api.Run
	disk      *readoutDisk
	schedule  beam.Schedule
	book      *book.Book
	missedNs  int64 // what came before this is lost
	floor     uint64
	spilled   uint64 // events
	spillFull bool
	spilling  bool
	saving    bool
	taken     ids.Set // what this process has had, for the checker
}

func (r *readout) openHolding(run api.Run) *holding {
	if r.readoutDisks == nil {
		r.readoutDisks = map[uint32]*readoutDisk{}
	}
	if r.readoutDisks[run.Number] == nil {
		r.readoutDisks[run.Number] = &readoutDisk{marks: book.Marks{Block: run.Block}}
	}
	disk := r.readoutDisks[run.Number]
	h := &holding{readout: r, run: run, disk: disk, schedule: beam.NewSchedule(run.Rate, run.Beam)}
	marks := disk.marks
	marks.Boundaries = slices.Clone(marks.Boundaries)
	h.book = book.New(marks, disk.released.Clone(), book.Hooks{
		Unspill:   func(p book.Place) { h.spilled -= uint64(p.Bytes) },
		Residence: func(time.Duration, uint64) {},
	})
	h.book.Buffer = h.timing.Buffer
	for _, r := range disk.spill {
		h.book.Add(&book.Batch{Range: r, Place: h.place(r)})
		h.taken.Add(r)
	}
	h.book.Rewind()
	h.floor, h.missedNs = h.book.Floor(), h.nowNs()-int64(r.now-r.ringSince)
	if last := r.rings[run.Number]; last != nil {
		h.missedNs = max(last.missedNs, h.schedule.TimeOf(last.load().Oldest))
		h.seen["ring read again"]++
	}
	if r.rings == nil {
		r.rings = map[uint32]*holding{}
	}
	r.rings[run.Number] = h
	h.whileOpen(h.markEvery, h.generate)
	h.whileOpen(100*time.Millisecond, h.spill)
	h.whileOpen(500*time.Millisecond, h.saveJournal)
	return h
}

func (h *holding) whileOpen(period time.Duration, do func()) {
	h.every(period, func() bool {
		if h.holdingOf(h.run.Number) == h {
			do()
		}
		return h.holdingOf(h.run.Number) == h
	})
}

func (h *holding) nowNs() int64 { return int64(h.wallClock().Sub(h.run.Start)) }

// place counts a batch into the spill, whose unit here is the event.
func (h *holding) place(r ids.Range) book.Place {
	h.spilled += r.Len()
	return book.Place{File: 1, Bytes: int64(r.Len())}
}

func (h *holding) generate() {
	k := h.book
	if h.nowNs() < 0 || k.Head.Ended {
		return
	}
	if h.isDark(h.run.Number) {
		if h.run.StopBlock != 0 {
			k.EndAt(h.run.StopBlock)
			k.End()
			h.saveJournal()
		}
		return
	}
	if !k.Head.Started {
		k.Mark(0, 0)
	}
	for k.Head.BeamNs < h.nowNs() && !k.Head.Ended && !h.end() {
		h.round()
	}
}

func (h *holding) end() bool {
	stop := h.run.StopBlock
	if stop == 0 || uint64(h.book.Head.BeamNs/int64(h.run.Block)) < stop {
		return false
	}
	h.book.EndAt(stop)
	h.book.DropFrom(h.book.Head.NextID)
	h.logf("ends run %d at block %d", h.run.Number, stop)
	h.checker.ended(h.run, stop)
	h.saveJournal()
	return true
}

// round moves the mark towards the present, but not past a block boundary.
func (h *holding) round() {
	k := h.book
	atNs, toNs := k.Head.BeamNs, min(h.nowNs(), k.NextBoundaryNs())
	until := func(ns int64) ids.Range {
		return ids.Range{First: max(k.Head.NextID, h.floor), End: h.schedule.IDAt(ns)}
	}
	if atNs < h.missedNs {
		toNs = min(toNs, h.missedNs)
	} else {
		toNs = min(toNs, atNs+int64(h.markEvery))
		h.add(until(toNs), atNs)
	}
	if err := k.Check(toNs, h.schedule.IDAt(toNs)); err != nil {
		h.failf("%s: %v", h.node.Name(), err)
	}
	boundary := toNs == k.NextBoundaryNs()
	if k.Mark(toNs, h.schedule.IDAt(toNs)); boundary {
		h.saveJournal()
	}
}

func (h *holding) add(r ids.Range, firstNs int64) {
	if h.book.MemoryEvents()+r.Len() > h.memoryEvents {
		h.overflow(r)
	} else if !r.Empty() {
		h.book.Add(&book.Batch{Range: r, FirstNs: firstNs, LastNs: firstNs})
		h.taken.Add(r)
	}
}

func (h *holding) overflow(r ids.Range) {
	if h.book.Overflowed(r, h.nowNs()) > 0 {
		h.seen["overflow"]++
	}
}

func (h *holding) spill() {
	if h.spilling || h.book.SpillRests(h.nowNs()) {
		return
	}
	room := int64(h.spillEvents) - int64(h.spilled)
	due := h.book.Due(h.nowNs()-int64(h.timing.Live), func(b *book.Batch) bool {
		room -= int64(b.Len())
		return room >= 0
	})
	if h.spillFull = room < 0 && len(due) == 0; len(due) == 0 {
		return
	}
	h.spilling = true
	h.seen["spill"]++
	h.afterSync(func() {
		h.spilling = false
		for _, b := range due {
			h.disk.spill = append(h.disk.spill, b.Range)
			h.book.Spilled(b.Range, h.place(b.Range), h.nowNs())
		}
	})
}

func (h *holding) afterSync(do func()) {
	h.after(h.syncTime(), func() {
		if h.holdingOf(h.run.Number) == h {
			do()
		}
	})
}

// saveJournal saves the marks and releases, and deletes the spill that is spent.
func (h *holding) saveJournal() {
	if h.saving {
		return
	}
	h.saving = true
	marks, released := h.book.Furthest(), h.book.Released.Clone()
	h.afterSync(func() {
		disk := h.disk
		h.saving, disk.marks, disk.released = false, marks, released
		disk.spill = slices.DeleteFunc(disk.spill, released.Covers)
	})
}

func (h *holding) release(durable ids.Set) {
	h.checker.released(h.run.Number, durable.Minus(h.book.Released))
	h.book.Release(durable, h.nowNs())
}

func (h *holding) boundaries(from uint64) []uint64 {
	return slices.Clone(h.book.Boundaries[min(from, uint64(len(h.book.Boundaries))):])
}

func (h *holding) load() dispatch.Load {
	l := dispatch.Load{Oldest: h.book.Head.NextID, SpillFill: h.spillFill()}
	if oldest, waiting := h.book.Oldest(); waiting {
		l.Oldest, l.Age = oldest.ID, time.Duration(max(0, h.nowNs()-oldest.BeamNs))
		l.MemoryFill = min(1, float64(h.book.Head.NextID-oldest.ID)/float64(h.memoryEvents))
	}
	return l
}

func (h *holding) spillFill() float64 {
	if h.spillFull {
		return 1
	}
	return min(float64(h.spilled)/float64(h.spillEvents), 1)
}

// index is each event's record length, or why it has none.
func (h *holding) index(r ids.Range) []uint32 {
	index := make([]uint32, r.Len())
	for i := range index {
		switch id := r.First + uint64(i); {
		case id >= h.book.Head.NextID:
			index[i] = wire.Lost
		case len(h.book.Overlapping(ids.One(id))) > 0:
			index[i] = fragmentBytes
		case h.book.Overflow.Has(id):
			index[i] = wire.Overflow
		case h.taken.Has(id):
			h.failf("%s has dropped event %d without its release", h.node.Name(), id)
		default:
			index[i] = wire.Lost
		}
	}
	return index
}
