package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// blocks opens, closes and reopens blocks, and keeps each run's totals.
type blocks struct {
	*txn
	commits   *commitlog.Log
	fills     *fills
	history   *history
	menus     *menus
	tasks     *tasks
	segments  *segments
	volumes   *volumes
	deletions *deletions
	transfers *transfers
}

func (bl *blocks) add(f *fill, cut model.BlockCut) {
	bl.openTail(f, cut)
	b := &block{BlockCut: cut}
	f.blocks[cut.Block] = b
	bl.fills.takeDeadAhead(f, b)
	f.include(ids.One(cut.Block), cut.Range())
	bl.commits.NoteDecision(f.Number, cut.Block)
	bl.fills.saveBlock(f, b)
	if r := f.runOfBlock(cut.Block); r.First == cut.Block && cut.Menu != "" && r.Menu != cut.Menu { // the menu was switched before the run began
		r.Menu = cut.Menu
		bl.fills.saveRun(r)
	}
	if _, claimed := f.reach[cut.Block]; claimed {
		delete(f.reach, cut.Block)
		bl.dirty[runRecordKey(reachPrefix, f.Number, cut.Block)] = nil
	}
	if cut.Range().Empty() {
		bl.close(f, b)
	} else {
		bl.tasks.considerArchive(f, cut.Block)
	}
}

// close ends the work on a block, and adds its counts to its run's totals.
func (bl *blocks) close(f *fill, b *block) {
	f.noteLostResults(b)
	b.Closed = bl.now.UTC()
	bl.fills.saveBlock(f, b)
	if f.GivenUp.Has(b.Block) {
		f.GivenUp.Remove(ids.One(b.Block))
		bl.fills.save(f)
	}
	bl.tally(f, b)
	f.skipClosed()
	bl.tellChanges(f)
	bl.dropWork(f, b.Block)
}

// dropWork forgets a closed block's list of segments, and deletes the results that no other block needs.
func (bl *blocks) dropWork(f *fill, number uint64) {
	w := f.open[number]
	if w == nil {
		return
	}
	delete(f.open, number)
	for _, s := range w.segments {
		if bl.deletions.dropIfSpent(s); len(s.IDs) > 0 && bl.segments.byID[s.id] == s {
			bl.fills.joinWork(s) // another of its blocks may have been reopened, and must delete it on closing again
		}
	}
}

func (bl *blocks) giveUp(f *fill, number uint64) {
	f.GivenUp.Add(ids.One(number))
	f.heard, f.asked = false, 0
	bl.fills.save(f)
}

// makeWay prepares a block for IDs that a segment has won in it: it reopens the block if
// that is closed, and extends the fill if they lie past its end.
func (bl *blocks) makeWay(k blockKey, won ids.Set) {
	f, number, end := bl.fills.get(k.fill()), k.block(), won.Span().End
	if number >= f.count() {
		if end > f.reach[number] {
			f.reach[number] = end
			bl.dirty[runRecordKey(reachPrefix, f.Number, number)] = end
		}
		bl.takeLate(f)
		return
	}
	b := f.blocks[number]
	if b.closed() {
		bl.reopen(f, b, resultsReturned)
	}
	if number+1 == f.count() && end > b.End && f.Settling && f.Last == nil && !f.runOfBlock(number).ended() {
		b.End, f.ids.End = end, end
		bl.fills.saveBlock(f, b)
	}
}

const resultsReturned = "results that it lacked have turned up, or are no longer deferred"

// reopen undoes the closing of a block, and raises its revision. Its archive becomes one of its results.
func (bl *blocks) reopen(f *fill, b *block, why string) {
	archive, decided := b.Archive, b.decided()
	*b = block{BlockCut: b.BlockCut, Dead: b.Dead, Revision: b.Revision + 1, LostResults: b.LostResults}
	bl.fills.saveBlock(f, b)
	r := f.runOfBlock(b.Block)
	r.Revisions++
	bl.fills.saveRun(r)
	bl.recount(f)
	bl.giveUp(f, b.Block)
	bl.commits.NoteDecision(f.Number, b.Block)
	run, number := f.place(b.Block)
	bl.history.record("ledger", "block reopened", fmt.Sprintf("run %d, block %d: %s; it is now at revision %d, so export and transfer it again", run, number, why, b.Revision))
	if archive != nil {
		s := bl.segments.byID[*archive]
		s.becomeInput(f.Number, decided, b.Range())
		bl.segments.save(s)
		bl.fills.joinWork(s)
	}
}

// revive takes back the segments that were written off as destroyed, and whose stores have since returned with a copy.
func (bl *blocks) revive() {
	for _, old := range slices.SortedFunc(maps.Keys(bl.segments.gone), byOrder) {
		isInput := old.Kept == nil && (old.id.Kind == segment.Buffer || len(old.IDs) > 0)
		if !slices.ContainsFunc(old.copies, replica.usable) || !old.id.Kind.IsIndex() && !bl.volumes.unfiled(old.Blocks...) {
			continue
		}
		// Queued tasks may still point at the old entry. It stays marked as gone, which makes those tasks void.
		s := old.revived()
		bl.segments.forget(old)
		for _, k := range s.Blocks {
			f := bl.fills.get(k.fill())
			if b := f.blocks[k.block()]; isInput && b != nil && b.closed() && len(b.holes()) > 0 {
				bl.reopen(f, b, resultsReturned)
			}
			if s.id.Kind == segment.Archive && !isInput && old.Kept == nil {
				bl.transfers.noteReturn(f, k.block())
			}
			f.recountDue = true
			bl.commits.NoteDecision(k.fill(), k.block())
		}
		bl.segments.admit(s)
		bl.segments.save(s)
		bl.history.record("ledger", "data returned", fmt.Sprintf("%v can be read again, on %s", s.id, cmp.Or(s.source().Stores...)))
		bl.fills.eachWork(s, func(f *fill, _ *work, i int) { bl.tasks.considerArchive(f, s.Blocks[i].block()) })
		bl.deletions.dropIfSpent(s)
	}
}

// tally counts a closed block into its run.
func (bl *blocks) tally(f *fill, b *block) {
	r := f.runOfBlock(b.Block)
	if b.whole() {
		r.complete++
	} else {
		r.damaged++
	}
	bl.addClosed(&r.closedSum, b)
}

// recount adds up the closed blocks of a fill's runs afresh.
func (bl *blocks) recount(f *fill) {
	f.firstOpen, f.recountDue = 0, false
	for _, r := range f.runs {
		r.complete, r.damaged, r.closedSum = 0, 0, closedSum{}
	}
	for _, v := range f.volumes {
		r := f.runOfBlock(v.Blocks.First)
		r.complete, r.damaged = r.complete+v.Blocks.Len()-v.Damaged.Len(), r.damaged+v.Damaged.Len()
		r.Totals.Merge(v.Totals)
		r.noteClosed(v.LastClosed)
	}
	for _, b := range f.blocks {
		if b.closed() {
			bl.tally(f, b)
		}
	}
	f.skipClosed()
}

// addClosed adds a closed block to a sum, as readers see it. If its archive is destroyed, all its IDs count as dead
// time.
func (bl *blocks) addClosed(sum *closedSum, b *block) {
	sum.noteClosed(b.Closed)
	if b.Archive != nil && b.Freed == nil && bl.segments.byID[*b.Archive].Gone {
		sum.Totals.DeadTime += b.Range().Len()
		return
	}
	for _, share := range (model.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		sum.Totals.AddShare(share, bl.menus.get(share.Menu))
	}
}
