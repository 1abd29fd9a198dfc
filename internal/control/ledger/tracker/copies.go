package tracker

// This file says what a copy is worth to each of the rules that count copies.

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// expected reports whether a copy counts, or is likely to once its store is back from maintenance.
func (c Copy) expected() bool { return c.Lasting() || c.Store.Away() && !c.Damaged }

// AwaitsDrainedStore reports whether a segment would be on so many racks if the drained stores were back. An offer never
// waits for them, since it cannot be claimed without a second copy.
func (s *Segment) AwaitsDrainedStore(racks int) bool {
	return s.Offer == nil && s.RacksWith(Copy.expected) >= racks && slices.ContainsFunc(s.Copies, Copy.Lasting)
}

// Sound reports whether nothing is known against a copy or its disk.
func (c Copy) Sound() bool { return c.Usable() && !c.Store.Faulty }

func (s *Segment) Holders() (stores []*Store) {
	for _, c := range s.Copies {
		stores = append(stores, c.Store)
	}
	return stores
}

// Place is where a store has room for a copy. The better ones come first.
type Place uint8

const (
	OrdinaryPlace Place = iota
	BesideBuffer
	InBeamsRoom
	NoPlace
)

func (c Copy) AwaitsCheck(scrub uint64) bool {
	return c.Damaged && c.Store.Live && c.checked != [2]uint64{c.Store.Inventory, scrub}
}

// Verified reports whether the store has written the copy, or checked all its bytes, since the store last started,
// fell silent or had errors from its disk. Each of those makes the ledger ask for a new inventory.
func (c Copy) Verified() bool {
	return c.Lasting() && c.Store.Inventoried && c.verifiedIn == c.Store.Inventory
}

// CopiesToKeep chooses copies in as many different racks as it may, or all the copies of a manifest. It returns nil
// while a store that matters has yet to send its inventory.
//
// Of a buffer segment it first gives up the copies beside the buffer, so that their room is ready for the next repair.
// It then chooses the copies on the emptiest stores. A write needs room in two racks, so the room that repair took
// while a store was away must go back to the stores that gave it. Of other segments it chooses the copies that can be
// verified soonest.
func (s *Segment) CopiesToKeep(most int) (keep []Copy) {
	copies := slices.DeleteFunc(slices.Clone(s.Copies), func(c Copy) bool { return !c.Lasting() })
	wanted := min(most, s.RacksWith(Copy.Lasting))
	if s.ID.Kind.IsIndex() {
		wanted = len(copies)
	}
	if s.ID.Kind == segment.Buffer {
		if slices.ContainsFunc(copies, func(c Copy) bool { return !c.Store.Inventoried }) {
			return nil
		}
		slices.SortStableFunc(copies, func(a, b Copy) int {
			return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(b.Store.freeBytes(), a.Store.freeBytes()))
		})
	} else {
		slices.SortStableFunc(copies, func(a, b Copy) int { return cmp.Compare(a.turnsUntilVerified(), b.turnsUntilVerified()) })
	}
	if at := slices.IndexFunc(copies, func(c Copy) bool { return c.Store == s.Refuser && !c.Verified() }); at >= 0 {
		copies = slices.Concat(copies[:at], copies[at+1:], copies[at:at+1]) // that store has failed to verify its copy
	}
	for _, c := range copies {
		sameRack := func(o Copy) bool { return o.Store.Node.Rack == c.Store.Node.Rack && !s.ID.Kind.IsIndex() }
		if c.Store.Inventoried && len(keep) < wanted && !slices.ContainsFunc(keep, sameRack) {
			keep = append(keep, c)
		}
	}
	if len(keep) < wanted {
		return nil
	}
	return keep
}

func (c Copy) turnsUntilVerified() int {
	if c.Verified() {
		return 0
	}
	return len(c.Store.Copying) + 1
}
