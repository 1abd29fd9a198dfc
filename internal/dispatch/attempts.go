package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/dispatch/planner"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// attempt is one builder's try at a slice.
type attempt struct {
	number  uint64
	slice   ids.Range
	builder *Builder
	kept    *wire.Kept // nil unless an earlier dispatcher gave it
	from    queue
	plan    planner.Slice

	collided time.Duration // when its first event came
	given    time.Duration
	seen     wire.Progress // under the builder's number for it
	advanced time.Duration // when it was last seen to move
	excused  time.Duration // the part of its age that does not make it late
	stretch  stretch
	forecast time.Duration // when it will end, if its builder has been seen to be slow; otherwise 0

	silenced  bool // its builder stopped meanwhile, so it tells nothing of that builder's pace
	takenBack bool // its IDs no longer depend on it; its result still counts
	cancelled bool
	disowned  bool // its result releases nothing
	ended     bool
}

// Report takes a builder's report.
func (d *Dispatcher) Report(now time.Duration, b *Builder, r wire.Report) {
	d.observe(now, b, r.Progress)
	var moving [wire.Stages]bool // an attempt moves too while one that it queues behind does
	for _, p := range r.Progress {
		if a := d.attemptOf(b, p.Attempt); a != nil {
			if moving[p.Stage] = moving[p.Stage] || p != a.seen; moving[p.Stage] {
				d.advance(now, a, p)
			}
		}
	}
	d.planner.Hear(now, &r, b.silent)
	b.credit, b.heard, b.silent = r.Credit, now, false
	for _, m := range r.Menus {
		d.menus[m.Menu] = m
	}
	fillIsFresh := r.BufferBytes > 0 || r.BufferFill == 1 || r.Recent != Rung{} // a recent slice was written for the last dispatcher
	for _, result := range r.Results {
		if a := d.attemptOf(b, result.Attempt); a != nil {
			d.planner.NoteStored(a.slice.Len(), result)
			d.finish(now, a, result)
			fillIsFresh = fillIsFresh || result.Ending == wire.Durable
		}
	}
	if fillIsFresh {
		d.planner.NoteBuffer(now, r.BufferFill, r.BufferBytes)
	}
	d.builders.reorder(b)
}

func (d *Dispatcher) advance(now time.Duration, a *attempt, p wire.Progress) {
	// Stage one is not begun once more for its age if parking will end it in time, or if this is the hedge.
	if p.Stage == wire.Judging && p.Judged > a.seen.Judged && (a.excused < a.plan.ParkAfter || a.from == fromAgain) {
		a.excused += min(now-a.advanced, d.timing.Patience)
	}
	if a.seen, a.advanced = p, now; p.Stage == wire.Writing && !a.takenBack {
		d.planner.NoteWriting(&a.plan)
	}
}

func (d *Dispatcher) finish(now time.Duration, a *attempt, r wire.Result) {
	d.Release(now, r.Released)
	d.giveUp(now, r.GivenUp)
	if r.Attempt = a.number; a.disowned {
		d.end(a)
		return
	}
	d.losses.Finish(r, d.released)
	if r.Ending == wire.Durable {
		d.Release(now, ids.Set{a.slice})
		d.copies.succeeded(now, a)
	}
	b := a.builder
	if refused := len(r.Released)+len(r.GivenUp) > 0; r.Ending == wire.Dropped && !a.takenBack && !refused {
		d.builders.suspend(b, now+d.timing.Patience)
		d.builders.doubt(b, now)
	} else if a.plan.Builds() && a.kept == nil { // dead time tells nothing of the site, and a kept attempt is another's plan
		d.measure(now, a, r)
	}
	d.end(a)
}

// measure has the planner learn from a result, and weighs the builder by it.
func (d *Dispatcher) measure(now time.Duration, a *attempt, r wire.Result) {
	if r.Ending == wire.Durable {
		d.copies.earn(d.planner.SharedBusy())
	}
	ended := planner.Attempt{Slice: a.plan, Given: a.given, Trial: a.from == fromTrial, Silenced: a.silenced}
	if own, usual, telling := d.planner.Measure(now, &ended, r); telling {
		d.weigh(now, a, own, usual, r.Ending == wire.Durable)
	}
}

func (d *Dispatcher) end(a *attempt) {
	d.takeBack(a)
	d.losses.Abandon(a.number)
	a.ended = true
	a.builder.open--
	delete(d.attempts, a.number)
	delete(a.builder.kept, a.seen.Attempt)
}

// takeBack queues what is left of an attempt's slice.
func (d *Dispatcher) takeBack(a *attempt) {
	if a.takenBack {
		return
	}
	d.planner.Count(&a.plan, -1)
	a.takenBack = true
	d.keptAhead.Remove(a.slice)
	for _, r := range d.released.Missing(a.slice.Clip(d.beam.all())) {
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
	return Order{To: a.builder, Assign: wire.Assign{Attempt: a.seen.Attempt}, Cancel: true}
}
