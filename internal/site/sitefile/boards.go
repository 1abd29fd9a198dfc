package sitefile

import "valmont.example/kestrel/internal/site"

// AssignBoards gives each readout a contiguous run of at least one board, so that
// the busiest readout carries as few bytes as any such split allows. There must be
// no more readouts than boards.
func AssignBoards(readouts []site.Node, boardBytes []float64) {
	var low, high float64
	for _, b := range boardBytes {
		high += b
	}
	high *= 2 // well clear of rounding
	for range 60 {
		if limit := (low + high) / 2; pack(readouts, boardBytes, limit) {
			high = limit
		} else {
			low = limit
		}
	}
	pack(readouts, boardBytes, high)
}

// pack fills the readouts in turn up to limit bytes, leaving a board for each
// later one, and reports whether every board found a place. A board over the
// limit goes alone, so that a hot one does not set the load of all the others.
func pack(readouts []site.Node, boardBytes []float64, limit float64) bool {
	next := 0
	for i := range readouts {
		first, end, load := next, len(boardBytes)-(len(readouts)-1-i), 0.0
		for next < end && (next == first || load+boardBytes[next] <= limit) {
			load += boardBytes[next]
			next++
		}
		readouts[i].FirstBoard, readouts[i].Boards = first, next-first
	}
	return next == len(boardBytes)
}
