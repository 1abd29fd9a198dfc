package ledger

// A segment has surplus copies when, for example, a store returns after repair has replaced its copies. *Trimming*
// deletes the surplus. A name in an inventory says nothing of the bytes in the file, so the copies that stay must have
// been written or read in full by their stores' present processes before any other copy is deleted.

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// verificationsPerStore leaves most of a store's turns at copying to repairs, which are more urgent.
const verificationsPerStore = copiesPerStore / 4

// verified reports whether the store has written the copy, or checked all its bytes, since the store last started,
// fell silent or had errors from its disk. Each of those makes the ledger ask for a new inventory.
func (c replica) verified() bool {
	return c.lasting() && c.store.inventoried && c.verifiedIn == c.store.inventory
}

// trim deletes a segment's surplus copies, or first has a copy verified that is to stay. It returns false if the store
// that must verify is busy.
func (rp *repairs) trim(s *seg) bool {
	least, most := rp.repairQueue.rule.racksFor(s)
	keep := s.copiesToKeep(most)
	if keep == nil {
		rp.postpone(s, rp.now.Add(repairPause))
		return true
	}
	extra := slices.DeleteFunc(slices.Clone(s.copies), func(c replica) bool { return slices.Contains(keep, c) })
	deletesAny := slices.ContainsFunc(extra, func(c replica) bool { return c.store.live })
	if deletesAny && s.racksWith(func(c replica) bool { return c.verified() && slices.Contains(keep, c) }) < least {
		at := slices.IndexFunc(keep, func(c replica) bool { return !c.verified() && len(c.store.copying) < verificationsPerStore })
		if at >= 0 {
			s.orderCopy(keep[at].store, false) // a store that has the segment verifies it, and mends it if necessary
		}
		return at >= 0
	}
	for _, c := range extra {
		// A silent store's copy is only forgotten. By the time that the store returns, the copy may be needed again.
		if c.store.live {
			c.store.orderDelete(s.id, 0) // the other copies justify this, so it waits for no commit
			rp.deletions.note("surplus copies", s.id, c.store)
		}
		rp.segments.forgetCopy(s, c.store)
	}
	rp.segments.save(s)
	return true
}

// copiesToKeep chooses copies in as many different racks as it may, or all the copies of a manifest. It returns nil
// while a store that matters has yet to send its inventory.
//
// Of a buffer segment it first gives up the copies beside the buffer, so that their room is ready for the next repair.
// It then chooses the copies on the emptiest stores. A write needs room in two racks, so the room that repair took
// while a store was away must go back to the stores that gave it. Of other segments it chooses the copies that can be
// verified soonest.
func (s *seg) copiesToKeep(most int) (keep []replica) {
	copies := slices.DeleteFunc(slices.Clone(s.copies), func(c replica) bool { return !c.lasting() })
	wanted := min(most, s.racksWith(replica.lasting))
	if s.id.Kind.IsIndex() {
		wanted = len(copies)
	}
	if s.id.Kind == segment.Buffer {
		if slices.ContainsFunc(copies, func(c replica) bool { return !c.store.inventoried }) {
			return nil
		}
		slices.SortStableFunc(copies, func(a, b replica) int {
			return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(b.store.freeBytes(), a.store.freeBytes()))
		})
	} else {
		slices.SortStableFunc(copies, func(a, b replica) int { return cmp.Compare(a.turnsUntilVerified(), b.turnsUntilVerified()) })
	}
	if at := slices.IndexFunc(copies, func(c replica) bool { return c.store == s.refuser && !c.verified() }); at >= 0 {
		copies = slices.Concat(copies[:at], copies[at+1:], copies[at:at+1]) // that store has failed to verify its copy
	}
	for _, c := range copies {
		sameRack := func(o replica) bool { return o.store.Node.Rack == c.store.Node.Rack && !s.id.Kind.IsIndex() }
		if c.store.inventoried && len(keep) < wanted && !slices.ContainsFunc(keep, sameRack) {
			keep = append(keep, c)
		}
	}
	if len(keep) < wanted {
		return nil
	}
	return keep
}

func (c replica) turnsUntilVerified() int {
	if c.verified() {
		return 0
	}
	return len(c.store.copying) + 1
}

// cancelNeedless withdraws the orders for copies that would only be surplus, now that a store has returned and has
// listed its own.
func (rp *repairs) cancelNeedless(returned *store) {
	for s := range returned.held {
		if s.copier != nil && s.replicaOn(s.copier) == nil && !s.id.Kind.IsIndex() && s.onTwoRacks(replica.lasting) && s.danger != shortOfThird {
			s.cancelCopy()
			rp.repairQueue.review(s)
		}
	}
}
