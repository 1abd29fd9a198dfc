package ledger

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// Manifests and pages are *indexes*: each has the only records of thousands of other segments, which cannot be found
// without it. They are small, so they get many more copies than those segments do.

const (
	// indexCopies is the number of stores that get each index. On a site with no more stores than this, an index outlives
	// any loss of stores that one of its segments outlives.
	indexCopies = 12
	// rewriteCost is about how long it takes to bring one record back from an index and to file it again, with the
	// leader's other work going on. longestRewriteWait is long enough for a machine to restart.
	rewriteCost, longestRewriteWait = 2 * time.Millisecond, 5 * time.Minute
)

// takesIndex reports whether a store can be given a copy of an index now.
func (st *store) takesIndex() bool { return st.keepsCopies() && st.inventoried && !st.room.DiskFull }

// indexTargets chooses the stores that are to get copies of an index, besides its holders. It spreads them evenly over the
// racks, and begins at a store that depends on the index's name.
func (ms *members) indexTargets(name uint64, holders []*store) (targets []*store) {
	inRack := map[int]int{}
	for _, st := range holders {
		inRack[st.Node.Rack]++
	}
	start := int(name * 0x9e3779b97f4a7c15 >> 33) // the factor scatters names that are close together
	for len(holders)+len(targets) < indexCopies {
		var best *store
		for i := range ms.stores {
			st := ms.stores[(start+i)%len(ms.stores)]
			if st.takesIndex() && (best == nil || inRack[st.Node.Rack] < inRack[best.Node.Rack]) && !slices.Contains(holders, st) && !slices.Contains(targets, st) {
				best = st
			}
		}
		if best == nil {
			break
		}
		targets = append(targets, best)
		inRack[best.Node.Rack]++
		start += len(ms.stores)/indexCopies + 1 // neighbouring stores are often the disks of one machine
	}
	return targets
}

// spreadIndexes orders one more copy of each index that has too few.
func (rp *repairs) spreadIndexes() {
	if rp.now.Sub(rp.spreadAt) < repairPause {
		return
	}
	rp.spreadAt = rp.now
	able := 0
	for _, st := range rp.members.stores {
		if st.takesIndex() {
			able++
		}
	}
	tries := 0
	spread := func(id segment.ID) {
		s := rp.segments.byID[id]
		if s.danger != safe || s.Gone || s.copier != nil || len(s.copies) >= min(able, indexCopies) || tries == 4*busyPerTick {
			return
		}
		tries++
		for _, st := range rp.members.indexTargets(id.Name, s.holders()) {
			if len(st.copying) < copiesPerStore/4 && !st.isToDelete(id) { // most of a store's turns are kept for repair
				s.orderCopy(st, false)
				return
			}
		}
	}
	for _, f := range rp.members.fills.list {
		for _, v := range f.volumes {
			spread(v.Manifest)
		}
		for _, p := range f.pages {
			spread(p.File)
		}
	}
}

// mayBeBackSoon reports whether a store has been silent so briefly that the indexes which list its copies are left alone.
//
// One store has copies in nearly every index, so replacing them means writing all the indexes again. Most silences are
// restarts, after which that work would have been in vain. So it waits for about as long as it would take, given the
// number of records in the indexes. The all-clear is withdrawn at once all the same.
func (st *store) mayBeBackSoon(now time.Time, records int) bool {
	return !st.live && st.Standing == model.Present && now.Before(st.awaitedUntil(records))
}

// awaitedUntil is when that wait ends for a silent store. For one that is away for maintenance it has no end of its own,
// since the end of the drain has the store's copies reviewed.
func (st *store) awaitedUntil(records int) time.Time {
	if st.away() {
		return st.heard.Add(math.MaxInt64)
	}
	return st.silentAt.Add(rewriteWait(records))
}

func rewriteWait(records int) time.Duration {
	return min(time.Duration(records)*rewriteCost, longestRewriteWait)
}
