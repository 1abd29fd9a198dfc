package custody

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/queues"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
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

func ordinaryUnless(full bool) tracker.Place {
	if full {
		return tracker.NoPlace
	}
	return tracker.OrdinaryPlace
}

// placeOn says where a store has room for a copy of the segment.
func (rp *Repairs) placeOn(st *tracker.Store, s *tracker.Segment) tracker.Place {
	switch {
	case s.Offer != nil: // no room can be freed until it is claimed
		return tracker.OrdinaryPlace
	case s.CopyOn(st) != nil: // it takes the place of a damaged copy
		return ordinaryUnless(st.Room.Failing)
	case s.ID.Kind != segment.Buffer:
		return ordinaryUnless(st.Room.DiskFull)
	}
	used, beside := st.Room.UsedBytes+s.ID.Bytes, s.ID.Bytes
	for _, coming := range st.Copying {
		if coming.CopyBeside {
			beside += coming.ID.Bytes
		} else if coming.ID.Kind == segment.Buffer {
			used += coming.ID.Bytes
		}
	}
	switch {
	case !st.Room.Full && used <= st.Room.BufferBytes/100*(rp.meanPercent-laggingPercent):
		return tracker.OrdinaryPlace
	case !st.Room.DiskFull && beside <= st.Room.BesideBytes:
		return tracker.BesideBuffer
	case !st.Room.Full && (!rp.underBeam || used <= st.Room.BufferBytes/100*harmlessPercent):
		return tracker.InBeamsRoom
	}
	return tracker.NoPlace
}

func (rp *Repairs) couldUse(st *tracker.Store, s *tracker.Segment) bool {
	if s.Danger == tracker.Unreachable {
		// Only a holder can tell whether the damaged copies add up to a whole one.
		return s.CopyOn(st) != nil
	}
	inTheWay := func(c tracker.Copy) bool {
		return c.Lasting() && (c.Store == st || c.Store.Node.Rack == st.Node.Rack && s.Danger != tracker.Safe)
	}
	return st.KeepsCopies() && rp.placeOn(st, s) != tracker.NoPlace && !st.IsToDelete(s.ID) && !slices.ContainsFunc(s.Copies, inTheWay)
}

// prefers reports whether store a is a better target for a copy than store b. In order of importance, a good target has
// not just failed, is not drained, has room, has a damaged copy to mend in place, has the better place, is less busy, and is emptier.
func (rp *Repairs) prefers(s *tracker.Segment, a, b *tracker.Store) bool {
	switch {
	case (a == s.Refuser) != (b == s.Refuser):
		return b == s.Refuser
	case a.Drain.InForce() != b.Drain.InForce():
		return b.Drain.InForce()
	case a.Room.Full != b.Room.Full:
		return b.Room.Full
	case (s.CopyOn(a) == nil) != (s.CopyOn(b) == nil):
		return s.CopyOn(b) == nil
	}
	return cmp.Or(cmp.Compare(rp.placeOn(a, s), rp.placeOn(b, s)), cmp.Compare(len(a.Copying), len(b.Copying)), cmp.Compare(a.Room.UsedBytes, b.Room.UsedBytes)) < 0
}

// Repairs orders the copies and deletions that keep each segment on the right number of racks.
type Repairs struct {
	*persist.Txn
	members     *roster.Members
	tasks       *gating.Tasks
	repairQueue *tracker.RepairQueue
	segments    *catalog.Segments
	deletions   *Deletions
	blocks      *Blocks

	later       queues.Timers[*tracker.Segment]
	underBeam   bool
	meanPercent int64     // of the buffers' room that is in use
	spreadAt    time.Time // when manifests and pages were last spread
	movedAt     time.Time // when kept segments were last moved
}

func NewRepairs(
	tx *persist.Txn, members *roster.Members, tasks *gating.Tasks, repairQueue *tracker.RepairQueue, segments *catalog.Segments, deletions *Deletions,
	blocks *Blocks,
) *Repairs {
	return &Repairs{
		Txn: tx, members: members, tasks: tasks, repairQueue: repairQueue, segments: segments, deletions: deletions, blocks: blocks,
		later: queues.NewTimers[*tracker.Segment](),
	}
}

// Step orders copies and deletions, for the most endangered segments first.
func (rp *Repairs) Step() {
	rp.underBeam, rp.meanPercent = len(rp.members.Fills.Open()) > 0, rp.percentInUse()
	rp.later.Fire(rp.Now, func(s *tracker.Segment) {
		if rp.segments.ByID[s.ID] == s {
			s.LeaveQueue()
			rp.repairQueue.Review(s)
		}
	})
	var busy []*tracker.Segment
	for done := 0; done < tracker.RepairsPerTick && len(busy) < tracker.BusyPerTick && rp.repairQueue.Due.Len() > 0; {
		entry := rp.repairQueue.Due.Take()
		s := entry.Seg
		if entry.Danger != s.QueuedAs {
			continue
		}
		done++
		s.LeaveQueue()
		if s.Copier == nil && !rp.tend(s) {
			busy = append(busy, s)
		}
	}
	for _, s := range busy {
		rp.repairQueue.Review(s)
	}
	rp.tasks.Reorder()
	rp.recheckGone()
	rp.spreadIndexes()
	rp.moveKept()
}

// percentInUse is how full the buffers are that can take copies.
func (rp *Repairs) percentInUse() int64 {
	var used, all int64
	for _, st := range rp.members.Stores {
		if st.KeepsCopies() {
			used, all = used+st.Room.UsedBytes, all+st.Room.BufferBytes
		}
	}
	return used / max(all/100, 1)
}

// recheckGone has each store that holds a damaged copy of a destroyed segment read it again, after each of its
// inventories and each scrub. The file may have been put back since.
func (rp *Repairs) recheckGone() {
	for _, s := range slices.SortedFunc(maps.Keys(rp.segments.Gone), tracker.ByOrder) {
		for _, c := range s.Copies {
			if s.Copier == nil && c.AwaitsCheck(rp.Head.Scrub) && c.Store.Inventoried && len(c.Store.Copying) < tracker.CopiesPerStore {
				s.OrderRecheck(c.Store, rp.Head.Scrub)
			}
		}
	}
}

// postpone reviews a segment again at the given time, or sooner if its copies change.
func (rp *Repairs) postpone(s *tracker.Segment, until time.Time) { rp.later.Set(until, s) }

// tend copies, trims or writes off a segment, as needed. It returns false if the best target is busy, so that the
// segment keeps its place in the queue.
func (rp *Repairs) tend(s *tracker.Segment) bool {
	switch {
	case s.Offer != nil && rp.Now.Sub(s.Offer.Since) < tracker.LoneGrace:
		rp.postpone(s, s.Offer.Since.Add(tracker.LoneGrace))
	case s.Danger == tracker.Postponed, s.Danger == tracker.ShortOfThird && s.AwaitsDrainedStore(3):
		// The segment is reviewed again when the store returns, or its drain ends.
	case s.Danger == tracker.Surplus:
		return rp.trim(s)
	case len(s.Copies) == 0 && rp.members.AllInventoried():
		rp.segments.WriteOff(s)
	case len(s.Copies) > 0 && s.Silent():
		// The segment is reviewed again when one of its stores returns.
	default:
		target := rp.target(s)
		if target == nil {
			rp.tasks.Hasten(s)
			rp.postpone(s, rp.Now.Add(tracker.RepairPause))
			return true
		}
		if len(target.Copying) >= tracker.CopiesPerStore {
			return false
		}
		s.OrderCopy(target, rp.placeOn(target, s) == tracker.BesideBuffer)
	}
	return true
}

// target chooses the store to make a segment's next copy, or nil.
func (rp *Repairs) target(s *tracker.Segment) *tracker.Store {
	var best *tracker.Store
	for _, st := range rp.members.Stores {
		if st.Live && st.Inventoried && rp.couldUse(st, s) && (best == nil || rp.prefers(s, st, best)) {
			best = st
		}
	}
	return best
}

func (rp *Repairs) TakeCopyFailure(st *tracker.Store, failure nodeapi.CopyFailure) {
	if k := rp.deletions.Kept[failure.Segment]; st.EndKeptCopy(failure.Segment) && k != nil {
		k.refuser = st
	}
	s := rp.segments.ByID[failure.Segment]
	if s == nil || s.Copier != st {
		return
	}
	s.FailCopy()
	hopeless := !slices.ContainsFunc(s.Copies, func(c tracker.Copy) bool { return !c.Damaged || !c.Store.Live })
	switch {
	case !failure.Unmendable || !hopeless || s.Offer != nil || s.Gone:
		rp.postpone(s, rp.Now.Add(tracker.RepairPause))
	case rp.blocks.salvage(s, failure.Salvage):
		rp.postpone(s, rp.Now.Add(SalvageRecheck))
	default:
		rp.segments.WriteOff(s)
	}
}

// AdoptReleaseSegment puts a release's segment on record, when the first store offers it.
func (rp *Repairs) AdoptReleaseSegment(st *tracker.Store, id segment.ID) *tracker.Segment {
	s := tracker.NewSegment(id, tracker.Record{Order: rp.Next()})
	s.SightCopy(st, 0)
	rp.segments.Adopt(s)
	rp.segments.ReleaseChanges++
	// The writer has made a second copy, which is about to be offered. So repair waits a moment.
	s.LeaveQueue()
	rp.postpone(s, rp.Now.Add(tracker.LoneGrace))
	return s
}
