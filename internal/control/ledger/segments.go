package ledger

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/segment"
)

// segments is the table of segments and their copies.
type segments struct {
	*txn
	commits     *commitlog.Log
	fills       *fills
	members     *members
	history     *history
	tasks       *tasks
	repairQueue *repairQueue

	byID      map[segment.ID]*seg // accepted and offered
	offers    map[*seg]struct{}   // those not accepted yet
	gone      map[*seg]struct{}   // those with no copy that can be read
	deferring map[*seg]struct{}   // those with deferred verdicts
	unjudged  int                 // accepted buffer segments that are not gone

	keptResults map[blockKey][]*seg

	putChecks      map[string]*putCheck // by the hash of the release or payload
	releaseChanges uint64               // how often a release's segment has been adopted or lost
}

func (sg *segments) addOffer(s *seg) {
	sg.byID[s.id], sg.offers[s] = s, struct{}{}
}

// endOffer takes a segment that has won IDs off the list of offers. The caller then admits it.
func (sg *segments) endOffer(s *seg) {
	s.endOffer()
	delete(sg.offers, s)
}

// admit enters an accepted segment into its blocks and the queues.
func (sg *segments) admit(s *seg) {
	sg.byID[s.id] = s
	if s.Gone {
		sg.gone[s] = struct{}{}
	} else if s.parked() {
		sg.unjudged++
	}
	if len(s.Deferred) > 0 {
		sg.deferring[s] = struct{}{}
	}
	if s.Kept != nil {
		sg.listKept(s)
	}
	if s.awaitsJudging() {
		sg.tasks.add(&task{seg: s})
	}
	if s.parked() || len(s.IDs) > 0 {
		sg.fills.joinWork(s)
	}
	sg.repairQueue.review(s)
}

// adopt admits and stores a new segment whose copies were gathered before the ledger had a record of it.
func (sg *segments) adopt(s *seg) {
	s.attachSighted()
	sg.admit(s)
	sg.save(s)
}

// replace gives a segment another record, and a new entry with the same copies. Tasks on the old entry are then void.
func (sg *segments) replace(old *seg, record segRecord) *seg {
	s := old.successor(record)
	sg.forget(old)
	sg.admit(s)
	sg.save(s)
	return s
}

func (sg *segments) save(s *seg) {
	if s.offer == nil {
		sg.dirty[segmentKey(s.id)] = s
	}
}

// setCopy records what a store says of its copy.
func (sg *segments) setCopy(s *seg, st *store, damaged bool) {
	if isNew, changed := s.setCopy(st, damaged); changed {
		if !damaged && s.Salvage != nil {
			sg.setSalvage(s, nil)
		} else if damaged && !isNew {
			sg.members.withdrawForDamage(s)
		}
		sg.save(s)
		sg.repairQueue.review(s)
	}
}

// forgetCopy records in memory that a store has no copy. The change is not committed, because a whole disk's copies can
// vanish at once, and a new leader learns the same from the store's inventory.
func (sg *segments) forgetCopy(s *seg, st *store) {
	s.dropCopy(st)
	if s.offer != nil && len(s.copies) == 0 {
		sg.forget(s)
	} else {
		sg.repairQueue.review(s)
	}
}

// deleteCopy orders a store to delete a segment, once all the ledger's changes so far are safe.
func (sg *segments) deleteCopy(st *store, id segment.ID) { st.orderDelete(id, sg.commits.Next()) }

func (sg *segments) cancelCopies(st *store) {
	for _, s := range slices.Clone(st.copying) {
		s.cancelCopy()
		sg.repairQueue.review(s)
	}
}

// discard forgets a segment, and has its copies deleted. It demands the proof that the segment is replaced (proof.go).
func (sg *segments) discard(s *seg, replaced proof) {
	if replaced != proven {
		panic(fmt.Sprintf("%v is to be deleted with no proof that it is replaced", s.id))
	}
	for _, c := range s.copies {
		sg.deleteCopy(c.store, s.id)
	}
	sg.forget(s)
}

// forget takes a segment out of the ledger, and leaves its copies alone.
func (sg *segments) forget(s *seg) {
	s.dropCopies()
	sg.repairQueue.setDanger(s, safe)
	delete(sg.byID, s.id)
	if s.offer != nil {
		delete(sg.offers, s)
		return
	}
	sg.dirty[segmentKey(s.id)] = nil
	delete(sg.deferring, s)
	if s.Kept != nil {
		sg.unlistKept(s)
	}
	if delete(sg.gone, s); s.parked() && !s.Gone {
		sg.unjudged--
	}
	sg.fills.eachWork(s, func(_ *fill, w *work, _ int) {
		if at, ok := slices.BinarySearchFunc(w.segments, s, byOrder); ok {
			w.segments = slices.Delete(w.segments, at, at+1)
			w.parked = nil // nothing says which of these IDs were the segment's
		}
	})
}

// writeOff records that no copy of a segment can be read, so that its blocks end
// as damaged instead of waiting forever. Whatever is left of it is never deleted.
func (sg *segments) writeOff(s *seg) {
	if s.id.Kind == segment.Release {
		sg.loseReleaseSegment(s)
		return
	}
	s.becomeGone()
	sg.gone[s] = struct{}{}
	sg.save(s)
	sg.repairQueue.review(s)
	switch {
	case s.parked():
		sg.unjudged--
	case s.id.Kind == segment.Archive:
		f := sg.fills.get(s.Blocks[0].fill())
		f.recountDue = true
		s.noteFreed(f.isFreed(s.Blocks[0].block()))
	}
	run, block := sg.fills.get(s.Blocks[0].fill()).place(s.Blocks[0].block())
	sg.history.record("ledger", "data destroyed", fmt.Sprintf("no copy of %v can be read; it held part of run %d, block %d", s.id, run, block))
	sg.fills.eachWork(s, func(f *fill, w *work, i int) {
		if len(s.IDs) > 0 {
			w.covered = w.covered.Minus(s.IDs[i])
		}
		sg.tasks.considerArchive(f, s.Blocks[i].block())
	})
}

// known returns the entry for a segment that a store has, or nil if there is none or the store is to delete it.
func (sg *segments) known(st *store, id segment.ID) *seg {
	if st.isToDelete(id) {
		return nil // the order may be on its way, so this copy must never count again
	}
	return sg.byID[id]
}

// toJudge reports whether a task on the segment still has work to do.
func (sg *segments) toJudge(s *seg) bool { return s.awaitsJudging() && sg.byID[s.id] == s }

// hasGone reports whether a segment with verdicts in a block has been written off.
func (sg *segments) hasGone(k blockKey) bool {
	for s := range sg.gone {
		if s.Kept == nil && slices.Contains(s.Blocks, k) {
			return true
		}
	}
	return false
}

func (sg *segments) sortedOffers() []*seg { return slices.SortedFunc(maps.Keys(sg.offers), byOrder) }
