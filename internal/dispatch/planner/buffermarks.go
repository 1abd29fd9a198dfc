package planner

// Prescales keep room in the buffer for the protected streams. A small buffer needs a third of its room for that. One
// that holds days of beam needs only a few percent, and to keep a third of it free would waste petabytes. So prescales
// begin when the room that is left would hold the protected streams for the site's protected_reserve, and the other
// marks move with that one (journal/when-prescales-begin.md).

import (
	"cmp"
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// mostShedAbove leaves the prescales a band in which to steer, which is wider than the error in the builders' estimate.
	mostShedAbove = 0.91
	// leastCalmGap keeps that error from switching the prescales on and off.
	leastCalmGap = 0.005
	// These bound the time over which the protected streams' inflow is averaged.
	leastInflowMemory, mostInflowMemory = 4 * time.Second, time.Minute
	// inflowSettles is the beam whose results are needed to believe that inflow in full.
	inflowSettles = time.Second
)

// bufferMarks is the fills at which the dispatcher acts. The constants of the same names are their lowest values.
type bufferMarks struct {
	parkAllBelow, calmBelow, shedAbove, heldFill, lastParkBelow, parkStragglersBelow float64
}

// PrescalesBeginAt returns the fill above which prescales rise, if the protected streams are to keep reserveBytes of a
// buffer of bufferBytes.
func PrescalesBeginAt(bufferBytes, reserveBytes float64) float64 {
	return min(max(bufferBlocked-reserveBytes/bufferBytes, ShedAbove), mostShedAbove)
}

// BufferToHold returns the size of the smallest buffer that holds backlogBytes without any prescale.
func BufferToHold(backlogBytes, reserveBytes float64) float64 {
	return min(max((backlogBytes+reserveBytes)/bufferBlocked, backlogBytes/mostShedAbove), backlogBytes/ShedAbove)
}

// marks returns the marks for the buffer's size and the protected streams' inflow. They are the lowest until that is known.
func (b *buffer) marks() bufferMarks { return marksAt(b.prescalesAt()) }

// marksAt returns the marks of a buffer whose prescales begin at the given fill.
func marksAt(at float64) bufferMarks {
	if at <= ShedAbove {
		return bufferMarks{ParkAllBelow, calmBelow, ShedAbove, heldFill, lastParkBelow, parkStragglersBelow}
	}
	return bufferMarks{
		parkAllBelow: at - (ShedAbove - ParkAllBelow), // the ordinary backlog keeps as much room as in a small buffer
		calmBelow:    min(model.MovedMark(calmBelow, at), at-leastCalmGap), shedAbove: at, heldFill: model.MovedMark(heldFill, at),
		lastParkBelow: model.MovedMark(lastParkBelow, at), parkStragglersBelow: model.MovedMark(parkStragglersBelow, at),
	}
}

func (b *buffer) prescalesAt() float64 {
	if reserve := b.protected.reserveBytes(); reserve > 0 {
		return PrescalesBeginAt(b.bytes, reserve)
	}
	return 0
}

// sureOfPrescalesAt is prescalesAt, or higher while a few results could make the protected streams seem larger than they are.
// It comes down from the highest mark as they add up. That takes no time if the buffer is far too small for the reserve.
func (b *buffer) sureOfPrescalesAt() float64 {
	p := &b.protected
	if p.settled() {
		return b.prescalesAt()
	}
	return PrescalesBeginAt(b.bytes, p.reserveBytes()*p.measured)
}

// leastPrescalesAt is the lowest that prescalesAt is likely to become. Protected events may be so rare that the results so far have had none.
func (b *buffer) leastPrescalesAt(eventBytes float64) float64 {
	const missed = 3
	more := *b
	more.protected.bytes += missed * eventBytes
	return more.prescalesAt()
}

// PrescalesAt is the fill of the buffer above which prescales rise, or 0 until the protected streams have been measured.
func (pl *Planner) PrescalesAt() float64 { return pl.buffer.prescalesAt() }

// protectedInflow measures how fast the protected streams fill the buffer. Its sums fade only while there is beam, so
// that a pause does not move the marks.
type protectedInflow struct {
	reserve           time.Duration // the site's protected_reserve; with 0, nothing is measured
	bytes, events     float64       // of the slices that were judged in full
	beamEvents, beamS float64
	siteRate          float64 // which stands in for the beam's until there has been one
	// measured is the events of all results so far, in multiples of inflowSettles of beam.
	measured float64
}

// settled reports whether the inflow is as well known as it needs to be.
func (p *protectedInflow) settled() bool { return p.reserve == 0 || p.measured >= 1 }

func (p *protectedInflow) eventsPerS() float64 {
	return cmp.Or(ratio(p.beamEvents, p.beamS), p.siteRate)
}

// reserveBytes is the room that the protected streams take in the site's protected_reserve, or 0 if that is not known.
func (p *protectedInflow) reserveBytes() float64 {
	return ratio(p.bytes, p.events) * p.eventsPerS() * p.reserve.Seconds()
}

// learn takes the result of a slice of so many events.
func (p *protectedInflow) learn(events uint64, r wire.Result) {
	if r.Ending == wire.Durable {
		p.measured += ratio(float64(events), p.eventsPerS()*inflowSettles.Seconds())
	}
	if r.Ending == wire.Durable && r.Unjudged == 0 && r.Bytes > 0 {
		p.bytes, p.events = p.bytes+float64(r.ProtectedBytes)+float64(events), p.events+float64(events) // a verdict takes about a byte
	}
}

// tick takes the beam's rate, in events a second.
func (p *protectedInflow) tick(since time.Duration, rate float64) {
	if elapsed := min(since, 10*tickEvery).Seconds(); rate > 0 && p.reserve > 0 {
		kept := math.Exp(-elapsed / min(max(p.reserve, leastInflowMemory), mostInflowMemory).Seconds())
		p.bytes, p.events, p.beamEvents, p.beamS = kept*p.bytes, kept*p.events, kept*p.beamEvents+rate*elapsed, kept*p.beamS+elapsed
	}
}
