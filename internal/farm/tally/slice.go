package tally

import (
	"slices"
	"time"

	"valmont.example/kestrel/event"
)

// Slice is a view of some consecutive events that have been fetched, wholly or in part.
type Slice struct {
	First   uint64 // the first event's ID
	Boards  int
	Data    []byte
	Offsets []uint32 // a row of Boards entries for each event
	// Spacing is the number of IDs for each landmark.
	Spacing uint64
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
