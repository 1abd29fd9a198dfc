package catalog

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// Segments is the table of segments and their copies.
type Segments struct {
	*persist.Txn
	commits     *commitlog.Log
	fills       *timeline.Fills
	Members     *roster.Members
	History     *bulletin.History
	tasks       *gating.Tasks
	repairQueue *tracker.RepairQueue

	ByID      map[segment.ID]*tracker.Segment // accepted and offered
	Offers    map[*tracker.Segment]struct{}   // those not accepted yet
	Gone      map[*tracker.Segment]struct{}   // those with no copy that can be read
	Deferring map[*tracker.Segment]struct{}   // those with deferred verdicts
	Unjudged  int                             // accepted buffer segments that are not gone

	KeptResults map[persist.BlockKey][]*tracker.Segment

	putChecks      map[string]*putCheck // by the hash of the release or payload
	ReleaseChanges uint64               // how often a release's segment has been adopted or lost
}

func NewSegments(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, history *bulletin.History, tasks *gating.Tasks,
	repairQueue *tracker.RepairQueue, segmentsHint int,
) *Segments {
	return &Segments{
		Txn: tx, commits: commits, fills: fills, Members: members, History: history, tasks: tasks, repairQueue: repairQueue,
		ByID: make(map[segment.ID]*tracker.Segment, segmentsHint), Offers: map[*tracker.Segment]struct{}{}, Gone: map[*tracker.Segment]struct{}{}, Deferring: map[*tracker.Segment]struct{}{},
		KeptResults: map[persist.BlockKey][]*tracker.Segment{},
	}
}

func (sg *Segments) AddOffer(s *tracker.Segment) {
	sg.ByID[s.ID], sg.Offers[s] = s, struct{}{}
}

// EndOffer takes a segment that has won IDs off the list of offers. The caller then admits it.
func (sg *Segments) EndOffer(s *tracker.Segment) {
	s.EndOffer()
	delete(sg.Offers, s)
}

// Admit enters an accepted segment into its blocks and the queues.
func (sg *Segments) Admit(s *tracker.Segment) {
	sg.ByID[s.ID] = s
	if s.Gone {
		sg.Gone[s] = struct{}{}
	} else if s.Parked() {
		sg.Unjudged++
	}
	if len(s.Deferred) > 0 {
		sg.Deferring[s] = struct{}{}
	}
	if s.Kept != nil {
		sg.listKept(s)
	}
	if s.AwaitsJudging() {
		sg.tasks.Add(&gating.Task{Seg: s})
	}
	if s.Parked() || len(s.IDs) > 0 {
		sg.fills.JoinWork(s)
	}
	sg.repairQueue.Review(s)
}

// Adopt admits and stores a new segment whose copies were gathered before the ledger had a record of it.
func (sg *Segments) Adopt(s *tracker.Segment) {
	s.AttachSighted()
	sg.Admit(s)
	sg.Save(s)
}

// Replace gives a segment another record, and a new entry with the same copies. Tasks on the old entry are then void.
func (sg *Segments) Replace(old *tracker.Segment, record tracker.Record) *tracker.Segment {
	s := old.Successor(record)
	sg.Forget(old)
	sg.Admit(s)
	sg.Save(s)
	return s
}

func (sg *Segments) Save(s *tracker.Segment) {
	if s.Offer == nil {
		sg.Dirty[persist.SegmentKey(s.ID)] = s
	}
}

// SetCopy records what a store says of its copy.
func (sg *Segments) SetCopy(s *tracker.Segment, st *tracker.Store, damaged bool) {
	if isNew, changed := s.SetCopy(st, damaged); changed {
		if !damaged && s.Salvage != nil {
			sg.SetSalvage(s, nil)
		} else if damaged && !isNew {
			sg.Members.WithdrawForDamage(s)
		}
		sg.Save(s)
		sg.repairQueue.Review(s)
	}
}

// ForgetCopy records in memory that a store has no copy. The change is not committed, because a whole disk's copies can
// vanish at once, and a new leader learns the same from the store's inventory.
func (sg *Segments) ForgetCopy(s *tracker.Segment, st *tracker.Store) {
	s.DropCopy(st)
	if s.Offer != nil && len(s.Copies) == 0 {
		sg.Forget(s)
	} else {
		sg.repairQueue.Review(s)
	}
}

// DeleteCopy orders a store to delete a segment, once all the ledger's changes so far are safe.
func (sg *Segments) DeleteCopy(st *tracker.Store, id segment.ID) {
	st.OrderDelete(id, sg.commits.Next())
}

func (sg *Segments) CancelCopies(st *tracker.Store) {
	for _, s := range slices.Clone(st.Copying) {
		s.CancelCopy()
		sg.repairQueue.Review(s)
	}
}

// Discard forgets a segment, and has its copies deleted. It demands the proof that the segment is replaced (tracker/proof.go).
func (sg *Segments) Discard(s *tracker.Segment, replaced tracker.Proof) {
	if replaced != tracker.Proven {
		panic(fmt.Sprintf("%v is to be deleted with no proof that it is replaced", s.ID))
	}
	for _, c := range s.Copies {
		sg.DeleteCopy(c.Store, s.ID)
	}
	sg.Forget(s)
}

// Forget takes a segment out of the ledger, and leaves its copies alone.
func (sg *Segments) Forget(s *tracker.Segment) {
	s.DropCopies()
	sg.repairQueue.SetDanger(s, tracker.Safe)
	delete(sg.ByID, s.ID)
	if s.Offer != nil {
		delete(sg.Offers, s)
		return
	}
	sg.Dirty[persist.SegmentKey(s.ID)] = nil
	delete(sg.Deferring, s)
	if s.Kept != nil {
		sg.unlistKept(s)
	}
	if delete(sg.Gone, s); s.Parked() && !s.Gone {
		sg.Unjudged--
	}
	sg.fills.EachWork(s, func(_ *timeline.Fill, w *timeline.Work, _ int) {
		if at, ok := slices.BinarySearchFunc(w.Segments, s, tracker.ByOrder); ok {
			w.Segments = slices.Delete(w.Segments, at, at+1)
			w.Parked = nil // nothing says which of these IDs were the segment's
		}
	})
}

// WriteOff records that no copy of a segment can be read, so that its blocks end
// as damaged instead of waiting forever. Whatever is left of it is never deleted.
func (sg *Segments) WriteOff(s *tracker.Segment) {
	if s.ID.Kind == segment.Release {
		sg.loseReleaseSegment(s)
		return
	}
	s.BecomeGone()
	sg.Gone[s] = struct{}{}
	sg.Save(s)
	sg.repairQueue.Review(s)
	switch {
	case s.Parked():
		sg.Unjudged--
	case s.ID.Kind == segment.Archive:
		f := sg.fills.Get(s.Blocks[0].Fill())
		f.RecountDue = true
		s.NoteFreed(f.IsFreed(s.Blocks[0].Block()))
	}
	run, block := sg.fills.Get(s.Blocks[0].Fill()).Place(s.Blocks[0].Block())
	sg.History.Record("ledger", "data destroyed", fmt.Sprintf("no copy of %v can be read; it held part of run %d, block %d", s.ID, run, block))
	sg.fills.EachWork(s, func(f *timeline.Fill, w *timeline.Work, i int) {
		if len(s.IDs) > 0 {
			w.Covered = w.Covered.Minus(s.IDs[i])
		}
		sg.tasks.ConsiderArchive(f, s.Blocks[i].Block())
	})
}

// Known returns the entry for a segment that a store has, or nil if there is none or the store is to delete it.
func (sg *Segments) Known(st *tracker.Store, id segment.ID) *tracker.Segment {
	if st.IsToDelete(id) {
		return nil // the order may be on its way, so this copy must never count again
	}
	return sg.ByID[id]
}

// ToJudge reports whether a task on the segment still has work to do.
func (sg *Segments) ToJudge(s *tracker.Segment) bool { return s.AwaitsJudging() && sg.ByID[s.ID] == s }

// HasGone reports whether a segment with verdicts in a block has been written off.
func (sg *Segments) HasGone(k persist.BlockKey) bool {
	for s := range sg.Gone {
		if s.Kept == nil && slices.Contains(s.Blocks, k) {
			return true
		}
	}
	return false
}

func (sg *Segments) SortedOffers() []*tracker.Segment {
	return slices.SortedFunc(maps.Keys(sg.Offers), tracker.ByOrder)
}

// OfferAgain drops the record of a buffer segment that has nothing left to win, and has its stores offer it again. It is
// then treated like any other loser.
func (sg *Segments) OfferAgain(s *tracker.Segment) {
	for _, st := range s.Holders() {
		st.AskAbout(s.ID)
	}
	sg.Forget(s)
}

// OfferFills reports whether a readable offer has results for some of a block's dead time.
func (sg *Segments) OfferFills(f *timeline.Fill, b *timeline.BlockRecord) bool {
	fills := func(p model.Part) bool {
		return p.Fill == f.Number && p.Grade != parcel.ProvisionalDead && slices.ContainsFunc(p.IDs, b.Dead.Overlaps)
	}
	for s := range sg.Offers {
		if slices.ContainsFunc(s.Copies, tracker.Copy.Usable) && slices.ContainsFunc(s.Offer.Parts, fills) {
			return true
		}
	}
	return false
}

// Defers reports whether a block has deferred verdicts that can be read.
func (sg *Segments) Defers(k persist.BlockKey) bool {
	for s := range sg.Deferring {
		if !s.Gone && slices.ContainsFunc(s.Deferred, func(p model.Part) bool { return persist.BlockOf(p) == k }) {
			return true
		}
	}
	return false
}

// KeepDeferred makes a buffer segment idle, once the IDs that it had won are judged.
func (sg *Segments) KeepDeferred(old *tracker.Segment, judged persist.ByBlock) {
	record := old.Without(judged)
	record.MakeIdle()
	sg.Replace(old, record)
}

// AwaitsResults reports whether a closed block lacks results that are known or likely to exist, so that it must not be freed.
func (sg *Segments) AwaitsResults(f *timeline.Fill, b *timeline.BlockRecord) bool {
	return len(b.Holes()) > 0 || len(b.Dead.Set) > 0 && b.Freed == nil &&
		(f.InDoubt.Has(b.Block) || f.AwaitsFeedersFor(b.Dead.Set) || sg.Defers(persist.KeyOf(f.Number, b.Block)))
}

// RacksForGood is the number of racks on which repair now keeps the files that are kept for good.
func (sg *Segments) RacksForGood() int { return max(sg.repairQueue.Rule.Least, tracker.TwoRacks) }

// HasUnreadable reports whether a segment of the fill is destroyed, or is being salvaged. It may be any ID's winner.
func (sg *Segments) HasUnreadable(f *timeline.Fill) bool {
	unreadable := func(s *tracker.Segment) bool {
		return (s.Gone || s.Salvage != nil) && slices.ContainsFunc(s.Blocks, func(k persist.BlockKey) bool { return k.Fill() == f.Number })
	}
	for s := range sg.Gone {
		if unreadable(s) {
			return true
		}
	}
	for _, w := range f.Open {
		if slices.ContainsFunc(w.Segments, unreadable) {
			return true
		}
	}
	return false
}
