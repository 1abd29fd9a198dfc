package tracker

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/queues"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// danger says what a segment lacks. Higher values are worse.
type danger uint8

const (
	Safe         danger = iota
	Surplus             // it has more copies than it needs
	ShortOfThird        // it is on two racks, and is to be on three (catalog/thirdcopy.go)
	Leaving             // it is on two racks only thanks to a store being retired
	Postponed           // its copy in a second rack is on a drained store that is silent, so repair waits (upkeep/drain.go)
	degraded            // its copy in a second rack is silent, damaged or on a faulty disk
	lastRack            // it has no copy in a second rack
	Unreachable         // it has no usable copy
	dangers
)

// repairEntry is a segment's place in the repair queue. It is out of date, and is skipped, unless its danger equals
// seg.QueuedAs.
type repairEntry struct {
	Seg     *Segment
	Danger  danger
	offered bool // the segment was on offer when it was queued
}

// Lasting reports whether a copy counts towards the two that must be kept.
func (c Copy) Lasting() bool { return c.Usable() && c.Store.KeepsCopies() }

// RacksWith counts the racks that have a copy which counts.
func (s *Segment) RacksWith(counts func(Copy) bool) (racks int) {
	for i, c := range s.Copies {
		if counts(c) && !slices.ContainsFunc(s.Copies[:i], func(o Copy) bool { return o.Store.Node.Rack == c.Store.Node.Rack && counts(o) }) {
			racks++
		}
	}
	return racks
}

// hasSurplus reports whether a segment that is on enough racks has a copy which trimming would delete or forget. A
// manifest or page keeps every copy that lasts. Among the copies that another segment may keep, one on a silent or faulty store
// keeps its place if it is the only one in its rack, since it may count again. Nothing is trimmed while a copy is away
// for maintenance.
func (s *Segment) hasSurplus(most int) bool {
	switch {
	case s.Offer != nil || len(s.Copies) == 2 || slices.ContainsFunc(s.Copies, func(c Copy) bool { return c.Store.Away() }):
		return false
	case s.ID.Kind.IsIndex():
		return slices.ContainsFunc(s.Copies, func(c Copy) bool { return !c.Lasting() })
	}
	useful := s.RacksWith(func(c Copy) bool { return !c.Damaged && c.Store.Standing == model.Present })
	return len(s.Copies) > min(most, useful)
}

func (s *Segment) assess(rule copyRule) danger {
	switch {
	case s.Gone:
		return Safe // nothing can be done
	case !slices.ContainsFunc(s.Copies, Copy.Usable):
		return Unreachable
	case s.OnTwoRacks(Copy.Lasting):
		switch least, most := rule.RacksFor(s); {
		case least > 2 && s.RacksWith(Copy.Lasting) < least:
			return ShortOfThird
		case s.hasSurplus(most):
			return Surplus
		}
		return Safe
	case s.OnTwoRacks(Copy.Sound):
		return Leaving
	case s.AwaitsDrainedStore(2):
		return Postponed
	case s.OnTwoRacks(func(Copy) bool { return true }):
		return degraded
	}
	return lastRack
}

// These are the classes of repair, in the order in which they are served.
const (
	claimRepair  = iota // an offer, for which claims and the all-clear wait
	savedRepair         // saved events and decisions, which are few and are worth the most
	parkedRepair        // the backlog
	trimming
)

func (e repairEntry) class() int {
	switch {
	case e.Danger == Surplus:
		return trimming
	case e.offered:
		return claimRepair
	case e.Seg.ID.Kind != segment.Buffer:
		return savedRepair
	}
	return parkedRepair
}

// before orders repairs by class, then by danger, then by name. Results and archives are named in the order in which
// they were made. Buffer segments have random names. So the copies under way at any moment are read from many stores,
// although a store has few partners at a time, and they are not the segments that stage two is about to delete.
func (e repairEntry) before(o repairEntry) bool {
	return cmp.Or(cmp.Compare(e.class(), o.class()), cmp.Compare(o.Danger, e.Danger), e.Seg.ID.Compare(o.Seg.ID)) < 0
}

// RepairQueue counts the segments by danger, and orders them for repair.
type RepairQueue struct {
	Due   queues.Queue[repairEntry]
	Count [dangers]int // segments by danger; the entry for safe is not used
	Rule  copyRule

	ShortOfThird map[*Segment]struct{} // the segments with that danger
}

func NewRepairQueue() *RepairQueue {
	return &RepairQueue{Due: queues.Queue[repairEntry]{Before: repairEntry.before}, ShortOfThird: map[*Segment]struct{}{}}
}

func (rq *RepairQueue) SetDanger(s *Segment, to danger) {
	rq.Count[s.Danger]--
	rq.Count[to]++
	if to == ShortOfThird {
		rq.ShortOfThird[s] = struct{}{}
	} else if s.Danger == ShortOfThird {
		delete(rq.ShortOfThird, s)
	}
	if s.Danger = to; to == Safe {
		s.QueuedAs = Safe
	}
}

// Review assesses a segment's copies again, and queues the segment if it needs repair or trimming.
func (rq *RepairQueue) Review(s *Segment) {
	rq.SetDanger(s, s.assess(rq.Rule))
	if s.Danger != s.QueuedAs && s.Copier == nil {
		s.QueuedAs = s.Danger
		rq.Due.Add(repairEntry{s, s.Danger, s.Offer != nil})
	}
}

// copyRule says in how many racks the files with saved events and decisions are to be.
type copyRule struct {
	// Most is the number of copies that such a file may keep: the site's archive_copies, or its number of racks if
	// that is less. A silent rack counts, so that its copies are still on record when it returns.
	Most int
	// Least is the number that repair makes. It is less than most while too few racks can take a copy.
	Least int
	// ScrubbedAt is the serial at which this leader learned of the latest scrub, or 0 if there has been none.
	ScrubbedAt uint64
}

// RacksFor returns the least and the most racks that are to hold a segment.
func (rule copyRule) RacksFor(s *Segment) (least, most int) {
	passing := s.ID.Kind == segment.Buffer || s.ID.Kind == segment.Result && s.Order >= rule.ScrubbedAt
	if passing {
		return 2, 2
	}
	return max(rule.Least, 2), max(rule.Most, 2)
}
