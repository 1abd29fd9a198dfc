package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	// loneGrace is how long repair waits for the second copy of a new segment to be offered, before it makes one.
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

func (s *seg) couldUse(st *store) bool {
	if s.danger == unreachable {
		// Only a holder can tell whether the damaged copies add up to a whole one.
		return s.replicaOn(st) != nil
	}
	return st.takesWrites() && (!st.room.Full || s.offer != nil) && !st.isToDelete(s.id) &&
		!slices.ContainsFunc(s.copies, func(c replica) bool { return c.lasting() && c.store.Node.Rack == st.Node.Rack })
}

// prefers reports whether store a is a better target for a copy than store b. In order of importance, a good target has
// not just failed, has room, has a damaged copy to mend in place, is less busy, and is emptier.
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

// repairs orders the copies and deletions that keep each segment on two racks.
type repairs struct {
	*txn
	members     *members
	repairQueue *repairQueue
	segments    *segments
	deletions   *deletions

	later timers[*seg]
}

// step orders copies and deletions, for the most endangered segments first.
func (rp *repairs) step() {
	rp.later.fire(rp.now, func(s *seg) {
		if rp.segments.byID[s.id] == s {
			s.queuedAs = safe
			rp.repairQueue.review(s)
		}
	})
	var busy []*seg
	for done := 0; done < repairsPerTick && len(busy) < busyPerTick && rp.repairQueue.due.Len() > 0; {
		entry := rp.repairQueue.due.take()
		s := entry.seg
		if entry.danger != s.queuedAs {
			continue
		}
		done++
		s.queuedAs = safe
		if s.copier == nil && !rp.tend(s) {
			busy = append(busy, s)
		}
	}
	for _, s := range busy {
		rp.repairQueue.review(s)
	}
}

// postpone reviews a segment again at the given time, or sooner if its copies change.
func (rp *repairs) postpone(s *seg, until time.Time) { rp.later.set(until, s) }

// tend copies, trims or writes off a segment, as needed. It returns false if the best target is busy, so that the
// segment keeps its place in the queue.
func (rp *repairs) tend(s *seg) bool {
	switch {
	case s.offer != nil && rp.now.Sub(s.offer.since) < loneGrace:
		rp.postpone(s, s.offer.since.Add(loneGrace))
	case s.danger == surplus:
		rp.trim(s)
	case len(s.copies) == 0 && rp.members.allInventoried():
		rp.segments.writeOff(s)
	case len(s.copies) > 0 && s.silent():
		// The segment is reviewed again when one of its stores returns.
	default:
		target := rp.target(s)
		if target == nil {
			rp.postpone(s, rp.now.Add(repairPause))
			return true
		}
		if len(target.copying) >= copiesPerStore {
			return false
		}
		s.copier, target.copying = target, append(target.copying, s)
	}
	return true
}

// target chooses the store to make a segment's next copy, or nil.
func (rp *repairs) target(s *seg) *store {
	var best *store
	for _, st := range rp.members.stores {
		if st.live && st.inventoried && s.couldUse(st) && (best == nil || s.prefers(st, best)) {
			best = st
		}
	}
	return best
}

// trim deletes surplus copies. It keeps copies in different racks, and only ones that
// their stores have listed to this leader since they last started.
func (rp *repairs) trim(s *seg) {
	var keep []*store
	for _, c := range s.copies {
		sameRack := func(st *store) bool { return st.Node.Rack == c.store.Node.Rack }
		if c.lasting() && c.store.inventoried && len(keep) < s.wanted() && !slices.ContainsFunc(keep, sameRack) {
			keep = append(keep, c.store)
		}
	}
	if len(keep) < s.wanted() {
		rp.postpone(s, rp.now.Add(repairPause))
		return
	}
	for _, c := range slices.Clone(s.copies) {
		if slices.Contains(keep, c.store) {
			continue
		}
		// A silent store's copy is only forgotten. By the time that it returns, and
		// lists it in an inventory, it may be needed again.
		if c.store.live {
			c.store.orderDelete(s.id, 0) // the other copies justify this, so it waits for no commit
			rp.deletions.note("surplus copies", s.id, c.store)
		}
		rp.segments.forgetCopy(s, c.store)
	}
	rp.segments.save(s)
}

func (rp *repairs) takeCopyFailure(st *store, failure api.CopyFailure) {
	s := rp.segments.byID[failure.Segment]
	if s == nil || s.copier != st {
		return
	}
	s.cancelCopy()
	s.refuser = st
	hopeless := !slices.ContainsFunc(s.copies, func(c replica) bool { return !c.damaged || !c.store.live })
	if failure.Unmendable && hopeless && s.offer == nil && !s.Gone {
		rp.segments.writeOff(s)
	} else {
		rp.postpone(s, rp.now.Add(repairPause))
	}
}
