package dispatch

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// attempt is one builder's try at a slice.
type attempt struct {
	number    uint64
	slice     ids.Range
	builder   *Builder
	kept      *wire.Kept // nil unless an earlier dispatcher gave it
	from      queue
	step      step
	last      parcel.Set // the boards that it fetches last
	each      work       // what one of its events is expected to ask of the site
	ahead     work       // all that was in flight once it was given
	parkAfter time.Duration
	probing   bool // it is built whole to see whether the slow readouts have recovered
	halved    bool // it is half of a retry
	backlog   bool // its events had been spilled

	collided time.Duration // when its first event came
	given    time.Duration
	seen     wire.Progress // under the builder's number for it
	advanced time.Duration // when it was last seen to move
	excused  time.Duration // the part of its age that does not make it late

	silenced  bool // its builder stopped meanwhile, so it tells nothing of that builder's pace
	takenBack bool // its IDs no longer depend on it; its result still counts
	cancelled bool
	disowned  bool // its result releases nothing
	ended     bool
}

// flow is how slices have been getting through.
type flow struct {
	// The mean attempt takes typical from assignment to durable. Of that, it waits for one readout, and writes, for so long.
	typical, waited, writing time.Duration
	// calm is what typical was when the site last kept up.
	calm time.Duration
	// pace is a builder's own time for a whole event, in nanoseconds.
	pace float64
	// liveUntil is Timing.Park after the last slice of the live beam became durable.
	liveUntil time.Duration
	newest    time.Duration // when the youngest successful attempt was given
	given     time.Duration // when the youngest attempt of all was given
}

// count adds an attempt to those on which IDs depend, or with sign -1 takes it away.
func (d *Dispatcher) count(a *attempt, sign int) {
	d.inFlight, d.flying = d.inFlight.plus(float64(sign)*float64(a.slice.Len()), a.each), d.flying+sign
	if a.backlog {
		d.backlogs += sign
	}
	if a.parkAfter > 0 {
		d.parkingRoom.promised += float64(sign) * float64(a.slice.Len())
	}
	if d.flying == 0 { // so that rounding errors do not add up
		d.inFlight = work{}
	}
}

// Report takes a builder's report.
func (d *Dispatcher) Report(now time.Duration, b *Builder, r wire.Report) {
	var moving [wire.Stages]bool // an attempt moves too while one that it queues behind does
	for _, p := range r.Progress {
		if a := d.attemptOf(b, p.Attempt); a != nil {
			if moving[p.Stage] = moving[p.Stage] || p != a.seen; moving[p.Stage] {
				d.advance(now, a, p)
			}
		}
	}
	if !b.silent {
		d.capacity.fresh.busy += r.Busy.Seconds()
	}
	b.credit, b.heard, b.silent = r.Credit, now, false
	d.inherit(now, r.Recent, r.RecentLastShare)
	d.noteLaggards(now, r.Laggards)
	for _, m := range r.Menus {
		d.menus[m.Menu] = m
	}
	fillIsFresh := r.BufferFill == 1 || r.Recent != Rung{} // a recent slice was written for the last dispatcher
	for _, result := range r.Results {
		if a := d.attemptOf(b, result.Attempt); a != nil {
			d.buffer.protected.learn(a.slice.Len(), result)
			d.finish(now, a, result)
			fillIsFresh = fillIsFresh || result.Ending == wire.Durable
		}
	}
	if fillIsFresh {
		d.buffer.observe(now, r.BufferFill, r.BufferBytes)
	}
	d.builders.reorder(b)
}

func (d *Dispatcher) advance(now time.Duration, a *attempt, p wire.Progress) {
	// Stage one is not begun once more for its age if parking will end it in time, or if this is the hedge.
	if p.Stage == wire.Judging && p.Judged > a.seen.Judged && (a.excused < a.parkAfter || a.from == fromAgain) {
		a.excused += min(now-a.advanced, d.timing.Patience)
	}
	a.seen, a.advanced = p, now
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
	}
	b := a.builder
	if refused := len(r.Released)+len(r.GivenUp) > 0; r.Ending == wire.Dropped && !a.takenBack && !refused {
		d.builders.suspend(b, now+d.timing.Patience)
		d.builders.doubt(b, now)
	} else if a.each.events > 0 && a.kept == nil { // dead time tells nothing of the site, and a kept attempt is another's plan
		d.measure(now, a, r)
	}
	d.end(a)
}

// measure learns from an attempt's result what events cost, how quick its builder is, and what the site delivers.
func (d *Dispatcher) measure(now time.Duration, a *attempt, r wire.Result) {
	f, events := &d.flow, float64(a.slice.Len())
	took := min(now-a.given, d.timing.Buffer/2) // one stall must not spoil the averages
	asked := a.each.times(events)
	var done work
	switch r.Ending {
	case wire.Durable:
		judged := a.step
		if judged.parking == parkAll {
			judged.parking = parkNone
		}
		asked = judged.work(d.ladder.levels).times(events-float64(r.Unjudged)).plus(float64(r.Unjudged), unjudgedEvent)
		done, f.newest = asked, max(f.newest, a.given)
		d.trend.note(now, events)
		if d.buffer.written += d.capacity.prices.stores(done); a.step.parking != parkAll {
			d.capacity.prices.learn(done, r)
		}
		if d.copies.earn(d.sharedBusy); !a.backlog {
			f.liveUntil = now + d.timing.Park
		}
	case wire.Dropped: // what it fetched was wasted, but shows what the site can deliver
		done = a.each.times(min(events, float64(r.Bytes)/(a.each.fetched*d.sizer.eventBytes)))
	}
	if a.step.early && a.step.parking != parkAll && r.Ending != wire.Dropped {
		d.ladder.learnFetched(a.step, ratio(float64(r.Bytes), events*d.sizer.eventBytes), r.Ending == wire.TooLarge)
	}
	if d.sizer.learn(a, r, done, d.capacity.prices.judging.of(done.judged, done.examined)); a.from != fromTrial {
		d.capacity.note(now, a, r, done)
		d.learnWait(a, r.Waited)
		d.noteProbe(a, r)
	}
	if a.silenced && a.from != fromTrial || d.catchUp.isSliver(a) {
		return
	}
	own, cost := f.own(took, r), d.capacity.prices.farm(asked)
	if r.Ending == wire.Durable && !a.silenced && a.from != fromTrial {
		f.typical, f.pace = smooth(cmp.Or(f.typical, took), took), smooth(cmp.Or(f.pace, float64(own)/cost), float64(own)/cost)
		f.waited, f.writing = smooth(f.waited, min(r.Waited, took)), smooth(f.writing, min(r.Writing, took))
	}
	d.weigh(now, a, own, time.Duration(f.pace*cost), r.Ending == wire.Durable)
}

// own is the part of an attempt's time that its builder answers for. That leaves out its queueing behind the
// builder's other attempts, and waits for a readout or the stores as far as other builders have them too.
func (f *flow) own(took time.Duration, r wire.Result) time.Duration {
	own := max(took-min(r.Waited, 2*f.waited)-min(r.Writing, 2*f.writing), 0)
	if building := r.Fetching + r.Judging; building > 0 {
		own = time.Duration(float64(own) * float64(r.Busy) / float64(building))
	}
	return own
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
	d.count(a, -1)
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
