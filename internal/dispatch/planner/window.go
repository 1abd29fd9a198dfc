package planner

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
)

// This file bounds the work in flight.

// leastInFlight is how many attempts may be open, however slow the site is.
const leastInFlight = 2 * timing.Depth

// These are multiples of the work that a calm site has in flight. A readout's limit holds nothing back below leastWindow, and
// results that are only getting later hold nothing back below leastEarlyWindow.
const leastWindow, leastEarlyWindow = 2, 1.5

// sharedBusyAbove is the load of a shared machine from which the work in flight is bounded by its throughput.
const sharedBusyAbove = 0.6

// HasRoom reports whether one more slice would keep every queue short. In a long one it would only use up its
// deadline, and delay the next step of the ladder. The time that attempts spend elsewhere is allowed on top, so the bottleneck is never left idle.
// queues means that the slice would go to a builder which has work already.
func (pl *Planner) HasRoom(now time.Duration, queues bool) bool {
	c, f, longest := &pl.capacity, &pl.flow, pl.timing.Park
	if pl.onlyLacksProcessors() {
		// A successor that gave out its whole backlog at once would make the oldest slices share the cores with all the rest.
		paced := pl.catchUp.on() && pl.catchUp.begun && now < pl.catchUp.next
		return pl.flying < leastInFlight || !paced && pl.building() < pl.buildingWindow() && pl.inFlight.events < mostWindows*pl.buildingWindow()
	}
	if pl.catchUpWaits(now) {
		return false
	}
	if pl.flying < leastInFlight {
		return true
	}
	// A successor cannot tell whether the site has just slowed, so its window starts small, and grows as results come.
	if pl.tookOver && !c.measured && pl.rate > 0 && pl.inFlight.events >= pl.rate*max(longest/2, catchUpWindow*pl.Inherited()).Seconds()+c.fresh.done.events/2 {
		return false
	}
	// Slices that share processors only slow one another, and those that begin together leave the processors idle in turns.
	if pl.SharesBusyProcessors() && (pl.inFlight.events > pl.sharedWindow() || now < pl.catchUp.next) {
		return false
	}
	// The site may have come back slower than it was, so it is not given its whole backlog at once.
	if c.unmeasuredSinceOutage(pl.ticked) && pl.inFlight.events >= pl.trend.eventsPerS()*(longest+pl.delay()).Seconds() {
		return false
	}
	if queues && c.load(theFarm, c.farmBusy(), pl.inFlight) > (longest/2+f.waited+f.writing).Seconds() {
		return false
	}
	// Builders take some of a wait for their own work, so a queue must not be allowed for as time that is spent elsewhere.
	elsewhere := min(f.typical-f.waited, longest/2)
	if f.waited < longest/8 { // with no sign of a queue, less would leave the readout idle, and its limit would follow the results down
		elsewhere = min(f.typical-f.waited, max(longest/2, pl.timing.SliceTime()+f.writing))
	}
	elsewhere = max(elsewhere, min(f.calm-pl.delay(), f.typical-f.waited)) // what a calm attempt takes is no queue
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
			allowed = min(longest/3+3*pl.delay(), longest+pl.delay()) + elsewhere
		}
		if c.seconds(l, pl.inFlight) > allowed.Seconds() && (l.resource == theStores || !pl.belowWindow(leastWindow)) {
			return false
		}
	}
	// Results that keep coming, later and later, show a queue before its limit is measured. Whatever joins it is built at the present step.
	if !pl.ladder.overloaded && f.waited+f.writing > pl.timing.Patience/8 && c.flowing() && !pl.belowWindow(leastEarlyWindow) {
		return pl.inFlight.events < min(c.eventsPerS(), pl.trend.eventsPerS())*(longest+pl.delay()+max(f.typical-f.waited-f.writing, 0)).Seconds()
	}
	// A limit that is not yet known is not met with more than the site has been seen to take.
	return pl.rate == 0 || pl.inFlight.events < max(pl.rate, c.eventsPerS())*(longest+pl.delay()+max(f.typical-f.waited, pl.Inherited())).Seconds()
}

// belowWindow reports whether less is in flight than so many times what a calm site has, while no readout is seen to send steadily
// from a long queue. What was last delivered must then hold nothing back, since it would only confirm itself.
func (pl *Planner) belowWindow(times float64) bool {
	calm := pl.Calm()
	queues := func(m machine) bool { return m.standsOut && m.lagging > calm*3/4 }
	return pl.inFlight.events < times*pl.rate*calm.Seconds() && !pl.SharesBusyProcessors() && !slices.ContainsFunc(pl.capacity.machines.all, queues)
}

// HasRoomForSpilled reports whether one more slice of spilled events would leave the beam a short queue. Twice the
// work that keeps the site busy may be in flight, so the backlog's share doubles until it meets the bottleneck.
func (pl *Planner) HasRoomForSpilled() bool {
	t := pl.timing
	unqueued := pl.flow.typical - pl.flow.waited
	allowed := pl.capacity.eventsPerS() * min(max(2*unqueued, t.Patience/2), t.Park).Seconds()
	return pl.ladder.at == 0 && (pl.backlogs == 0 || pl.rate == 0 || pl.inFlight.events < allowed)
}

// sharesFullProcessors reports whether readouts share a machine with other nodes, and its processors have no time to spare.
func (pl *Planner) sharesFullProcessors() bool {
	m := &pl.capacity.machines.all[pl.capacity.machines.of[pl.memory.busiest]]
	return !m.dedicated && m.saturated()
}

// SharesBusyProcessors reports whether readouts share a machine with other nodes, and a burst of work would fill its
// processors. The readings are up to two seconds old, and a kernel leaves a tenth of a swamped machine idle, so it
// is no use waiting for them to show that the processors are full (journal/tipping-over.md).
func (pl *Planner) SharesBusyProcessors() bool {
	m := &pl.capacity.machines.all[pl.capacity.machines.of[pl.memory.busiest]]
	return !m.dedicated && m.processor > sharedBusyAbove
}

// keepsOneMachineBusy reports whether that machine has the whole site.
func (pl *Planner) keepsOneMachineBusy() bool {
	return pl.capacity.machines.loopback && pl.SharesBusyProcessors()
}

// sharedWindow is the most events that should be in flight on such a machine.
func (pl *Planner) sharedWindow() float64 {
	longest := pl.timing.Park
	return max(pl.capacity.eventsPerS(), pl.rate/4) * (min(max(2*pl.flow.calm, longest/2), longest) + pl.delay()).Seconds()
}

// Gathers reports whether a slice that is not full should wait for more events, when its first has waited so long. Where attempts are slow,
// slices are spaced so that the builders' credit outlasts them. Small slices would use it up, and leave a queue for a few large and late ones.
func (pl *Planner) Gathers(now, waited time.Duration) bool {
	spacing := time.Duration(ratio(1.5*float64(pl.flow.typical), timing.Depth*pl.capacity.builders))
	return waited < pl.timing.Gather || now-pl.flow.given < spacing && waited < pl.timing.Buffer/16
}

// Queueing reports whether slices are late because they wait for something that all builders share. A hedge would only wait as well.
func (pl *Planner) Queueing() bool {
	full := pl.inFlight.events > 0.75*pl.sharedWindow() || pl.onlyLacksProcessors() && pl.building() > 0.75*pl.buildingWindow()
	if pl.SharesBusyProcessors() && pl.flying >= leastInFlight && full {
		return true
	}
	// A readout that has just slowed finishes its slices out of order, before the site counts as pressed.
	return pl.capacity.pressed() || pl.capacity.machines.onLinks() || 2*pl.flow.waited > pl.flow.typical && pl.trend.eventsPerS() < pl.rate/apart
}

// SharedBusy is how busy the resources are that every attempt needs, whichever builder has it.
func (pl *Planner) SharedBusy() float64 { return pl.sharedBusy }
