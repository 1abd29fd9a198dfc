package builder

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// askForFirstBoards begins a first step that brings the given boards, and reports whether it leaves out any.
//
// The boards of one readout can slip together, and then agree on another collision's time. So if all the given boards are
// one readout's, the step also brings a *witness*: a board of another readout. An event on whose time they disagree is built whole.
func (a *Attempt) askForFirstBoards(boards parcel.Set) (partly bool) {
	if witness, needed := a.witnessFor(boards); needed {
		a.witness = parcel.SetOf(witness)
		if boards = boards.Union(a.witness); a.Setting.FetchedLast.Has(witness) {
			a.countLast(int(a.Range.Len()))
		}
	}
	return a.Job.AskFor(boards)
}

// witnessFor spreads the slices' witnesses over the boards, and spares the slow readouts if it can.
func (a *Attempt) witnessFor(boards parcel.Set) (witness int, needed bool) {
	var quick, slow []int
	asked := -1 // the readout that has the boards
	for _, r := range a.Job.Readouts {
		if slices.Contains(a.Job.Absent, r.Index) {
			continue
		}
		hadQuick, hadSlow := len(quick), len(slow)
		for board := r.FirstBoard; board < r.FirstBoard+r.Boards; board++ {
			switch {
			case a.Setting.Masked.Has(board):
			case boards.Has(board) && asked >= 0 && asked != r.Index:
				return 0, false
			case boards.Has(board):
				asked = r.Index
			case a.Setting.FetchedLast.Has(board):
				slow = append(slow, board)
			default:
				quick = append(quick, board)
			}
		}
		if asked == r.Index {
			quick, slow = quick[:hadQuick], slow[:hadSlow]
		}
	}
	if len(quick) == 0 {
		quick = slow
	}
	if len(quick) == 0 {
		return 0, false
	}
	const scatter = 0x9E3779B97F4A7C15 // slices often begin at multiples of a round number
	return quick[(a.Range.First*scatter>>32)%uint64(len(quick))], true
}
