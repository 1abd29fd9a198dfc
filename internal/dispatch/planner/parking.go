package planner

// This file decides when events are parked unjudged.

import (
	"time"

	"valmont.example/kestrel/internal/site"
)

// leastJudging is what stage one gets for a slice that is late already.
const leastJudging = 150 * time.Millisecond

// parkingRoom is what the dispatcher needs to count the room that parking may take, before it allows any.
type parkingRoom struct {
	stores float64
	// promised is the events in flight that may be parked unjudged, and slice is the events of the latest slice.
	promised, slice float64
}

func newParkingRoom(nodes []site.Node) (p parkingRoom) {
	for _, n := range nodes {
		if n.Role == site.Store {
			p.stores++
		}
	}
	return p
}

// roomToPark reports whether so many more events would fit in the buffer unjudged, even if all those in flight that may
// be parked were parked too. A parcel that does not fit stops its builder until stage two frees room.
//
// A parcel goes whole to two stores, so the share that it takes of their room is its share of the buffer, times half the
// number of stores. Twice that is asked for, because stores do not fill evenly.
func (pl *Planner) roomToPark(events float64) bool {
	c, p, fill := &pl.capacity, &pl.parkingRoom, pl.buffer.fill
	if pl.config.BufferBytes > 0 {
		unreported := p.promised + c.recent.done.unjudged + c.fresh.done.unjudged
		fill += (unreported + events*max(p.stores, 2)) * c.prices.eventBytes / pl.buffer.bytes
	}
	return fill < pl.buffer.marks().parkStragglersBelow
}

// mayPark reports whether the stores have the speed and the room for a step's unjudged events.
func (pl *Planner) mayPark(s step) bool {
	unreported := (pl.inFlight.unjudged + pl.capacity.recent.done.unjudged) * pl.capacity.prices.eventBytes / pl.buffer.bytes
	below := pl.buffer.marks().parkAllBelow
	if s.early {
		below = pl.buffer.marks().lastParkBelow
	}
	return pl.buffer.fill+unreported < below && pl.roomToPark(pl.parkingRoom.slice) && pl.capacity.storesBusy() < 0.5
}

// parkAfter is how long stage one may take for a live slice of that age, or 0 if nothing of it may be parked unjudged.
// Unless the step parks everything, only a slice that takes far longer than the others is cut short.
func (pl *Planner) parkAfter(s step, age time.Duration) time.Duration {
	left := pl.timing.Park - age - pl.sizer.fetching
	switch short := pl.ladder.short || pl.ladder.overloaded; {
	case s.parking == parkAll:
		return time.Millisecond
	case pl.capacity.storesBusy() >= 1: // the slice would be later still, and so would all those behind it
		return 0
	case pl.predecessorShunnedParking(): // the first slices are all old, and would all be parked
		left = 2 * pl.timing.Park
	case short && pl.spills.absorbs:
		left = 2 * pl.timing.Park
	case short: // every slice waits in the backlog, so that wait alone must not make it late
		left += pl.timing.Park / 2
	}
	return max(left, leastJudging, 2*pl.flow.typical)
}

// predecessorShunnedParking reports whether this dispatcher has yet to measure the site, and the last one was shedding
// although the buffer had ample room. Parking was then no help, as when the stores are slow.
func (pl *Planner) predecessorShunnedParking() bool {
	const margin = 0.1 // the last one counted the slices in flight too
	return !pl.capacity.measured && pl.ladder.inherited.Early && pl.buffer.fill+margin < pl.buffer.marks().parkAllBelow
}

// mostlyParking reports whether so many recent events were parked unjudged that they set the farm's speed.
func (c *capacity) mostlyParking() bool { return c.recent.done.unjudged > c.recent.done.events/4 }
