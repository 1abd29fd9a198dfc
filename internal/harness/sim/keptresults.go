package sim

import (
	"fmt"
	"math"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// This file checks the order among verdicts that lack boards, and what becomes of a better verdict that comes too late:
//
//  1. An event never ends with more boards missing than in the worst attempt that was built before it was freed.
//  2. If an event ends as incomplete or as dead time, no verdict with more of its boards is deleted, unless a kept result
//     of its block has as many.
//  3. Only events that lack something have kept results, and dead time has them only in a block that was freed.
//  4. Each kept result ends on two racks.

// allBoards is the number of missing boards that stands for dead time.
const allBoards = math.MaxInt

// boardCounts is how many boards the verdicts on one event have done without.
type boardCounts struct {
	worstBeforeFreeing int
	deleted            bool // the last copy of some verdict has been deleted
	bestDeleted        int
}

func missingBoards(s *parcel.Sheet, v parcel.Verdict) int {
	if v.Reason == parcel.DeadTime {
		return allBoards
	}
	return len(v.Boards) + s.Masked.Len()
}

func (e *history) noteBuilt(s *parcel.Sheet, v parcel.Verdict) {
	if !e.released {
		e.worstBeforeFreeing = max(e.worstBeforeFreeing, missingBoards(s, v))
	}
}

func (e *history) noteDeleted(s *parcel.Sheet, v parcel.Verdict) {
	if missing := missingBoards(s, v); !e.deleted || missing < e.bestDeleted {
		e.deleted, e.bestDeleted = true, missing
	}
}

// lacksMoreThanWhenFreed reports whether an incomplete verdict breaks rule 1.
func (e *history) lacksMoreThanWhenFreed(s *parcel.Sheet, v parcel.Verdict) bool {
	return lossOf(v) == fragmentsLost && missingBoards(s, v) > e.worstBeforeFreeing
}

// unkept says how a closed block breaks rule 2, 3 or 4, if it does. It adds the block's kept results to wanted.
func (c *checker) unkept(b model.Block, wanted map[segment.ID]bool) (complaint string) {
	bestKept := map[uint64]int{}
	for _, source := range b.Kept {
		wanted[source.Segment] = true
		if !c.w.racksWith(source.Segment).two() {
			return fmt.Sprintf("the kept result %v is not on two racks", source.Segment)
		}
		for _, sheet := range source.Counting(c.segments[source.Segment].content.sheets()) {
			c.eachEvent(&sheet, func(id uint64, v parcel.Verdict, _ *history) {
				if best, found := bestKept[id]; sheet.Fill == b.Fill && (!found || missingBoards(&sheet, v) < best) {
					bestKept[id] = missingBoards(&sheet, v)
				}
			})
		}
		c.w.seen["kept result"]++
	}
	for _, sheet := range c.segments[b.Archive.Segment].content.sheets() {
		c.eachEvent(&sheet, func(id uint64, v parcel.Verdict, e *history) {
			missing := missingBoards(&sheet, v)
			best, kept := bestKept[id]
			switch {
			case kept && (missing == 0 || missing == allBoards && b.Freed == nil && !e.exposed):
				complaint = fmt.Sprintf("event %d of run %d ends as %v, and should have no kept result", id, b.Run, v.Reason)
			case lossOf(v) == nothingLost || e.exposed && c.w.disksAway():
			case e.deleted && e.bestDeleted < missing && (!kept || e.bestDeleted < best):
				complaint = fmt.Sprintf("event %d of run %d ends as %v, and a verdict that lacked only %d boards was deleted", id, b.Run, v.Reason, e.bestDeleted)
			}
		})
	}
	return complaint
}

// racksWith is the racks whose stores have a segment.
func (w *world) racksWith(id segment.ID) (racks rackSet) {
	for _, m := range w.stores {
		if m.storeDisk.sealed[id] && !m.destroyed {
			racks |= 1 << m.node.Rack
		}
	}
	return racks
}
