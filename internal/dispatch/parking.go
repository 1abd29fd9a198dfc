package dispatch

// This file decides when events are parked unjudged, and measures what that costs the farm.

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// leastJudging is what stage one gets for a slice that is late already.
const leastJudging = 150 * time.Millisecond

// mayPark reports whether the stores have the speed and the room for a step's unjudged events.
func (d *Dispatcher) mayPark(s step) bool {
	unreported := (d.inFlight.unjudged + d.capacity.recent.done.unjudged) * d.capacity.prices.eventBytes / d.buffer.bytes
	below := d.buffer.marks().parkAllBelow
	if s.early {
		below = d.buffer.marks().lastParkBelow
	}
	return d.buffer.fill+unreported < below && d.capacity.storesBusy() < 0.5
}

// parkAfter is how long stage one may take for a slice, or 0 if nothing of it may be parked unjudged.
// Unless the step parks everything, only a slice that takes far longer than the others is cut short.
func (d *Dispatcher) parkAfter(now time.Duration, s step, a wire.Assign) time.Duration {
	left := d.timing.Park - a.Age - d.sizer.fetching
	switch short := d.ladder.short || d.ladder.overloaded; {
	case d.buffer.fill >= d.buffer.marks().parkStragglersBelow, a.Range.First < d.inMemoryFrom(now):
		return 0
	case s.parking == parkAll:
		return time.Millisecond
	case short && d.spills.absorbs:
		left = 2 * d.timing.Park
	case short: // every slice waits in the backlog, so that wait alone must not make it late
		left += d.timing.Park / 2
	}
	return max(left, leastJudging, 2*d.flow.typical)
}

// mostlyParking reports whether so many recent events were parked unjudged that they set the farm's speed.
func (c *capacity) mostlyParking() bool { return c.recent.done.unjudged > c.recent.done.events/4 }

// reviseParking moves the limit on parking on by so many seconds. met means that work has been waiting for the farm.
//
// An event that is parked unjudged is copied, packed and sent to two stores. That can take a builder several times
// as long as its price says. Booking the difference to the farm's limit would make judging seem slower than it is.
func (c *capacity) reviseParking(elapsed float64, met bool) {
	switch farm, s := c.limitOf(theFarm), &c.recent; {
	case farm == nil:
		c.parking = limit{}
	case met && c.mostlyParking() && farm.perS > 0:
		spent := max(s.staffed-c.judgingSeconds(*farm, s.done), s.staffed/4)
		c.parking.follow(ratio(s.done.unjudged, spent), elapsed, c.timing.Buffer.Seconds())
	default:
		c.parking.forget(elapsed)
	}
}

// judgingSeconds is how long one builder takes for those events of some work that it does not park unjudged.
func (c *capacity) judgingSeconds(farm limit, w work) float64 {
	return ratio(c.cost(theFarm, w.plus(-w.unjudged, unjudgedEvent)), farm.perS)
}
