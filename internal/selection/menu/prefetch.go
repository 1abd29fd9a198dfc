package menu

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/util/prefetch"
)

// boardRange is the boards from first to last.
type boardRange struct{ first, last int }

func rangesOf(boards parcel.Set) (ranges []boardRange) {
	for board := range boards.All() {
		if n := len(ranges); n > 0 && ranges[n-1].last == board-1 {
			ranges[n-1].last = board
		} else {
			ranges = append(ranges, boardRange{board, board})
		}
	}
	return ranges
}

// Prefetch lets memory work while an event is judged. It asks for the start boards of the
// next event, and for the offsets of the one after, by which the next call finds its boards.
func (ev *Evaluator) Prefetch(next *event.Event, offsetsAfter []uint32) {
	prefetch.Slice(offsetsAfter)
	for _, boards := range ev.start {
		next.Prefetch(boards.first, boards.last)
	}
}
