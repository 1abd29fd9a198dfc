package custody

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Claims decides which offer wins each ID.
type Claims struct {
	*persist.Txn
	commits   *commitlog.Log
	fills     *timeline.Fills
	members   *roster.Members
	orders    *bulletin.Orders
	tasks     *gating.Tasks
	Segments  *catalog.Segments
	volumes   *catalog.Volumes
	Deletions *Deletions
	blocks    *Blocks
	rounds    *Rounds

	lastProvisional uint64                      // serial of the newest offer with a provisional part
	Unsaved         map[*timeline.Fill]struct{} // fills whose claimed IDs have grown since the last commit
	inherited       map[*timeline.Fill]ids.Set  // see unaccounted.go

	comparisons       map[segment.ID]*comparison
	comparisonsQueued time.Time
}

func NewClaims(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, orders *bulletin.Orders, tasks *gating.Tasks,
	segments *catalog.Segments, volumes *catalog.Volumes, deletions *Deletions, blocks *Blocks, rounds *Rounds,
) *Claims {
	return &Claims{
		Txn: tx, commits: commits, fills: fills, members: members, orders: orders, tasks: tasks, Segments: segments, volumes: volumes,
		Deletions: deletions, blocks: blocks, rounds: rounds,
		Unsaved: map[*timeline.Fill]struct{}{}, inherited: map[*timeline.Fill]ids.Set{}, comparisons: map[segment.ID]*comparison{},
	}
}

// undecided is the IDs of a part that no segment has won. For a part of dead time, it leaves out the IDs that are dead
// time already.
func (cl *Claims) undecided(p model.Part) ids.Set {
	f := cl.fills.Get(p.Fill)
	free, dead := p.IDs.Minus(f.Claimed), f.DeadIn(p.Block)
	switch {
	case len(dead) == 0:
		return free
	case p.Grade == parcel.ProvisionalDead:
		return free.Minus(dead)
	}
	return persist.Union(free, p.IDs.Intersect(dead))
}

// winnable is the IDs that a part could still win. A block that is complete or freed never changes, so it accepts no more.
// IDs past its end then have no winner, so their segment stays on its stores until they can go into a later block (timeline/losers.go).
func (cl *Claims) winnable(p model.Part) ids.Set {
	f, free := cl.fills.Get(p.Fill), cl.undecided(p)
	switch {
	case len(free) == 0 || f.Takes(p.Block) || p.Block >= f.Count():
	case p.Grade == parcel.ProvisionalDead || f.IsFreed(p.Block):
		return nil
	case f.ClosedWhole(p.Block):
		return nil
	}
	return free
}

func (cl *Claims) CanWin(o *tracker.Offer) bool {
	return slices.ContainsFunc(o.Parts, func(p model.Part) bool { return len(cl.winnable(p)) > 0 })
}

// canClaim reports whether every block in which an offer could win IDs is unfiled, and no page can have the segment.
// It queues a filed block to be unfiled, and such a page to be loaded.
func (cl *Claims) canClaim(s *tracker.Segment) bool {
	return !s.Offer.AwaitsPages() && !slices.ContainsFunc(s.Offer.Parts, func(p model.Part) bool {
		return cl.fills.Get(p.Fill).VolumeOf(p.Block) != nil && len(cl.winnable(p)) > 0 && !cl.volumes.Unfiled(persist.KeyOf(p.Fill, p.Block))
	})
}

// PendingIn reports whether a readable offer could still win IDs in a fill that has ended, or in a block that was given up.
func (cl *Claims) PendingIn(f *timeline.Fill) bool {
	for s := range cl.Segments.Offers {
		canStillWin := func(p model.Part) bool {
			return p.Fill == f.Number && (f.Ended || f.GivenUp.Has(p.Block)) && len(cl.winnable(p)) > 0
		}
		if slices.ContainsFunc(s.Copies, tracker.Copy.Usable) && slices.ContainsFunc(s.Offer.Parts, canStillWin) {
			return true
		}
	}
	return false
}

// OpenOffer enters a buffer segment that the ledger has not seen before. If the segment names an unknown fill, it
// returns nil and the segment is left on its store.
func (cl *Claims) OpenOffer(o nodeapi.Offer) *tracker.Segment {
	if slices.ContainsFunc(o.Parts, func(p model.Part) bool { return cl.fills.Get(p.Fill) == nil }) {
		return nil
	}
	s := tracker.NewOffered(o.Segment, cl.Next(), &tracker.Offer{Sent: o.Parts, Parts: cl.fills.Locate(o.Parts), Since: cl.Now})
	if slices.ContainsFunc(o.Parts, model.Part.Provisional) {
		s.Offer.Provisional, cl.lastProvisional = true, s.Order
		cl.rounds.askAfter(s.Order)
		s.Offer.FirstFill = slices.MinFunc(o.Parts, func(a, b model.Part) int { return cmp.Compare(a.Fill, b.Fill) }).Fill
	}
	cl.notePages(s)
	cl.Segments.AddOffer(s)
	return s
}

// Relocate assigns the waiting offers to blocks again after a fill has finished, since their IDs past its end now
// belong in a late run.
func (cl *Claims) Relocate() {
	for s := range cl.Segments.Offers {
		s.Offer.Parts = cl.fills.Locate(s.Offer.Sent)
	}
}

// Settle accepts or dismisses an offer, if that can be decided now. Only a segment on two racks wins anything, so by
// the time a loser is deleted, the segments that beat it are durable.
func (cl *Claims) Settle(s *tracker.Segment) {
	if s.ID.Kind != segment.Buffer {
		cl.settleLost(s)
		return
	} else if s.Offer.AwaitsPages() {
		return
	}
	cl.freeUnaccounted(s.Offer)
	switch cl.placeStrays(s.Offer); {
	case !cl.CanWin(s.Offer):
		cl.dismiss(s, s.Offer)
	case !cl.canClaim(s):
	case !s.Offer.Provisional && s.OnTwoRacks(tracker.Copy.Sound):
		cl.claim([]*tracker.Segment{s})
	}
}

// SettleAbandoned settles the offers that no store repeats, since all that have them are silent. Such an offer ends once
// rivals have won its IDs, and so does not keep its stores from being written off.
func (cl *Claims) SettleAbandoned() {
	var abandoned []*tracker.Segment
	for s := range cl.Segments.Offers {
		if s.ID.Kind == segment.Buffer && !slices.ContainsFunc(s.Copies, tracker.Copy.Usable) {
			abandoned = append(abandoned, s)
		}
	}
	slices.SortFunc(abandoned, tracker.ByOrder)
	for _, s := range abandoned {
		cl.Settle(s)
	}
}

// claim lets offered segments win the IDs that are still free.
func (cl *Claims) claim(offered []*tracker.Segment) {
	offers := make([]*tracker.Offer, len(offered))
	for i, s := range offered {
		cl.placeStrays(s.Offer)
		offers[i] = s.Offer
	}
	for i, won := range cl.winAll(offers) {
		cl.accept(offered[i], won)
	}
	for _, o := range offers {
		for _, p := range o.Parts {
			if f := cl.fills.Get(p.Fill); len(f.DeadIn(p.Block)) > 0 { // dead time needs no judging, so the block may be ready now
				cl.tasks.ConsiderArchive(f, p.Block)
			}
		}
	}
}

// winAll returns the IDs that each offer wins. It goes rank by rank, so a better verdict in any of them beats a worse one.
func (cl *Claims) winAll(offers []*tracker.Offer) []persist.ByBlock {
	won := make([]persist.ByBlock, len(offers))
	ranks := map[parcel.Rank][]int{} // the offers that have verdicts of each rank
	for i, o := range offers {
		won[i] = persist.ByBlock{}
		for _, p := range o.Parts {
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
func (cl *Claims) win(o *tracker.Offer, rank parcel.Rank, won persist.ByBlock) {
	byFill := map[ids.Fill]ids.Set{}
	for _, p := range o.Parts {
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
			cl.NoteDead(persist.BlockOf(p), free)
			continue
		}
		if rank.Grade != parcel.Firm {
			cl.noteLesser(persist.BlockOf(p))
		}
		cl.fillDead(persist.BlockOf(p), free)
		cl.noteClaimedMasks(p, free)
		won.Add(persist.BlockOf(p), free)
		all.AddSet(free)
		byFill[p.Fill] = all
	}
	for number, all := range byFill {
		cl.Add(cl.fills.Get(number), all)
	}
}

// accept puts an offered segment on record with the IDs that it has won, or dismisses it if it has none.
func (cl *Claims) accept(s *tracker.Segment, won persist.ByBlock) {
	if len(s.Offer.Deferred) > 0 {
		s.Offer.Parts = cl.fills.Locate(s.Offer.Sent) // with their own grades, and not as the dead time that they count as
	}
	deferred := cl.unclaimed(s.Offer.Deferred)
	if len(won)+len(deferred) == 0 {
		cl.dismiss(s, s.Offer)
		return
	}
	s.Win(won, deferred, func(lost model.Part) bool { return cl.mayBeatWinner(lost) || s.Offer.MayBeInDestroyedPage() })
	cl.Segments.EndOffer(s)
	cl.makeWay(won)
	cl.noteDeferred(s.Deferred)
	cl.Segments.Admit(s)
	cl.fills.NoteParked(s, won)
	cl.Segments.Save(s)
}

func (cl *Claims) makeWay(won persist.ByBlock) {
	for _, k := range won.Keys() {
		cl.blocks.makeWay(k, won[k])
		cl.commits.NoteDecision(k.Fill(), k.Block())
	}
}

// dismiss ends an offer that has nothing to win, and normally deletes its segment. The segment is kept if it may be the
// only copy of some events. That is so if the winner is destroyed, if the winner lacks boards, or if the block was
// freed without them.
func (cl *Claims) dismiss(s *tracker.Segment, o *tracker.Offer) {
	holders := s.Holders()
	needed := func(p model.Part) bool {
		return p.Grade != parcel.ProvisionalDead && cl.Segments.HasGone(persist.KeyOf(p.Fill, p.Block))
	}
	stillNeeded := func(p model.Part) bool { // a winner that has come back may be on one rack only
		return needed(p) || cl.Deletions.Archived(persist.KeyOf(p.Fill, p.Block), p.IDs, tracker.TwoRacks) == tracker.NotYet
	}
	inQuestion := func() bool {
		return slices.ContainsFunc(o.Parts, cl.mayBeTheWinner) || slices.ContainsFunc(o.Parts, cl.resultAtRisk)
	}
	switch {
	case cl.Deletions.ForGood[s.ID]:
		cl.Deletions.keepForGood(s.ID, holders...)
		cl.Segments.Forget(s)
	case slices.ContainsFunc(o.Parts, needed):
		cl.Deletions.Keep(s.ID, func() bool { return slices.ContainsFunc(o.Parts, stillNeeded) }, holders...)
		cl.Deletions.Kept[s.ID].Parts = o.Parts
		cl.Segments.Forget(s)
	case inQuestion():
		cl.Deletions.KeepAWhile(s.ID, inQuestion, holders)
		cl.Segments.Forget(s)
	case !o.Compared && slices.ContainsFunc(o.Parts, cl.mayBeatWinner):
		cl.awaitComparison(s, o.Parts)
	default:
		cl.Deletions.dropLoser(s, o.Parts)
	}
}

// resultAtRisk reports whether a result or archive that may have replaced a part is not known to be on two racks.
func (cl *Claims) resultAtRisk(p model.Part) bool {
	if p.Grade == parcel.ProvisionalDead {
		return false
	}
	if w := cl.fills.Get(p.Fill).Open[p.Block]; w != nil {
		return slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool {
			return s.ID.Kind != segment.Buffer && s.SafeOn(tracker.TwoRacks) == tracker.NotYet
		})
	}
	return !cl.fills.Get(p.Fill).Takes(p.Block) && cl.Deletions.Archived(persist.KeyOf(p.Fill, p.Block), p.IDs, tracker.TwoRacks) == tracker.NotYet
}
