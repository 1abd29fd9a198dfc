package builder

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// findings says which boards were sick in a slice that has been packed.
func (s *slice) findings(heldEvents int) wire.Findings {
	// Some boards may not have been fetched for any event.
	if s.sheet.AllowsPartly() && heldEvents+len(s.missing) == 0 && slices.Contains(s.event(s.Range.End-1).Offsets, event.Unfetched) {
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
	evidence := s.eventsOfEvidence(found.Unchecked)
	for board, events := range lacking {
		if events > 0 && !found.Unchecked.Has(board) && 2*events >= min(s.timesFetched(board), evidence) {
			sick = append(sick, board)
		}
	}
	found.Sick = parcel.SetOf(sick...)
	return found
}

// eventsOfEvidence counts the events that can vouch for a board. That is all of them, unless the first step's boards were all
// outvoted in every event that was built whole. They have then slipped together, so their agreement elsewhere proves nothing.
func (s *slice) eventsOfEvidence(unchecked parcel.Set) (whole int) {
	all := int(s.Range.Len())
	if !s.sheet.AllowsPartly() {
		return all
	}
	var firstStep []uint16
	for board := range boardsOf(s.readouts) {
		if !unchecked.Has(board) && s.timesFetched(board) == all {
			firstStep = append(firstStep, uint16(board))
		}
	}
	for id := s.Range.First; id < s.Range.End; id++ {
		if slices.Contains(s.event(id).Offsets, event.Unfetched) {
			continue
		}
		if whole++; slices.ContainsFunc(firstStep, func(board uint16) bool { return !slices.Contains(s.missing[id], board) }) {
			return all
		}
	}
	return cmp.Or(whole, all)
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
