package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// mostCopies is the copies that one finished slice pays for when the readouts and the stores have room, up to copiesInHand.
	mostCopies, copiesInHand = 0.1, 32
	// leastLate is how long a slice may take, however quick the others are.
	leastLate = 210 * time.Millisecond
	// probeEvery is how often one slice is hedged when nothing shows that another builder would be quicker.
	probeEvery = 2 * time.Second
	// rarestProbe is the longest between two probes of spilled slices that are advancing.
	rarestProbe = 8 * probeEvery
)

// copies is the budget for giving out a slice that a live builder already has: as a hedge, or as a trial of a doubtful builder.
// A copy goes to a builder with room, so what it spends is the time of the readouts and the stores.
type copies struct {
	budget  float64
	probeAt time.Duration // the earliest time for the next probe
	// The youngest attempt was given at given, and the youngest that has succeeded at newest.
	given, newest time.Duration
	// The last attempt to succeed took lastTook over lastEvents.
	lastTook   time.Duration
	lastEvents uint64
	// backlogProbeAt is the earliest time for the next probe of a spilled slice that is advancing.
	backlogProbeAt time.Duration
}

// succeeded takes an attempt whose slice is durable.
func (c *copies) succeeded(now time.Duration, a *attempt) {
	if c.newest = max(c.newest, a.given); a.plan.Builds() {
		c.lastTook, c.lastEvents = now-a.given, a.slice.Len()
	}
}

// afresh is how long a new attempt at a slice would take, going by the last one that succeeded.
func (c *copies) afresh(a *attempt) time.Duration {
	return time.Duration(float64(c.lastTook) * max(float64(a.slice.Len())/float64(max(c.lastEvents, 1)), 1))
}

// earn takes a finished slice. Copies get half of what the beam leaves of the resources that all builders share.
func (c *copies) earn(sharedBusy float64) {
	c.budget = min(c.budget+min(mostCopies, (1-sharedBusy)/2), copiesInHand)
}

// spareCopy reports whether a copy that nothing depends on can be afforded, with enough left for the slices that need a hedge.
func (d *Dispatcher) spareCopy() bool {
	return d.copies.budget > copiesInHand/2 && d.planner.SharedBusy() < 1
}

// watch applies the rules for a slice that is held up. If its builder is silent, it is given out again. If its builder
// falters, it gets a hedge. So it does if it is late, provided that another builder is likely to be quicker.
func (d *Dispatcher) watch(now time.Duration, orders []Order) []Order {
	few := d.fewFalter(now)
	for _, a := range d.order {
		b := a.builder
		switch a.silenced = a.silenced || now-b.heard > d.timing.Patience; {
		case a.cancelled:
		case d.released.Covers(a.slice) && (a.from != fromTrial || d.late(now, a)), d.waitsPastTheMarks(now, a):
			orders = append(orders, d.cancel(a))
		case now-b.heard > d.timing.Patience:
			if !b.silent {
				d.builders.doubt(b, now)
			}
			b.silent = true
			d.takeBack(a)
		case a.takenBack:
		case few && d.copies.budget > copiesInHand/4 && d.falters(now, a): // the rest is for slices that are late
			d.copies.budget--
			d.hedge(now, a)
		case d.late(now, a) && d.payForHedge(now, a):
			d.hedge(now, a)
		}
	}
	return orders
}

// hedge has an attempt's slice given to another builder as well.
func (d *Dispatcher) hedge(now time.Duration, a *attempt) {
	d.builders.suspend(a.builder, now+d.timing.Patience)
	d.takeBack(a)
}

// usual is how long an attempt can be expected to take. A backlog's slices can be several times as large as the recent ones.
func (d *Dispatcher) usual(a *attempt) time.Duration {
	forItsSize := d.planner.OwnTime(&a.plan)
	usual := max(leastLate/2, d.planner.Typical(), d.planner.Inherited(), forItsSize)
	switch {
	case a.seen.Stage == wire.Writing: // the builder moves a slow write to other stores by itself, which fetches nothing again
		return max(usual, d.timing.Park/2)
	case a.plan.Halved: // it is with the quickest builder, and late already
		return max(usual/2, forItsSize)
	}
	return usual
}

// still is how long an attempt has not been seen to move. A readout's pause should be over before its slices get hedges.
func (d *Dispatcher) still(now time.Duration, a *attempt) time.Duration {
	return now - a.advanced - d.timing.NoteEvery()/2
}

// stopped reports whether an attempt has stopped moving. A write shows no progress, and its builder leaves stores that stop.
func (d *Dispatcher) stopped(now time.Duration, a *attempt) bool {
	return a.seen.Stage != wire.Writing && d.still(now, a) > max(leastLate, d.timing.Patience, d.planner.Typical())
}

// late reports whether a new attempt is likely to finish before this one. That is so if this one has stopped moving, or has taken
// twice the usual time, unless it is fetching at a pace that will soon bring the rest.
func (d *Dispatcher) late(now time.Duration, a *attempt) bool {
	if d.stopped(now, a) {
		return true
	}
	usual, took, still := d.usual(a), now-a.given-a.excused, d.still(now, a)
	fetched := float64(a.seen.Bytes) / d.planner.Bytes(&a.plan)
	closing := a.seen.Stage == wire.Fetching && still < 2*d.timing.NoteEvery() && float64(took)*(1-fetched) < float64(usual)*fetched
	return took > 2*usual && !closing
}

// due reports whether a slice's events would miss their deadline if a hedge waited any longer. On a site that is short, all
// slices are old and slow, so a new attempt must also be likely to be much quicker, unless it is the last resort of the top level.
func (d *Dispatcher) due(now time.Duration, a *attempt) bool {
	if d.planner.Short() && !d.planner.AfreshAtTheTop() && now-a.given-a.excused <= 2*d.copies.afresh(a) {
		return false
	}
	return !a.plan.Spilled && !d.planner.Losing(now) && now-a.collided+2*d.planner.Typical() > d.timing.Buffer*3/4
}

// payForHedge decides whether a late attempt gets a hedge. Another builder is likely to be quicker if it has finished a slice
// that was given well after this one. Otherwise all may be waiting for the same readout or stores, and hedges would only add
// to that queue. While the beam waits for the site, only a slice that is due gets one, since that counts as beam. If there is no later slice to tell by, one hedge finds out.
//
// Spilled events have no deadline, so an advancing slice of them is not begun again for its age alone. The other
// builder's slice must have been much quicker for its size, and probes become rarer the longer such slices take.
func (d *Dispatcher) payForHedge(now time.Duration, a *attempt) bool {
	c, elsewhere := &d.copies, len(d.builders.ranking) > 1
	patient, took := a.plan.Spilled && !d.stopped(now, a), now-a.given-a.excused
	overtaken := c.newest > a.given+d.usual(a)/2 && (!patient || took > 2*c.afresh(a))
	if elsewhere && overtaken && (c.budget >= 1 && !d.planner.Queueing() || d.due(now, a)) {
		c.budget = max(c.budget-1, 0)
		return true
	}
	quiet := len(d.fresh)+len(d.again) == 0 && now-c.given > d.timing.Patience/2
	if now < c.probeAt || patient && now < c.backlogProbeAt || (!quiet || !elsewhere) && now-a.advanced < probeEvery {
		return false
	}
	if c.probeAt = now + probeEvery; patient {
		c.backlogProbeAt = now + min(2*took, rarestProbe)
	}
	return true
}
