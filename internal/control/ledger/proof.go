package ledger

// This file says when a replacement is safe enough for the file that it replaces to be deleted. deletion.go says what
// replaces each kind of file.

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// proof says whether a segment may be deleted. The zero value keeps the segment. When several answers are combined, the
// lowest prevails.
type proof uint8

const (
	wanting proof = iota // no replacement is known
	notYet               // a replacement is expected, or is not on enough racks yet
	proven               // the replacement is on record and on enough racks
)

// twoRacks is the least on which any replacement must be.
const twoRacks = 2

// counts reports whether a deletion may rest on the copy. Nothing is known against it or its disk, and its store has
// named it to this leader since the store last started, fell silent or had errors from its disk.
func (c replica) counts() bool {
	return c.sound() && (c.store.inventoried || c.store.begun && c.seen == c.store.inventory)
}

// safeOn says whether the segment has copies that count in so many racks.
func (s *seg) safeOn(racks int) proof {
	switch {
	case s.Gone:
		return wanting
	case s.racksWith(replica.counts) < racks:
		return notYet
	}
	return proven
}

// racksToReplace is the number of racks on which a segment's replacement must be: as many as the segment is to have itself.
func (sg *segments) racksToReplace(s *seg) int {
	least, _ := sg.repairQueue.rule.racksFor(s)
	return least
}

// withdrawDeletions is called whenever a copy stops counting, since any order to delete may rest on that copy. The
// stores offer the files again that they still have, and each then needs a new proof. Few orders are open at a time.
func (ms *members) withdrawDeletions() {
	for _, st := range ms.stores {
		for id := range st.toDelete {
			st.toDelete[id] = withdrawn
		}
	}
}

// withdrawn stands for a commit that is never safe, so that an order which waits for it is not given again.
const withdrawn = ^uint64(0)

// endWithdrawn forgets the withdrawn orders, and asks the store about their files. It must be called between a report
// and its reply. The store's next report is then built after every reply that had those orders, so a file that it offers
// is not about to be deleted.
func (st *store) endWithdrawn() {
	before := len(st.toDelete)
	for id, after := range st.toDelete {
		if after == withdrawn {
			st.confirmDelete(id)
			st.askAbout(id)
		}
	}
	if len(st.toDelete) < before {
		st.deletes = slices.DeleteFunc(st.deletes, func(id segment.ID) bool { return !st.isToDelete(id) })
	}
}
