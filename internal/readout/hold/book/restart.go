package book

import "valmont.example/kestrel/internal/format/ids"

// Rewind moves a restarted readout's head back to the last boundary before the first
// event that died with its process, so that its feeders send it again. The spill's
// batches must have been added.
func (k *Book) Rewind() {
	k.Head.Filled = k.Head.NextID
	if k.recalled = k.Marks; !k.Head.Started {
		return
	}
	if missing := k.Released.Missing(ids.Range{First: max(k.Boundaries[0], k.spilledTo), End: k.Head.NextID}); len(missing) > 0 {
		k.rewind(missing[0].First)
	}
}

// Recalled is the head from which Rewind went back.
func (k *Book) Recalled() Head { return k.recalled.Head }

// Furthest is the marks to be saved: those that a restart found, while they are ahead.
func (k *Book) Furthest() Marks {
	if !k.Head.Ended && k.Head.BeamNs < k.recalled.Head.BeamNs {
		return k.recalled
	}
	return k.Marks
}

// Mark moves the head to a mark that has passed Check. A run that had ended before
// a restart ends there again.
func (k *Book) Mark(beamNs int64, nextID uint64) {
	if k.Marks.Mark(beamNs, nextID); k.recalled.Head.Ended && beamNs >= k.recalled.Head.BeamNs {
		k.Marks = k.recalled
		k.DropFrom(k.Head.NextID)
	}
}

// End ends the run at the furthest mark that the readout has had, in this process or before.
func (k *Book) End() {
	k.Marks = k.Furthest()
	k.Marks.End()
}
