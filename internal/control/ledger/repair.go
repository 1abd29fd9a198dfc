package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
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

// Repair must not bring prescales on. So the copy of a buffer segment goes *beside* the buffer, in room that each disk
// keeps for that. It takes the buffer's room only in these cases:
//
//   - The store stays laggingPercent emptier than the stores are on average, as a new disk does. Filling it gives the
//     buffer no more than it held before the loss, and leaves the room beside the buffers for the next loss.
//   - No room is left beside the buffer, and the store stays within harmlessPercent, which is below any prescale.
//   - No room is left beside the buffer, and there is no beam.
//
// If no store has room, stage two ends the segment's danger by taking it first.
const (
	laggingPercent  = 5
	harmlessPercent = 55
)

// place is where a store has room for a copy. The better ones come first.
type place uint8

const (
	ordinaryPlace place = iota
	besideBuffer
	inBeamsRoom
	noPlace
)

func ordinaryUnless(full bool) place {
	if full {
		return noPlace
	}
	return ordinaryPlace
}

// placeOn says where a store has room for a copy of the segment.
func (rp *repairs) placeOn(st *store, s *seg) place {
	switch {
	case s.offer != nil: // no room can be freed until it is claimed
		return ordinaryPlace
	case s.replicaOn(st) != nil: // it takes the place of a damaged copy
		return ordinaryUnless(st.room.Failing)
	case s.id.Kind != segment.Buffer:
		return ordinaryUnless(st.room.DiskFull)
	}
	used, beside := st.room.UsedBytes+s.id.Bytes, s.id.Bytes
	for _, coming := range st.copying {
		if coming.copyBeside {
			beside += coming.id.Bytes
		} else if coming.id.Kind == segment.Buffer {
			used += coming.id.Bytes
		}
	}
	switch {
	case !st.room.Full && used <= st.room.BufferBytes/100*(rp.meanPercent-laggingPercent):
		return ordinaryPlace
	case !st.room.DiskFull && beside <= st.room.BesideBytes:
		return besideBuffer
	case !st.room.Full && (!rp.underBeam || used <= st.room.BufferBytes/100*harmlessPercent):
		return inBeamsRoom
	}
	return noPlace
}

func (rp *repairs) couldUse(st *store, s *seg) bool {
	if s.danger == unreachable {
		// Only a holder can tell whether the damaged copies add up to a whole one.
		return s.replicaOn(st) != nil
	}
	inTheWay := func(c replica) bool {
		return c.lasting() && (c.store == st || c.store.Node.Rack == st.Node.Rack && s.danger != safe)
	}
	return st.keepsCopies() && rp.placeOn(st, s) != noPlace && !st.isToDelete(s.id) && !slices.ContainsFunc(s.copies, inTheWay)
}

// prefers reports whether store a is a better target for a copy than store b. In order of importance, a good target has
// not just failed, is not drained, has room, has a damaged copy to mend in place, has the better place, is less busy, and is emptier.
func (rp *repairs) prefers(s *seg, a, b *store) bool {
	switch {
	case (a == s.refuser) != (b == s.refuser):
		return b == s.refuser
	case a.Drain.InForce() != b.Drain.InForce():
		return b.Drain.InForce()
	case a.room.Full != b.room.Full:
		return b.room.Full
	case (s.replicaOn(a) == nil) != (s.replicaOn(b) == nil):
		return s.replicaOn(b) == nil
	}
	return cmp.Or(cmp.Compare(rp.placeOn(a, s), rp.placeOn(b, s)), cmp.Compare(len(a.copying), len(b.copying)), cmp.Compare(a.room.UsedBytes, b.room.UsedBytes)) < 0
}

// repairs orders the copies and deletions that keep each segment on the right number of racks.
type repairs struct {
	*txn
	members     *members
	tasks       *tasks
	repairQueue *repairQueue
	segments    *segments
	deletions   *deletions
	blocks      *blocks

	later       timers[*seg]
	underBeam   bool
	meanPercent int64     // of the buffers' room that is in use
	spreadAt    time.Time // when manifests and pages were last spread
	movedAt     time.Time // when kept segments were last moved
}

// step orders copies and deletions, for the most endangered segments first.
func (rp *repairs) step() {
	rp.underBeam, rp.meanPercent = len(rp.members.fills.open()) > 0, rp.percentInUse()
	rp.later.fire(rp.now, func(s *seg) {
		if rp.segments.byID[s.id] == s {
			s.leaveQueue()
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
		s.leaveQueue()
		if s.copier == nil && !rp.tend(s) {
			busy = append(busy, s)
		}
	}
	for _, s := range busy {
		rp.repairQueue.review(s)
	}
	rp.tasks.reorder()
	rp.recheckGone()
	rp.spreadIndexes()
	rp.moveKept()
}

// percentInUse is how full the buffers are that can take copies.
func (rp *repairs) percentInUse() int64 {
	var used, all int64
	for _, st := range rp.members.stores {
		if st.keepsCopies() {
			used, all = used+st.room.UsedBytes, all+st.room.BufferBytes
		}
	}
	return used / max(all/100, 1)
}

// recheckGone has each store that holds a damaged copy of a destroyed segment read it again, after each of its
// inventories and each scrub. The file may have been put back since.
func (rp *repairs) recheckGone() {
	for _, s := range slices.SortedFunc(maps.Keys(rp.segments.gone), byOrder) {
		for _, c := range s.copies {
			if s.copier == nil && c.awaitsCheck(rp.head.Scrub) && c.store.inventoried && len(c.store.copying) < copiesPerStore {
				s.orderRecheck(c.store, rp.head.Scrub)
			}
		}
	}
}

func (c replica) awaitsCheck(scrub uint64) bool {
	return c.damaged && c.store.live && c.checked != [2]uint64{c.store.inventory, scrub}
}

// postpone reviews a segment again at the given time, or sooner if its copies change.
func (rp *repairs) postpone(s *seg, until time.Time) { rp.later.set(until, s) }

// tend copies, trims or writes off a segment, as needed. It returns false if the best target is busy, so that the
// segment keeps its place in the queue.
func (rp *repairs) tend(s *seg) bool {
	switch {
	case s.offer != nil && rp.now.Sub(s.offer.since) < loneGrace:
		rp.postpone(s, s.offer.since.Add(loneGrace))
	case s.danger == postponed, s.danger == shortOfThird && s.awaitsDrainedStore(3):
		// The segment is reviewed again when the store returns, or its drain ends.
	case s.danger == surplus:
		return rp.trim(s)
	case len(s.copies) == 0 && rp.members.allInventoried():
		rp.segments.writeOff(s)
	case len(s.copies) > 0 && s.silent():
		// The segment is reviewed again when one of its stores returns.
	default:
		target := rp.target(s)
		if target == nil {
			rp.tasks.hasten(s)
			rp.postpone(s, rp.now.Add(repairPause))
			return true
		}
		if len(target.copying) >= copiesPerStore {
			return false
		}
		s.orderCopy(target, rp.placeOn(target, s) == besideBuffer)
	}
	return true
}

// target chooses the store to make a segment's next copy, or nil.
func (rp *repairs) target(s *seg) *store {
	var best *store
	for _, st := range rp.members.stores {
		if st.live && st.inventoried && rp.couldUse(st, s) && (best == nil || rp.prefers(s, st, best)) {
			best = st
		}
	}
	return best
}

func (rp *repairs) takeCopyFailure(st *store, failure nodeapi.CopyFailure) {
	if k := rp.deletions.kept[failure.Segment]; st.endKeptCopy(failure.Segment) && k != nil {
		k.refuser = st
	}
	s := rp.segments.byID[failure.Segment]
	if s == nil || s.copier != st {
		return
	}
	s.failCopy()
	hopeless := !slices.ContainsFunc(s.copies, func(c replica) bool { return !c.damaged || !c.store.live })
	switch {
	case !failure.Unmendable || !hopeless || s.offer != nil || s.Gone:
		rp.postpone(s, rp.now.Add(repairPause))
	case rp.blocks.salvage(s, failure.Salvage):
		rp.postpone(s, rp.now.Add(salvageRecheck))
	default:
		rp.segments.writeOff(s)
	}
}
