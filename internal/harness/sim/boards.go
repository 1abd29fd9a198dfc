package sim

import (
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/telemetry"
)

// boards feeds one fill to the product's buffer in one readout process, through a ring.
type boards struct {
	*readoutNode
	fill     model.Fill
	buffer   *buffer.Buffer
	schedule beam.Schedule
	ring     *ring.Reader
	missedNs int64 // what came before this is lost
	openedAt time.Duration
	lag      time.Duration // of a feeder's marks behind the clock
	// For the checker: the events that the buffer must have, unless they are excused since a process had no room for them or freed them.
	taken, excused ids.Set
	doubtful       ids.Set // a failed disk may have only seemed to spill these
}

func (r *readoutNode) openFill(fill model.Fill) *boards {
	if r.readoutDisks == nil {
		r.readoutDisks = map[ids.Fill]*disktest.Memory{}
	}
	if r.readoutDisks[fill.Number] == nil {
		r.readoutDisks[fill.Number] = disktest.New()
	}
	b := &boards{readoutNode: r, openedAt: r.now, fill: fill, schedule: beam.NewSchedule(fill.Rate, fill.Beam)}
	if fill.External {
		b.lag = r.between(0, 250*time.Millisecond)
		r.seen["fed beam"]++
	}
	b.ring = ring.NewReader(ring.OnHeap(int(r.memoryEvents)*fragmentBytes), new(atomic.Bool))
	// Each sync of the spill takes a whole block of the disk, for as little as one mark's events.
	syncs := min(r.spillEvents, r.spillEvents/r.memoryEvents*uint64(readoutBuffer/r.markEvery))
	metrics := telemetry.NewSet()
	var err error
	if b.buffer, err = buffer.Open(buffer.Config{
		Disk: r.mount(r.readoutDisks[fill.Number]), Fill: fill.Number, Start: fill.Start, Block: fill.Block,
		Depth: readoutBuffer, SpillBytes: int64(min(syncs, mostSpillSyncs)) * disk.BlockBytes, Metrics: metrics, Clock: r.process,
	}); err != nil {
		panic(err)
	}
	if resumed, _ := b.buffer.Resumed(); !r.feedersResend {
		b.resume(r.rings[fill.Number])
	} else if resumed {
		r.seen["events sent again"]++
	}
	if r.rings == nil {
		r.rings = map[ids.Fill]*boards{}
	}
	r.rings[fill.Number] = b
	spilled := metrics.Counter("spilled_events")
	r.every(r.markEvery, func() bool {
		if spilled.Value() > 0 {
			r.seen["spill"] = 1
		}
		open := slices.Contains(r.fills, b)
		if open {
			b.generate()
		}
		return open
	})
	return b
}

// resume takes over what the last process had spilled and, if the machine has had power since, its ring.
func (b *boards) resume(last *boards) {
	if b.missedNs = b.nowNs() - int64(b.now-b.ringSince); last == nil {
		return
	}
	oldest, _, _ := last.buffer.Oldest()
	b.taken, b.excused = last.taken.Within(ids.Range{End: oldest}), last.excused
	b.excused.AddSet(last.buffer.Released())
	b.excused.AddSet(last.buffer.Refusal(segment.Everything).Gone)
	if last.openedAt >= b.ringSince {
		b.missedNs = max(last.missedNs, b.schedule.TimeOf(oldest))
		if b.seen["ring read again"]++; b.badDiskUntil > 0 {
			b.doubtful = last.taken.Minus(b.taken)
		}
		b.doubtful.AddSet(last.doubtful)
	} else {
		b.excused.AddSet(last.doubtful)
	}
}

// mostSpillSyncs is more than a run has marks.
const mostSpillSyncs = 256

func (b *boards) nowNs() int64 { return int64(b.wallClock().Sub(b.fill.Start) - b.lag) }

func (b *boards) generate() {
	head, _ := b.buffer.Head()
	switch {
	case !b.mayMark(head) || b.nowNs() < 0 || head.Ended:
	case b.isDark(b.fill.Number):
		if b.fill.StopBlock != 0 {
			b.buffer.End()
		}
	default:
		if !head.Started {
			b.mark(0, nil, nil)
		}
		for head.BeamNs < b.nowNs() && !head.Ended && b.failure == nil && b.mayMark(head) && b.advance(head) {
			head, _ = b.buffer.Head()
		}
	}
}

// mayMark asks the readout where the run stops, and reports whether a mark may follow the head.
func (b *boards) mayMark(head buffer.Head) bool {
	stopBlock, mayMark := b.duty.StopOf(b.wallClock(), b.fill.Number, head.BeamNs)
	b.fill.StopBlock = max(b.fill.StopBlock, stopBlock)
	return mayMark
}

// advance ends the run at its stop, or moves the mark towards the present, but not past a block boundary.
// It returns false if it has to wait for room.
func (b *boards) advance(head buffer.Head) bool {
	block := head.BeamNs / int64(b.fill.Block)
	if stop := b.fill.StopBlock; stop != 0 && uint64(block) >= stop && head.BeamNs%int64(b.fill.Block) == 0 {
		b.buffer.End()
		b.logf("ends run %d at block %d", b.fill.Number, block)
		if b.state.Load().Orders.Epoch().Over(b.fill.Number) { // the end of a leftover says nothing about the fill's
			return true
		}
		if end, _ := b.buffer.Head(); end.BeamNs%int64(b.fill.Block) != 0 { // an earlier process had marked this far
			b.checker.stops[b.fill.Number] = uint64(end.BeamNs / int64(b.fill.Block))
		}
		b.checker.ended(b.fill, uint64(block))
		return true
	}
	toNs := min(b.nowNs(), (block+1)*int64(b.fill.Block))
	if head.BeamNs < b.missedNs {
		b.mark(min(toNs, b.missedNs), nil, nil)
		return true
	}
	toNs = min(toNs, head.BeamNs+int64(b.markEvery))
	events := ids.Range{First: head.NextID, End: b.schedule.IDAt(toNs)}
	if events.Empty() {
		b.mark(toNs, nil, nil)
	} else if packet := b.packet(events, head.BeamNs); packet == nil && b.feedersResend && b.buffer.Spill() {
		return false
	} else if packet == nil {
		b.seen["overflow"]++
		b.excused.Add(events)
		b.mark(toNs, nil, ids.Of(events))
	} else {
		b.taken.Add(events)
		if slices.ContainsFunc(b.state.Load().Fills, func(f follower.Fill) bool { return f.Number == b.fill.Number }) { // or it is being closed
			b.entered[b.fill.Number] = events.End
		}
		b.mark(toNs, []*eventindex.Batch{packet}, nil)
		packet.Unpin()
	}
	return true
}

// packet writes events to the ring, if it has room.
func (b *boards) packet(events ids.Range, atNs int64) *eventindex.Batch {
	room, lease := b.ring.Reserve(int(events.Len()) * fragmentBytes)
	if lease == nil {
		return nil
	}
	lease.Reserved = b.feedersResend
	part := eventindex.Part{Offsets: make([]uint32, 1, events.Len()+1), Data: room[:0], Lease: lease}
	for id := events.First; id < events.End; id++ {
		part.Data = appendFragment(part.Data, b.node.Index, b.fill.Number, id)
		part.Offsets = append(part.Offsets, uint32(len(part.Data)))
	}
	return &eventindex.Batch{Range: events, FirstNs: atNs, LastNs: atNs, Parts: []eventindex.Part{part}}
}

func (b *boards) mark(beamNs int64, packets []*eventindex.Batch, overflow ids.Set) {
	if err := b.buffer.Mark(beamNs, b.schedule.IDAt(beamNs), packets, overflow); err != nil {
		b.failf("%s: %v", b.node.Name(), err)
	}
}

// checkLosses fails if the answer to a grant lacks an event that the buffer was given.
func (b *boards) checkLosses(g *wire.Grant, index []uint32) {
	for _, events := range g.Events {
		for id := events.First; id < events.End && len(index) > 0; id, index = id+1, index[1:] {
			if g.Fill == b.fill.Number && wire.RecordBytes(index[0]) == 0 && b.taken.Has(id) && !b.excused.Has(id) {
				b.failf("%s has dropped event %d without its release", b.node.Name(), id)
			}
		}
	}
}
