package planner

// A successor has measured nothing, and finds a backlog. If it gave that out at once, in the largest slices, they would
// share the ports and all be late. So until it has caught up, it works as the builders say that its predecessor did.

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// catchUpPace is how fast a successor gives out its backlog, as a multiple of the beam's rate.
	catchUpPace = 1.5
	// catchUpWindow is the most work that it keeps in flight, as a multiple of what the beam alone would need. A site that
	// cannot keep that pace stretches a slice's time by no more than this.
	catchUpWindow = 2
)

// catchUp is what a successor knows of the slices that earlier dispatchers gave out.
type catchUp struct {
	// So many results had so many events, and took so long, in all.
	results, events uint64
	took            time.Duration
	oldest, newest  mark // the first events of two of the slices
	// began is when this dispatcher gave out its first slice, if begun.
	began       time.Duration
	begun, over bool
	next        time.Duration // when the next slice is due
}

// Inherit takes a slice that an earlier dispatcher gave out, which is either durable or still open.
func (pl *Planner) Inherit(now time.Duration, k wire.Kept, durable bool) {
	pl.catchUp.note(now, k, durable)
	pl.inheritSize(k)
}

// Kept is the plan of such a slice, as far as it is known.
func Kept(events uint64) Slice { return Slice{Events: events, each: wholeEvent} }

// Inherited is how long a slice took before the handover, or 0 once the dispatcher has caught up.
func (pl *Planner) Inherited() time.Duration { return pl.catchUp.usual() }

// mark says that the events from nextID on came no earlier than at.
type mark struct {
	nextID uint64
	at     time.Duration
}

// note takes a kept slice.
func (c *catchUp) note(now time.Duration, k wire.Kept, durable bool) {
	first := mark{k.Range.First, now - k.Age}
	if c.newest == (mark{}) || first.nextID < c.oldest.nextID {
		c.oldest = first
	}
	if first.nextID >= c.newest.nextID {
		c.newest = first
	}
	if durable {
		c.results, c.events, c.took = c.results+1, c.events+k.Range.Len(), c.took+k.Took
	}
}

// paceCatchUp is called for each slice that this dispatcher gives out.
func (pl *Planner) paceCatchUp(now time.Duration, a *Slice) {
	c := &pl.catchUp
	if !c.begun {
		c.begun, c.began, c.next, c.over = true, now, now, c.results == 0
	}
	spacing := time.Duration(ratio(float64(a.Events)*a.each.events, catchUpPace*pl.catchUpRate()) * float64(time.Second))
	c.next = min(max(c.next, now-tickEvery)+spacing, now+pl.timing.Park/4)
}

func (c *catchUp) on() bool { return c.results > 0 && !c.over }

// usual is how long a slice took before the handover, or 0 once the dispatcher has caught up.
func (c *catchUp) usual() time.Duration {
	if !c.on() {
		return 0
	}
	return c.took / time.Duration(c.results)
}

// catchUpRate is the beam's rate. A successor's own marks are too few to show it at first.
func (pl *Planner) catchUpRate() float64 {
	c := &pl.catchUp
	return max(pl.rate, float64(c.newest.nextID-c.oldest.nextID)/max(c.newest.at-c.oldest.at, pl.timing.Gather).Seconds())
}

// sliceEvents is the size of the predecessor's slices.
func (c *catchUp) sliceEvents() float64 { return max(float64(c.events/c.results), leastInherited) }

// isSliver reports whether a slice is only what was left beside a kept one. Its time says nothing of the builders' pace, and
// a first result counts for much.
func (c *catchUp) isSliver(a *Attempt) bool { return c.on() && a.Events < c.events/c.results/4 }

// fillsPipeline reports whether a successor's own slices have not yet had the time to end. The few results that come sooner,
// such as those of cancelled copies, would show a site that delivers next to nothing.
func (c *catchUp) fillsPipeline(now time.Duration) bool { return now < c.began+c.usual() }

// usualInFlight is the events that the beam alone would keep in flight.
func (pl *Planner) usualInFlight() float64 { return pl.catchUpRate() * pl.catchUp.usual().Seconds() }

// catchUpWaits reports whether a successor has given out all that it may for now. It fills its window at an even pace. Slices
// that begin together would also end together, and leave the ports and the processors idle in turns.
func (pl *Planner) catchUpWaits(now time.Duration) bool {
	c := &pl.catchUp
	return c.on() && pl.flying >= leastInFlight && (c.begun && now < c.next || pl.inFlight.events >= pl.mostWhileCatchingUp())
}

// mostWhileCatchingUp is the events that a successor may have in flight. If it has enlarged its predecessor's tiny slices, the
// window grows with them, up to half of Timing.Park. It would otherwise hold so few slices that builders stood idle.
func (pl *Planner) mostWhileCatchingUp() float64 {
	c, window := &pl.catchUp, catchUpWindow*pl.usualInFlight()
	grown := window * c.sliceEvents() / float64(max(c.events/c.results, 1))
	return max(window, min(grown, pl.catchUpRate()*(pl.timing.Park/2).Seconds()))
}

// followCatchUp ends the catching up when no slice waits any more, be it here or at the builders. If that does not come,
// the site is no longer as the predecessor knew it, and the dispatcher's own measurements take over.
func (pl *Planner) followCatchUp(now time.Duration, b backlog) {
	if c := &pl.catchUp; c.begun && !c.over {
		caughtUp := pl.flow.typical > 0 && b.queued <= 2*c.sliceEvents() && b.unfinished <= apart*pl.usualInFlight()+2*c.sliceEvents()
		c.over = caughtUp || pl.ladder.overloaded || now-c.began > pl.timing.Buffer
	}
}
