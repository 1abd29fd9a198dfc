package dispatch

import (
	"math"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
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
	defer d.builders.restore()
	for b := d.builders.first(); b != nil; b = d.builders.first() {
		from, r := d.next(now, b)
		if d.needsTheQuickest(now, from, r) {
			if quickest := d.builders.quickest(now - d.timing.Patience/2); len(quickest.refused) == 0 {
				b = quickest
			}
		}
		a, assign := d.cut(now, b, from, r)
		if a == nil && len(b.refused) > 0 {
			d.builders.setAside(b)
			continue
		} else if a == nil {
			break
		}
		trial := *a
		orders = append(orders, d.give(now, a, assign))
		if from == fromFresh && d.spareCopy() {
			if doubted := d.builders.dueForTrial(now); doubted != nil && d.planner.Fits(a.plan, doubted.sliceBytes) &&
				!slices.Contains(doubted.refused, assign.Setting.Menu) {
				d.copies.budget--
				trial.builder, trial.from, trial.takenBack, assign.ParkAfter = doubted, fromTrial, true, 0
				orders = append(orders, d.give(now, &trial, assign))
			}
		}
	}
	return orders
}

// needsTheQuickest reports whether some events have used up part of their time already, as a retry or a successor's backlog has.
// While the site is short, a builder's pace mostly shows what it has waited for, and the one that seems quickest would get them all.
// That does no harm where all share the same processors.
func (d *Dispatcher) needsTheQuickest(now time.Duration, from queue, r ids.Range) bool {
	if from != fromFresh || r.Empty() {
		return from == fromAgain && (!d.planner.Short() || d.planner.SharesBusyProcessors())
	}
	age := now - d.beam.timeOf(r.First)
	return age > d.timing.Park/2 && age < d.timing.Live && !d.planner.Short() && !d.planner.Queueing()
}

// next chooses the IDs to give out. Dead time and retries come first, then the live beam by its deadlines, then
// live events that are likely to miss theirs, and at last spilled events. Those have no deadline, so they are never shed to be built sooner.
func (d *Dispatcher) next(now time.Duration, b *Builder) (queue, ids.Range) {
	if len(d.dead) > 0 {
		return fromDead, d.dead[0]
	}
	again, fresh := d.queuesFor(b)
	if len(d.Withheld) > 0 {
		again, fresh = again.Minus(d.Withheld), fresh.Minus(d.Withheld)
	}
	if len(again)+len(fresh) == 0 {
		return fromFresh, ids.Range{}
	}
	inMemory := d.planner.InMemoryFrom(now)
	if r := firstFrom(again, inMemory); !r.Empty() {
		return fromAgain, r
	}
	if !d.planner.HasRoom(now, b.free() < timing.Depth) {
		return fromFresh, ids.Range{}
	}
	if r := d.lookAhead(now, fresh); !r.Empty() {
		return fromFresh, r
	}
	if r := firstFrom(fresh, d.planner.FeasibleFrom(now)); !r.Empty() && !d.gathering(now, b, r) {
		return fromFresh, r
	}
	if r := firstFrom(fresh, inMemory); !r.Empty() && !d.gathering(now, b, r) {
		return fromFresh, r
	}
	if whole := (ids.Range{End: d.DeferFrom}); d.DeferBacklog {
		again, fresh = again.Within(whole), fresh.Within(whole)
	}
	from, spilled := fromAgain, again
	if len(again) == 0 {
		from, spilled = fromFresh, fresh
	}
	switch {
	case b.free() < timing.Depth || !d.planner.HasRoomForSpilled():
	case len(spilled) == 0 || from == fromFresh && spilled[0].First >= inMemory:
	case !d.spilledMustWait(now, b):
		return from, spilled[0]
	default:
		d.awaitsRoomUntil = now + awaitsRoomFor
		if d.OnlySpilled && d.planner.FillIsStale(now) { // one event's result shows whether there is still no room
			return from, ids.One(spilled[0].First)
		}
	}
	return fromFresh, ids.Range{}
}

func (d *Dispatcher) spilledMustWait(now time.Duration, b *Builder) bool {
	if d.OnlySpilled {
		return d.planner.SpilledMustWaitAfterStop(b.sliceBytes)
	}
	return d.planner.SpilledMustWait(now, b.sliceBytes)
}

// awaitsRoomFor bridges the moments in which a waiting backlog gets a slice, or no builder is free to ask for one.
const awaitsRoomFor = 2 * time.Second

// SpilledAwaitRoom reports whether the room in the disk buffer sets the pace at which spilled events are given out.
// A full buffer does so too while it blocks the builders, which then ask for no slice.
func (d *Dispatcher) SpilledAwaitRoom(now time.Duration) bool {
	return now < d.awaitsRoomUntil || d.OnlySpilled && d.planner.NoRoomAfterStop()
}

// lookAhead returns the newest few IDs, if they are due to be built out of turn.
func (d *Dispatcher) lookAhead(now time.Duration, fresh ids.Set) ids.Range {
	const events, every = 8, 250 * time.Millisecond
	if !d.LookAhead || now < d.lookAt || len(fresh) == 0 {
		return ids.Range{}
	}
	d.lookAt = now + every
	newest := fresh[len(fresh)-1]
	return ids.Range{First: newest.End - min(newest.Len(), events), End: newest.End}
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
	if r.End != d.beam.head() || d.beam.ended || !d.planner.Gathers(now, now-d.beam.timeOf(r.First)) {
		return false
	}
	if d.beam.timeOf(r.First) == d.beam.timeOf(r.End-1) && d.planner.AboutFull(r.Len(), b.sliceBytes) { // the next mark would bring a slice by itself
		return false
	}
	_, _, closed := d.beam.blockOf(r.First)
	return !closed && r.Len() < d.planner.WholeSlice(b.sliceBytes)
}

// cut makes an attempt at a slice from the front of r. It returns nil if those IDs must wait.
func (d *Dispatcher) cut(now time.Duration, b *Builder, from queue, r ids.Range) (*attempt, wire.Assign) {
	if r.Empty() {
		return nil, wire.Assign{}
	}
	block, inBlock, _ := d.beam.blockOf(r.First)
	stamp := d.config.Stamp(block, r.First)
	if r.End = min(r.End, inBlock.End, stamp.Until); r.Empty() {
		return nil, wire.Assign{}
	}
	a := &attempt{builder: b, from: from, given: now, advanced: now, collided: d.beam.timeOf(r.First)}
	assign := wire.Assign{Range: r, Block: block, Skip: stamp.Skip, Age: max(0, now-a.collided), HoldSpill: d.planner.SpillHeld()}
	assign.Dead = from == fromDead || len(assign.Skip) > 0 && len(assign.Skip) == d.config.Readouts
	assign.Setting.Menu, assign.Setting.Masked, assign.Cover = stamp.Menu, stamp.Masked, stamp.Cover
	if a.plan.Events = min(r.Len(), wire.MaxDeadEvents); !assign.Dead {
		d.planner.Follow(d.menus[stamp.Menu])
		a.plan = d.planner.Plan(now, r, assign.Age, from == fromAgain, b.sliceBytes)
		assign.Setting.Level, assign.Setting.Early, assign.Setting.FetchedLast = a.plan.Level, a.plan.Early, a.plan.FetchedLast
		assign.ParkAfter, assign.ParkBusy = a.plan.ParkAfter, a.plan.ParkBusy
	}
	a.slice = ids.Range{First: r.First, End: r.First + min(r.Len(), a.plan.Events)}
	assign.Range = a.slice
	return a, assign
}

func (d *Dispatcher) give(now time.Duration, a *attempt, assign wire.Assign) Order {
	assign.Attempt, assign.Release = d.numbered+1, d.riding(now)
	d.open(now, a, assign)
	d.planner.Give(now, &a.plan, a.from == fromTrial)
	d.dequeue(a.slice)
	if a.from == fromAgain {
		d.Retried += a.slice.Len()
	}
	b := a.builder
	b.given, d.copies.given = now, now
	d.builders.reorder(b)
	return Order{To: b, Assign: assign}
}

// open numbers an attempt, and records that its builder has it.
func (d *Dispatcher) open(now time.Duration, a *attempt, assign wire.Assign) {
	d.numbered++
	a.number, a.seen.Attempt = d.numbered, assign.Attempt
	d.attempts[a.number] = a
	d.order = append(d.order, a)
	if a.builder.open == 0 {
		a.builder.heard = now
	}
	a.builder.open++
	assign.Attempt = a.number
	d.losses.Begin(assign)
}

func (d *Dispatcher) dequeue(r ids.Range) {
	d.fresh.Remove(r)
	d.again.Remove(r)
	d.dead.Remove(r)
}
