package ledger

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// segments is the table of segments and their copies.
type segments struct {
	*txn
	commits     *commits
	runs        *runs
	members     *members
	history     *history
	tasks       *tasks
	repairQueue *repairQueue

	byID     map[segment.ID]*seg // accepted and offered
	offers   map[*seg]struct{}   // those not accepted yet
	gone     map[*seg]struct{}   // those with no copy that can be read
	unjudged int                 // accepted buffer segments that are not gone
}

func (sg *segments) addOffer(s *seg) {
	sg.byID[s.id], sg.offers[s] = s, struct{}{}
}

// endOffer is for one that has won IDs, and is about to be admitted.
func (sg *segments) endOffer(s *seg) {
	s.offer = nil
	delete(sg.offers, s)
}

// admit enters an accepted segment into its blocks and the queues.
func (sg *segments) admit(s *seg) {
	sg.byID[s.id] = s
	if s.Gone {
		sg.gone[s] = struct{}{}
	} else if s.id.Kind == segment.Buffer {
		sg.unjudged++
	}
	if s.awaitsJudging() {
		sg.tasks.add(&task{seg: s})
	}
	if s.id.Kind == segment.Buffer || len(s.IDs) > 0 {
		sg.runs.joinWork(s)
	}
	sg.repairQueue.review(s)
}

func (sg *segments) save(s *seg) {
	if s.offer == nil {
		sg.dirty[segmentKey(s.id)] = s
	}
}

// setCopy records what a store says of its copy.
func (sg *segments) setCopy(s *seg, st *store, damaged bool) {
	if c, isNew := s.attach(st); isNew || c.damaged != damaged {
		c.damaged = damaged
		sg.save(s)
		sg.repairQueue.review(s)
	}
}

// forgetCopy records that a store has no copy. That is not stored by itself: a
// whole disk's worth can go at once, and the next leader's inventory will tell.
func (sg *segments) forgetCopy(s *seg, st *store) {
	s.copies = slices.DeleteFunc(s.copies, func(c replica) bool { return c.store == st })
	delete(st.held, s)
	if s.offer != nil && len(s.copies) == 0 {
		sg.discard(s)
	} else {
		sg.repairQueue.review(s)
	}
}

// deleteCopy has a store delete a segment once all that the ledger has done so far is safe.
func (sg *segments) deleteCopy(st *store, id segment.ID) { st.orderDelete(id, sg.commits.nextCommit()) }

func (sg *segments) cancelCopies(st *store) {
	for _, s := range slices.Clone(st.copying) {
		s.cancelCopy()
		sg.repairQueue.review(s)
	}
}

// discard forgets a segment, and has its copies deleted.
func (sg *segments) discard(s *seg) {
	for _, c := range s.copies {
		sg.deleteCopy(c.store, s.id)
	}
	sg.forget(s)
}

// forget takes a segment out of the ledger, and leaves its copies alone.
func (sg *segments) forget(s *seg) {
	for _, c := range s.copies {
		delete(c.store.held, s)
	}
	s.copies = nil
	s.cancelCopy()
	sg.repairQueue.setDanger(s, safe)
	delete(sg.byID, s.id)
	if s.offer != nil {
		delete(sg.offers, s)
		return
	}
	sg.dirty[segmentKey(s.id)] = nil
	if delete(sg.gone, s); s.id.Kind == segment.Buffer && !s.Gone {
		sg.unjudged--
	}
	sg.runs.eachWork(s, func(_ *run, w *work, _ int) {
		if at, ok := slices.BinarySearchFunc(w.segments, s, byOrder); ok {
			w.segments = slices.Delete(w.segments, at, at+1)
		}
	})
}

// writeOff records that no copy of a segment can be read, so that its blocks end
// as damaged instead of waiting forever. Whatever is left of it is never deleted.
func (sg *segments) writeOff(s *seg) {
	s.Gone = true
	sg.gone[s] = struct{}{}
	sg.save(s)
	sg.repairQueue.review(s)
	switch s.id.Kind {
	case segment.Buffer:
		sg.unjudged--
	case segment.Archive:
		sg.runs.get(s.Blocks[0].run()).recountDue = true
	}
	sg.history.record("ledger", "data destroyed", fmt.Sprintf("no copy of %v can be read; it held part of run %d, block %d", s.id, s.Blocks[0].run(), s.Blocks[0].block()))
	sg.runs.eachWork(s, func(r *run, w *work, i int) {
		if len(s.IDs) > 0 {
			w.covered = w.covered.Minus(s.IDs[i])
		}
		sg.tasks.considerArchive(r, s.Blocks[i].block())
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
		if slices.Contains(s.Blocks, k) {
			return true
		}
	}
	return false
}

func (sg *segments) sortedOffers() []*seg {
	offers := make([]*seg, 0, len(sg.offers))
	for s := range sg.offers {
		offers = append(offers, s)
	}
	slices.SortFunc(offers, byOrder)
	return offers
}
