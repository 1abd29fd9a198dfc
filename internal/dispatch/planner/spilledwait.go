package planner

// Spilled events have no deadline, so they need not take the buffer to its prescales. They wait until stage two has made
// room for them. The wait ends if it gains nothing, because the fill has stopped falling, or if the spill needs the room.
// After a stop, waiting costs no beam, so no clock ends it.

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

// spilledMarks returns the marks that spilled events go by.
func (pl *Planner) spilledMarks() bufferMarks {
	return marksAt(pl.buffer.leastPrescalesAt(pl.capacity.prices.eventBytes))
}

// roomForSpilled returns the buffer's fill, and whether the next slice of spilled events would leave it below a mark.
func (pl *Planner) roomForSpilled(sliceBytes int, mark float64) (fill float64, fits bool) {
	b, prices := &pl.buffer, &pl.capacity.prices
	next := wholeEvent.times(float64(min(pl.WholeSlice(sliceBytes), pl.mostSpilled())) + pl.rate*betweenFreeings.Seconds())
	coming := prices.stores(pl.inFlight.plus(1, next))
	if prices.parked.events == 0 { // for all that is known, every event is parked
		coming = (pl.inFlight.events + next.events) * prices.eventBytes
	}
	fill = max(b.fill, b.latest) + b.unreported/b.bytes
	if !b.known { // idle builders tell only of a buffer that is over a quarter full
		fill = ParkAllBelow / 2
	}
	// A buffer that is too small for so much slack takes one slice at a time.
	return fill, pl.config.BufferBytes == 0 || fill+coming/b.bytes < mark || fill <= mark/2 && pl.backlogs == 0
}

// markAfterStop is the fill that spilled events may bring once the beam has stopped. If the next fill may need the spill's
// room, they are prescaled to free it. They stop well short of making blocks fall back, or the writers wait.
func (pl *Planner) markAfterStop() float64 {
	if pl.spills.fill >= spillPressed {
		return pl.spilledMarks().heldFill
	}
	return pl.spilledMarks().parkAllBelow
}

// SpilledMustWaitAfterStop is SpilledMustWait for a stopped fill of which nothing is left in the readouts' memories.
func (pl *Planner) SpilledMustWaitAfterStop(sliceBytes int) bool {
	_, fits := pl.roomForSpilled(sliceBytes, pl.markAfterStop())
	return !fits
}

// FillIsStale reports whether no builder has told of the buffer for long, and no spilled slice is about to.
func (pl *Planner) FillIsStale(now time.Duration) bool {
	return now-pl.buffer.heard > waitInVain && pl.backlogs == 0
}

// NoRoomAfterStop reports whether such a fill's events must wait, however small the slice.
func (pl *Planner) NoRoomAfterStop() bool {
	return pl.config.BufferBytes > 0 && pl.buffer.latest >= pl.markAfterStop()
}

// SpilledMustWait reports whether the next slice of spilled events must wait for room in the buffer. It is to be asked
// only while there is such a slice. The slice would go to a builder that takes slices of up to sliceBytes.
func (pl *Planner) SpilledMustWait(now time.Duration, sliceBytes int) bool {
	w := &pl.buffer.wait
	fill, fits := pl.roomForSpilled(sliceBytes, pl.spilledMarks().parkAllBelow)
	if fits {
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
