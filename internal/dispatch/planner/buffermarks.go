package planner

// Prescales keep room in the buffer for the protected streams. A small buffer needs a third of its room for that. One
// that holds days of beam needs only a few percent, and to keep a third of it free would waste petabytes. So prescales
// begin when the room that is left would hold the protected streams for the site's protected_reserve, and the other
// marks move with that one (journal/when-prescales-begin.md).

import (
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
	// mostInflowMemory bounds the time over which the protected streams' inflow is averaged.
	mostInflowMemory = time.Minute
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
func (b *buffer) marks() bufferMarks {
	at := b.prescalesAt()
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
	p := &b.protected
	if p.events == 0 || p.beamS == 0 {
		return 0
	}
	return PrescalesBeginAt(b.bytes, p.bytes/p.events*p.beamEvents/p.beamS*p.reserve.Seconds())
}

// PrescalesAt is the fill of the buffer above which prescales rise, or 0 until the protected streams have been measured.
func (pl *Planner) PrescalesAt() float64 { return pl.buffer.prescalesAt() }

// protectedInflow measures how fast the protected streams fill the buffer. Its sums fade only while there is beam, so
// that a pause does not move the marks.
type protectedInflow struct {
	reserve           time.Duration // the site's protected_reserve; with 0, nothing is measured
	bytes, events     float64       // of the slices that were judged in full
	beamEvents, beamS float64
	ticked            time.Duration
}

// learn takes the result of a slice of so many events.
func (p *protectedInflow) learn(events uint64, r wire.Result) {
	if r.Ending == wire.Durable && r.Unjudged == 0 && r.Bytes > 0 {
		p.bytes, p.events = p.bytes+float64(r.ProtectedBytes)+float64(events), p.events+float64(events) // a verdict takes about a byte
	}
}

// tick takes the beam's rate, in events a second.
func (p *protectedInflow) tick(now time.Duration, rate float64) {
	elapsed := min(max(now-p.ticked, 0), 10*tickEvery).Seconds()
	if p.ticked = now; rate > 0 && p.reserve > 0 {
		kept := math.Exp(-elapsed / min(max(p.reserve, trendWindow), mostInflowMemory).Seconds())
		p.bytes, p.events, p.beamEvents, p.beamS = kept*p.bytes, kept*p.events, kept*p.beamEvents+rate*elapsed, kept*p.beamS+elapsed
	}
}
