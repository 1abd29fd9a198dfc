package ledger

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
	deletions *deletions

	// These fields are set while a task is queued or leased: the IDs to compare, and the result or archive that has won each part.
	contested []model.Part
	winners   []*seg
	// filed has the archives that the search for winners has found so far in manifests. A loser can span more manifests
	// than the ledger holds in memory at once, so a search that began afresh after each wait would never end.
	filed map[blockKey]archivedIDs
}

// archivedIDs is a closed block's archive and range.
type archivedIDs struct {
	archive *seg
	ids     ids.Range
}

// noteLesser records that verdicts which lack boards have won IDs in a block.
func (cl *claims) noteLesser(k blockKey) {
	if f := cl.fills.get(k.fill()); !f.Lesser.Has(k.block()) {
		f.Lesser.Add(ids.One(k.block()))
		cl.fills.save(f)
	}
}

// mayBeatWinner reports whether a part that has lost may have more of some events than the verdicts that count.
func (cl *claims) mayBeatWinner(p model.Part) bool {
	f := cl.fills.get(p.Fill)
	sealedOut := f.isFreed(p.Block) && slices.ContainsFunc(p.IDs, f.deadIn(p.Block).Overlaps)
	return p.Grade != parcel.ProvisionalDead && (f.Lesser.Has(p.Block) || sealedOut)
}

// awaitComparison takes a loser out of the table of segments, and leaves it on its stores until it has been compared.
func (cl *claims) awaitComparison(s *seg, parts []model.Part) {
	c := &comparison{id: s.id, parts: parts, deletions: cl.deletions, filed: map[blockKey]archivedIDs{}}
	cl.deletions.keepAWhile(s.id, c.readable, s.holders())
	c.copies = cl.deletions.kept[s.id]
	for _, held := range s.copies {
		if !held.damaged {
			c.copies.takeOffer(held.store)
		}
	}
	cl.comparisons[s.id] = c
	cl.segments.forget(s)
}

// offerAgain drops the record of a buffer segment that has nothing left to win, and has its stores offer it again. It is
// then treated like any other loser.
func (sg *segments) offerAgain(s *seg) {
	for _, st := range s.holders() {
		st.askAbout(s.id)
	}
	sg.forget(s)
}

// queueComparisons makes a task of each comparison whose loser and winners can be read.
func (cl *claims) queueComparisons() {
	if cl.now.Sub(cl.comparisonsQueued) < repairPause {
		return
	}
	cl.comparisonsQueued = cl.now
	for _, id := range slices.SortedFunc(maps.Keys(cl.comparisons), segment.ID.Compare) {
		switch c := cl.comparisons[id]; {
		case c.lapsed():
			delete(cl.comparisons, id)
		case c.winners == nil && c.readable() && cl.findWinners(c):
			cl.tasks.add(&task{comparison: c, block: blockOf(c.contested[0])})
		}
	}
}

// lapsed reports whether the comparison was given up because no copy could be read. A store that still has one offers it again.
func (c *comparison) lapsed() bool { return c.deletions.kept[c.id] != c.copies }

func (c *comparison) readable() bool {
	return !c.lapsed() && slices.ContainsFunc(c.copies.asSeg(c.id).copies, replica.usable)
}

// findWinners sets a comparison's winners, and reports whether stage two has judged all of them.
func (cl *claims) findWinners(c *comparison) bool {
	blocks := byBlock{}
	for _, p := range c.parts {
		isDead := slices.ContainsFunc(p.IDs, cl.fills.get(p.Fill).deadIn(p.Block).Overlaps) // a freed block may have been filed again
		if p.Grade != parcel.ProvisionalDead && (isDead || cl.mayBeatWinner(p)) {
			blocks.add(blockOf(p), p.IDs)
		}
	}
	for _, k := range blocks.keys() {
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
func (cl *claims) findWinnersIn(c *comparison, k blockKey, contested ids.Set) bool {
	f := cl.fills.get(k.fill())
	if f.takes(k.block()) {
		w := f.open[k.block()]
		if w == nil || len(contested.Minus(w.covered)) > 0 {
			return false
		}
		for _, s := range w.segments {
			if won := contested.Intersect(s.readable(slices.Index(s.Blocks, k))); len(won) > 0 {
				c.addWinner(s, k, won)
			}
		}
		return true
	}
	// A block that has closed without a destroyed winner is not final, since that winner may return.
	if !cl.fills.hasBlock(k) || cl.segments.hasGone(k) {
		return false
	}
	found, known := c.filed[k]
	if isFiled := f.volumeOf(k.block()) != nil; !known || !isFiled {
		b, archive, err := cl.volumes.findBlock(f, k.block())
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

func (c *comparison) addWinner(winner *seg, k blockKey, won ids.Set) {
	c.winners = append(c.winners, winner)
	c.contested = append(c.contested, model.Part{Fill: k.fill(), Block: k.block(), IDs: won})
}

// Describe returns the message that gives a comparison to a farm node. It returns nil if an input can no longer be read.
func (c *comparison) Describe() *nodeapi.Task {
	if !c.readable() || c.winners == nil || slices.ContainsFunc(c.winners, (*seg).silent) {
		return nil
	}
	out := &nodeapi.Task{Kind: nodeapi.Compare, Inputs: []model.Source{c.copies.asSeg(c.id).source()}, Contested: c.contested}
	for _, winner := range c.winners {
		out.Inputs = append(out.Inputs, winner.source())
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
	if err := cmp.Or(checkParts(commit.Better), checkParts(commit.Selected)); err != nil {
		return err
	}
	asked := groupByBlock(c.contested)
	for _, p := range slices.Concat(commit.Better, commit.Selected) {
		if len(p.IDs.Minus(asked[blockOf(p)])) > 0 {
			return rpc.ErrInvalid.With("%v was not to be compared on %v", c.id, p.IDs)
		}
	}
	return nil
}

// endComparison takes a farm node's answer. If the loser adds nothing to the winners, it is dismissed like any other.
// Otherwise it goes on record, and stage two judges the IDs on which it adds something.
func (cl *claims) endComparison(c *comparison, commit nodeapi.Commit) {
	delete(cl.comparisons, c.id)
	delete(cl.deletions.kept, c.id)
	s := newSeg(c.id, segRecord{Order: cl.next()})
	for _, held := range c.copies.asSeg(c.id).copies {
		if !held.damaged {
			s.sightCopy(held.store, 0)
		}
	}
	adds := groupByBlock(slices.Concat(commit.Better, commit.Selected))
	if len(adds) == 0 {
		s.becomeCompared(c.parts)
		cl.dismiss(s, s.offer)
		return
	}
	s.becomeKept(c.parts, adds, commit.Better)
	cl.segments.adopt(s)
}
