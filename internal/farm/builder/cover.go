package builder

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/parcel"
)

// coverLostBoards lets a later mask reach back to this slice. It masks those boards of Cover of which the
// readouts supplied no fragment for any event, so no event that could be built with a board is built without it.
// It must run once, after the first fetch and before anything is judged.
func (a *Attempt) coverLostBoards() {
	var lost []int
	boards := a.Boards()
	for board := range a.Cover.Intersect(parcel.SetBelow(boards)).Minus(a.Setting.Masked).All() {
		at := board
		for at < len(a.Job.Offsets) && a.Job.Offsets[at] == event.Absent {
			at += boards
		}
		if at >= len(a.Job.Offsets) {
			lost = append(lost, board)
		}
	}
	masked := a.Setting.Masked.Union(parcel.SetOf(lost...))
	if a.Cover = ""; len(lost) > 0 && masked.Len() < boards {
		a.Setting.Masked, a.heading.Masked, a.Job.Masked, a.heading.Covered = masked, masked, masked, true
		a.Job.Flaws = slices.DeleteFunc(a.Job.Flaws, a.flawIsMasked)
	}
}

// flawIsMasked reports whether a record arrived, and lacks only masked boards. It is then whole, and must not be kept as it arrived.
func (a *Attempt) flawIsMasked(f fetch.Flaw) bool {
	readout, e := a.Job.Readouts[f.Readout], eventOf(&a.Job, f.ID)
	for board := readout.FirstBoard; board < readout.FirstBoard+readout.Boards; board++ {
		if e.Offsets[board] == event.Absent && !a.Setting.Masked.Has(board) {
			return false
		}
	}
	return len(f.Record) > 0
}
