package custody

// A decision that has been shown never changes, so a result that turns up after another has won its IDs is a *loser*.
// Nearly every loser says just what the winner says, and is deleted. But if the winner lacked boards, the loser may be
// the better result: old disks in two racks may have hidden it, for example. The same goes for a result whose IDs are
// dead time in a block that has been freed.
//
// The ledger records only the blocks in which a verdict that lacks boards has won, since a list of the IDs would have no
// bound. A loser in such a block stays on its stores until stage two has judged the winners. A farm node then *compares* the two,
// and whatever the loser adds becomes a kept result (keptresults.go).
//
// Nothing about a pending comparison is stored. The stores offer the loser to the next leader, which starts afresh.

import (
	"cmp"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// comparison is a loser that is to be compared with the winners of its IDs.
type comparison struct {
	id        segment.ID
	copies    *keptSegment
	parts     []model.Part // all of the loser's
	deletions *Deletions

	// These fields are set while a task is queued or leased: the IDs to compare, and the result or archive that has won each part.
	contested []model.Part
	winners   []*tracker.Segment
	// filed has the archives that the search for winners has found so far in manifests. A loser can span more manifests
	// than the ledger holds in memory at once, so a search that began afresh after each wait would never end.
	filed map[persist.BlockKey]archivedIDs
}

// archivedIDs is a closed block's archive and range.
type archivedIDs struct {
	archive *tracker.Segment
	ids     ids.Range
}

// noteLesser records that verdicts which lack boards have won IDs in a block.
func (cl *Claims) noteLesser(k persist.BlockKey) {
	if f := cl.fills.Get(k.Fill()); !f.Lesser.Has(k.Block()) {
		f.Lesser.Add(ids.One(k.Block()))
		cl.fills.Save(f)
	}
}

// mayBeatWinner reports whether a part that has lost may have more of some events than the verdicts that count.
func (cl *Claims) mayBeatWinner(p model.Part) bool {
	f := cl.fills.Get(p.Fill)
	sealedOut := f.IsFreed(p.Block) && slices.ContainsFunc(p.IDs, f.DeadIn(p.Block).Overlaps)
	return p.Grade != parcel.ProvisionalDead && (f.Lesser.Has(p.Block) || sealedOut)
}

// awaitComparison takes a loser out of the table of segments, and leaves it on its stores until it has been compared.
func (cl *Claims) awaitComparison(s *tracker.Segment, parts []model.Part) {
	c := &comparison{id: s.ID, parts: parts, deletions: cl.Deletions, filed: map[persist.BlockKey]archivedIDs{}}
	cl.Deletions.KeepAWhile(s.ID, c.readable, s.Holders())
	c.copies = cl.Deletions.Kept[s.ID]
	for _, held := range s.Copies {
		if !held.Damaged {
			c.copies.TakeOffer(held.Store)
		}
	}
	cl.comparisons[s.ID] = c
	cl.Segments.Forget(s)
}

// QueueComparisons makes a task of each comparison whose loser and winners can be read.
func (cl *Claims) QueueComparisons() {
	if cl.Now.Sub(cl.comparisonsQueued) < tracker.RepairPause {
		return
	}
	cl.comparisonsQueued = cl.Now
	for _, id := range slices.SortedFunc(maps.Keys(cl.comparisons), segment.ID.Compare) {
		switch c := cl.comparisons[id]; {
		case c.lapsed():
			delete(cl.comparisons, id)
		case c.winners == nil && c.readable() && cl.findWinners(c):
			cl.tasks.Add(&gating.Task{Comparison: c, Block: persist.BlockOf(c.contested[0])})
		}
	}
}

// lapsed reports whether the comparison was given up because no copy could be read. A store that still has one offers it again.
func (c *comparison) lapsed() bool { return c.deletions.Kept[c.id] != c.copies }

func (c *comparison) readable() bool {
	return !c.lapsed() && slices.ContainsFunc(c.copies.asSeg(c.id).Copies, tracker.Copy.Usable)
}

// findWinners sets a comparison's winners, and reports whether stage two has judged all of them.
func (cl *Claims) findWinners(c *comparison) bool {
	blocks := persist.ByBlock{}
	for _, p := range c.parts {
		isDead := slices.ContainsFunc(p.IDs, cl.fills.Get(p.Fill).DeadIn(p.Block).Overlaps) // a freed block may have been filed again
		if p.Grade != parcel.ProvisionalDead && (isDead || cl.mayBeatWinner(p)) {
			blocks.Add(persist.BlockOf(p), p.IDs)
		}
	}
	for _, k := range blocks.Keys() {
		if !cl.findWinnersIn(c, k, blocks[k]) {
			c.contested, c.winners = nil, nil
			return false
		}
	}
	return len(c.winners) > 0
}

// findWinnersIn adds the winners of some IDs of one block to a comparison, and reports whether it has found all of them.
//
// It takes the results of an open block, and does not wait for the archive. The loser takes room in the buffer, and the
// block may need that room before it can close.
func (cl *Claims) findWinnersIn(c *comparison, k persist.BlockKey, contested ids.Set) bool {
	f := cl.fills.Get(k.Fill())
	if f.Takes(k.Block()) {
		w := f.Open[k.Block()]
		if w == nil || len(contested.Minus(w.Covered)) > 0 {
			return false
		}
		for _, s := range w.Segments {
			if won := contested.Intersect(s.Readable(slices.Index(s.Blocks, k))); len(won) > 0 {
				c.addWinner(s, k, won)
			}
		}
		return true
	}
	// A block that has closed without a destroyed winner is not final, since that winner may return.
	if !cl.fills.HasBlock(k) || cl.Segments.HasGone(k) {
		return false
	}
	found, known := c.filed[k]
	if isFiled := f.VolumeOf(k.Block()) != nil; !known || !isFiled {
		b, archive, err := cl.volumes.FindBlock(f, k.Block())
		if err != nil || archive == nil || archive.Gone {
			return false
		}
		if found = (archivedIDs{archive, b.Range()}); isFiled {
			c.filed[k] = found
		}
	}
	c.addWinner(found.archive, k, contested.Within(found.ids))
	return true
}

func (c *comparison) addWinner(winner *tracker.Segment, k persist.BlockKey, won ids.Set) {
	c.winners = append(c.winners, winner)
	c.contested = append(c.contested, model.Part{Fill: k.Fill(), Block: k.Block(), IDs: won})
}

// Describe returns the message that gives a comparison to a farm node. It returns nil if an input can no longer be read.
func (c *comparison) Describe() *nodeapi.Task {
	if !c.readable() || c.winners == nil || slices.ContainsFunc(c.winners, (*tracker.Segment).Silent) {
		return nil
	}
	out := &nodeapi.Task{Kind: nodeapi.Compare, Inputs: []model.Source{c.copies.asSeg(c.id).Source()}, Contested: c.contested}
	for _, winner := range c.winners {
		out.Inputs = append(out.Inputs, winner.Source())
	}
	return out
}

// StartAgain ends a comparison's task. The next one looks for the winners afresh, since they may have moved.
func (c *comparison) StartAgain() {
	c.contested, c.winners = nil, nil
	clear(c.filed)
}

// check makes sure that a farm node's answer names only IDs that it was asked about.
func (c *comparison) check(commit nodeapi.Commit) error {
	if err := cmp.Or(CheckParts(commit.Better), CheckParts(commit.Selected)); err != nil {
		return err
	}
	asked := persist.GroupByBlock(c.contested)
	for _, p := range slices.Concat(commit.Better, commit.Selected) {
		if len(p.IDs.Minus(asked[persist.BlockOf(p)])) > 0 {
			return rpc.ErrInvalid.With("%v was not to be compared on %v", c.id, p.IDs)
		}
	}
	return nil
}

// endComparison takes a farm node's answer. If the loser adds nothing to the winners, it is dismissed like any other.
// Otherwise it goes on record, and stage two judges the IDs on which it adds something.
func (cl *Claims) endComparison(c *comparison, commit nodeapi.Commit) {
	delete(cl.comparisons, c.id)
	delete(cl.Deletions.Kept, c.id)
	s := tracker.NewSegment(c.id, tracker.Record{Order: cl.Next()})
	for _, held := range c.copies.asSeg(c.id).Copies {
		if !held.Damaged {
			s.SightCopy(held.Store, 0)
		}
	}
	adds := persist.GroupByBlock(slices.Concat(commit.Better, commit.Selected))
	if len(adds) == 0 {
		s.BecomeCompared(c.parts)
		cl.dismiss(s, s.Offer)
		return
	}
	s.BecomeKept(c.parts, adds, commit.Better)
	cl.Segments.Adopt(s)
}
