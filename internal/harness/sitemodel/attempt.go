package sitemodel

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// batchTime is the processor time after which a worker shows progress, and notices a cancellation.
	batchTime = 15 * time.Millisecond
	// syncTime is what a write takes, apart from its bytes.
	syncTime = 4 * time.Millisecond
	// busyShare is the share of the events that are busy, and busyTime is their part of stage one's time.
	busyShare, busyTime = 0.005, 0.2
)

// attempt takes a builder.Attempt through its stages, with modelled costs in place of events.
type attempt struct {
	*connection
	*builder.Attempt
	stage  wire.Stage
	since  time.Duration
	rounds []round // the present one first

	// toGrant has the ports that are still to be asked in this round, and awaited counts those that have not yet answered.
	toGrant fetch.Queue[int]
	awaited int
	waits   []time.Duration // by port
	// toJudge is the processor time that no worker has taken yet, of judgingCost in all. batches counts the workers that have some.
	toJudge, judgingCost time.Duration
	batches              int

	fetched float64 // bytes that the readouts have sent for it
}

func (c *connection) begin(assign wire.Assign) {
	a := &attempt{
		connection: c, Attempt: &builder.Attempt{Assign: assign, Result: wire.Result{Attempt: assign.Attempt, Ending: wire.Dropped}},
		since: c.now, rounds: c.roundsOf(assign.Setting), waits: make([]time.Duration, c.Ports),
	}
	a.Job.Fill, a.Job.Term, a.Job.Release = c.setup.Fill, c.setup.Session, assign.Release
	c.attempts, c.givenAt = append(c.attempts, a), c.now
	a.Cancel, a.Abandon = a.cancel, a.cancel
	c.session.Open(c.now, a.Attempt)
	if c.outcome.given(a); a.Dead {
		a.write()
	} else {
		a.fetch()
	}
}

func (a *attempt) events() float64 { return float64(a.Range.Len()) }

func (a *attempt) enter(stage wire.Stage) {
	r := &a.Result
	*[...]*time.Duration{wire.Fetching: &r.Fetching, wire.Judging: &r.Judging, wire.Writing: &r.Writing}[a.stage] += a.now - a.since
	if a.stage, a.since = stage, a.now; stage == builder.Ended {
		r.Bytes = int(a.Job.Progress.Load())
		r.Slowest, r.Waited = a.slowest()
		a.attempts = slices.DeleteFunc(a.attempts, func(other *attempt) bool { return other == a })
	}
	a.session.Enter(a.now, a.Attempt, stage)
}

// cancel ends the attempt, unless its parcel is already on its way. The readouts still answer the grants that they have.
func (a *attempt) cancel() {
	if a.stage != wire.Writing && a.stage != builder.Ended {
		a.chargeUnanswered()
		a.enter(builder.Ended)
	}
}

// refused ends an attempt whose events a readout no longer has.
func (a *attempt) refused(released, givenUp ids.Set) {
	a.Result.Released, a.Result.GivenUp = released, givenUp
	a.cancel()
}

// judge begins the stage one of a round. Its cost varies from slice to slice, and now and then a train of busy events doubles it.
func (a *attempt) judge() {
	a.enter(wire.Judging)
	cost := a.events() * a.rounds[0].judges * (0.8 + 0.2*a.random.Float64())
	if a.ParkBusy {
		cost, a.Result.Unjudged = cost*(1-busyTime), int(busyShare*a.events())
	} else if a.random.IntN(10) == 0 {
		cost *= 2
	}
	a.toJudge = max(scaled(a.Costs.Judge, cost), 1)
	a.judgingCost = a.toJudge
	a.employWorkers()
}

// employWorkers gives each free worker a batch of the oldest attempt that has any.
func (f *farmNode) employWorkers() {
	for f.judging < f.Workers {
		i := slices.IndexFunc(f.attempts, func(a *attempt) bool { return a.stage == wire.Judging && a.toJudge > 0 })
		if i < 0 {
			return
		}
		a := f.attempts[i]
		batch := min(a.toJudge, batchTime, a.judgingCost/time.Duration(f.Workers)+1)
		f.judging, a.batches, a.toJudge = f.judging+1, a.batches+1, a.toJudge-batch
		f.work(batch, func() {
			if f.judging, a.batches = f.judging-1, a.batches-1; a.stage == wire.Judging {
				a.judged(batch)
			}
			f.employWorkers()
		})
	}
}

// judged takes a finished batch.
func (a *attempt) judged(batch time.Duration) {
	r := &a.Result
	a.Judged.Add(1)
	if r.JudgingCPU += scaled(batch, a.slowness); a.ParkAfter > 0 && r.Judging+a.now-a.since >= max(a.ParkAfter, min(2*r.Fetching, a.config.Timing.Park)) {
		r.Unjudged = max(r.Unjudged, int(a.events()*a.rounds[0].judges*float64(a.toJudge)/float64(a.judgingCost)))
		a.toJudge = 0
	}
	switch {
	case a.batches > 0 || a.toJudge > 0:
	case len(a.rounds) > 1:
		a.rounds = a.rounds[1:]
		a.fetch()
	default:
		a.write()
	}
}

// write sends the parked events to two stores.
func (a *attempt) write() {
	r, size := &a.Result, float64(a.EventBytes)
	if a.enter(wire.Writing); !a.Dead {
		r.ParkedBytes = int(size * (float64(r.Unjudged) + (a.events()-float64(r.Unjudged))*parkedShare(a.Setting.Level)))
		r.ProtectedBytes = int(size * a.events() * passing * protected)
	}
	if !a.Setting.Early && !a.Setting.FetchedLast.Empty() {
		r.LastShare = lastShare(a.Setting)
	}
	copies := 2 * float64(r.ParkedBytes)
	a.work(scaled(a.Costs.Send+a.Costs.Receive, copies/size), func() {
		a.stores.use(copies, nil, func() {
			a.world.after(syncTime+a.upTo(syncTime/2), func() {
				a.outcome.durable(a)
				a.after(latency, a.finish)
			})
		})
	})
}

func (a *attempt) finish() {
	if a.Result.Ending = wire.Durable; a.Dead {
		a.Result.DeadTime = ids.Of(a.Range)
	}
	a.enter(builder.Ended)
}
