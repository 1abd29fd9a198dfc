package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	// loneGrace lets the second copy of a new segment be offered before one is made.
	loneGrace = time.Second
	// repairPause is the wait after a repair that failed or has nowhere to go.
	repairPause = 500 * time.Millisecond
	// copiesPerStore bounds the copies that one store is told to make at a time.
	copiesPerStore = 32
	// repairsPerTick bounds the work, and so the changes, of one tick.
	repairsPerTick = 1024
	// busyPerTick is how many segments may find all their targets busy in one tick.
	busyPerTick = 64
)

// danger ranks segments for repair. Higher ones go first.
type danger uint8

const (
	safe        danger = iota
	surplus            // it has more copies than it needs
	leaving            // it is on two racks only thanks to a store being retired
	shaky              // its copy in a second rack is silent or damaged
	lastRack           // it has no copy in a second rack
	unreachable        // it has no usable copy
	dangers
)

type repairs struct {
	due   queue[repairEntry]
	later timers[*seg]
	count [dangers]int // of segments, safe ones aside
}

// repairEntry is out of date, and skipped, unless its danger is seg.queuedAs.
type repairEntry struct {
	seg    *seg
	danger danger
}

func newRepairs() repairs {
	return repairs{later: newTimers[*seg](), due: queue[repairEntry]{before: func(a, b repairEntry) bool {
		return cmp.Or(cmp.Compare(b.danger, a.danger), byOrder(a.seg, b.seg)) < 0
	}}}
}

// lasting reports whether a copy counts towards the two that must be kept.
func (c replica) lasting() bool { return c.usable() && c.store.takesWrites() }

// wanted is how many copies are kept: two, but of a manifest one in every rack that has one.
func (s *seg) wanted() int {
	if s.id.Kind != segment.Manifest {
		return 2
	}
	racks := map[int]bool{}
	for _, c := range s.copies {
		if c.lasting() {
			racks[c.store.Node.Rack] = true
		}
	}
	return max(len(racks), 2)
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
	case s.onTwoRacks(replica.usable):
		return leaving
	case s.onTwoRacks(func(replica) bool { return true }):
		return shaky
	}
	return lastRack
}

func (l *Ledger) setDanger(s *seg, to danger) {
	l.repairs.count[s.danger]--
	l.repairs.count[to]++
	if s.danger = to; to == safe {
		s.queuedAs = safe
	}
}

// review looks at a segment's copies, and queues it if it needs anything.
func (l *Ledger) review(s *seg) {
	l.setDanger(s, s.assess())
	if s.danger != s.queuedAs && s.copier == nil {
		s.queuedAs = s.danger
		l.repairs.due.add(repairEntry{s, s.danger})
	}
}

func (l *Ledger) reviewAll(st *store) {
	for s := range st.held {
		l.review(s)
	}
	for v := range l.volumes() {
		l.filing.reviewHolding(v, st)
	}
}

// repair orders copies and deletions, for the most endangered segments first.
func (l *Ledger) repair() {
	l.repairs.later.fire(l.now, func(s *seg) {
		if l.segments[s.id] == s {
			s.queuedAs = safe
			l.review(s)
		}
	})
	var busy []*seg
	for done := 0; done < repairsPerTick && len(busy) < busyPerTick && l.repairs.due.Len() > 0; {
		entry := l.repairs.due.take()
		s := entry.seg
		if entry.danger != s.queuedAs {
			continue
		}
		done++
		s.queuedAs = safe
		if s.copier == nil && !l.tend(s) {
			busy = append(busy, s)
		}
	}
	for _, s := range busy {
		l.review(s)
	}
}

// postpone takes a segment up again after a while, or when its copies change.
func (l *Ledger) postpone(s *seg, until time.Time) { l.repairs.later.set(until, s) }

// tend does what a segment needs. It returns false if the stores that could help
// are all busy, so that the segment keeps its place.
func (l *Ledger) tend(s *seg) bool {
	switch {
	case s.offer != nil && l.now.Sub(s.offer.since) < loneGrace:
		l.postpone(s, s.offer.since.Add(loneGrace))
	case s.danger == surplus:
		l.trim(s)
	case len(s.copies) == 0 && l.allInventoried():
		l.writeOff(s)
	case len(s.copies) > 0 && s.silent():
		// It is reviewed when one of its stores returns.
	default:
		target := l.target(s)
		if target == nil {
			l.postpone(s, l.now.Add(repairPause))
			return true
		}
		if len(target.copying) >= copiesPerStore {
			return false
		}
		s.copier, target.copying = target, append(target.copying, s)
	}
	return true
}

// allInventoried reports whether every live store has said what it holds.
func (l *Ledger) allInventoried() bool {
	return !slices.ContainsFunc(l.stores, func(st *store) bool { return st.live && !st.inventoried })
}

// target chooses the store to make a segment's next copy, or nil.
func (l *Ledger) target(s *seg) *store {
	var best *store
	for _, st := range l.stores {
		if st.live && st.inventoried && s.couldUse(st) && (best == nil || s.prefers(st, best)) {
			best = st
		}
	}
	return best
}

func (s *seg) couldUse(st *store) bool {
	if s.danger == unreachable {
		// Only a holder can tell whether the damaged copies add up to a whole one.
		return s.replicaOn(st) != nil
	}
	return st.takesWrites() && (!st.room.Full || s.offer != nil) && !st.isDoomed(s.id) &&
		!slices.ContainsFunc(s.copies, func(c replica) bool { return c.lasting() && c.store.Node.Rack == st.Node.Rack })
}

// prefers a store that has not just failed, then one with room, then one that can
// mend in place, then the least busy, then the emptiest.
func (s *seg) prefers(a, b *store) bool {
	switch {
	case (a == s.refuser) != (b == s.refuser):
		return b == s.refuser
	case a.room.Full != b.room.Full:
		return b.room.Full
	case (s.replicaOn(a) == nil) != (s.replicaOn(b) == nil):
		return s.replicaOn(b) == nil
	}
	return cmp.Or(cmp.Compare(len(a.copying), len(b.copying)), cmp.Compare(a.room.UsedBytes, b.room.UsedBytes)) < 0
}

// trim deletes all copies but those wanted, in different racks, which their stores have
// confirmed to this leader since they last started.
func (l *Ledger) trim(s *seg) {
	var keep []*store
	for _, c := range s.copies {
		sameRack := func(st *store) bool { return st.Node.Rack == c.store.Node.Rack }
		if c.lasting() && c.store.inventoried && len(keep) < s.wanted() && !slices.ContainsFunc(keep, sameRack) {
			keep = append(keep, c.store)
		}
	}
	if len(keep) < s.wanted() {
		l.postpone(s, l.now.Add(repairPause))
		return
	}
	for _, c := range slices.Clone(s.copies) {
		if slices.Contains(keep, c.store) {
			continue
		}
		// A silent store's copy is only forgotten. By the time that it returns, and
		// lists it in an inventory, it may be needed again.
		if c.store.live {
			c.store.orderDelete(s.id, 0) // the other copies are the proof, and no commit
			l.noteDeletion("surplus copies", s.id, c.store)
		}
		l.forgetCopy(s, c.store)
	}
	l.saveSegment(s)
}

func (s *seg) cancelCopy() {
	if s.copier != nil {
		s.copier.copying = slices.DeleteFunc(s.copier.copying, func(o *seg) bool { return o == s })
		s.copier = nil
	}
}

func (l *Ledger) cancelCopies(st *store) {
	for _, s := range slices.Clone(st.copying) {
		s.cancelCopy()
		l.review(s)
	}
}

func (l *Ledger) takeCopyFailure(st *store, failure api.CopyFailure) {
	s := l.segments[failure.Segment]
	if s == nil || s.copier != st {
		return
	}
	s.cancelCopy()
	s.refuser = st
	hopeless := !slices.ContainsFunc(s.copies, func(c replica) bool { return !c.damaged || !c.store.live })
	if failure.Unmendable && hopeless && s.offer == nil && !s.Gone {
		l.writeOff(s)
	} else {
		l.postpone(s, l.now.Add(repairPause))
	}
}
