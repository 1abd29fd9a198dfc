package dispatch

// This file decides when events are parked unjudged.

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
