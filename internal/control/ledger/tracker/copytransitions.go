package tracker

// This file has every change to a segment's copies, and to the order to make another. A copy is *attached* if its store
// lists the segment as held. Those of a segment in the ledger's table always are. A draft has only *sighted* copies, and so
// has an entry that merely describes a filed or kept segment.

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// DescribeKept makes an entry by which repair's rules can judge a file that has no record.
func DescribeKept(id segment.ID, holders []*Store, refuser *Store, damaged func(*Store) bool) *Segment {
	s := &Segment{ID: id, Danger: lastRack, Refuser: refuser}
	for _, st := range holders {
		s.Copies = append(s.Copies, Copy{Store: st, Damaged: damaged(st)})
	}
	return s
}

// SightCopy adds a copy that is not attached. seen is the store's inventory during or after which it had the copy, or 0.
func (s *Segment) SightCopy(st *Store, seen uint64) {
	s.Copies = append(s.Copies, Copy{Store: st, Seen: seen})
}

// AttachSighted attaches the copies that were gathered before the ledger had a record of the segment.
func (s *Segment) AttachSighted() {
	sighted := s.Copies
	s.Copies = nil
	for _, c := range sighted {
		s.attach(c.Store)
	}
}

func (s *Segment) attach(st *Store) (c *Copy, isNew bool) {
	if c = s.CopyOn(st); c == nil {
		s.Copies = append(s.Copies, Copy{Store: st})
		st.Held[s] = struct{}{}
		c, isNew = &s.Copies[len(s.Copies)-1], true
	}
	c.Seen = st.Inventory
	return c, isNew
}

// ConfirmCopy records that a store has a copy, or still has it.
func (s *Segment) ConfirmCopy(st *Store) { s.attach(st) }

// SetCopy is ConfirmCopy with word of the copy's state. It reports whether the copy is new, and whether anything has changed.
func (s *Segment) SetCopy(st *Store, damaged bool) (isNew, changed bool) {
	c, isNew := s.attach(st)
	changed, c.Damaged = isNew || c.Damaged != damaged, damaged
	return isNew, changed
}

// AwaitInventory leaves it to the store's inventory under way to show that its copy is still there.
func (s *Segment) AwaitInventory(st *Store) { s.CopyOn(st).Seen = 0 }

// NoteVerified records that a store has just written its copy, or checked all its bytes.
func (s *Segment) NoteVerified(st *Store) { s.CopyOn(st).verifiedIn = st.Inventory }

// NoteBeside records that a store has put its copy beside the buffer.
func (s *Segment) NoteBeside(st *Store) { s.CopyOn(st).place = BesideBuffer }

// DropCopy records that a store has no copy.
func (s *Segment) DropCopy(st *Store) {
	s.Copies = slices.DeleteFunc(s.Copies, func(c Copy) bool { return c.Store == st })
	delete(st.Held, s)
}

// DropCopies parts an entry that leaves the ledger from its stores.
func (s *Segment) DropCopies() {
	for _, c := range s.Copies {
		delete(c.Store.Held, s)
	}
	s.Copies = nil
	s.CancelCopy()
}

// OrderCopy has a store make a copy, in its buffer or beside it.
func (s *Segment) OrderCopy(st *Store, beside bool) {
	s.Copier, s.CopyBeside, st.Copying = st, beside, append(st.Copying, s)
}

// OrderRecheck has a store try again to read its damaged copy of a segment that is gone.
func (s *Segment) OrderRecheck(st *Store, scrub uint64) {
	s.CopyOn(st).checked = [2]uint64{st.Inventory, scrub}
	s.OrderCopy(st, false)
}

// CancelCopy ends the order to make a copy, if there is one.
func (s *Segment) CancelCopy() {
	if s.Copier != nil {
		s.Copier.Copying = slices.DeleteFunc(s.Copier.Copying, func(o *Segment) bool { return o == s })
		s.Copier, s.CopyBeside = nil, false
	}
}

// FailCopy ends the order to make a copy, and remembers which store could not.
func (s *Segment) FailCopy() {
	s.Refuser = s.Copier
	s.CancelCopy()
}

// LeaveQueue voids the segment's entry in the repair queue. The next review queues it again if need be.
func (s *Segment) LeaveQueue() { s.QueuedAs = Safe }

// Hasten has stage two take a parked segment first, since repair has found no room for it. It reports whether that is news.
func (s *Segment) Hasten() bool {
	news := s.ID.Kind == segment.Buffer && s.Offer == nil && s.Danger != Unreachable && !s.Hastened
	s.Hastened = s.Hastened || news
	return news
}
