package tracker

// This file says when a replacement is safe enough for the file that it replaces to be deleted. custody/deletion.go says what
// replaces each kind of file.

import "slices"

// Proof says whether a segment may be deleted. The zero value keeps the segment. When several answers are combined, the
// lowest prevails.
type Proof uint8

const (
	Wanting Proof = iota // no replacement is known
	NotYet               // a replacement is expected, or is not on enough racks yet
	Proven               // the replacement is on record and on enough racks
)

// InTheLedger is the proof for a file whose content is in the ledger's own records, or that has none worth keeping.
// Every deletion waits until those records are on two racks.
const InTheLedger = Proven

// TwoRacks is the least on which any replacement must be.
const TwoRacks = 2

// Counts reports whether a deletion may rest on the copy. Nothing is known against it or its disk, and its store has
// named it to this leader since the store last started, fell silent or had errors from its disk.
func (c Copy) Counts() bool {
	return c.Sound() && (c.Store.Inventoried || c.Store.Begun && c.Seen == c.Store.Inventory)
}

// SafeOn says whether the segment has copies that count in so many racks.
func (s *Segment) SafeOn(racks int) Proof {
	switch {
	case s.Gone:
		return Wanting
	case s.RacksWith(Copy.Counts) < racks:
		return NotYet
	}
	return Proven
}

// DraftSafe is SafeOn for a manifest, page or archive that stores have just offered, and that has no record yet. No
// inventory corrects such copies, so it first drops those whose stores have had trouble since. Nor does repair know of
// them, so it asks in addition that the stores are to stay.
func (s *Segment) DraftSafe() Proof {
	s.Copies = slices.DeleteFunc(s.Copies, func(c Copy) bool {
		return !c.Store.Inventoried || c.Seen != c.Store.Inventory || c.Store.IsToDelete(s.ID) || c.Store.Damaged[s.ID]
	})
	if !s.OnTwoRacks(Copy.Lasting) {
		return NotYet
	}
	return s.SafeOn(TwoRacks)
}
