package changes

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/selection/boardwatch"
)

const (
	// learningWindows is how many of the shortest windows make up what is usual. It then stands, so that a slow drift shows.
	learningWindows = 64
	// movedLuminosity is the factor by which the boards must have changed together for the usual to be learnt afresh.
	movedLuminosity = 1.1
	// leastAlike is how many boards it takes to tell which of them is odd.
	leastAlike = 3
)

// learn takes one of the shortest windows, after it has been judged. While any row differs, only the rows of which too
// little is known learn. The others must stay of one luminosity, or they could not be compared with each other.
func (t *track) learn(window sample, calm bool, common float64) (learnt bool) {
	if calm && math.Abs(math.Log(common)) > math.Log(movedLuminosity) {
		t.usual, t.Windows = t.emptySample(), 0
	}
	growing := calm && t.Windows < learningWindows
	if growing {
		t.Windows++
	}
	typical := t.typicalRows(window)
	for row, events := range window.events {
		cells := t.row(window, row)
		if known := t.usual.events[row] >= leastEvents; events == 0 || known && !growing {
			continue
		} else if !known && typical[row] != nil {
			cells, events = typical[row], sum(typical[row])
		}
		usual := t.row(t.usual, row)
		for i, n := range cells {
			usual[i] += n
		}
		t.usual.events[row], learnt = t.usual.events[row]+events, true
	}
	return learnt
}

// typicalRows returns, for each board that is known to be like some others, the median of their distributions. Such a board
// begins with that as its usual one, so it is noticed even if it was never sound.
func (l *layout) typicalRows(window sample) map[int][]uint64 {
	typical := map[int][]uint64{}
	for _, boards := range boardwatch.Alike(&l.Spec) {
		var shapes []shape
		for _, board := range boards {
			if s := shapeOf(l.row(window, board+1), l.Axes[1].Uneven, window.events[board+1]); s.weight >= leastEntries {
				shapes = append(shapes, s)
			}
		}
		if len(shapes) < leastAlike {
			continue
		}
		median := func(of func(shape) float64) float64 {
			values := make([]float64, len(shapes))
			for i, s := range shapes {
				values[i] = of(s)
			}
			slices.Sort(values)
			return values[len(values)/2]
		}
		cells, entries, placed := make([]uint64, l.width), median(func(s shape) float64 { return s.entries }), uint64(0)
		for edge := range l.width - 1 {
			below := uint64(math.Round(entries * median(func(s shape) float64 { return s.below[edge] })))
			cells[edge], placed = below-placed, below
		}
		cells[l.width-1] = uint64(entries) - placed
		for _, board := range boards {
			typical[board+1] = cells
		}
	}
	return typical
}

// forget makes a row learn afresh.
func (t *track) forget(row int) {
	clear(t.row(t.usual, row))
	if t.usual.events[row] = 0; !t.byBoard {
		t.Windows = 0
	}
}
