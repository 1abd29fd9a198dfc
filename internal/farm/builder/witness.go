package builder

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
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
	if 2*boards.Minus(a.Setting.Masked).Len() <= a.Boards()-a.Setting.Masked.Len() {
		a.minority = boards
	}
	return a.Job.AskFor(boards)
}

// firstStepHasSlipped reports whether any whole event has over a quarter of its boards at odds with all those of the first step.
//
// The witness may have slipped too. So unless the first step has a majority of the boards, a slice's first and last events are
// always made whole. They show any slip that does not both begin and end between them.
func (a *Attempt) firstStepHasSlipped() bool {
	for i := range a.Job.Clocks {
		if !a.minority.Empty() && !a.Job.Clocks[i].Agrees() && a.disputesFirstStep(eventOf(&a.Job, a.Range.First+uint64(i))) {
			return true
		}
	}
	return false
}

func (a *Attempt) disputesFirstStep(e event.Event) bool {
	var first, all []int64
	for board := range e.Offsets {
		if e.Fragment(board) == nil || a.Setting.Masked.Has(board) {
			continue
		}
		alone := event.Event{Data: e.Data, Offsets: e.Offsets[board:][:1]}
		if all = append(all, alone.BeamTime()); a.minority.Has(board) {
			first = append(first, alone.BeamTime())
		}
	}
	if first = slices.Compact(first); len(first) != 1 { // the step has seen this fault by itself
		return false
	}
	others := slices.DeleteFunc(all, func(beamNs int64) bool { return beamNs == first[0] })
	return 4*len(others) > len(all)
}

// fetchAllAfresh forgets the first step's rejections, and makes every event whole.
func (a *Attempt) fetchAllAfresh() wire.Stage {
	var wanted ids.Set
	for id := a.Range.First; id < a.Range.End; id++ {
		if slices.Contains(eventOf(&a.Job, id).Offsets, event.Unfetched) {
			wanted.Add(ids.One(id))
		}
	}
	a.minority = ""
	clear(a.Outcomes)
	return a.makeWhole(wanted)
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
