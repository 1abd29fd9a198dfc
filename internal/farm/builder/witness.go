package builder

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// askForFirstBoards begins a first step that brings the given boards, and reports whether it leaves out any.
//
// The boards of a readout or of a subdetector can slip together, and then agree on another collision's time. So the step also
// brings a *witness*, which is one of the other boards. An event on whose time they disagree is built whole.
func (a *Attempt) askForFirstBoards(boards parcel.Set) (partly bool) {
	if witness, needed := a.witnessFor(boards); needed {
		a.witness = parcel.SetOf(witness)
		if boards = boards.Union(a.witness); a.Setting.FetchedLast.Has(witness) {
			a.countLast(int(a.Range.Len()))
		}
	}
	return a.Job.AskFor(boards)
}

// witnessFor spreads the slices' witnesses over the boards. It prefers the readouts that the step does not ask, and takes a slow
// one only if the step would otherwise have a single readout's word.
func (a *Attempt) witnessFor(boards parcel.Set) (witness int, needed bool) {
	var quick, slow, beside []int
	asked := 0
	for _, r := range a.Job.Readouts {
		if slices.Contains(a.Job.Absent, r.Index) {
			continue
		}
		hadQuick, hadSlow, isAsked := len(quick), len(slow), false
		for board := r.FirstBoard; board < r.FirstBoard+r.Boards; board++ {
			switch {
			case a.Setting.Masked.Has(board):
			case boards.Has(board):
				isAsked = true
			case a.Setting.FetchedLast.Has(board):
				slow = append(slow, board)
			default:
				quick = append(quick, board)
			}
		}
		if isAsked {
			asked, beside = asked+1, append(beside, quick[hadQuick:]...)
			quick, slow = quick[:hadQuick], slow[:hadSlow]
		}
	}
	if len(quick) == 0 && asked < 2 {
		quick = slow
	}
	if len(quick) == 0 {
		quick = beside
	}
	if len(quick) == 0 {
		return 0, false
	}
	const scatter = 0x9E3779B97F4A7C15 // slices often begin at multiples of a round number
	return quick[(a.Range.First*scatter>>32)%uint64(len(quick))], true
}
