package planner

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Slice is how some events are to be built.
type Slice struct {
	Events uint64
	Rung
	// ParkAfter and ParkBusy are as in [wire.Assign].
	ParkAfter time.Duration
	ParkBusy  bool
	// Halved means that it is half of a retry, and Spilled that its events have left the readouts' memory.
	Halved, Spilled bool

	step    step
	each    work // what one of its events is expected to ask of the site
	ahead   work // all that was in flight once it was given
	probing bool // it is built whole to see whether the slow readouts have recovered
}

// Builds reports whether it asks anything of the site. Dead time does not.
func (s *Slice) Builds() bool { return s.each.events > 0 }

// Plan returns the next slice from the front of r, whose first event has the given age, for a builder that takes slices
// of up to sliceBytes. again means that those IDs have been given out before.
func (pl *Planner) Plan(now time.Duration, r ids.Range, age time.Duration, again bool, sliceBytes int) Slice {
	s := Slice{step: pl.step(), Spilled: r.First < pl.InMemoryFrom(now)}
	pl.fetchLastOrProbe(&s, again)
	pl.parkingRoom.slice = float64(min(r.Len(), pl.sliceEvents(sliceBytes, s.step.work(pl.ladder.levels))))
	if !pl.roomToPark(pl.parkingRoom.slice) {
		s.step.parking = parkNone
	} else if !s.Spilled {
		s.ParkAfter = pl.parkAfter(s.step, age)
	}
	s.each, s.Level, s.Early = s.step.work(pl.ladder.levels), s.step.level, s.step.early
	s.ParkBusy = s.step.parking == parkBusy || s.step.early && s.step.parking == parkAll
	size := pl.sliceEvents(sliceBytes, s.each)
	// A retry is quicker in two halves, but those cost the readouts twice the messages.
	if s.Halved = again && pl.sharedBusy < 1; s.Halved && float64(size)*pl.sizer.eventBytes >= splitBytes {
		if size = (size + 1) / 2; r.Len() <= size+size/4 {
			size = r.Len() // a sliver would cost as many messages as a slice
		}
	}
	s.Events = min(r.Len(), size)
	return s
}

// WholeSlice is how many whole events fill a slice, for a builder that takes slices of up to sliceBytes.
func (pl *Planner) WholeSlice(sliceBytes int) uint64 { return pl.sliceEvents(sliceBytes, wholeEvent) }

// Fits reports whether such a builder can take a slice that was planned for another.
func (pl *Planner) Fits(s Slice, sliceBytes int) bool {
	return s.Events <= pl.sliceEvents(sliceBytes, s.each)
}

// Bytes is what a slice is expected to fetch.
func (pl *Planner) Bytes(s *Slice) float64 {
	return float64(s.Events) * s.each.fetched * pl.sizer.eventBytes
}

// Give records that a slice has been given out. Unless it is a trial, on which no ID depends, it is in flight from now on.
func (pl *Planner) Give(now time.Duration, s *Slice, trial bool) {
	if pl.paceCatchUp(now, s); !trial {
		pl.Count(s, 1)
	}
	if s.ahead, pl.flow.given = pl.inFlight, now; s.probing && !trial {
		pl.ladder.probe.left -= float64(s.Events)
	}
}

// Count adds a slice to those in flight, or with sign -1 takes it away.
func (pl *Planner) Count(a *Slice, sign int) {
	pl.inFlight, pl.flying = pl.inFlight.plus(float64(sign)*float64(a.Events), a.each), pl.flying+sign
	if a.Spilled {
		pl.backlogs += sign
	}
	if a.ParkAfter > 0 {
		pl.parkingRoom.promised += float64(sign) * float64(a.Events)
	}
	if pl.flying == 0 { // so that rounding errors do not add up
		pl.inFlight = work{}
	}
}
