package builder

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// findings says which boards were sick in a slice that has been packed.
func (s *slice) findings(heldEvents int) wire.Findings {
	if s.sheet.AllowsPartly() && heldEvents+len(s.missing) == 0 { // some boards may not have been fetched for any event
		return wire.Findings{}
	}
	found := wire.Findings{EndID: s.Range.End, Unchecked: s.sheet.Masked}
	for _, readout := range s.Absent {
		found.Unchecked = found.Unchecked.Union(model.BoardsOf(s.readouts[readout]))
	}
	if len(s.missing) == 0 {
		return found
	}
	lacking := make([]int, boardsOf(s.readouts)) // by board, the events that lack it
	for id, boards := range s.missing {
		if s.lost(s.event(id)) { // dead time says nothing about any one board
			continue
		}
		for _, board := range boards {
			lacking[board]++
		}
	}
	var sick []int
	for board, events := range lacking {
		if events > 0 && !found.Unchecked.Has(board) && 2*events >= s.timesFetched(board) {
			sick = append(sick, board)
		}
	}
	found.Sick = parcel.SetOf(sick...)
	return found
}

// timesFetched counts the events for which a board was asked for its fragment.
func (s *slice) timesFetched(board int) (events int) {
	for at, boards := board, boardsOf(s.readouts); at < len(s.Offsets); at += boards {
		if s.Offsets[at] != event.Unfetched {
			events++
		}
	}
	return events
}
