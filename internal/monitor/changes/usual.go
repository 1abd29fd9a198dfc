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
	// A row's first counts are those of the first firstWindows, and of as many more as it takes to have firstEntries.
	// More would prove more, but a fault that began among them would be diluted.
	firstWindows, firstEntries = 8, leastEvents
	// leastAlike is how many boards it takes to tell which of them is odd.
	leastAlike = 3
)

// learn takes one of the shortest windows, after it has been judged. While any row differs, only the rows of which too
// little is known learn. The others must stay of one luminosity, or they could not be compared with each other.
func (t *track) learn(window sample, calm bool, common float64) (learnt bool) {
	if math.Abs(math.Log(common)) > math.Log(movedLuminosity) {
		if t.changeLevel(window, common) {
			return true // the next window is judged against that, before any is learnt
		} else if calm {
			t.learnAfresh()
		}
	}
	growing := calm && t.Windows < learningWindows
	if growing {
		t.Windows++
	}
	typical := t.typicalRows(window)
	for row, events := range window.events {
		cells := t.row(window, row)
		if first := t.count(t.first, row); growing && (t.Windows <= firstWindows || min(first.entries, first.events) < firstEntries) {
			t.add(t.first, row, cells, events)
		}
		if known := t.usual.events[row] >= leastEvents; events == 0 || known && !growing {
			continue
		} else if !known && typical[row] != nil && !slices.Contains(t.Apart, t.board(row)) {
			cells, events = typical[row], sum(typical[row])
		}
		t.add(t.usual, row, cells, events)
		learnt = true
	}
	return learnt
}

func (l *layout) add(to sample, row int, cells []uint64, events uint64) {
	sums := l.row(to, row)
	for i, n := range cells {
		sums[i] += n
	}
	to.events[row] += events
}

func (t *track) learnAfresh() { t.usual, t.first, t.Windows = t.emptySample(), t.emptySample(), 0 }

// compareWithFirst takes one of the longer windows. A change that only these can show may have been learnt from the shortest
// meanwhile. So a row that differs more from its first counts than from the usual gets that verdict, and is returned.
func (t *track) compareWithFirst(window sample, verdicts []verdict) (diluted []int) {
	ofFirst, _ := t.compare(window, sample{cells: t.first.cells, events: t.first.events, few: true})
	for row, v := range ofFirst {
		if v.strength > max(verdicts[row].strength, 1) {
			verdicts[row], diluted = v, append(diluted, row)
		}
	}
	return diluted
}

// unlearn puts those of the rows that have a finding back to their first counts, so that a repair ends the finding.
func (t *track) unlearn(rows []int) (changed bool) {
	for _, row := range rows {
		if t.Found[row] != nil {
			copy(t.row(t.usual, row), t.row(t.first, row))
			t.usual.events[row], changed = t.first.events[row], true
		}
	}
	return changed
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

// setApart has these boards, whose changes were meant, learn their own counts and not those of their kind. If most of a kind
// have changed, they are what is typical of it, and none of them is set apart.
func (t *track) setApart(meant []int) {
	var apart []int
	for _, kind := range boardwatch.Alike(&t.Spec) {
		odd := slices.DeleteFunc(slices.Clone(kind), func(board int) bool {
			return !slices.Contains(meant, board) && !slices.Contains(t.Apart, board)
		})
		if 2*len(odd) <= len(kind) {
			apart = append(apart, odd...)
		}
	}
	t.Apart = apart
}

// forget makes a row learn afresh.
func (t *track) forget(row int) {
	for _, s := range []sample{t.usual, t.first} {
		clear(t.row(s, row))
		s.events[row] = 0
	}
	if t.Levels = nil; !t.byBoard {
		t.Windows = 0
	}
}
