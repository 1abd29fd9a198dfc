package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// blocks opens, closes and reopens blocks, and keeps each run's totals.
type blocks struct {
	*txn
	commits   *commits
	runs      *runs
	history   *history
	menus     *menus
	tasks     *tasks
	segments  *segments
	volumes   *volumes
	deletions *deletions
}

func (bl *blocks) add(r *run, cut api.BlockCut) {
	b := &block{BlockCut: cut}
	r.blocks[cut.Block] = b
	r.include(ids.One(cut.Block), cut.Range())
	bl.commits.noteDecision(keyOf(r.Number, cut.Block))
	bl.runs.saveBlock(r, b)
	if _, claimed := r.reach[cut.Block]; claimed {
		delete(r.reach, cut.Block)
		bl.dirty[runRecordKey(reachPrefix, r.Number, cut.Block)] = nil
	}
	if cut.Range().Empty() {
		bl.close(r, b)
	} else {
		bl.tasks.considerArchive(r, cut.Block)
	}
}

// close makes a block final, with whatever its record now says.
func (bl *blocks) close(r *run, b *block) {
	b.Closed = bl.now.UTC()
	bl.closeDead(r, b)
	bl.runs.saveBlock(r, b)
	if r.GivenUp.Has(b.Block) {
		r.GivenUp.Remove(ids.One(b.Block))
		bl.runs.save(r)
	}
	bl.tally(r, b)
	r.skipClosed()
	bl.dropWork(r, b.Block)
}

// dropWork forgets a block that takes no more, and the results that only it needed.
func (bl *blocks) dropWork(r *run, number uint64) {
	w := r.open[number]
	if w == nil {
		return
	}
	delete(r.open, number)
	for _, s := range w.segments {
		bl.deletions.dropIfSpent(s)
	}
}

func (bl *blocks) giveUp(r *run, number uint64) {
	r.GivenUp.Add(ids.One(number))
	r.heard, r.asked = false, 0
	bl.runs.save(r)
}

// makeWay prepares a block for IDs that a segment has won in it: it reopens the block if
// that is closed, and extends the run if they lie past its end.
func (bl *blocks) makeWay(k blockKey, won ids.Set) {
	r, number, end := bl.runs.get(k.run()), k.block(), won.Span().End
	if number >= r.count() {
		if end > r.reach[number] {
			r.reach[number] = end
			bl.dirty[runRecordKey(reachPrefix, r.Number, number)] = end
		}
		if r.final() {
			r.reopenEnd()
			bl.runs.save(r)
		}
		return
	}
	b := r.blocks[number]
	if b.closed() {
		bl.reopen(r, b)
	}
	if number+1 == r.count() && end > b.End && r.Ended && r.Last == nil {
		b.End, r.ids.End = end, end
		bl.runs.saveBlock(r, b)
	}
}

// reopen undoes the closing of a block. Its archive becomes one of its results.
func (bl *blocks) reopen(r *run, b *block) {
	archive, decided := b.Archive, b.decided()
	r.Dead.AddSet(b.Dead.Set)
	*b = block{BlockCut: b.BlockCut, Dead: b.Dead}
	bl.runs.saveBlock(r, b)
	bl.recount(r)
	bl.giveUp(r, b.Block)
	bl.commits.noteDecision(keyOf(r.Number, b.Block))
	bl.history.record("ledger", "block reopened", fmt.Sprintf("run %d, block %d: a store has brought back results that it lacked", r.Number, b.Block))
	if archive != nil {
		s := bl.segments.byID[*archive]
		s.IDs, s.Lost = []ids.Set{decided}, map[uint32]packedSet{r.Number: {decided.Missing(b.Range())}}
		bl.segments.save(s)
		bl.runs.joinWork(s)
	}
}

// revive takes back the segments that were written off, and whose stores have returned.
func (bl *blocks) revive() {
	for _, old := range slices.SortedFunc(maps.Keys(bl.segments.gone), byOrder) {
		isInput := old.id.Kind == segment.Buffer || len(old.IDs) > 0
		if !slices.ContainsFunc(old.copies, replica.usable) || old.id.Kind != segment.Manifest && !bl.volumes.unfiled(old.Blocks...) {
			continue
		}
		// Tasks may still point at the old one, and are void as long as that stays gone.
		s, copies := &seg{id: old.id, segRecord: old.segRecord}, old.copies
		s.Gone = false
		bl.segments.forget(old)
		for _, c := range copies {
			fresh, _ := s.attach(c.store)
			*fresh = c
		}
		for _, k := range s.Blocks {
			r := bl.runs.get(k.run())
			if b := r.blocks[k.block()]; isInput && b != nil && b.closed() && len(b.Gone.Set) > 0 {
				bl.reopen(r, b)
			}
			r.recountDue = true
			bl.commits.noteDecision(k)
		}
		bl.segments.admit(s)
		bl.segments.save(s)
		bl.history.record("ledger", "data returned", fmt.Sprintf("%v can be read again, on %s", s.id, cmp.Or(s.source().Stores...)))
		bl.runs.eachWork(s, func(r *run, _ *work, i int) { bl.tasks.considerArchive(r, s.Blocks[i].block()) })
		bl.deletions.dropIfSpent(s)
	}
}

// tally counts a closed block into its run.
func (bl *blocks) tally(r *run, b *block) {
	if b.whole() {
		r.complete++
	} else {
		r.damaged++
	}
	bl.addClosed(&r.closedSum, b)
}

// recount adds up a run's closed blocks afresh.
func (bl *blocks) recount(r *run) {
	r.firstOpen, r.complete, r.damaged, r.closedSum, r.recountDue = 0, 0, 0, closedSum{}, false
	for _, v := range r.volumes {
		r.complete, r.damaged = r.complete+v.Blocks.Len()-v.Damaged.Len(), r.damaged+v.Damaged.Len()
		r.Totals.Merge(v.Totals)
		r.noteClosed(v.LastClosed)
	}
	for _, b := range r.blocks {
		if b.closed() {
			bl.tally(r, b)
		}
	}
	r.skipClosed()
}

// addClosed counts a block as its readers see it: if its archive is destroyed, all of it is lost.
func (bl *blocks) addClosed(sum *closedSum, b *block) {
	sum.noteClosed(b.Closed)
	if b.Archive != nil && b.Freed == nil && bl.segments.byID[*b.Archive].Gone {
		sum.Totals.DeadTime += b.Range().Len()
		return
	}
	for _, share := range (api.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		sum.Totals.Add(share.Counts, bl.menus.get(share.Menu).Streams)
	}
}
