package planner

// Spilled events have no deadline, so they need not take the buffer to its prescales. They wait until stage two has made
// room for them. The wait ends if it gains nothing, because the fill has stopped falling, or if the spill needs the room.

import "time"

const (
	// spillPressed is the fill of a spill from which its events wait no longer. The rest is kept for the next outage,
	// since beam comes before low-priority events.
	spillPressed = 1.0 / 3
	// Stage two frees whole segments, so the live beam needs room of its own for betweenFreeings.
	betweenFreeings = 2 * time.Second
	// waitInVain is how long spilled events wait without the buffer reaching a new low.
	waitInVain = 10 * time.Second
)

// spilledWait is the wait of spilled events for room in the buffer.
type spilledWait struct {
	// lowest is the lowest fill since it began, which was reached at lowestAt. It is 0 if nothing waits.
	lowest   float64
	lowestAt time.Duration
	askedAt  time.Duration // when a slice last found no room
	// landing means that slices of spilled events from before the wait are still in flight. The fall counts from the peak that they bring.
	landing bool
}

// SpilledMustWait reports whether the next slice of spilled events must wait for room in the buffer. It is to be asked
// only while there is such a slice. The slice would go to a builder that takes slices of up to sliceBytes.
func (pl *Planner) SpilledMustWait(now time.Duration, sliceBytes int) bool {
	b, w, prices := &pl.buffer, &pl.buffer.wait, &pl.capacity.prices
	next := wholeEvent.times(float64(min(pl.WholeSlice(sliceBytes), pl.mostSpilled())) + pl.rate*betweenFreeings.Seconds())
	coming := prices.stores(pl.inFlight.plus(1, next))
	if prices.parked.events == 0 { // for all that is known, every event is parked
		coming = (pl.inFlight.events + next.events) * prices.eventBytes
	}
	fill, mark := max(b.fill, b.latest)+b.unreported/b.bytes, marksAt(b.leastPrescalesAt(prices.eventBytes)).parkAllBelow
	if !b.known { // idle builders tell only of a buffer that is over a quarter full
		fill = ParkAllBelow / 2
	}
	// A buffer that is too small for so much slack takes one slice at a time.
	if pl.config.BufferBytes == 0 || fill+coming/b.bytes < mark || fill <= mark/2 && pl.backlogs == 0 {
		*w = spilledWait{}
		return false
	}
	switch {
	case w.lowest == 0 || now-w.askedAt > waitInVain:
		w.lowest, w.lowestAt, w.landing = fill, now, pl.backlogs > 0
	case w.landing:
		w.lowest, w.landing = max(w.lowest, fill), pl.backlogs > 0 && now-w.lowestAt < waitInVain
	case fill < w.lowest-leastCalmGap:
		w.lowest, w.lowestAt = fill, now
	}
	w.askedAt = now
	return pl.spills.fill < spillPressed && now-w.lowestAt < waitInVain
}
