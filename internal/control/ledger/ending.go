package ledger

// This file ends runs and blocks whose IDs may not all come. Each of those steps first
// has the stores offer all that they hold, and is undone if more turns up later.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// maxEmptyBlocks bounds the blocks that are made up to reach a result with an absurd block number.
const maxEmptyBlocks = 1 << 16

// ending is what a run's record says of its end.
type ending struct {
	// Settling means that the readouts have ended the run, and the stores have yet to show how far it goes.
	Settling bool          `json:"settling,omitempty"`
	Last     *api.BlockCut `json:"last,omitempty"`    // the readouts' last block, while settling
	GivenUp  packedSet     `json:"given_up,omitzero"` // blocks that are not to wait for more claims
	// Released is the ID at which the readouts ended the run, having released all before it.
	// The run can reach further, if an earlier dispatcher went on past that.
	Released *uint64 `json:"released,omitempty"`
}

// final reports whether the ledger has the range of the run's last block.
func (r *run) final() bool { return r.Ended && !r.Settling }

// expects reports whether more claims may come in a block.
func (r *run) expects(number uint64) bool { return !r.heard || !r.final() && !r.GivenUp.Has(number) }

// endRun takes the readouts' word that a run is over, so that the next may start.
func (l *Ledger) endRun(r *run, last *api.BlockCut, released uint64) {
	r.Ended, r.Last, r.Released = true, last, &released
	l.unsettleRun(r)
	l.reviseOrders()
}

func (l *Ledger) unsettleRun(r *run) {
	r.Settling, r.heard, r.asked = true, false, 0
	l.saveRun(r)
}

// CloseBlock has an open block end without the IDs that no store offers.
func (l *Ledger) CloseBlock(who string, request api.CloseBlock, now time.Time) error {
	l.now = now
	r, err := l.findRun(request.Run)
	switch {
	case err != nil:
		return err
	case request.Block >= r.count():
		return api.ErrNotFound.With("run %d has no block %d yet; `kestrel run stop` ends those that the readouts never report", r.Number, request.Block)
	case r.takes(request.Block) && !r.GivenUp.Has(request.Block):
		l.giveUp(r, request.Block)
		l.record(who, "block close", fmt.Sprintf("run %d, block %d", r.Number, request.Block))
	}
	return nil
}

func (l *Ledger) giveUp(r *run, number uint64) {
	r.GivenUp.Add(ids.One(number))
	r.heard, r.asked = false, 0
	l.saveRun(r)
}

// needsHearing reports whether a run waits for the stores to offer all that they hold.
func (r *run) needsHearing() bool {
	return !r.heard && (r.Settling || len(r.GivenUp.Set) > 0 || r.Ended && !r.drained() && !r.claimed.Covers(r.span()))
}

func (l *Ledger) settleRuns() {
	for _, r := range l.runs {
		switch {
		case !r.needsHearing():
		case r.asked == 0:
			r.asked = l.askRound()
		case l.offeredUpTo(r.Number) > r.asked && !l.hasBids(r):
			if r.heard = true; r.Settling {
				l.extend(r)
			}
			for number := r.firstOpen; number < r.count(); number++ {
				if r.takes(number) && !r.expects(number) {
					l.considerArchive(r, number)
				}
			}
		}
	}
}

// hasBids reports whether an offer that can be read may still win IDs that a run is to stop waiting for.
func (l *Ledger) hasBids(r *run) bool {
	bids := func(p api.Part) bool {
		return p.Run == r.Number && (r.Ended || r.GivenUp.Has(p.Block)) && len(l.winnable(p)) > 0
	}
	for s := range l.offers {
		if slices.ContainsFunc(s.copies, replica.usable) && slices.ContainsFunc(s.offer.parts, bids) {
			return true
		}
	}
	return false
}

// extend gives a run its last blocks, which reach at least as far as any claim.
func (l *Ledger) extend(r *run) {
	reported, blocks := r.span().End, r.count()
	if r.Last != nil {
		reported, blocks = r.Last.End, r.Last.Block+1
	}
	for _, number := range slices.Sorted(maps.Keys(r.reach)) {
		if number < blocks+maxEmptyBlocks {
			blocks = max(blocks, number+1)
		}
	}
	for r.count() < blocks {
		cut := api.BlockCut{Block: r.count(), First: r.span().End, Menu: r.Menu}
		if r.Last != nil && r.Last.Block == cut.Block {
			cut = *r.Last
		} else if cut.Block == 0 {
			cut.First = ids.Of(r.claimed.Span(), r.Dead.Span()).Span().First
		}
		cut.End = max(cut.First, cut.End, r.reach[cut.Block])
		l.addBlock(r, cut)
	}
	r.Settling, r.Last = false, nil
	l.saveRun(r)
	l.noteDecision(keyOf(r.Number, r.count()))
	detail := fmt.Sprintf("run %d, %d blocks, %d events", r.Number, r.count(), r.span().Len())
	if found := r.span().Clip(ids.Range{First: reported, End: r.span().End}); !found.Empty() {
		detail += fmt.Sprintf("; the last %d were known only to the stores", found.Len())
	}
	l.record("readout", "run end", detail)
}

// makeWay readies a block for IDs that a segment has won in it.
func (l *Ledger) makeWay(k blockKey, won ids.Set) {
	r, number, end := l.run(k.run()), k.block(), won.Span().End
	if number >= r.count() {
		if end > r.reach[number] {
			r.reach[number] = end
			l.dirty[runRecordKey(reachPrefix, r.Number, number)] = end
		}
		if r.final() {
			l.unsettleRun(r)
		}
		return
	}
	b := r.blocks[number]
	if b.closed() {
		l.reopen(r, b)
	}
	if number+1 == r.count() && end > b.End && r.Ended && r.Last == nil {
		b.End, r.ids.End = end, end
		l.saveBlock(r, b)
	}
}

// reopen undoes the closing of a block. Its archive becomes one of its results.
func (l *Ledger) reopen(r *run, b *block) {
	archive, decided := b.Archive, b.decided()
	r.Dead.AddSet(b.Dead.Set)
	*b = block{BlockCut: b.BlockCut}
	l.saveBlock(r, b)
	l.recount(r)
	l.giveUp(r, b.Block)
	l.noteDecision(keyOf(r.Number, b.Block))
	l.record("ledger", "block reopened", fmt.Sprintf("run %d, block %d: a store has brought back results that it lacked", r.Number, b.Block))
	if archive != nil {
		s := l.segments[*archive]
		s.IDs, s.Lost = []ids.Set{decided}, map[uint32]packedSet{r.Number: {decided.Missing(b.Range())}}
		l.saveSegment(s)
		l.joinWork(s)
	}
}

// unfiled reports whether none of some blocks is filed, and has those unfiled that are.
func (l *Ledger) unfiled(blocks ...blockKey) bool {
	all := true
	for _, k := range blocks {
		if v := l.run(k.run()).volumeOf(k.block()); v != nil {
			l.filing.queue(v)
			v.isUrgent, all = true, false
		}
	}
	return all
}

// canClaim reports whether the blocks in which an offer could win are ordinary records.
func (l *Ledger) canClaim(s *seg) bool {
	return !slices.ContainsFunc(s.offer.parts, func(p api.Part) bool {
		return l.run(p.Run).volumeOf(p.Block) != nil && len(l.winnable(p)) > 0 && !l.unfiled(keyOf(p.Run, p.Block))
	})
}

// winnable is the IDs of a part that no segment has won. A block that closed whole is
// final, since the stores were heard first, unless an operator overruled the wait for one.
func (l *Ledger) winnable(p api.Part) ids.Set {
	r := l.run(p.Run)
	free := p.IDs.Minus(r.claimed)
	switch {
	case len(free) == 0 || r.takes(p.Block):
	case p.Grade == parcel.ProvisionalDead || r.isFreed(p.Block):
		return nil
	case r.closedWhole(p.Block) && !slices.ContainsFunc(l.stores, func(st *store) bool { return st.Overruled >= p.Run }):
		return nil
	case r.blocks[p.Block] != nil && !slices.ContainsFunc(l.stores, func(st *store) bool { return st.Returned >= p.Run }):
		return free.Minus(r.blocks[p.Block].Dead.Set) // readers have been told, and this is only a late attempt
	}
	return free
}

// revive takes back the segments that were written off, and whose stores have returned.
func (l *Ledger) revive() {
	for _, old := range slices.SortedFunc(maps.Keys(l.gone), byOrder) {
		isInput := old.id.Kind == segment.Buffer || len(old.IDs) > 0
		if !slices.ContainsFunc(old.copies, replica.usable) || old.id.Kind != segment.Manifest && !l.unfiled(old.Blocks...) {
			continue
		}
		// Tasks may still point at the old one, and are void as long as that stays gone.
		s, copies := &seg{id: old.id, segRecord: old.segRecord}, old.copies
		s.Gone = false
		l.forget(old)
		for _, c := range copies {
			fresh, _ := s.attach(c.store)
			*fresh = c
		}
		for _, k := range s.Blocks {
			r := l.run(k.run())
			if b := r.blocks[k.block()]; isInput && b != nil && b.closed() && len(b.Gone.Set) > 0 {
				l.reopen(r, b)
			}
			r.recountDue = true
			l.noteDecision(k)
		}
		l.admit(s)
		l.saveSegment(s)
		l.record("ledger", "data returned", fmt.Sprintf("%v can be read again, on %s", s.id, cmp.Or(s.source().Stores...)))
		l.eachWork(s, func(r *run, _ *work, i int) { l.considerArchive(r, s.Blocks[i].block()) })
		l.dropIfSpent(s)
	}
}
