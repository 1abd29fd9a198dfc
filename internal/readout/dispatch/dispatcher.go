// Package dispatch cuts a run's IDs into slices, gives them to builders that
// have credit, gives them out again when they stall, and gathers what is
// durable into the set that readouts may release.
//
// It is a state machine with no I/O and no clock: times are passed in, counted
// from the run's start. It keeps nothing durable, and a slice given out twice
// costs only time, since the ledger lets one result win.
//
// Invariant: every marked ID is released, or waits in todo, or is in an attempt
// that has not been taken back.
package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Config describes the site to a dispatcher.
type Config struct {
	Timing   Timing
	Readouts int
	// EventBytes is a first guess, which results correct.
	EventBytes int
}

// Order is a message for a builder: an assignment, or the cancelling of one.
type Order struct {
	To *Builder
	wire.Assign
	Cancel bool
}

type attempt struct {
	number    uint64
	slice     ids.Range
	builder   *Builder
	given     time.Duration
	progress  time.Duration // when it was given, plus the time for which it was seen in stage one
	again     bool          // its IDs were given out before
	silenced  bool          // its builder stopped meanwhile, so it tells nothing of that builder's pace
	takenBack bool          // its IDs were given out again; its result still counts
	cancelled bool
	ended     bool
}

// Dispatcher dispatches one run. It is not safe for concurrent use.
type Dispatcher struct {
	timing   Timing
	sizer    sizer
	beam     beam
	builders queue
	benched  []benching // oldest first
	retry    retryState

	released   ids.Set
	todo       ids.Set
	tried      ids.Set // IDs that were given out before
	blockLimit uint64
	unspilled  time.Duration // the age of the oldest event in memory

	attempts map[uint64]*attempt
	order    []*attempt // by number, with ended ones until the next Tick
	numbered uint64

	release   wire.Release
	releaseAt time.Duration // when release was encoded
	newsSince time.Duration // when released first grew past release
	news      bool

	// Retried counts the events that were given out again.
	Retried uint64
}

// New makes a dispatcher that gives out nothing until Allow is called.
func New(c Config) *Dispatcher {
	return &Dispatcher{
		timing:   c.Timing,
		sizer:    sizer{sliceBytes: SliceBytes(c.Readouts), eventBytes: float64(c.EventBytes)},
		retry:    retryState{budget: retryBurst},
		attempts: map[uint64]*attempt{},
	}
}

// Allow lets the blocks below limit be given out: those whose menu and level are settled.
func (d *Dispatcher) Allow(limit uint64) { d.blockLimit = limit }

// mostLive bounds, in units of Timing.Live, how long marks are kept for a spill that is stuck.
const mostLive = 8

// Unspilled tells the age of the oldest event in readout memory. When the disks
// lag behind the beam, what is still in memory counts as live whatever its age:
// building it needs no disk, and makes room.
func (d *Dispatcher) Unspilled(age time.Duration) { d.unspilled = age }

// Report takes a builder's report.
func (d *Dispatcher) Report(now time.Duration, b *Builder, r wire.Report) {
	for _, number := range r.Judging {
		if a := d.attempts[number]; a != nil {
			a.progress += now - max(b.heard, a.progress)
		}
	}
	b.credit, b.heard, b.silent = r.Credit, now, false
	for _, result := range r.Results {
		a := d.attempts[result.Attempt]
		if a == nil || a.builder != b {
			continue
		}
		d.sizer.learn(a.slice.Len(), result)
		d.Release(now, result.Released)
		if result.Ending == wire.Durable {
			d.Release(now, ids.Set{a.slice})
			d.retry.succeeded(now, a)
		}
		took := min(now-a.given, longestSample)
		switch {
		case result.Ending == wire.Dropped && !a.takenBack && len(result.Released) == 0:
			d.bench(now, b)
			b.learn(longestSample, d.retry.typical)
		case a.silenced:
		case result.Ending == wire.Durable, a.takenBack && took > b.pace: // if overtaken, it needs at least so long
			b.learn(took, d.retry.typical)
		}
		d.end(a)
	}
	d.reorder(b)
}

func (d *Dispatcher) end(a *attempt) {
	d.takeBack(a)
	a.ended = true
	a.builder.open--
	delete(d.attempts, a.number)
}

func (d *Dispatcher) takeBack(a *attempt) {
	if !a.takenBack {
		a.takenBack = true
		d.todo.AddSet(d.released.Missing(a.slice))
	}
}

// Assign appends to orders the slices that can be given out now: the live beam
// first, oldest first, and spilled backlog only to builders with nothing to build.
func (d *Dispatcher) Assign(now time.Duration, orders []Order) []Order {
	d.beam.forget(now - max(d.timing.Live, min(d.unspilled, mostLive*d.timing.Live)))
	for len(d.todo) > 0 && len(d.builders) > 0 && d.builders[0].free() > 0 {
		b := d.builders[0]
		slice, block, ok := d.cutLive(now, b)
		if ok && d.tried.Has(slice.First) { // it has used up some of its time already
			b = d.builders.quickest()
			slice, block, ok = d.cutLive(now, b)
		}
		if !ok && b.free() >= Depth {
			slice, block, ok = d.cut(now, b, d.todo[0])
		}
		if !ok {
			break
		}
		orders = append(orders, d.give(now, b, slice, block))
	}
	return orders
}

// cutLive cuts a slice from the oldest IDs that are still in readout memory.
func (d *Dispatcher) cutLive(now time.Duration, b *Builder) (ids.Range, uint64, bool) {
	live := ids.Range{First: d.beam.marks[0].nextID, End: d.beam.head()}
	for _, r := range d.todo {
		if r = r.Clip(live); !r.Empty() {
			return d.cut(now, b, r)
		}
	}
	return ids.Range{}, 0, false
}

// cut takes a slice from the front of r, unless it should wait for more events.
func (d *Dispatcher) cut(now time.Duration, b *Builder, r ids.Range) (ids.Range, uint64, bool) {
	block, inBlock, closed := d.beam.blockOf(r.First)
	r = r.Clip(inBlock)
	size := d.sizer.events(b.sliceBytes)
	again := d.tried.Has(r.First)
	if again && float64(size)*d.sizer.eventBytes >= splitBytes {
		if size = (size + 1) / 2; r.Len() <= size+size/4 {
			size = r.Len() // a sliver would cost as many messages as a slice
		}
	}
	growing := !again && !closed && !d.beam.ended && r.End == d.beam.head()
	if block >= d.blockLimit || growing && r.Len() < size && now-d.beam.timeOf(r.First) < d.timing.Gather {
		return ids.Range{}, 0, false
	}
	r.End = r.First + min(r.Len(), size)
	return r, block, true
}

func (d *Dispatcher) give(now time.Duration, b *Builder, slice ids.Range, block uint64) Order {
	d.numbered++
	a := &attempt{number: d.numbered, slice: slice, builder: b, given: now, progress: now, again: d.tried.Has(slice.First)}
	d.attempts[a.number] = a
	d.order = append(d.order, a)
	d.todo.Remove(slice)
	d.Retried += d.tried.Within(slice).Len()
	d.tried.Add(slice)
	if b.open == 0 {
		b.heard = now
	}
	b.open++
	b.given, d.retry.lastGiven = now, now
	d.reorder(b)
	return Order{To: b, Assign: wire.Assign{
		Attempt: a.number, Range: slice, Block: block,
		Age: max(0, now-d.beam.timeOf(slice.First)), Release: d.riding(now),
	}}
}
