package ledger

import (
	"cmp"
	"encoding/binary"
	"hash/crc64"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// offer is a store's request that a buffer segment should win the IDs on which it has verdicts.
type offer struct {
	sent        []model.Part // with the block numbers in the segment's sheets
	parts       []model.Part // with the ledger's block numbers, which differ in a late run
	since       time.Time
	provisional bool         // some part has provisional verdicts
	compared    bool         // it has lost, and adds nothing to the winners; see comparisons.go
	deferred    []model.Part // see deferred.go
	pages       []listing    // those that may list the segment; see awaitsPages
	firstFill   ids.Fill     // the oldest fill among its parts; set only if it is provisional
}

// byBlock groups IDs by the block that they are in.
type byBlock map[blockKey]ids.Set

func (b byBlock) add(k blockKey, more ids.Set) {
	if len(more) > 0 {
		set := b[k]
		set.AddSet(more)
		b[k] = set
	}
}

func groupByBlock(parts []model.Part) byBlock {
	blocks := byBlock{}
	for _, p := range parts {
		blocks.add(blockOf(p), p.IDs)
	}
	return blocks
}

func (b byBlock) keys() []blockKey { return slices.SortedFunc(maps.Keys(b), blockKey.compare) }

// sum is a checksum of the IDs, by which two groups can be compared as sets without keeping either.
func (b byBlock) sum() uint64 {
	var text []byte
	for _, k := range b.keys() {
		text = b[k].Append(binary.AppendUvarint(binary.AppendUvarint(text, k[0]), k[1]))
	}
	return crc64.Checksum(text, sumTable)
}

// claims decides which offer wins each ID.
type claims struct {
	*txn
	commits   *commitlog.Log
	fills     *fills
	members   *members
	orders    *orders
	tasks     *tasks
	segments  *segments
	volumes   *volumes
	deletions *deletions
	blocks    *blocks
	rounds    *rounds

	lastProvisional uint64             // serial of the newest offer with a provisional part
	unsaved         map[*fill]struct{} // fills whose claimed IDs have grown since the last commit
	inherited       map[*fill]ids.Set  // see unaccounted.go

	comparisons       map[segment.ID]*comparison
	comparisonsQueued time.Time
}

// undecided is the IDs of a part that no segment has won. For a part of dead time, it leaves out the IDs that are dead
// time already.
func (cl *claims) undecided(p model.Part) ids.Set {
	f := cl.fills.get(p.Fill)
	free, dead := p.IDs.Minus(f.claimed), f.deadIn(p.Block)
	switch {
	case len(dead) == 0:
		return free
	case p.Grade == parcel.ProvisionalDead:
		return free.Minus(dead)
	}
	return union(free, p.IDs.Intersect(dead))
}

// winnable is the IDs that a part could still win. A block that is complete or freed never changes, so it accepts no more.
// IDs past its end then have no winner, so their segment stays on its stores until they can go into a later block (losers.go).
func (cl *claims) winnable(p model.Part) ids.Set {
	f, free := cl.fills.get(p.Fill), cl.undecided(p)
	switch {
	case len(free) == 0 || f.takes(p.Block) || p.Block >= f.count():
	case p.Grade == parcel.ProvisionalDead || f.isFreed(p.Block):
		return nil
	case f.closedWhole(p.Block):
		return nil
	}
	return free
}

func (cl *claims) canWin(o *offer) bool {
	return slices.ContainsFunc(o.parts, func(p model.Part) bool { return len(cl.winnable(p)) > 0 })
}

// canClaim reports whether every block in which an offer could win IDs is unfiled, and no page can have the segment.
// It queues a filed block to be unfiled, and such a page to be loaded.
func (cl *claims) canClaim(s *seg) bool {
	return !s.offer.awaitsPages() && !slices.ContainsFunc(s.offer.parts, func(p model.Part) bool {
		return cl.fills.get(p.Fill).volumeOf(p.Block) != nil && len(cl.winnable(p)) > 0 && !cl.volumes.unfiled(keyOf(p.Fill, p.Block))
	})
}

// pendingIn reports whether a readable offer could still win IDs in a fill that has ended, or in a block that was given up.
func (cl *claims) pendingIn(f *fill) bool {
	for s := range cl.segments.offers {
		canStillWin := func(p model.Part) bool {
			return p.Fill == f.Number && (f.Ended || f.GivenUp.Has(p.Block)) && len(cl.winnable(p)) > 0
		}
		if slices.ContainsFunc(s.copies, replica.usable) && slices.ContainsFunc(s.offer.parts, canStillWin) {
			return true
		}
	}
	return false
}

// openOffer enters a buffer segment that the ledger has not seen before. If the segment names an unknown fill, it
// returns nil and the segment is left on its store.
func (cl *claims) openOffer(o nodeapi.Offer) *seg {
	if slices.ContainsFunc(o.Parts, func(p model.Part) bool { return cl.fills.get(p.Fill) == nil }) {
		return nil
	}
	s := newOffered(o.Segment, cl.next(), &offer{sent: o.Parts, parts: cl.fills.locate(o.Parts), since: cl.now})
	if slices.ContainsFunc(o.Parts, model.Part.Provisional) {
		s.offer.provisional, cl.lastProvisional = true, s.Order
		cl.rounds.askAfter(s.Order)
		s.offer.firstFill = slices.MinFunc(o.Parts, func(a, b model.Part) int { return cmp.Compare(a.Fill, b.Fill) }).Fill
	}
	cl.notePages(s)
	cl.segments.addOffer(s)
	return s
}

// relocate assigns the waiting offers to blocks again after a fill has finished, since their IDs past its end now
// belong in a late run.
func (cl *claims) relocate() {
	for s := range cl.segments.offers {
		s.offer.parts = cl.fills.locate(s.offer.sent)
	}
}

// settle accepts or dismisses an offer, if that can be decided now. Only a segment on two racks wins anything, so by
// the time a loser is deleted, the segments that beat it are durable.
func (cl *claims) settle(s *seg) {
	if s.id.Kind != segment.Buffer {
		cl.settleLost(s)
		return
	} else if s.offer.awaitsPages() {
		return
	}
	cl.freeUnaccounted(s.offer)
	switch cl.placeStrays(s.offer); {
	case !cl.canWin(s.offer):
		cl.dismiss(s, s.offer)
	case !cl.canClaim(s):
	case !s.offer.provisional && s.onTwoRacks(replica.sound):
		cl.claim([]*seg{s})
	}
}

// claim lets offered segments win the IDs that are still free.
func (cl *claims) claim(offered []*seg) {
	offers := make([]*offer, len(offered))
	for i, s := range offered {
		cl.placeStrays(s.offer)
		offers[i] = s.offer
	}
	for i, won := range cl.winAll(offers) {
		cl.accept(offered[i], won)
	}
	for _, o := range offers {
		for _, p := range o.parts {
			if f := cl.fills.get(p.Fill); len(f.deadIn(p.Block)) > 0 { // dead time needs no judging, so the block may be ready now
				cl.tasks.considerArchive(f, p.Block)
			}
		}
	}
}

// winAll returns the IDs that each offer wins. It goes rank by rank, so a better verdict in any of them beats a worse one.
func (cl *claims) winAll(offers []*offer) []byBlock {
	won := make([]byBlock, len(offers))
	ranks := map[parcel.Rank][]int{} // the offers that have verdicts of each rank
	for i, o := range offers {
		won[i] = byBlock{}
		for _, p := range o.parts {
			if have := ranks[p.Rank()]; len(have) == 0 || have[len(have)-1] != i {
				ranks[p.Rank()] = append(have, i)
			}
		}
	}
	for _, rank := range slices.SortedFunc(maps.Keys(ranks), parcel.Rank.Compare) {
		for _, i := range ranks[rank] {
			cl.win(offers[i], rank, won[i])
		}
	}
	return won
}

// win claims the free IDs in an offer's parts of one rank, and adds them to won. It updates each fill's claimed set
// only once, since that set can be large.
func (cl *claims) win(o *offer, rank parcel.Rank, won byBlock) {
	byFill := map[ids.Fill]ids.Set{}
	for _, p := range o.parts {
		if p.Rank() != rank {
			continue
		}
		free, all := cl.winnable(p), byFill[p.Fill]
		if all.Overlaps(free.Span()) {
			free = free.Minus(all)
		}
		if len(free) == 0 {
			continue
		}
		if rank.Grade == parcel.ProvisionalDead {
			cl.noteDead(blockOf(p), free)
			continue
		}
		if rank.Grade != parcel.Firm {
			cl.noteLesser(blockOf(p))
		}
		cl.fillDead(blockOf(p), free)
		cl.noteClaimedMasks(p, free)
		won.add(blockOf(p), free)
		all.AddSet(free)
		byFill[p.Fill] = all
	}
	for number, all := range byFill {
		cl.add(cl.fills.get(number), all)
	}
}

// accept puts an offered segment on record with the IDs that it has won, or dismisses it if it has none.
func (cl *claims) accept(s *seg, won byBlock) {
	if len(s.offer.deferred) > 0 {
		s.offer.parts = cl.fills.locate(s.offer.sent) // with their own grades, and not as the dead time that they count as
	}
	deferred := cl.unclaimed(s.offer.deferred)
	if len(won)+len(deferred) == 0 {
		cl.dismiss(s, s.offer)
		return
	}
	s.win(won, deferred, func(lost model.Part) bool { return cl.mayBeatWinner(lost) || s.offer.mayBeInDestroyedPage() })
	cl.segments.endOffer(s)
	cl.makeWay(won)
	cl.noteDeferred(s.Deferred)
	cl.segments.admit(s)
	cl.fills.noteParked(s, won)
	cl.segments.save(s)
}

func (cl *claims) makeWay(won byBlock) {
	for _, k := range won.keys() {
		cl.blocks.makeWay(k, won[k])
		cl.commits.NoteDecision(k.fill(), k.block())
	}
}

// dismiss ends an offer that has nothing to win, and normally deletes its segment. The segment is kept if it may be the
// only copy of some events. That is so if the winner is destroyed, if the winner lacks boards, or if the block was
// freed without them.
func (cl *claims) dismiss(s *seg, o *offer) {
	holders := s.holders()
	needed := func(p model.Part) bool {
		return p.Grade != parcel.ProvisionalDead && cl.segments.hasGone(keyOf(p.Fill, p.Block))
	}
	stillNeeded := func(p model.Part) bool { // a winner that has come back may be on one rack only
		return needed(p) || cl.deletions.archived(keyOf(p.Fill, p.Block), p.IDs, twoRacks) == notYet
	}
	inQuestion := func() bool {
		return slices.ContainsFunc(o.parts, cl.mayBeTheWinner) || slices.ContainsFunc(o.parts, cl.resultAtRisk)
	}
	switch {
	case cl.deletions.forGood[s.id]:
		cl.deletions.keepForGood(s.id, holders...)
		cl.segments.forget(s)
	case slices.ContainsFunc(o.parts, needed):
		cl.deletions.keep(s.id, func() bool { return slices.ContainsFunc(o.parts, stillNeeded) }, holders...)
		cl.deletions.kept[s.id].parts = o.parts
		cl.segments.forget(s)
	case inQuestion():
		cl.deletions.keepAWhile(s.id, inQuestion, holders)
		cl.segments.forget(s)
	case !o.compared && slices.ContainsFunc(o.parts, cl.mayBeatWinner):
		cl.awaitComparison(s, o.parts)
	default:
		cl.deletions.dropLoser(s, o.parts)
	}
}

// resultAtRisk reports whether a result or archive that may have replaced a part is not known to be on two racks.
func (cl *claims) resultAtRisk(p model.Part) bool {
	if p.Grade == parcel.ProvisionalDead {
		return false
	}
	if w := cl.fills.get(p.Fill).open[p.Block]; w != nil {
		return slices.ContainsFunc(w.segments, func(s *seg) bool { return s.id.Kind != segment.Buffer && s.safeOn(twoRacks) == notYet })
	}
	return !cl.fills.get(p.Fill).takes(p.Block) && cl.deletions.archived(keyOf(p.Fill, p.Block), p.IDs, twoRacks) == notYet
}
