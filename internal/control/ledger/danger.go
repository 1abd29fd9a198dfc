package ledger

import (
	"cmp"
	"slices"
)

// danger ranks segments for repair. Higher ones go first.
type danger uint8

const (
	safe        danger = iota
	surplus            // it has more copies than it needs
	leaving            // it is on two racks only thanks to a store being retired
	degraded           // its copy in a second rack is silent, damaged or on a faulty disk
	lastRack           // it has no copy in a second rack
	unreachable        // it has no usable copy
	dangers
)

// repairEntry is a segment's place in the repair queue. It is out of date, and is skipped, unless its danger equals
// seg.queuedAs.
type repairEntry struct {
	seg    *seg
	danger danger
}

// lasting reports whether a copy counts towards the two that must be kept.
func (c replica) lasting() bool { return c.usable() && c.store.keepsCopies() }

// wanted is the number of copies to keep. That is two, except that a manifest keeps all that last.
func (s *seg) wanted() int {
	if !s.id.Kind.IsIndex() {
		return 2
	}
	lasting := 0
	for _, c := range s.copies {
		if c.lasting() {
			lasting++
		}
	}
	return max(lasting, 2)
}

func (s *seg) assess() danger {
	switch {
	case s.Gone:
		return safe // nothing can be done
	case !slices.ContainsFunc(s.copies, replica.usable):
		return unreachable
	case s.onTwoRacks(replica.lasting):
		if s.offer == nil && len(s.copies) > s.wanted() {
			return surplus
		}
		return safe
	case s.onTwoRacks(replica.sound):
		return leaving
	case s.onTwoRacks(func(replica) bool { return true }):
		return degraded
	}
	return lastRack
}

func (e repairEntry) before(o repairEntry) bool {
	return cmp.Or(cmp.Compare(o.danger, e.danger), byOrder(e.seg, o.seg)) < 0
}

// repairQueue counts the segments by danger, and orders them for repair.
type repairQueue struct {
	due   queue[repairEntry]
	count [dangers]int // segments by danger; the entry for safe is not used
}

func (rq *repairQueue) setDanger(s *seg, to danger) {
	rq.count[s.danger]--
	rq.count[to]++
	if s.danger = to; to == safe {
		s.queuedAs = safe
	}
}

// review assesses a segment's copies again, and queues the segment if it needs repair or trimming.
func (rq *repairQueue) review(s *seg) {
	rq.setDanger(s, s.assess())
	if s.danger != s.queuedAs && s.copier == nil {
		s.queuedAs = s.danger
		rq.due.add(repairEntry{s, s.danger})
	}
}
