package ledger

// This file says when a replacement is safe enough for the file that it replaces to be deleted. deletion.go says what
// replaces each kind of file.

import "slices"

// proof says whether a segment may be deleted. The zero value keeps the segment. When several answers are combined, the
// lowest prevails.
type proof uint8

const (
	wanting proof = iota // no replacement is known
	notYet               // a replacement is expected, or is not on enough racks yet
	proven               // the replacement is on record and on enough racks
)

// inTheLedger is the proof for a file whose content is in the ledger's own records, or that has none worth keeping.
// Every deletion waits until those records are on two racks.
const inTheLedger = proven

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

// draftSafe is safeOn for a manifest, page or archive that stores have just offered, and that has no record yet. No
// inventory corrects such copies, so it first drops those whose stores have had trouble since. Nor does repair know of
// them, so it asks in addition that the stores are to stay.
func (s *seg) draftSafe() proof {
	s.copies = slices.DeleteFunc(s.copies, func(c replica) bool {
		return !c.store.inventoried || c.seen != c.store.inventory || c.store.isToDelete(s.id) || c.store.damaged[s.id]
	})
	if !s.onTwoRacks(replica.lasting) {
		return notYet
	}
	return s.safeOn(twoRacks)
}

// hasBeenOnThree reports whether some verdicts of a block may have had a third copy before its archive was written: in a
// result that a scrub has covered, or in the archive of an earlier revision.
func (dl *deletions) hasBeenOnThree(k blockKey) bool {
	b := dl.fills.get(k.fill()).blocks[k.block()]
	return dl.thirdCopies.scrubbedBlocks[k] || b != nil && b.Revision > 0
}

// racksForArchive is the number of racks on which a block's archive must be before its results go. What has been on three
// must not fall back to two. The block's other results wait with it, so that the archive can be made again (rearchive.go).
func (dl *deletions) racksForArchive(k blockKey) int {
	if dl.hasBeenOnThree(k) {
		return dl.segments.racksForGood()
	}
	return twoRacks
}

// racksForGood is the number of racks on which repair now keeps the files that are kept for good.
func (sg *segments) racksForGood() int { return max(sg.repairQueue.rule.least, twoRacks) }
