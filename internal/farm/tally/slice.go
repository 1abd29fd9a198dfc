package tally

import (
	"iter"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/event"
)

// landmarkEvery is the beam time between landmarks.
const landmarkEvery = 100 * time.Millisecond

// Slice is a view of some consecutive events that have been fetched, wholly or in part.
type Slice struct {
	First   uint64 // the first event's ID
	Boards  int
	Data    []byte
	Offsets []uint32 // a row of Boards entries for each event
}

// Len is the number of events.
func (s Slice) Len() int { return len(s.Offsets) / s.Boards }

func (s Slice) event(n int) event.Event {
	return event.Event{Data: s.Data, Offsets: s.Offsets[n*s.Boards:][:s.Boards]}
}

// timeOf is an event's beam time, if it has a fragment.
func (s Slice) timeOf(n int) (_ time.Duration, known bool) {
	e := s.event(n)
	board := slices.IndexFunc(e.Offsets, func(at uint32) bool { return at < event.Unfetched })
	if board < 0 {
		return 0, false
	}
	e.Offsets = e.Offsets[board:]
	return time.Duration(e.BeamTime()), true
}

// time is the beam time of an event. One with no fragment takes that of a neighbour.
func (s Slice) time(n int) time.Duration {
	for away := 0; away < s.Len(); away++ {
		for _, other := range [...]int{max(n-away, 0), min(n+away, s.Len()-1)} {
			if at, known := s.timeOf(other); known {
				return at
			}
		}
	}
	return 0
}

func (s Slice) ends() (first, last time.Duration) { return s.time(0), s.time(s.Len() - 1) }

// Landmarks lists the places of the slice's landmarks. A landmark is the first event after a multiple of landmarkEvery, or a
// slice's only event. Farm nodes so agree on about ten events a second without a word, however many nodes there are.
// A landmark must be fetched whole, since it may be all that shows a board to be live.
func (s Slice) Landmarks() iter.Seq[int] {
	return func(yield func(int) bool) {
		for n := s.landmarkIn(0, s.Len()); n >= 0 && yield(n); {
			n = s.landmarkIn(n+1, s.Len())
		}
	}
}

// landmarkIn returns the first landmark from and before the given places, or -1.
func (s Slice) landmarkIn(from, to int) int {
	var before time.Duration
	switch {
	case from >= to:
		return -1
	case s.Len() == 1:
		return 0
	case from > 0:
		before = s.time(from - 1)
	default: // the event before the slice is taken to lie as far off as its own do from each other
		first, last := s.ends()
		before = first - (last-first)/time.Duration(s.Len()-1)
	}
	past := func(n int) bool { return s.time(from+n)/landmarkEvery > before/landmarkEvery }
	if !past(to - from - 1) {
		return -1
	}
	return from + sort.Search(to-from-1, past)
}

// wholeIn returns an event from and before the given places that has been fetched whole, or else one without boards. It tries
// the two ends first, because they are fetched whole whether or not a line wants them.
func (s Slice) wholeIn(from, to int) event.Event {
	for n := from - 1; n < to-1; n++ {
		e := s.event(to - 1)
		if n >= from {
			e = s.event(n)
		}
		if !slices.Contains(e.Offsets, event.Unfetched) {
			return e
		}
	}
	return event.Event{}
}
