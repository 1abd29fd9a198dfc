package model

import (
	"math"

	"valmont.example/kestrel/internal/site"
)

// DroppedUntilRestart is what a restarted readout reports as the end of its dropped packets, until its marks give it the ID.
const DroppedUntilRestart = math.MaxUint64

// NextUnmask returns the index of the first change, from a given one on, that unmasks a board whose packets the readout
// may have been dropping. It returns len(changes) if there is none.
func NextUnmask(changes []MaskChange, from int, readout *site.Node) int {
	for k := max(from, 1); k < len(changes); k++ {
		if AllMasked(*readout, changes[k-1].Boards) { // the feed of such a readout drops nothing
			continue
		}
		for board := range changes[k-1].Boards.Minus(changes[k].Boards).All() {
			if board >= readout.FirstBoard && board < readout.FirstBoard+readout.Boards {
				return k
			}
		}
	}
	return len(changes)
}
