package changes

// A backlog can bring many periods of beam in one window. This file tells a change that has lasted among them from a burst.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// deviations is how far chance is taken to have moved a count.
	deviations = 4
	// mostPeriods bounds how many periods a window's pieces are joined into, and so the time that they take.
	mostPeriods = 32
)

// Piece is counts from some of a run's blocks.
type Piece struct {
	Blocks ids.Range
	Sum    *histogram.Sum
}

// keepPieces keeps the growth's pieces if they cover more than the shortest window.
func (w *window) keepPieces(g Growth) {
	if time.Duration(g.Blocks.Len()-min(g.Blocks.Len(), 1))*g.BlockLength >= shortestWindow && g.Events >= leastEvents {
		w.pieces = append(w.pieces, g.Pieces...)
	}
}

// piecesInDoubt returns the pieces of a window that has been judged, if the next window may yet prove their change.
func (w *window) piecesInDoubt() []Piece {
	for _, s := range w.streaks {
		if s.windows < persistence {
			return slices.Clone(w.pieces[w.earlierPieces:])
		}
	}
	return nil
}

// periodsOf joins pieces into periods that share no block, so that a burst counts once however many nodes report it. Each has
// the beam time and the events of the shortest window, beside one block. What is left at the end is left out.
func periodsOf(pieces []Piece, blockLength time.Duration) (periods [][]Piece) {
	slices.SortFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.Blocks.First, b.Blocks.First) })
	var from int
	var end, events, allEvents uint64
	for _, p := range pieces {
		allEvents += p.Sum.Events()
	}
	for i, p := range pieces {
		end, events = max(end, p.Blocks.End), events+p.Sum.Events()
		beam := (time.Duration(end-pieces[from].Blocks.First) - 1) * blockLength
		if (i+1 == len(pieces) || pieces[i+1].Blocks.First >= end) && beam >= shortestWindow && events >= max(leastEvents, allEvents/mostPeriods) {
			periods, from, events = append(periods, pieces[from:i+1]), i+1, 0
		}
	}
	return periods
}

// rowsThatDifferInPieces returns the rows that differ in enough periods in a row, among the window's pieces.
func (t *track) rowsThatDifferInPieces(w *window, usual sample, blockLength time.Duration) map[int]bool {
	periods, lasting, streaks := periodsOf(slices.Clone(w.pieces), blockLength), map[int]bool{}, map[int]int{}
	if len(periods) < persistence {
		return nil
	}
	for _, pieces := range periods {
		h := model.Histogram{Cells: make([]uint64, pieces[0].Sum.Size())}
		for _, p := range pieces {
			p.Sum.AddTo(h.Cells)
			h.Events += p.Sum.Events()
		}
		verdicts, _ := t.compare(t.between(&window{excused: w.excused}, h), usual)
		for row, v := range verdicts {
			if v.strength < 1 {
				delete(streaks, row)
			} else if streaks[row]++; streaks[row] >= persistence {
				lasting[row] = true
			}
		}
	}
	return lasting
}

// periodsThatDiffer is how many of the periods in one sum must have differed, given that the sum does.
//
// Further entries prove only one, since a burst can bring any number. But a period can lack no more entries than it usually
// has. So if some cells lack a share of their usual entries, at least that share of the periods has differed.
func (l *layout) periodsThatDiffer(counts, usual sample, row, periods int) int {
	if periods == 1 || counts.events[row] == 0 || usual.events[row] == 0 {
		return 1
	}
	cells, usualCells := l.row(counts, row), l.row(usual, row)
	scale, left := float64(counts.events[row])/float64(usual.events[row]), 1.0
	try := func(count, usualCount uint64) {
		most, least := math.Sqrt(float64(count))+deviations/2, math.Sqrt(float64(usualCount))-deviations/2
		if least > 0 {
			left = min(left, most*most/(least*least*scale))
		}
	}
	var below, usualBelow uint64
	all, usualAll := sum(cells), sum(usualCells)
	for i := range cells {
		try(cells[i], usualCells[i])
		try(all-below, usualAll-usualBelow)
		below, usualBelow = below+cells[i], usualBelow+usualCells[i]
		try(below, usualBelow)
	}
	return max(int(math.Ceil((1-left)*float64(periods))), 1)
}
