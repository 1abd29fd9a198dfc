package planner

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// A large slice counts as full if it is within one part in leeway of its size. A builder's memory allows for that.
const leeway = 8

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
	writing bool // its builder has said that it only waits for the stores
	// probed is the boards of the slow machines that it fetches with the rest, to see whether they have recovered.
	probed parcel.Set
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
	if s.step.early { // so that no board of a slow readout is fetched as a witness
		s.FetchedLast = pl.ladder.last
	}
	s.each, s.Level, s.Early = s.step.work(pl.ladder.levels), s.step.level, s.step.early
	s.ParkBusy = s.step.parking == parkBusy || s.step.early && s.step.parking == parkAll
	size := pl.sliceEvents(sliceBytes, s.each)
	if s.Spilled {
		size = min(size, pl.mostSpilled())
	} else if s.Level < len(pl.ladder.levels)-1 {
		size = min(size, pl.mostForTheStores(s.each))
	}
	// A retry is quicker in two halves, but those cost the readouts twice the messages.
	if s.Halved = again && pl.sharedBusy < 1; s.Halved && float64(size)*pl.sizer.eventBytes >= splitBytes {
		if size = (size + 1) / 2; r.Len() <= size+size/4 {
			size = r.Len() // a sliver would cost as many messages as a slice
		}
	}
	if s.Events = min(r.Len(), size); !again && s.step.rounds() == 1 {
		s.Events = pl.evenly(r.Len(), size, r.End == pl.run.All().End && pl.Gathers(now, age))
	}
	return s
}

// evenly is the size of the next slice of so many events, if a full one has the given size. A large slice and a sliver cost
// as many messages as two equal slices, and take longer. But if what is left may wait for more events, slices stay about full.
func (pl *Planner) evenly(events, size uint64, mayWait bool) uint64 {
	if !pl.large(size) {
		return min(events, size)
	}
	most := pl.stretched(size)
	slices := (events + most - 1) / most
	if each := (events + slices - 1) / slices; !mayWait || each >= size-size/leeway {
		return each
	}
	return min(events, size)
}

// large reports whether a slice of so many whole events is more than modest.
func (pl *Planner) large(events uint64) bool {
	return float64(events)*pl.sizer.eventBytes > timing.ModestSliceBytes
}

// stretched is the most events that a full slice may have, if that saves another slice. It is more only where messages
// use the scarcest resource.
func (pl *Planner) stretched(size uint64) uint64 {
	if !pl.large(size) || !pl.keepsOneMachineBusy() {
		return size
	}
	return min(size+size/leeway, wire.MaxSliceEvents)
}

// AboutFull reports whether so many whole events nearly fill a slice, for a builder that takes slices of up to sliceBytes.
func (pl *Planner) AboutFull(events uint64, sliceBytes int) bool {
	size := pl.WholeSlice(sliceBytes)
	return pl.large(size) && events >= size-size/leeway
}

// WholeSlice is how many whole events fill a slice, for a builder that takes slices of up to sliceBytes.
func (pl *Planner) WholeSlice(sliceBytes int) uint64 { return pl.sliceEvents(sliceBytes, wholeEvent) }

// Fits reports whether such a builder can take a slice that was planned for another.
func (pl *Planner) Fits(s Slice, sliceBytes int) bool {
	return s.Events <= pl.stretched(pl.sliceEvents(sliceBytes, s.each))
}

// Bytes is what a slice is expected to fetch.
func (pl *Planner) Bytes(s *Slice) float64 {
	return float64(s.Events) * s.each.fetched * pl.sizer.eventBytes
}

// OwnTime is how long a builder of the usual pace works on a slice, or 0 until that pace is known.
func (pl *Planner) OwnTime(s *Slice) time.Duration {
	return time.Duration(pl.flow.pace * pl.capacity.prices.farm(s.each.times(float64(s.Events))))
}

// Give records that a slice has been given out. Unless it is a trial, on which no ID depends, it is in flight from now on.
func (pl *Planner) Give(now time.Duration, s *Slice, trial bool) {
	if pl.paceCatchUp(now, s); !trial {
		pl.Count(s, 1)
	}
	if s.ahead, pl.flow.given = pl.inFlight, now; !trial {
		pl.spendProbes(s)
	}
}

// Count adds a slice to those in flight, or with sign -1 takes it away.
func (pl *Planner) Count(a *Slice, sign int) {
	pl.inFlight, pl.flying = pl.inFlight.plus(float64(sign)*float64(a.Events), a.each), pl.flying+sign
	if a.writing {
		pl.writingEvents += float64(sign) * float64(a.Events)
	}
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

// NoteWriting says that a slice in flight only waits for the stores now.
func (pl *Planner) NoteWriting(s *Slice) {
	if !s.writing {
		s.writing, pl.writingEvents = true, pl.writingEvents+float64(s.Events)
	}
}
