package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/dispatch"
)

// This file stands in for readout/buffer, and for boards that write a ring.

// readoutDisk is what a readout has synced of one run.
type readoutDisk struct {
	marks    eventindex.Marks
	released ids.Set
	spill    []ids.Range
}

// eventBuffer is one run in one readout process.
type eventBuffer struct {
	*readout
	run       api.Run
	disk      *readoutDisk
	schedule  beam.Schedule
	index     *eventindex.Index
	missedNs  int64 // what came before this is lost
	floor     uint64
	spilled   uint64 // events
	spillFull bool
	spilling  bool
	saving    bool
	taken     ids.Set // what this process has had, for the checker
}

func (r *readout) openBuffer(run api.Run) *eventBuffer {
	if r.readoutDisks == nil {
		r.readoutDisks = map[uint32]*readoutDisk{}
	}
	if r.readoutDisks[run.Number] == nil {
		r.readoutDisks[run.Number] = &readoutDisk{marks: eventindex.Marks{Block: run.Block}}
	}
	disk := r.readoutDisks[run.Number]
	h := &eventBuffer{readout: r, run: run, disk: disk, schedule: beam.NewSchedule(run.Rate, run.Beam)}
	marks := disk.marks
	marks.Boundaries = slices.Clone(marks.Boundaries)
	h.index = eventindex.New(marks, disk.released.Clone(), eventindex.Hooks{
		Unspill:   func(p eventindex.Place) { h.spilled -= uint64(p.Bytes) },
		Residence: func(time.Duration, uint64) {},
	})
	h.index.Depth = h.timing.Buffer
	for _, r := range disk.spill {
		h.index.Add(&eventindex.Batch{Range: r, Place: h.place(r)})
		h.taken.Add(r)
	}
	h.index.Rewind()
	h.floor, h.missedNs = h.index.Floor(), h.nowNs()-int64(r.now-r.ringSince)
	if last := r.rings[run.Number]; last != nil {
		h.missedNs = max(last.missedNs, h.schedule.TimeOf(last.load().Oldest))
		h.seen["ring read again"]++
	}
	if r.rings == nil {
		r.rings = map[uint32]*eventBuffer{}
	}
	r.rings[run.Number] = h
	h.whileOpen(h.markEvery, h.generate)
	h.whileOpen(100*time.Millisecond, h.spill)
	h.whileOpen(500*time.Millisecond, h.saveJournal)
	return h
}

func (h *eventBuffer) whileOpen(period time.Duration, do func()) {
	h.every(period, func() bool {
		if h.bufferOf(h.run.Number) == h {
			do()
		}
		return h.bufferOf(h.run.Number) == h
	})
}

func (h *eventBuffer) nowNs() int64 { return int64(h.wallClock().Sub(h.run.Start)) }

// place counts a batch into the spill, whose unit here is the event.
func (h *eventBuffer) place(r ids.Range) eventindex.Place {
	h.spilled += r.Len()
	return eventindex.Place{File: 1, Bytes: int64(r.Len())}
}

func (h *eventBuffer) generate() {
	k := h.index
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

func (h *eventBuffer) end() bool {
	stop := h.run.StopBlock
	if stop == 0 || uint64(h.index.Head.BeamNs/int64(h.run.Block)) < stop {
		return false
	}
	h.index.EndAt(stop)
	h.index.DropFrom(h.index.Head.NextID)
	h.logf("ends run %d at block %d", h.run.Number, stop)
	h.checker.ended(h.run, stop)
	h.saveJournal()
	return true
}

// round moves the mark towards the present, but not past a block boundary.
func (h *eventBuffer) round() {
	k := h.index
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

func (h *eventBuffer) add(r ids.Range, firstNs int64) {
	if h.index.MemoryEvents()+r.Len() > h.memoryEvents {
		h.overflow(r)
	} else if !r.Empty() {
		h.index.Add(&eventindex.Batch{Range: r, FirstNs: firstNs, LastNs: firstNs})
		h.taken.Add(r)
	}
}

func (h *eventBuffer) overflow(r ids.Range) {
	if h.index.Overflowed(r, h.nowNs()) > 0 {
		h.seen["overflow"]++
	}
}

func (h *eventBuffer) spill() {
	if h.spilling || h.index.SpillRests(h.nowNs()) {
		return
	}
	room := int64(h.spillEvents) - int64(h.spilled)
	due := h.index.Due(h.nowNs()-int64(h.timing.Live), func(b *eventindex.Batch) bool {
		room -= int64(b.Len())
		return room >= 0
	})
	if h.spillFull = room < 0 && len(due) == 0; len(due) == 0 {
		return
	}
	h.spilling = true
	h.seen["spill"]++
	h.afterSync(func() {
		if h.spilling = false; h.now < h.badDiskUntil {
			h.spillFull = true
			h.seen["spill failed"]++
			return
		}
		for _, b := range due {
			h.disk.spill = append(h.disk.spill, b.Range)
			h.index.Spilled(b.Range, h.place(b.Range), h.nowNs())
		}
	})
}

func (h *eventBuffer) afterSync(do func()) {
	h.after(h.syncTime(), func() {
		if h.bufferOf(h.run.Number) == h {
			do()
		}
	})
}

// saveJournal saves the marks and releases, and deletes the spill that is spent.
func (h *eventBuffer) saveJournal() {
	if h.saving {
		return
	}
	h.saving = true
	marks, released := h.index.Furthest(), h.index.Released.Clone()
	h.afterSync(func() {
		if h.saving = false; h.now < h.badDiskUntil {
			return
		}
		disk := h.disk
		disk.marks, disk.released = marks, released
		disk.spill = slices.DeleteFunc(disk.spill, released.Covers)
	})
}

func (h *eventBuffer) release(durable ids.Set) {
	h.checker.released(h.run.Number, durable.Minus(h.index.Released))
	h.index.Release(durable, h.nowNs())
}

func (h *eventBuffer) boundaries(from uint64) []uint64 {
	return slices.Clone(h.index.Boundaries[min(from, uint64(len(h.index.Boundaries))):])
}

func (h *eventBuffer) load() dispatch.Load {
	l := dispatch.Load{Oldest: h.index.Head.NextID, SpillFill: h.spillFill()}
	if oldest, waiting := h.index.Oldest(); waiting {
		l.Oldest, l.Age = oldest.ID, time.Duration(max(0, h.nowNs()-oldest.BeamNs))
		l.MemoryFill = min(1, float64(h.index.Head.NextID-oldest.ID)/float64(h.memoryEvents))
	}
	return l
}

func (h *eventBuffer) spillFill() float64 {
	if h.spillFull {
		return 1
	}
	return min(float64(h.spilled)/float64(h.spillEvents), 1)
}

// lengths is each event's record length, or why it has none.
func (h *eventBuffer) lengths(r ids.Range) []uint32 {
	index := make([]uint32, r.Len())
	for i := range index {
		switch id := r.First + uint64(i); {
		case id >= h.index.Head.NextID:
			index[i] = wire.Lost
		case len(h.index.Overlapping(ids.One(id))) > 0:
			index[i] = fragmentBytes
		case h.index.Overflow.Has(id):
			index[i] = wire.Overflow
		case h.taken.Has(id):
			h.failf("%s has dropped event %d without its release", h.node.Name(), id)
		default:
			index[i] = wire.Lost
		}
	}
	return index
}
