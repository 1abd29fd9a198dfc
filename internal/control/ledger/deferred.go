package ledger

// A verdict that lacks boards must not count while a whole result may come, from lost stores (doubt.go) or from feeders
// that were away (unfed.go). But it may be all that is left of its event. So it is *deferred*: its ID is dead time for now,
// and its segment stays on record and on two racks. Once the wait ends, it wins whatever no whole result has won.

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func blockOf(p model.Part) blockKey { return keyOf(p.Fill, p.Block) }

// idle reports whether a buffer segment is on record only for its deferred verdicts. Its Lost then has all its IDs.
func (s *seg) idle() bool { return len(s.Deferred) > 0 && s.WonSum == 0 }

// makeIdle gives a record the blocks of its deferred verdicts, and nothing to judge.
func (r *segRecord) makeIdle() {
	r.Blocks, r.WonSum = groupByBlock(r.Deferred).keys(), 0
}

// defers reports whether a block has deferred verdicts that can be read.
func (sg *segments) defers(k blockKey) bool {
	for s := range sg.deferring {
		if !s.Gone && slices.ContainsFunc(s.Deferred, func(p model.Part) bool { return blockOf(p) == k }) {
			return true
		}
	}
	return false
}

// keepDeferred makes a buffer segment idle, once the IDs that it had won are judged.
func (sg *segments) keepDeferred(old *seg, judged byBlock) {
	record := old.without(judged)
	record.makeIdle()
	sg.replace(old, record)
}

func lacksBoards(p model.Part) bool {
	return p.Grade != parcel.Firm && p.Grade != parcel.ProvisionalDead
}

// deferLacking makes an offer's verdicts that lack boards count as dead time, wherever whole results may come.
func (cl *claims) deferLacking(o *offer) {
	for i, p := range o.parts {
		f := cl.fills.get(p.Fill)
		if !lacksBoards(p) {
			continue
		}
		if !f.InDoubt.Has(p.Block) || !cl.members.stillLacking(f) {
			if !f.awaitsFeedersFor(p) {
				continue
			}
			rest := p
			if rest.IDs = p.IDs.Minus(f.FeedersAwaited); len(rest.IDs) > 0 {
				o.parts = append(o.parts, rest)
			}
			p.IDs = p.IDs.Intersect(f.FeedersAwaited)
			o.parts[i].IDs = p.IDs
		}
		p.IDs = cl.winnable(p)
		o.deferred = append(o.deferred, p)
		o.parts[i].Grade, o.parts[i].Missing = parcel.ProvisionalDead, 0
	}
}

// unclaimed is the rest of some parts, without the IDs that have been won.
func (cl *claims) unclaimed(parts []model.Part) (rest []model.Part) {
	for _, p := range parts {
		if p.IDs = cl.undecided(p); len(p.IDs) > 0 {
			rest = append(rest, p)
		}
	}
	return rest
}

// noteDeferred tells the operator of the blocks that get their first deferred verdicts.
func (cl *claims) noteDeferred(parts []model.Part) {
	for i, p := range parts {
		if !cl.segments.defers(blockOf(p)) && !slices.ContainsFunc(parts[:i], func(q model.Part) bool { return blockOf(q) == blockOf(p) }) {
			f, until := cl.fills.get(p.Fill), "once written-off stores are back, and otherwise after `kestrel block close` on the damaged block"
			if !f.InDoubt.Has(p.Block) {
				until = "once the feeders have returned or the next fill has started, or after `kestrel block close` on the damaged block"
			}
			cl.deletions.history.record("ledger", "verdicts deferred",
				fmt.Sprintf("%s: events that lack boards are dead time while their whole results may return; they count %s", f.nameOfBlock(p.Block), until))
		}
	}
}

// resumeDeferred lets deferred verdicts win where their wait has ended.
func (cl *claims) resumeDeferred() {
	if len(cl.segments.deferring) == 0 {
		return
	}
	all, waiting := slices.SortedFunc(maps.Keys(cl.segments.deferring), byOrder), cl.contestedBlocks()
	var ready []*seg
	var offers []*offer
	for _, s := range all {
		if s.Gone || !s.idle() {
			continue
		}
		o := &offer{}
		for _, p := range cl.unclaimed(s.Deferred) {
			if f, k := cl.fills.get(p.Fill), blockOf(p); f.InDoubt.Has(p.Block) || f.awaitsFeedersFor(p) || waiting[k] || !cl.volumes.unfiled(k) {
				o.deferred = append(o.deferred, p)
			} else {
				o.parts = append(o.parts, p)
			}
		}
		if len(o.parts) > 0 || len(o.deferred) == 0 {
			ready, offers = append(ready, s), append(offers, o)
		}
	}
	for i, won := range cl.winAll(offers) {
		cl.resume(ready[i], offers[i].deferred, won)
	}
}

// contestedBlocks is the blocks in which an offer or a deferred verdict may be the better one, and cannot win yet.
func (cl *claims) contestedBlocks() map[blockKey]bool {
	contested := map[blockKey]bool{}
	for s := range cl.segments.deferring {
		for _, p := range s.Deferred {
			contested[blockOf(p)] = contested[blockOf(p)] || !s.Gone && (!s.idle() || !s.onTwoRacks(replica.usable))
		}
	}
	for s := range cl.segments.offers {
		for _, p := range s.offer.parts {
			if slices.ContainsFunc(s.copies, replica.usable) && len(cl.winnable(p)) > 0 {
				contested[blockOf(p)] = true
			}
		}
	}
	return contested
}

// resume gives an idle segment the IDs that it has won. It keeps the verdicts that are still deferred.
func (cl *claims) resume(old *seg, deferred []model.Part, won byBlock) {
	record := old.without(nil)
	switch record.Deferred = deferred; {
	case len(won) > 0:
		for k, set := range won {
			record.Lost[k.fill()] = packedSet{record.Lost[k.fill()].Minus(set)}
		}
		record.Blocks, record.WonSum = won.keys(), won.sum()
		cl.makeWay(won)
	case len(deferred) > 0:
		record.makeIdle()
	default:
		cl.segments.offerAgain(old)
		return
	}
	cl.segments.replace(old, record)
}

// without is the record of a buffer segment in which some IDs no longer count, and which has nothing to judge.
func (s *seg) without(judged byBlock) segRecord {
	r := segRecord{Order: s.Order}
	r.Lost, r.Deferred, r.Contested, r.Kept = map[ids.Fill]packedSet{}, s.Deferred, s.Contested, s.Kept
	maps.Copy(r.Lost, s.Lost)
	for k, set := range judged {
		r.Lost[k.fill()] = packedSet{union(r.Lost[k.fill()].Clone(), set)}
	}
	return r
}
