package changes

import "math"

// deviations is how far chance is taken to have moved a count.
const deviations = 4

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
