package fetch

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
)

// Two groups of boards have columns, and the last two boards have none. A third of the events are not asked for.
func TestTheOffsetsOfSingleBoardsReachTheTable(t *testing.T) {
	const readouts, boards, first, events, spoiltBoard, spoiltID, damagedID = 9, 9 * boardsEach, 50, 300, 9, 200, 333
	var damaged atomic.Bool
	r := startRig(t, readouts, noneBusy, func(e *exchange) {
		if e.grant.FirstBoard == spoiltBoard {
			e.damage(spoiltID)
		}
		if e.hash(); e.grant.FirstBoard == 3 && !e.grant.WantHash && e.damage(damagedID) {
			damaged.Store(true)
		}
	})
	j := r.job(first, first+events)
	j.AskFor("")
	all := parcel.SetBelow(boards)
	j.AskBoards(slices.Repeat([]parcel.Set{all, all, ""}, events/3))
	if err := r.Fetch(t.Context(), j); err != nil || !damaged.Load() || len(j.Flaws) != 1 {
		t.Fatalf("the fetch ended with %v and %d flaws; a record was damaged on the way: %v", err, len(j.Flaws), damaged.Load())
	}
	for i := range events {
		e := event.Event{ID: uint64(first + i), Data: j.Data, Offsets: j.Offsets[i*boards:][:boards]}
		for board, at := range e.Offsets {
			var right bool
			switch {
			case i%3 == 2:
				right = at == event.Unfetched
			case board == spoiltBoard && e.ID == spoiltID:
				right = at == event.Absent
			default:
				right = bytes.Equal(e.Fragment(board), r.fragment(board, e.ID))
			}
			if !right {
				t.Fatalf("board %d of event %d has the wrong offset, %d", board, e.ID, at)
			}
		}
	}
}
