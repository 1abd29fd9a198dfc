package ledger

// This file has every change to a segment's copies, and to the order to make another. A copy is *attached* if its store
// lists the segment as held. Those of a segment in the ledger's table always are. A draft has only *sighted* copies, and so
// has an entry that merely describes a filed or kept segment.

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// describeKept makes an entry by which repair's rules can judge a file that has no record.
func describeKept(id segment.ID, holders []*store, refuser *store, damaged func(*store) bool) *seg {
	s := &seg{id: id, danger: lastRack, refuser: refuser}
	for _, st := range holders {
		s.copies = append(s.copies, replica{store: st, damaged: damaged(st)})
	}
	return s
}

// sightCopy adds a copy that is not attached. seen is the store's inventory during or after which it had the copy, or 0.
func (s *seg) sightCopy(st *store, seen uint64) {
	s.copies = append(s.copies, replica{store: st, seen: seen})
}

// attachSighted attaches the copies that were gathered before the ledger had a record of the segment.
func (s *seg) attachSighted() {
	sighted := s.copies
	s.copies = nil
	for _, c := range sighted {
		s.attach(c.store)
	}
}

func (s *seg) attach(st *store) (c *replica, isNew bool) {
	if c = s.replicaOn(st); c == nil {
		s.copies = append(s.copies, replica{store: st})
		st.held[s] = struct{}{}
		c, isNew = &s.copies[len(s.copies)-1], true
	}
	c.seen = st.inventory
	return c, isNew
}

// confirmCopy records that a store has a copy, or still has it.
func (s *seg) confirmCopy(st *store) { s.attach(st) }

// setCopy is confirmCopy with word of the copy's state. It reports whether the copy is new, and whether anything has changed.
func (s *seg) setCopy(st *store, damaged bool) (isNew, changed bool) {
	c, isNew := s.attach(st)
	changed, c.damaged = isNew || c.damaged != damaged, damaged
	return isNew, changed
}

// awaitInventory leaves it to the store's inventory under way to show that its copy is still there.
func (s *seg) awaitInventory(st *store) { s.replicaOn(st).seen = 0 }

// noteVerified records that a store has just written its copy, or checked all its bytes.
func (s *seg) noteVerified(st *store) { s.replicaOn(st).verifiedIn = st.inventory }

// noteBeside records that a store has put its copy beside the buffer.
func (s *seg) noteBeside(st *store) { s.replicaOn(st).place = besideBuffer }

// dropCopy records that a store has no copy.
func (s *seg) dropCopy(st *store) {
	s.copies = slices.DeleteFunc(s.copies, func(c replica) bool { return c.store == st })
	delete(st.held, s)
}

// dropCopies parts an entry that leaves the ledger from its stores.
func (s *seg) dropCopies() {
	for _, c := range s.copies {
		delete(c.store.held, s)
	}
	s.copies = nil
	s.cancelCopy()
}

// orderCopy has a store make a copy, in its buffer or beside it.
func (s *seg) orderCopy(st *store, beside bool) {
	s.copier, s.copyBeside, st.copying = st, beside, append(st.copying, s)
}

// orderRecheck has a store try again to read its damaged copy of a segment that is gone.
func (s *seg) orderRecheck(st *store, scrub uint64) {
	s.replicaOn(st).checked = [2]uint64{st.inventory, scrub}
	s.orderCopy(st, false)
}

// cancelCopy ends the order to make a copy, if there is one.
func (s *seg) cancelCopy() {
	if s.copier != nil {
		s.copier.copying = slices.DeleteFunc(s.copier.copying, func(o *seg) bool { return o == s })
		s.copier, s.copyBeside = nil, false
	}
}

// failCopy ends the order to make a copy, and remembers which store could not.
func (s *seg) failCopy() {
	s.refuser = s.copier
	s.cancelCopy()
}

// leaveQueue voids the segment's entry in the repair queue. The next review queues it again if need be.
func (s *seg) leaveQueue() { s.queuedAs = safe }

// hasten has stage two take a parked segment first, since repair has found no room for it. It reports whether that is news.
func (s *seg) hasten() bool {
	news := s.id.Kind == segment.Buffer && s.offer == nil && s.danger != unreachable && !s.hastened
	s.hastened = s.hastened || news
	return news
}
