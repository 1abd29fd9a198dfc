package changes

import (
	"fmt"
	"math"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/selection/boardwatch"
)

const (
	// A board has changed if over boardTolerance of its entries have moved by more than the factor boardSlack, and to
	// beyond the next bin. A train of busy events hits each board in fewer of them.
	boardTolerance, boardSlack = 0.25, 1.1
	// grossExcess is for comparisons with few entries. If that share more than the tolerance seems to have moved, it need only be
	// significant that any have.
	grossExcess = 0.15
	// shapeTolerance is the share of any other histogram's entries that may move.
	shapeTolerance = 0.1
	// widestLuminosity is the greatest factor in such a histogram's entries for each event that is put down to the luminosity.
	widestLuminosity = 4
	// leastEntries is how many a board's distribution needs for any verdict.
	leastEntries = 30
)

// layout divides a histogram into rows, which are judged one by one. A histogram whose x axis has a bin for each board has a
// row for each of that axis's cells. Any other is a single row.
type layout struct {
	histogram.Spec
	byBoard     bool
	rows, width int
}

func layoutOf(s histogram.Spec) layout {
	x := s.Axes[0]
	l := layout{Spec: s, rows: 1, width: s.Cells()}
	if x.Column == boardwatch.Board && x.Uneven == nil && x.High-x.Low == float64(x.Bins) && x.Low > -1 {
		l.byBoard, l.rows, l.width = true, x.Bins+2, s.Cells()/(x.Bins+2)
	}
	return l
}

// board returns -1 for a row that is no one board's.
func (l *layout) board(row int) int {
	if !l.byBoard || row == 0 || row == l.rows-1 {
		return -1
	}
	return int(math.Ceil(l.Axes[0].Low)) + row - 1
}

// sample is a histogram's counts over some period.
type sample struct {
	cells []uint64
	// events says, by row, how many events could have given it entries. It is 0 for a row of which nothing is known.
	events []uint64
	// few marks counts that may be too few to show that a change passes the tolerance.
	few bool
}

func (l *layout) emptySample() sample {
	return sample{cells: make([]uint64, l.rows*l.width), events: make([]uint64, l.rows)}
}

func (l *layout) row(s sample, row int) []uint64 { return s.cells[row*l.width:][:l.width] }

func (l *layout) count(s sample, row int) count {
	return count{float64(sum(l.row(s, row))), float64(s.events[row])}
}

func sum(cells []uint64) (total uint64) {
	for _, n := range cells {
		total += n
	}
	return total
}

// verdict is the outcome of comparing one row.
type verdict struct {
	known bool
	// strength is the surprise, as a multiple of that which is significant.
	strength float64
	what     string // says what has changed, if the strength is 1 or more
}

func (v *verdict) consider(surprise, significant float64, what func() string) {
	if v.known = true; surprise/significant > v.strength {
		if v.strength = surprise / significant; v.strength >= 1 {
			v.what = what()
		}
	}
}

// compare returns a verdict for each row, and the factor by which the boards have changed together.
func (l *layout) compare(now, usual sample) (verdicts []verdict, common float64) {
	verdicts, common = make([]verdict, l.rows), 1
	if !l.byBoard {
		if usual.events[0] > 0 {
			l.compareWhole(now, usual, &verdicts[0])
		}
		return verdicts, common
	}
	if len(l.Axes) == 2 {
		common = l.compareBoardShapes(now, usual, verdicts)
	}
	if !l.BuiltIn { // those have one entry for each fragment, and other alarms tell of fragments that are missing
		if factor := l.compareBoardCounts(now, usual, verdicts); math.Abs(math.Log(factor)) > math.Abs(math.Log(common)) {
			common = factor
		}
	}
	return verdicts, common
}

// times words the ratio of two quantities.
func times(now, usual float64) string {
	if usual == 0 {
		return "up from 0"
	}
	return fmt.Sprintf("at %.0f%%", 100*now/usual)
}

func (l *layout) compareBoardShapes(now, usual sample, verdicts []verdict) (common float64) {
	type board struct {
		row        int
		now, usual shape
		moved      float64
	}
	var boards []board
	var factors []float64
	edges := l.Axes[1].Edges()
	for row := 1; row < l.rows-1; row++ {
		b := board{row: row, now: shapeOf(l.row(now, row), edges, now.events[row]), usual: shapeOf(l.row(usual, row), edges, usual.events[row])}
		if min(b.now.weight, b.usual.weight) >= leastEntries {
			if boards = append(boards, b); b.now.mean > 0 && b.usual.mean > 0 {
				factors = append(factors, b.now.mean/b.usual.mean)
			}
		}
	}
	if len(boards) == 0 {
		return 1
	}
	isSteady := boardwatch.Steady(&l.Spec)
	explained, common := commonBand(factors)
	if isSteady {
		explained, common = steady, 1
	}
	r, distances := reachOf(edges, band{explained.low / boardSlack, explained.high * boardSlack}), make([]float64, len(boards))
	for i, b := range boards {
		boards[i].moved = distance(b.now, b.usual, r)
		distances[i] = boards[i].moved
	}
	tolerance := float64(boardTolerance)
	if _, shared := quartiles(distances); !isSteady { // the luminosity also changes the spread, and the share of empty fragments
		tolerance += 2 * shared
	}
	for _, b := range boards {
		excess := b.moved - tolerance
		if usual.few && excess >= grossExcess {
			excess += boardTolerance
		}
		verdicts[b.row].consider(shapeSurprise(b.now, b.usual, excess), threshold(l.Alarm, len(boards)), func() string {
			return l.Axes[1].Column + " " + times(b.now.mean, b.usual.mean)
		})
	}
	return common
}

func (l *layout) compareBoardCounts(now, usual sample, verdicts []verdict) (common float64) {
	var factors []float64
	for row := 1; row < l.rows-1; row++ {
		if n, u := l.count(now, row), l.count(usual, row); n.events > 0 && u.entries > 0 {
			factors = append(factors, (n.entries+0.5)/n.events/((u.entries+0.5)/u.events))
		}
	}
	explained, common := commonBand(factors)
	for row := 1; row < l.rows-1; row++ {
		if n, u := l.count(now, row), l.count(usual, row); n.events > 0 && u.events > 0 {
			verdicts[row].consider(countSurprise(n, u, explained), threshold(l.Alarm, l.rows), func() string {
				return "entries " + times(n.perEvent(), u.perEvent())
			})
		}
	}
	return common
}

// compareWhole looks for a bin that is hot or dead, and for a shift along each axis.
func (l *layout) compareWhole(now, usual sample, v *verdict) {
	all, allUsual := l.count(now, 0), l.count(usual, 0)
	factor := min(max((all.entries+0.5)/all.events/((allUsual.entries+0.5)/allUsual.events), 1.0/widestLuminosity), widestLuminosity)
	significant := threshold(l.Alarm, l.width+len(l.Axes)+1)
	for cell := range l.width {
		n, u := count{float64(now.cells[cell]), all.events}, count{float64(usual.cells[cell]), allUsual.events}
		v.consider(countSurprise(n, u, band{min(factor, 1), max(factor, 1)}), significant, func() string {
			return "entries " + times(n.perEvent(), u.perEvent()) + " where " + l.describe(cell)
		})
	}
	v.consider(countSurprise(all, allUsual, band{factor, factor}), significant, func() string {
		return "entries " + times(all.perEvent(), allUsual.perEvent())
	})
	for i := range l.Axes {
		edges := l.Axes[i].Edges()
		n, u := shapeOf(projection(&l.Spec, now.cells, i), edges, now.events[0]), shapeOf(projection(&l.Spec, usual.cells, i), edges, usual.events[0])
		moved := distance(n, u, reachOf(edges, steady))
		v.consider(shapeSurprise(n, u, moved-shapeTolerance), significant, func() string {
			return fmt.Sprintf("%.0f%% of the entries have moved along %s", 100*moved, l.Axes[i].Column)
		})
	}
}

// describe says where a cell lies.
func (l *layout) describe(cell int) string {
	along := func(a histogram.Axis, cell int) string {
		switch cell {
		case 0:
			return fmt.Sprintf("%s is below %.4g", a.Column, a.Low)
		case a.Bins + 1:
			return fmt.Sprintf("%s is above %.4g", a.Column, a.High)
		}
		edges := a.Edges()
		return fmt.Sprintf("%s is %.4g to %.4g", a.Column, edges[cell-1], edges[cell])
	}
	if len(l.Axes) == 1 {
		return along(l.Axes[0], cell)
	}
	width := l.Axes[1].Bins + 2
	return along(l.Axes[0], cell/width) + " and " + along(l.Axes[1], cell%width)
}
