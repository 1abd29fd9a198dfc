package planner

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// This file takes what the builders report.

// flow is how slices have been getting through.
type flow struct {
	// The mean attempt takes typical from assignment to durable. Of that, it waits for one readout, and writes, for so long.
	typical, waited, writing time.Duration
	// calm is what typical is while the site keeps up.
	calm time.Duration
	// pace is a builder's own time for a whole event, in nanoseconds.
	pace  float64
	paced weights
	// liveUntil is Timing.Park after the last slice of the live beam became durable.
	liveUntil time.Duration
	given     time.Duration // when the youngest attempt was given
	moved     time.Duration // as in gauges
}

// Typical is how long the mean attempt takes, or 0 until one has ended.
func (pl *Planner) Typical() time.Duration { return pl.flow.typical }

// Calm is what Typical is while the site keeps up.
func (pl *Planner) Calm() time.Duration { return max(pl.flow.calm, pl.Inherited()) }

// followCalm moves flow.calm towards the typical attempt. It rises only while the site is at ease, and then slowly, since
// attempts grow longer before a queue is noticed.
func (pl *Planner) followCalm(elapsed time.Duration, atEase bool) {
	f := &pl.flow
	if f.calm = cmp.Or(f.calm, pl.Inherited(), f.typical); f.typical < f.calm || atEase {
		f.calm += time.Duration(float64(f.typical-f.calm) * min(float64(elapsed)/float64(pl.timing.Buffer/2), 1))
	}
}

// Attempt is a slice that a builder has had since Given.
type Attempt struct {
	Slice
	Given time.Duration
	// Trial means that it was a copy, on which a builder proved itself. Silenced means that its builder stopped meanwhile.
	Trial, Silenced bool
}

// Hear takes a builder's report, apart from its results. wasSilent means that the builder has not been counted as present.
func (pl *Planner) Hear(now time.Duration, r *wire.Report, wasSilent bool) {
	if !wasSilent {
		pl.capacity.fresh.busy += r.Busy.Seconds()
	}
	pl.inherit(now, r.Recent, r.RecentLastShare)
	pl.buffer.inherit(r.Recent)
	pl.noteLaggards(now, r.Laggards)
	if slices.ContainsFunc(r.Laggards, func(l wire.Laggard) bool { return l.Records > 0 }) {
		pl.flow.moved = now
	}
}

// NoteStored takes the result of any slice of so many events, for what it has put into the buffer.
func (pl *Planner) NoteStored(events uint64, r wire.Result) { pl.buffer.stored(events, r) }

// NoteBuffer takes a builder's fresh estimates of the buffer's fill and size.
func (pl *Planner) NoteBuffer(now time.Duration, fill float64, bytes int64) {
	pl.buffer.observe(now, fill, bytes)
}

// Measure learns from an attempt's result what events cost, and what the site delivers. If telling, it returns the time
// for which the builder answers, and the usual time for so much work.
func (pl *Planner) Measure(now time.Duration, a *Attempt, r wire.Result) (own, usual time.Duration, telling bool) {
	f, events := &pl.flow, float64(a.Events)
	took := min(now-a.Given, pl.timing.Buffer/2) // one stall must not spoil the averages
	asked := a.each.times(events)
	f.moved = now
	var done work
	switch r.Ending {
	case wire.Durable:
		judged := a.step
		if judged.parking == parkAll {
			judged.parking = parkNone
		}
		asked = judged.work(pl.ladder.levels).times(events-float64(r.Unjudged)).plus(float64(r.Unjudged), unjudgedEvent)
		done = asked
		pl.trend.note(now, events)
		if a.step.parking != parkAll {
			pl.capacity.prices.learn(done, r)
		}
		if !a.Spilled {
			f.liveUntil = now + pl.timing.Park
		}
	case wire.Dropped: // what it fetched was wasted, but shows what the site can deliver
		done = a.each.times(min(events, float64(r.Bytes)/(a.each.fetched*pl.sizer.eventBytes)))
	}
	if a.step.early && a.step.parking != parkAll && r.Ending != wire.Dropped {
		pl.ladder.learnFetched(a.step, ratio(float64(r.Bytes), events*pl.sizer.eventBytes), r.Ending == wire.TooLarge)
	}
	if r.Ending != wire.Durable || !pl.catchUp.isSliver(a) {
		pl.sizer.learn(a, r, done, pl.capacity.prices.judging.of(done.judged, done.examined))
	}
	if !a.Trial && !pl.catchUp.fillsPipeline(now) {
		pl.capacity.note(now, a, r, done)
		pl.noteProbes(a, r)
	}
	if !a.Trial && r.Ending == wire.Durable { // a wait that was cut short would seem to disprove a delay
		pl.learnWait(a, r.Waited)
	}
	if a.Silenced && !a.Trial || pl.catchUp.isSliver(a) {
		return 0, 0, false
	}
	own, cost := f.own(took, r), pl.capacity.prices.farm(asked)
	if r.Ending == wire.Durable && !a.Silenced && !a.Trial {
		f.typical, f.pace = smooth(cmp.Or(f.typical, took), took), f.paced.smooth(cmp.Or(f.pace, float64(own)/cost), float64(own), cost)
		f.waited, f.writing = smooth(f.waited, min(r.Waited, took)), smooth(f.writing, min(r.Writing, took))
		pl.learnWritePace(now, a, r)
	}
	return own, time.Duration(f.pace * cost), true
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
