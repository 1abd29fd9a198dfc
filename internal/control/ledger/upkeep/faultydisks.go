package upkeep

import "valmont.example/kestrel/internal/control/ledger/tracker"

// A disk can die while its store's process goes on calling. The store reports that its disk is *faulty* as soon as a
// write fails for another reason than lack of room. From then on none of its copies counts towards the two that are
// needed, so repair replaces them all. They are still read if there is no other, since a disk that has only become
// read-only has lost nothing.

// NoteDiskState reviews a store's copies if its disk has become faulty, or works again.
func (pr *Presence) NoteDiskState(st *tracker.Store) {
	if st.Faulty == st.Room.Faulty {
		return
	}
	st.Faulty, st.FaultyAt = st.Room.Faulty, pr.Now
	if st.Faulty {
		pr.segments.CancelCopies(st)
		pr.allClear.noteRisk(st)
	} else {
		pr.members.AskInventory(st) // its copies must be verified again before they justify a deletion
	}
	pr.reviewAll(st)
}
