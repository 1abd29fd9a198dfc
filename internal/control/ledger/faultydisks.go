package ledger

// A disk can die while its store's process goes on calling. The store reports that its disk is *faulty* as soon as a
// write fails for another reason than lack of room. From then on none of its copies counts towards the two that are
// needed, so repair replaces them all. They are still read if there is no other, since a disk that has only become
// read-only has lost nothing.

// keepsCopies reports whether the store's copies count towards the two that each segment needs.
func (st *store) keepsCopies() bool { return st.takesWrites() && !st.faulty }

// sound reports whether nothing is known against a copy or its disk.
func (c replica) sound() bool { return c.usable() && !c.store.faulty }

// noteDiskState reviews a store's copies if its disk has become faulty, or works again.
func (pr *presence) noteDiskState(st *store) {
	if st.faulty == st.room.Faulty {
		return
	}
	st.faulty, st.faultyAt = st.room.Faulty, pr.now
	if st.faulty {
		pr.segments.cancelCopies(st)
		pr.allClear.noteRisk(st)
	} else {
		pr.members.askInventory(st) // its copies must be verified again before they justify a deletion
	}
	pr.reviewAll(st)
}
