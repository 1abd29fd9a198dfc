package ledger

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// danger says what a segment lacks. Higher values are worse.
type danger uint8

const (
	safe         danger = iota
	surplus             // it has more copies than it needs
	shortOfThird        // it is on two racks, and is to be on three (thirdcopy.go)
	leaving             // it is on two racks only thanks to a store being retired
	postponed           // its copy in a second rack is on a drained store that is silent, so repair waits (drain.go)
	degraded            // its copy in a second rack is silent, damaged or on a faulty disk
	lastRack            // it has no copy in a second rack
	unreachable         // it has no usable copy
	dangers
)

// repairEntry is a segment's place in the repair queue. It is out of date, and is skipped, unless its danger equals
// seg.queuedAs.
type repairEntry struct {
	seg     *seg
	danger  danger
	offered bool // the segment was on offer when it was queued
}

// lasting reports whether a copy counts towards the two that must be kept.
func (c replica) lasting() bool { return c.usable() && c.store.keepsCopies() }

// racksWith counts the racks that have a copy which counts.
func (s *seg) racksWith(counts func(replica) bool) (racks int) {
	for i, c := range s.copies {
		if counts(c) && !slices.ContainsFunc(s.copies[:i], func(o replica) bool { return o.store.Node.Rack == c.store.Node.Rack && counts(o) }) {
			racks++
		}
	}
	return racks
}

// hasSurplus reports whether a segment that is on enough racks has a copy which trimming would delete or forget. A
// manifest or page keeps every copy that lasts. Among the copies that another segment may keep, one on a silent or faulty store
// keeps its place if it is the only one in its rack, since it may count again. Nothing is trimmed while a copy is away
// for maintenance.
func (s *seg) hasSurplus(most int) bool {
	switch {
	case s.offer != nil || len(s.copies) == 2 || slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.away() }):
		return false
	case s.id.Kind.IsIndex():
		return slices.ContainsFunc(s.copies, func(c replica) bool { return !c.lasting() })
	}
	useful := s.racksWith(func(c replica) bool { return !c.damaged && c.store.Standing == model.Present })
	return len(s.copies) > min(most, useful)
}

func (s *seg) assess(rule copyRule) danger {
	switch {
	case s.Gone:
		return safe // nothing can be done
	case !slices.ContainsFunc(s.copies, replica.usable):
		return unreachable
	case s.onTwoRacks(replica.lasting):
		switch least, most := rule.racksFor(s); {
		case least > 2 && s.racksWith(replica.lasting) < least:
			return shortOfThird
		case s.hasSurplus(most):
			return surplus
		}
		return safe
	case s.onTwoRacks(replica.sound):
		return leaving
	case s.awaitsDrainedStore(2):
		return postponed
	case s.onTwoRacks(func(replica) bool { return true }):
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
	case e.danger == surplus:
		return trimming
	case e.offered:
		return claimRepair
	case e.seg.id.Kind != segment.Buffer:
		return savedRepair
	}
	return parkedRepair
}

// before orders repairs by class, then by danger, then by name. Results and archives are named in the order in which
// they were made. Buffer segments have random names. So the copies under way at any moment are read from many stores,
// although a store has few partners at a time, and they are not the segments that stage two is about to delete.
func (e repairEntry) before(o repairEntry) bool {
	return cmp.Or(cmp.Compare(e.class(), o.class()), cmp.Compare(o.danger, e.danger), e.seg.id.Compare(o.seg.id)) < 0
}

// repairQueue counts the segments by danger, and orders them for repair.
type repairQueue struct {
	due   queue[repairEntry]
	count [dangers]int // segments by danger; the entry for safe is not used
	rule  copyRule

	shortOfThird map[*seg]struct{} // the segments with that danger
}

func (rq *repairQueue) setDanger(s *seg, to danger) {
	rq.count[s.danger]--
	rq.count[to]++
	if to == shortOfThird {
		rq.shortOfThird[s] = struct{}{}
	} else if s.danger == shortOfThird {
		delete(rq.shortOfThird, s)
	}
	if s.danger = to; to == safe {
		s.queuedAs = safe
	}
}

// review assesses a segment's copies again, and queues the segment if it needs repair or trimming.
func (rq *repairQueue) review(s *seg) {
	rq.setDanger(s, s.assess(rq.rule))
	if s.danger != s.queuedAs && s.copier == nil {
		s.queuedAs = s.danger
		rq.due.add(repairEntry{s, s.danger, s.offer != nil})
	}
}
