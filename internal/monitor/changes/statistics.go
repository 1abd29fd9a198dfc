package changes

// This file has the tests of significance. Each gives a *surprise*, which is minus the logarithm of a bound on the chance
// that a sound detector shows so large a difference. It is 0 for a difference within the tolerance, however many events
// there are, since no real detector stays exactly as it was.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/histogram"
)

const (
	// repeats allows for events that are counted twice, or are not independent of their neighbours.
	repeats = 2
	// countTolerance is the factor by which a bin's entries for each event may differ.
	countTolerance = 1.3
)

// threshold is the surprise that one of so many tests must reach, for all of them together to have that significance.
func threshold(sigmas float64, tests int) float64 {
	return sigmas*sigmas/2 + math.Log(float64(2*max(tests, 1)))
}

// band is the range of the factors that the luminosity explains.
type band struct{ low, high float64 }

// steady is the band of a quantity that does not follow the luminosity.
var steady = band{1, 1}

// commonBand takes the factor by which each board has changed, and returns their median too. Boards follow the luminosity
// unequally, since some have mostly noise. So the band reaches from no change to twice that of the quartiles.
func commonBand(factors []float64) (b band, median float64) {
	if len(factors) == 0 {
		return steady, 1
	}
	low, high := quartiles(factors)
	return band{min(low*low, 1), max(high*high, 1)}, factors[len(factors)/2]
}

// quartiles sorts the values. One value cannot move either quartile outwards, unless it is alone.
func quartiles(values []float64) (low, high float64) {
	slices.Sort(values)
	outer := min(max(len(values)/4, 1), len(values)-1)
	return values[outer], values[len(values)-1-outer]
}

// count is the entries of a bin or board, and the events that could have given one.
type count struct{ entries, events float64 }

func (c count) perEvent() float64 { return c.entries / c.events }

// countSurprise compares two counts with Chernoff's bound, given their sum. An event with many entries counts as one.
func countSurprise(now, usual count, explained band) float64 {
	sum := now.entries + usual.entries
	if sum == 0 {
		return 0
	}
	shareAt := func(factor float64) float64 { return factor * now.events / (factor*now.events + usual.events) }
	share := now.entries / sum
	nearest := min(max(share, shareAt(explained.low/countTolerance)), shareAt(explained.high*countTolerance))
	if nearest == share {
		return 0
	}
	term := func(p, q float64) float64 {
		if p == 0 {
			return 0
		}
		return p * math.Log(p/q)
	}
	return sum * (term(share, nearest) + term(1-share, 1-nearest)) / repeats / max(now.perEvent(), usual.perEvent(), 1)
}

// shape is a distribution over the cells of one axis.
type shape struct {
	below   []float64 // the share of the entries that is below each edge
	entries float64
	// weight is how many of the entries are independent. Those of one event are not.
	weight float64
	// mean is that of the values' magnitudes, as well as the bins tell it.
	mean float64
}

// shapeOf takes the counts of an axis with these edges, with underflow and overflow.
func shapeOf(cells []uint64, edges []float64, events uint64) shape {
	s := shape{below: make([]float64, len(edges))}
	for cell, n := range cells {
		value := min(edges[0], 0)
		if cell > 0 {
			value = (edges[cell-1] + edges[min(cell, len(edges)-1)]) / 2
		}
		if s.entries, s.mean = s.entries+float64(n), s.mean+float64(n)*math.Abs(value); cell < len(edges) {
			s.below[cell] = s.entries
		}
	}
	for i := range s.below {
		s.below[i] /= max(s.entries, 1)
	}
	s.weight, s.mean = min(s.entries, float64(events)), s.mean/max(s.entries, 1)
	return s
}

// reach says, for each edge of an axis, the first edge at or above and the last at or below the place to which a band
// can move it. Either can be just off the axis.
type reach struct{ up, down []int }

func reachOf(edges []float64, b band) (r reach) {
	for _, edge := range edges {
		from, to := min(edge/b.low, edge/b.high), max(edge/b.low, edge/b.high)
		up, _ := slices.BinarySearch(edges, to)
		down, exact := slices.BinarySearch(edges, from)
		if !exact {
			down--
		}
		r.up, r.down = append(r.up, up), append(r.down, down)
	}
	return r
}

// distance is Kolmogorov's: the greatest share of the entries that must have moved, further than the reach allows.
func distance(now, usual shape, r reach) (moved float64) {
	for i, below := range now.below {
		if r.up[i] < len(usual.below) {
			moved = max(moved, below-usual.below[r.up[i]])
		}
		if r.down[i] >= 0 {
			moved = max(moved, usual.below[r.down[i]]-below)
		}
	}
	return moved
}

// shapeSurprise is Smirnov's bound, for the part of a distance that is beyond the tolerance.
func shapeSurprise(now, usual shape, excess float64) float64 {
	if excess <= 0 || now.weight == 0 || usual.weight == 0 {
		return 0
	}
	return 2 * excess * excess * now.weight * usual.weight / (now.weight + usual.weight)
}

// projection sums a histogram's cells onto one of its axes.
func projection(s *histogram.Spec, cells []uint64, axis int) []uint64 {
	sums, width := make([]uint64, s.Axes[axis].Bins+2), len(cells)/(s.Axes[0].Bins+2)
	for cell, n := range cells {
		sums[[2]int{cell / width, cell % width}[axis]] += n
	}
	return sums
}
