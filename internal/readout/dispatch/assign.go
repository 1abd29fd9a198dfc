package dispatch

import (
	"math"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// queue says where a slice comes from.
type queue uint8

const (
	fromFresh queue = iota
	fromAgain
	fromDead
	fromTrial // no queue: a copy of a slice, on which a builder proves itself
)

// Assign appends to orders the slices that can be given out now.
func (d *Dispatcher) Assign(now time.Duration, orders []Order) []Order {
	for b := d.builders.first(); b != nil; b = d.builders.first() {
		from, r := d.next(now, b)
		if from == fromAgain { // it has used up some of its time already
			b = d.builders.quickest(now - d.timing.Patience/2)
		}
		assign, ok := d.cut(now, b, from, r)
		if !ok {
			break
		}
		orders = append(orders, d.give(now, b, from, assign))
		if from == fromFresh && d.hedges.spare() && !d.congested() && assign.Age < d.timing.Park {
			if doubted := d.builders.dueForTrial(now); doubted != nil && assign.Range.Len() <= d.sizer.events(doubted.sliceBytes, assign.Setting.Early) {
				d.hedges.budget--
				assign.ParkAfter = 0
				orders = append(orders, d.give(now, doubted, fromTrial, assign))
			}
		}
	}
	return orders
}

// next chooses the IDs to give out: dead time, retries, the live beam, what else is in
// memory, and spilled backlog only to a builder with nothing to build.
func (d *Dispatcher) next(now time.Duration, b *Builder) (queue, ids.Range) {
	if len(d.dead) > 0 {
		return fromDead, d.dead[0]
	}
	if len(d.again)+len(d.fresh) == 0 {
		return fromFresh, ids.Range{}
	}
	inMemory := d.inMemoryFrom(now)
	if r := firstFrom(d.again, inMemory); !r.Empty() {
		return fromAgain, r
	}
	if d.readoutsBusy(now) {
		return fromFresh, ids.Range{}
	}
	for _, from := range [...]uint64{d.liveFrom(now), inMemory} {
		if r := firstFrom(d.fresh, from); !r.Empty() && !d.gathering(now, b, r) {
			return fromFresh, r
		}
	}
	switch old := (ids.Range{End: inMemory}); {
	case d.DeferBacklog || b.free() < Depth || !d.roomForBacklog(now):
	case len(d.again) > 0:
		return fromAgain, d.again[0]
	case len(d.fresh) > 0 && old.Has(d.fresh[0].First):
		return fromFresh, d.fresh[0]
	}
	return fromFresh, ids.Range{}
}

// inMemoryFrom is the first ID that no readout has spilled.
func (d *Dispatcher) inMemoryFrom(now time.Duration) uint64 {
	return min(d.beam.idAt(now-d.timing.Live), d.memory.stuckFrom)
}

// firstFrom is the first range of the IDs of s that are not below id.
func firstFrom(s ids.Set, id uint64) ids.Range {
	if i := sort.Search(len(s), func(i int) bool { return s[i].End > id }); i < len(s) {
		return s[i].Clip(ids.Range{First: id, End: math.MaxUint64})
	}
	return ids.Range{}
}

// gathering reports whether the slice at the front of r should wait for more events.
func (d *Dispatcher) gathering(now time.Duration, b *Builder, r ids.Range) bool {
	if r.End != d.beam.head() || d.beam.ended || now-d.beam.timeOf(r.First) >= d.timing.Gather {
		return false
	}
	_, _, closed := d.beam.blockOf(r.First)
	return !closed && r.Len() < d.sizer.events(b.sliceBytes, false)
}

// cut makes a slice from the front of r.
func (d *Dispatcher) cut(now time.Duration, b *Builder, from queue, r ids.Range) (wire.Assign, bool) {
	if r.Empty() {
		return wire.Assign{}, false
	}
	block, inBlock, _ := d.beam.blockOf(r.First)
	stamp := d.config.Stamp(block, r.First)
	r.End = min(r.End, inBlock.End, stamp.Until)
	a := wire.Assign{Range: r, Block: block, Skip: stamp.Skip, Age: max(0, now-d.beam.timeOf(r.First))}
	a.Dead = from == fromDead || len(a.Skip) > 0 && len(a.Skip) == d.config.Readouts
	a.Setting.Menu, a.Setting.Masked = stamp.Menu, stamp.Masked
	size := uint64(wire.MaxSliceEvents)
	if !a.Dead {
		d.ladder.levels = stamp.Levels
		a.Setting.Level, a.Setting.Early = d.ladder.setting()
		a.ParkAfter = d.parkAfter(from, a)
		a.ParkBusy = a.Setting.Early && a.Setting.Level == stamp.Levels-1 && d.lastParking()
		// The low levels still fetch many events whole. Large slices of those would fill every builder before the queue shows it.
		size = d.sizer.events(b.sliceBytes, a.Setting.Early && a.Setting.Level >= stamp.Levels/2)
	}
	if from == fromAgain && float64(size)*d.sizer.eventBytes >= splitBytes {
		if size = (size + 1) / 2; r.Len() <= size+size/4 {
			size = r.Len() // a sliver would cost as many messages as a slice
		}
	}
	a.Range = ids.Range{First: r.First, End: r.First + min(r.Len(), size)}
	return a, !r.Empty()
}

func (d *Dispatcher) give(now time.Duration, b *Builder, from queue, assign wire.Assign) Order {
	d.numbered++
	a := &attempt{
		number: d.numbered, slice: assign.Range, builder: b, from: from, early: assign.Setting.Early, parkAfter: assign.ParkAfter,
		given: now, advanced: now, seen: wire.Progress{Attempt: d.numbered}, takenBack: from == fromTrial,
	}
	if a.backlog = !assign.Dead && a.slice.First < d.inMemoryFrom(now); a.backlog {
		d.congestion.backlog++
	}
	d.attempts[a.number] = a
	d.order = append(d.order, a)
	d.flow.count(a, 1)
	d.dequeue(a.slice)
	if from == fromAgain {
		d.Retried += a.slice.Len()
	}
	if b.open == 0 {
		b.heard = now
	}
	b.open++
	b.given, d.flow.given = now, now
	d.builders.reorder(b)
	assign.Attempt, assign.Release = a.number, d.riding(now)
	return Order{To: b, Assign: assign}
}

func (d *Dispatcher) dequeue(r ids.Range) {
	d.fresh.Remove(r)
	d.again.Remove(r)
	d.dead.Remove(r)
}
