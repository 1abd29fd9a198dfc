package dispatch

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// attempt is one builder's try at a slice.
type attempt struct {
	number    uint64
	slice     ids.Range
	builder   *Builder
	from      queue
	early     bool
	backlog   bool // its events had been spilled
	parkAfter time.Duration

	given    time.Duration
	seen     wire.Progress
	advanced time.Duration // when it was last seen to move
	excused  time.Duration // the part of its age that does not make it late

	silenced  bool // its builder stopped meanwhile, so it tells nothing of that builder's pace
	takenBack bool // its IDs no longer depend on it; its result still counts
	cancelled bool
	ended     bool
}

// flow is how slices have been getting through.
type flow struct {
	typical time.Duration // from assignment to durable
	newest  time.Duration // when the youngest successful attempt was given
	given   time.Duration // when the youngest attempt of all was given
	last    time.Duration // the last success
	done    float64       // events made durable in about the last Timing.Park
	// The attempts that the readouts are serving, and their events.
	fetches, fetching int
	// The seconds that attempts have spent in about the last Timing.Buffer: in all, with a builder
	// whose note was overdue, and otherwise waiting for the stores.
	spent, unheard, writing float64
}

func (f *flow) decay(elapsed time.Duration, t Timing) {
	f.done *= max(0, 1-float64(elapsed)/float64(t.Park))
}

// spend notes where the open attempts have been for the time elapsed.
func (f *flow) spend(open []*attempt, now, elapsed time.Duration, t Timing) {
	kept := max(0, 1-float64(elapsed)/float64(t.Buffer))
	f.spent, f.unheard, f.writing = kept*f.spent+float64(len(open))*elapsed.Seconds(), kept*f.unheard, kept*f.writing
	for _, a := range open {
		if now-a.builder.heard > t.NoteEvery()*3/2 {
			f.unheard += elapsed.Seconds()
		} else if a.seen.Stage == wire.Writing {
			f.writing += elapsed.Seconds()
		}
	}
}

// count adds an attempt to those that load the readouts, if it does, or with sign -1 takes it away.
func (f *flow) count(a *attempt, sign int) {
	if a.seen.Stage == wire.Fetching && a.from != fromDead && !a.takenBack {
		f.fetches, f.fetching = f.fetches+sign, f.fetching+sign*int(a.slice.Len())
	}
}

// Report takes a builder's report.
func (d *Dispatcher) Report(now time.Duration, b *Builder, r wire.Report) {
	var moving [wire.Stages]bool // an attempt moves too while one that it queues behind does
	for _, p := range r.Progress {
		if a := d.attempts[p.Attempt]; a != nil && a.builder == b {
			if moving[p.Stage] = moving[p.Stage] || p != a.seen; moving[p.Stage] {
				d.advance(now, a, p)
			}
		}
	}
	b.credit, b.heard, b.silent = r.Credit, now, false
	fillIsFresh := r.BufferFill == 1
	for _, result := range r.Results {
		if a := d.attempts[result.Attempt]; a != nil && a.builder == b {
			d.finish(now, a, result)
			fillIsFresh = fillIsFresh || result.Ending == wire.Durable
		}
	}
	if fillIsFresh {
		d.ladder.buffer.observe(now, r.BufferFill)
	}
	d.builders.reorder(b)
}

func (d *Dispatcher) advance(now time.Duration, a *attempt, p wire.Progress) {
	// Stage one is not begun once more for its age if parking will end it in time, or if this is the hedge.
	if p.Stage == wire.Judging && p.Judged > a.seen.Judged && (a.excused < a.parkAfter || a.from == fromAgain) {
		a.excused += min(now-a.advanced, d.timing.Patience)
	}
	d.flow.count(a, -1)
	a.seen, a.advanced = p, now
	d.flow.count(a, 1)
}

func (d *Dispatcher) finish(now time.Duration, a *attempt, r wire.Result) {
	d.Release(now, r.Released)
	d.giveUp(now, r.GivenUp)
	if r.Ending == wire.Durable {
		d.Incomplete += r.Incomplete.Minus(d.released).Len()
		d.DeadTime += r.DeadTime.Minus(d.released).Len()
		d.Release(now, ids.Set{a.slice})
	}
	if a.from != fromDead {
		d.sizer.learn(a, r)
		d.congestion.learn(a, r, d.timing)
	}
	b, took := a.builder, min(now-a.given, d.timing.Buffer/2) // one stall must not spoil the averages
	if a.from != fromDead && (!a.silenced || a.from == fromTrial) {
		d.countSlow(b, took, r.Ending == wire.Durable)
	}
	switch refused := len(r.Released)+len(r.GivenUp) > 0; {
	case r.Ending == wire.Dropped && !a.takenBack && !refused:
		d.builders.suspend(b, now+d.timing.Patience)
		d.builders.doubt(b, now)
	case a.from == fromDead:
	case r.Ending == wire.Durable:
		f := &d.flow
		f.newest, f.last, f.done = max(f.newest, a.given), now, f.done+float64(a.slice.Len())
		d.hedges.earn()
		if !a.silenced {
			f.typical = smooth(cmp.Or(f.typical, took), took)
			d.weigh(now, a, took)
		}
	case a.takenBack && !a.silenced && took > b.pace && b.pace > 0: // it needs at least so long
		d.weigh(now, a, took)
	}
	d.end(a)
}

func (d *Dispatcher) end(a *attempt) {
	d.takeBack(a)
	a.ended = true
	a.builder.open--
	delete(d.attempts, a.number)
}

// takeBack queues what is left of an attempt's slice.
func (d *Dispatcher) takeBack(a *attempt) {
	if a.takenBack {
		return
	}
	d.flow.count(a, -1)
	if a.takenBack = true; a.backlog {
		d.congestion.backlog--
	}
	for _, r := range d.released.Missing(a.slice) {
		d.again.AddSet(d.givenUp.Missing(r))
		d.dead.AddSet(d.givenUp.Within(r))
	}
}

// Recall cancels every attempt and takes its slice back. It is for when a
// readout that they wait for is no longer to be asked.
func (d *Dispatcher) Recall(orders []Order) []Order {
	for _, a := range d.order {
		if !a.ended && !a.cancelled {
			orders = append(orders, d.cancel(a))
		}
	}
	return orders
}

func (d *Dispatcher) cancel(a *attempt) Order {
	a.cancelled = true
	d.takeBack(a)
	return Order{To: a.builder, Assign: wire.Assign{Attempt: a.number}, Cancel: true}
}
