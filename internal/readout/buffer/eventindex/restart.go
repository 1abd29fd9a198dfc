package eventindex

import "valmont.example/kestrel/internal/format/ids"

// Rewind moves a restarted readout's head back to the last boundary before the first
// event that is neither released nor in the spill, so that its feeders send it again. The spill's
// batches must have been added.
func (ix *Index) Rewind() {
	ix.Head.Filled = ix.Head.NextID
	if ix.recalled = ix.Marks; !ix.Head.Started {
		return
	}
	if missing := ix.Lacking(ids.Range{First: ix.Boundaries[0], End: ix.Head.NextID}).Minus(ix.Released); len(missing) > 0 {
		ix.rewind(missing[0].First)
	}
	ix.holes = ids.Of(ids.Range{First: ix.Boundaries[0], End: ix.Head.NextID}) // the journal does not say which IDs had fragments
}

// Recalled is the head from which Rewind went back.
func (ix *Index) Recalled() Head { return ix.recalled.Head }

// RecalledBoundaries is the boundaries up to that head.
func (ix *Index) RecalledBoundaries() []uint64 { return ix.recalled.Boundaries }

// Furthest returns the marks to save in the journal. Those are the marks that a restart found, for as long as they are
// ahead of the head.
func (ix *Index) Furthest() Marks {
	if !ix.Head.Ended && ix.Head.BeamNs < ix.recalled.Head.BeamNs {
		return ix.recalled
	}
	return ix.Marks
}

// Mark moves the head to a mark that has passed Check. A run that had ended before
// a restart ends there again.
func (ix *Index) Mark(beamNs int64, nextID uint64) {
	if ix.Marks.Mark(beamNs, nextID); ix.recalled.Head.Ended && beamNs >= ix.recalled.Head.BeamNs {
		ix.Marks = ix.recalled
		ix.DropFrom(ix.Head.NextID)
	}
}

// End ends the run at the furthest mark that the readout has had, in this process or before.
func (ix *Index) End() {
	ix.Marks = ix.Furthest()
	ix.Marks.End()
}

// Reopen undoes End, in this process or an earlier one. The head is then the mark at which the run had ended.
func (ix *Index) Reopen() {
	if m := ix.Furthest(); m.Head.Ended {
		m.Reopen()
		ix.Marks, ix.recalled = m, m
	}
}

// AskAgain undoes End for a run that has ended without its feeders. The IDs in again no longer count as released, and the
// head goes back as after a restart, so that the feeders send every event that the index lacks.
func (ix *Index) AskAgain(again ids.Set) {
	if ix.askedAgain = again; !ix.Furthest().Head.Ended {
		return
	}
	was, holes := ix.Marks, ix.holes
	ix.Reopen()
	for _, set := range []*ids.Set{&ix.Released, &ix.GivenUp, &ix.gone} {
		*set = set.Minus(again)
	}
	// A restart may have rewound the head already. The feed goes on from there, so later releases must not move it ahead.
	if ix.Rewind(); !was.Head.Ended && was.Head.BeamNs < ix.Head.BeamNs {
		ix.Marks, ix.holes = was, holes
	}
}
