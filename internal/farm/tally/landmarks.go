package tally

// A landmark is an event that must be fetched whole, since it may be all that shows a board to be live. The farm has about
// ten in each second of beam, however many nodes it has. They are spaced by ID, because beam that comes in trains can miss
// any grid of times.

import (
	"iter"
	"math"
	"math/bits"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const (
	// landmarkEvery is the most beam time for each landmark, on average.
	landmarkEvery = 100 * time.Millisecond
	// mostLandmarks is how many a slice may need because of the gaps in the beam before it.
	mostLandmarks = 8
	// paceSpan is the least beam time over which the beam's rate is measured.
	paceSpan = 500 * time.Millisecond
)

// Pace measures the beam's rate, with its gaps, from the slices of one node. Its zero value is ready, and it is safe for
// concurrent use.
type Pace struct {
	mu           sync.Mutex
	fill         ids.Fill
	older, newer point
}

// point is an event's place in the beam.
type point struct {
	id uint64
	at time.Duration
}

// spacingTo is the number of events in landmarkEvery, at the rate between two points.
func (p point) spacingTo(q point) float64 {
	return math.Abs(float64(q.id)-float64(p.id)) * float64(landmarkEvery) / float64(max((q.at-p.at).Abs(), 1))
}

// Spacing takes a slice, and returns the value for its Spacing. That is rounded down to two binary digits, so that nodes mostly agree on it.
func (p *Pace) Spacing(fill ids.Fill, s Slice) uint64 {
	if s.Len() == 0 {
		return 1
	}
	first, last := point{s.First, s.time(0)}, point{s.First + uint64(s.Len()-1), s.time(s.Len() - 1)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if fill != p.fill {
		p.fill, p.older, p.newer = fill, first, first
	} else if (first.at - p.newer.at).Abs() >= paceSpan {
		p.older, p.newer = p.newer, first
	}
	spacing := first.spacingTo(last)
	if p.older != first {
		spacing = min(spacing, max(p.older.spacingTo(first), float64(s.Len()/mostLandmarks)))
	}
	whole := uint64(min(max(spacing, 1), 1<<40))
	dropped := max(bits.Len64(whole)-2, 0)
	return whole >> dropped << dropped
}

// Landmarks lists the places of the slice's landmarks.
func (s Slice) Landmarks() iter.Seq[int] {
	return func(yield func(int) bool) {
		for n := s.landmarkIn(0, s.Len()); n >= 0 && yield(n); {
			n = s.landmarkIn(n+1, s.Len())
		}
	}
}

// landmarkIn returns the first landmark from and before the given places, or -1. Its place among its Spacing of IDs is
// scrambled, so that a pattern in the IDs cannot hide a board's data.
func (s Slice) landmarkIn(from, to int) int {
	const scrambler = 0x9e3779b97f4a7c15 // 2^64 over the golden ratio
	wanted, spacing := ids.Range{First: s.First + uint64(from), End: s.First + uint64(to)}, max(s.Spacing, 1)
	for group := wanted.First / spacing; group*spacing < wanted.End; group++ {
		if place, _ := bits.Mul64((group+1)*scrambler, spacing); wanted.Has(group*spacing + place) {
			return int(group*spacing + place - s.First)
		}
	}
	return -1
}
