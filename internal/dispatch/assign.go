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
		if from == fromAgain { // it has used up some of its time already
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
			if doubted := d.builders.dueForTrial(now); doubted != nil && assign.Range.Len() <= d.sliceEvents(doubted, a.each) &&
				!slices.Contains(doubted.refused, assign.Setting.Menu) {
				d.copies.budget--
				trial.builder, trial.from, trial.takenBack, assign.ParkAfter = doubted, fromTrial, true, 0
				orders = append(orders, d.give(now, &trial, assign))
			}
		}
	}
	return orders
}

// next chooses the IDs to give out. Dead time and retries come first, then the live beam by its deadlines, then
// live events that are likely to miss theirs, and at last spilled events. Those have no deadline, so they are never shed to be built sooner.
func (d *Dispatcher) next(now time.Duration, b *Builder) (queue, ids.Range) {
	if len(d.dead) > 0 {
		return fromDead, d.dead[0]
	}
	again, fresh := d.queuesFor(b)
	if len(again)+len(fresh) == 0 {
		return fromFresh, ids.Range{}
	}
	inMemory := d.inMemoryFrom(now)
	if r := firstFrom(again, inMemory); !r.Empty() {
		return fromAgain, r
	}
	if d.catchUpWaits(now) || !d.roomInFlight(b) {
		return fromFresh, ids.Range{}
	}
	if r := firstFrom(fresh, d.feasibleFrom(now)); !r.Empty() && !d.gathering(now, b, r) {
		return fromFresh, r
	}
	if r := firstFrom(fresh, inMemory); !r.Empty() && !d.gathering(now, b, r) {
		return fromFresh, r
	}
	switch old := (ids.Range{End: inMemory}); {
	case d.DeferBacklog || d.ladder.at > 0 || b.free() < timing.Depth || !d.roomForBacklog():
	case len(again) > 0:
		return fromAgain, again[0]
	case len(fresh) > 0 && old.Has(fresh[0].First):
		return fromFresh, fresh[0]
	}
	return fromFresh, ids.Range{}
}

// leastInFlight is how many attempts may be open, however slow the site is.
const leastInFlight = 2 * timing.Depth

// roomInFlight reports whether one more slice would keep every queue short. In a long one it would only use up its
// deadline, and delay the next step of the ladder. The time that attempts spend elsewhere is allowed on top, so the bottleneck is never left idle.
func (d *Dispatcher) roomInFlight(b *Builder) bool {
	c, f, longest := &d.capacity, &d.flow, d.timing.Park
	if d.inFlight.events >= d.cautiousEvents() {
		return false
	}
	if d.flying < leastInFlight {
		return true
	}
	// Slices that share processors only slow one another, and those that begin together leave the processors idle in turns.
	window := max(c.eventsPerS(), d.rate/4) * (min(max(2*f.calm, longest/2), longest) + d.delay()).Seconds()
	if d.sharesFullProcessors() && (d.inFlight.events > window || d.ticked < d.catchUp.next) {
		return false
	}
	// The site may have come back slower than it was, so it is not given its whole backlog at once.
	if c.unmeasuredSinceOutage(d.ticked) && d.inFlight.events >= d.trend.eventsPerS()*(longest+d.delay()).Seconds() {
		return false
	}
	if queues := b.free() < timing.Depth; queues && c.load(theFarm, c.farmBusy(), d.inFlight) > (longest/2+f.waited+f.writing).Seconds() {
		return false
	}
	// Builders take some of a wait for their own work, so a queue must not be allowed for as time that is spent elsewhere.
	elsewhere := min(f.typical-f.waited, longest/2)
	if f.waited < longest/8 { // with no sign of a queue, less would leave the readout idle, and its limit would follow the results down
		elsewhere = min(f.typical-f.waited, max(longest/2, d.timing.SliceTime()+f.writing))
	}
	for _, l := range c.limits {
		var allowed time.Duration
		switch l.resource {
		case theFarm:
			continue
		case theStores:
			allowed = longest/2 + f.typical - f.writing
		default:
			// A readout machine sends less when it has many connections to serve at once, so its queue is kept short. A delay is
			// allowed for generously, because holding work back from a readout that only answers late lowers the throughput.
			allowed = min(longest/3+3*d.delay(), longest+d.delay()) + elsewhere
		}
		if c.seconds(l, d.inFlight) > allowed.Seconds() {
			return false
		}
	}
	// Results that keep coming, later and later, show a queue before its limit is measured. Whatever joins it is built at the present step.
	if !d.ladder.overloaded && f.waited+f.writing > d.timing.Patience/8 && c.flowing() {
		return d.inFlight.events < min(c.eventsPerS(), d.trend.eventsPerS())*(longest+d.delay()+max(f.typical-f.waited-f.writing, 0)).Seconds()
	}
	// A limit that is not yet known is not met with more than the site has been seen to take.
	return d.rate == 0 || d.inFlight.events < max(d.rate, c.eventsPerS())*(longest+d.delay()+f.typical-f.waited).Seconds()
}

// roomForBacklog reports whether one more slice of spilled events would leave the beam a short queue. Twice the
// work that keeps the site busy may be in flight, so the backlog's share doubles until it meets the bottleneck.
func (d *Dispatcher) roomForBacklog() bool {
	t := d.timing
	unqueued := d.flow.typical - d.flow.waited
	allowed := d.capacity.eventsPerS() * min(max(2*unqueued, t.Patience/2), t.Park).Seconds()
	return d.backlogs == 0 || d.rate == 0 || d.inFlight.events < allowed
}

// firstFrom is the first range of the IDs of s that are not below id.
func firstFrom(s ids.Set, id uint64) ids.Range {
	if i := sort.Search(len(s), func(i int) bool { return s[i].End > id }); i < len(s) {
		return s[i].Clip(ids.Range{First: id, End: math.MaxUint64})
	}
	return ids.Range{}
}

// gathering reports whether the slice at the front of r should wait for more events. Where attempts are slow, slices are
// spaced so that the builders' credit outlasts them. Small slices would use it up, and leave a queue for a few large and late ones.
func (d *Dispatcher) gathering(now time.Duration, b *Builder, r ids.Range) bool {
	spacing := time.Duration(ratio(1.5*float64(d.flow.typical), timing.Depth*d.capacity.builders))
	waited := now - d.beam.timeOf(r.First)
	if r.End != d.beam.head() || d.beam.ended || waited >= d.timing.Gather && (now-d.flow.given >= spacing || waited >= d.timing.Buffer/16) {
		return false
	}
	_, _, closed := d.beam.blockOf(r.First)
	return !closed && r.Len() < d.sliceEvents(b, wholeEvent)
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
	assign := wire.Assign{Range: r, Block: block, Skip: stamp.Skip, Age: max(0, now-a.collided), HoldSpill: d.spills.held}
	assign.Dead = from == fromDead || len(assign.Skip) > 0 && len(assign.Skip) == d.config.Readouts
	assign.Setting.Menu, assign.Setting.Masked, assign.Cover = stamp.Menu, stamp.Masked, stamp.Cover
	size := uint64(wire.MaxDeadEvents)
	if !assign.Dead {
		d.follow(d.menus[stamp.Menu])
		a.step, a.backlog = d.step(), r.First < d.inMemoryFrom(now)
		d.fetchLastOrProbe(a)
		d.parkingRoom.slice = float64(min(r.Len(), d.sliceEvents(b, a.step.work(d.ladder.levels))))
		if d.roomToPark(d.parkingRoom.slice) {
			a.parkAfter = d.parkAfter(now, a.step, assign)
		} else {
			a.step.parking = parkNone
		}
		a.each = a.step.work(d.ladder.levels)
		assign.Setting.Level, assign.Setting.Early = a.step.level, a.step.early
		assign.Setting.FetchedLast = a.last
		assign.ParkAfter, assign.ParkBusy = a.parkAfter, a.step.parking == parkBusy || a.step.early && a.step.parking == parkAll
		size = d.sliceEvents(b, a.each)
	}
	// A retry is quicker in two halves, but those cost the readouts twice the messages.
	if a.halved = from == fromAgain && d.sharedBusy < 1; a.halved && float64(size)*d.sizer.eventBytes >= splitBytes {
		if size = (size + 1) / 2; r.Len() <= size+size/4 {
			size = r.Len() // a sliver would cost as many messages as a slice
		}
	}
	a.slice = ids.Range{First: r.First, End: r.First + min(r.Len(), size)}
	assign.Range = a.slice
	return a, assign
}

func (d *Dispatcher) give(now time.Duration, a *attempt, assign wire.Assign) Order {
	assign.Attempt, assign.Release = d.numbered+1, d.riding(now)
	d.open(now, a, assign)
	d.paceCatchUp(now, a)
	if !a.takenBack {
		d.count(a, 1)
	}
	a.ahead = d.inFlight
	d.dequeue(a.slice)
	if a.probing && a.from == fromFresh {
		d.ladder.probe.left -= float64(a.slice.Len())
	}
	if a.from == fromAgain {
		d.Retried += a.slice.Len()
	}
	b := a.builder
	b.given, d.flow.given = now, now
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

// sharesFullProcessors reports whether readouts share a machine with other nodes, and its processors have no time to spare.
func (d *Dispatcher) sharesFullProcessors() bool {
	m := &d.capacity.machines.all[d.capacity.machines.of[d.memory.busiest]]
	return !m.dedicated && m.saturated()
}
