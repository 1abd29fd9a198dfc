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

// Prefetch starts to load later events into the processor's cache while the current one is judged. It loads the start
// boards of the next event, and the offsets of the event after that, which the next call needs to find its boards.
func (ev *Evaluator) Prefetch(next *event.Event, offsetsAfter []uint32) {
	prefetch.Slice(offsetsAfter)
	for _, boards := range ev.start {
		next.Prefetch(boards.first, boards.last)
	}
}
