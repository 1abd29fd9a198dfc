package custody

// A segment has surplus copies when, for example, a store returns after repair has replaced its copies. *Trimming*
// deletes the surplus. A name in an inventory says nothing of the bytes in the file, so the copies that stay must have
// been written or read in full by their stores' present processes before any other copy is deleted.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
)

// verificationsPerStore leaves most of a store's turns at copying to repairs, which are more urgent.
const verificationsPerStore = tracker.CopiesPerStore / 4

// trim deletes a segment's surplus copies, or first has a copy verified that is to stay. It returns false if the store
// that must verify is busy.
func (rp *Repairs) trim(s *tracker.Segment) bool {
	least, most := rp.repairQueue.Rule.RacksFor(s)
	keep := s.CopiesToKeep(most)
	if keep == nil {
		rp.postpone(s, rp.Now.Add(tracker.RepairPause))
		return true
	}
	extra := slices.DeleteFunc(slices.Clone(s.Copies), func(c tracker.Copy) bool { return slices.Contains(keep, c) })
	deletesAny := slices.ContainsFunc(extra, func(c tracker.Copy) bool { return c.Store.Live })
	if deletesAny && s.RacksWith(func(c tracker.Copy) bool { return c.Verified() && slices.Contains(keep, c) }) < least {
		at := slices.IndexFunc(keep, func(c tracker.Copy) bool { return !c.Verified() && len(c.Store.Copying) < verificationsPerStore })
		if at >= 0 {
			s.OrderCopy(keep[at].Store, false) // a store that has the segment verifies it, and mends it if necessary
		}
		return at >= 0
	}
	for _, c := range extra {
		// A silent store's copy is only forgotten. By the time that the store returns, the copy may be needed again.
		if c.Store.Live {
			c.Store.OrderDelete(s.ID, 0) // the other copies justify this, so it waits for no commit
			rp.deletions.Note("surplus copies", s.ID, c.Store)
		}
		rp.segments.ForgetCopy(s, c.Store)
	}
	rp.segments.Save(s)
	return true
}

// CancelNeedless withdraws the orders for copies that would only be surplus, now that a store has returned and has
// listed its own.
func (rp *Repairs) CancelNeedless(returned *tracker.Store) {
	for s := range returned.Held {
		if s.Copier != nil && s.CopyOn(s.Copier) == nil && !s.ID.Kind.IsIndex() && s.OnTwoRacks(tracker.Copy.Lasting) && s.Danger != tracker.ShortOfThird {
			s.CancelCopy()
			rp.repairQueue.Review(s)
		}
	}
}
