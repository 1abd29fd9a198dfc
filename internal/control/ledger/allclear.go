package ledger

// Released events reach the stores some time before the ledger hears of them. So when a store may have lost copies, the
// ledger's own counts cannot prove that everything is on two racks. That proof, the all-clear, needs a sweep.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/storeclient/placement"
)

// sweep checks that every event released before some moment is on two racks. It has the stores offer all that they
// hold, and then waits for those offers to get their second copies.
type sweep struct {
	// from is when the sweep begins, or zero if there is no sweep. The delay lets a parcel whose first copy was on the
	// lost store reach its second store. One that comes later still is refused there (nodeapi.StoreOrders.Fence).
	from    time.Time
	asked   uint64 // serial at which the stores were asked to offer all
	offered uint64 // serial at which they had finished doing so
}

// risk is the part of the head record which says that stores may have lost copies.
type risk struct {
	AtRisk  bool  `json:"at_risk,omitempty"` // copies may have been lost since the last all-clear
	Unswept []int `json:"unswept,omitempty"` // the stores that may have lost them, since the last sweep
	// Lacking has those of them that are known to have lost some, or are written off.
	Lacking []lack `json:"lacking,omitempty"`
}

// allClear tells whether every released event is on two racks.
type allClear struct {
	*txn
	commits     *commitlog.Log
	fills       *fills
	members     *members
	staleCheck  *staleCheck
	answers     *answers
	history     *history
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes
	pages       *pages
	rounds      *rounds
	claims      *claims
	mirrors     *mirrors
	thirdCopies *thirdCopies

	writeOffAfter time.Duration

	sweep  sweep
	riskAt time.Time // when this leader last withdrew the all-clear
}

// Scrub asks every store to verify all its segments, and returns the number of this scrub.
func (ac *allClear) Scrub(who string, now time.Time) uint64 {
	ac.now = now
	if ac.answers.refuseInDoubt() != nil {
		return 0
	}
	ac.head.Scrub++
	ac.beginSweep()
	ac.commits.RenewMirrors()
	ac.saveHead()
	ac.history.record(who, "scrub", fmt.Sprintf("number %d", ac.head.Scrub))
	return ac.head.Scrub
}

// beginSweep starts a sweep afresh. Even a fill whose IDs are all claimed needs one, since a readout may have released some past its end.
func (ac *allClear) beginSweep() {
	if len(ac.fills.list) > 0 {
		ac.sweep = sweep{from: ac.now.Add(placement.MaxPatience)}
	}
}

// fences reports whether a round counts towards the sweep.
func (s sweep) fences(round uint64) bool { return s.asked != 0 && round > s.asked }

// noteRisk withdraws the all-clear, because a store may have lost copies.
func (ac *allClear) noteRisk(st *store) {
	if ac.members.unused(st) {
		return
	}
	if ac.withdraw(); !ac.fills.allClaimed() && !st.leftOut() && !st.Emptied && !slices.Contains(ac.head.Unswept, st.Node.Index) {
		ac.head.Unswept = append(ac.head.Unswept, st.Node.Index)
	}
}

// withdraw ends the all-clear until a new sweep is over.
func (ac *allClear) withdraw() {
	ac.beginSweep()
	ac.head.AtRisk, ac.riskAt = true, ac.now
	ac.saveHead()
}

// unheardFor is how long a silent store counts as written to after a farm node last said so. A small farm does not use
// every store at all times.
const unheardFor = 15 * time.Second

// unheard reports whether a store is silent and yet takes parcels, of which the ledger learns only from their other copies.
// One that keeps saying that it has no disk takes none.
func (ac *allClear) unheard(st *store) bool {
	if r := st.refusal; r != nil && r.vacant && ac.now.Sub(r.at) <= overlap {
		return false
	}
	return !st.live && st.Standing != model.Absent && st.writtenAt.After(st.silentAt) && ac.now.Sub(st.writtenAt) < unheardFor
}

// noteWrites takes a farm node's word on the stores that it writes to. No sweep settles one that is silent, since
// parcels keep arriving there.
func (ac *allClear) noteWrites(stores []int) {
	for _, index := range stores {
		at, known := ac.members.storeIndex(index)
		if !known || ac.members.stores[at].live {
			continue
		}
		st := ac.members.stores[at]
		if st.writtenAt = ac.now; ac.unheard(st) && !slices.Contains(ac.head.Unswept, index) && ac.commits.Current() && !ac.fills.allClaimed() {
			st.Emptied = false
			ac.members.save(st.member)
			ac.noteRisk(st)
		}
	}
}

// presumeWrites speaks for the farm nodes that control cannot hear: they may be writing to any silent store.
func (ac *allClear) presumeWrites() {
	var silent []int
	for _, st := range ac.members.stores {
		if !st.live && st.Standing != model.Absent && !st.Emptied && !ac.members.unused(st) && !st.leftOut() {
			silent = append(silent, st.Node.Index)
		}
	}
	if len(silent) > 0 && !ac.fills.allClaimed() && ac.members.farmUnheard() {
		ac.noteWrites(silent)
	}
}

// sweepAwaits lists the silent stores that may have the last copy of a parcel, because a store
// in another rack may have lost the other.
func (ac *allClear) sweepAwaits() (awaited []*store) {
	unswept := slices.DeleteFunc(slices.Clone(ac.members.stores), func(st *store) bool { return !slices.Contains(ac.head.Unswept, st.Node.Index) })
	for _, st := range unswept {
		elsewhere := func(o *store) bool { return o.Node.Rack != st.Node.Rack }
		if !st.offers() && st.Standing != model.Absent && !st.Emptied && slices.ContainsFunc(unswept, elsewhere) && !ac.tookNothingUnclaimed(st) {
			awaited = append(awaited, st)
		}
	}
	return awaited
}

// tookNothingUnclaimed reports whether every ID that a silent store can have been sent has a winner. It then has no
// last copy that the ledger does not know of, even if other stores have old disks.
func (ac *allClear) tookNothingUnclaimed(st *store) bool {
	if st.live || st.silentAt.IsZero() || st.returning() || ac.unheard(st) {
		return false
	}
	idle := ac.now.Sub(slices.MaxFunc([]time.Time{st.silentAt, st.writtenAt}, time.Time.Compare))
	return !slices.ContainsFunc(ac.fills.list, func(f *fill) bool {
		if f.allClaimed() || ac.writeOffAfter > 0 && idle >= ac.writeOffAfter && f.claimedToItsEnd() {
			return false
		}
		blocks := uint64(max(ac.fills.latest(f)-idle+doubtMargin, 0)/f.Block) + 1
		if blocks > f.count() || len(f.Lacks) > 0 {
			return true
		}
		sent := f.span()
		if b := f.block(blocks - 1); b != nil {
			sent.End = b.End
		} else {
			sent.End = f.volumeOf(blocks - 1).IDs.End
		}
		return !f.claimed.Covers(sent)
	})
}

// claimedToItsEnd reports whether every ID has a winner, up to the end that the readouts have reported. They may have
// forgotten later IDs, so a silent store still gets time to return. Whatever it brings after that gets a late run.
func (f *fill) claimedToItsEnd() bool {
	if !f.Ended || f.Released == nil || *f.Released == 0 || len(f.Lacks) > 0 {
		return false
	}
	known := ids.Of(f.span(), f.claimed.Span())
	if f.Last != nil {
		known.Add(f.Last.Range())
	}
	return f.claimed.Covers(known.Span())
}

// note restores the all-clear once the sweep is over and every segment is on two racks.
func (ac *allClear) note() {
	if ac.head.AtRisk && ac.sweep.from.IsZero() && ac.storage().UnderReplicated == 0 {
		ac.head.AtRisk = false
		ac.saveHead()
	}
}

func (ac *allClear) advanceSweep() {
	s := &ac.sweep
	owes := func(st *store) bool { return st.offers() && !st.Emptied && st.offered <= s.asked }
	var unheard []int
	for _, st := range ac.members.stores {
		if ac.unheard(st) && !ac.fills.allClaimed() {
			unheard = append(unheard, st.Node.Index)
		}
	}
	over := s.offered != 0 && ac.unswept() == 0
	if (over || ac.fills.allClaimed()) && (!slices.Equal(ac.head.Unswept, unheard) || ac.head.Lacking != nil) {
		ac.head.Unswept, ac.head.Lacking = unheard, nil
		ac.saveHead()
	}
	switch {
	case over:
		ac.rounds.settleStores(s.asked)
		*s = sweep{}
	case s.from.IsZero() && len(ac.head.Unswept) > len(unheard): // a store is heard again, or no longer written to
		ac.beginSweep()
	case s.from.IsZero() || ac.now.Before(s.from):
	case s.asked == 0:
		s.asked = ac.rounds.ask()
	case s.offered == 0 && !slices.ContainsFunc(ac.members.stores, owes) && len(ac.sweepAwaits()) == 0:
		s.offered = ac.next()
	}
}

// unswept counts the offers that the sweep has yet to get onto two racks. It is at least 1 until all stores have
// offered their segments.
func (ac *allClear) unswept() (count int) {
	if ac.sweep.from.IsZero() {
		return 0
	}
	for s := range ac.segments.offers {
		if s.danger >= leaving && (ac.sweep.offered == 0 || s.Order < ac.sweep.offered) && ac.claims.canWin(s.offer) {
			count++
		}
	}
	if ac.sweep.offered == 0 {
		return max(count, 1)
	}
	return count
}

// noteEmptied records which retired stores can be switched off. Such a store takes no more writes and has offered all
// its segments, and each of those is on two racks without it. For one that cannot seal, the sweep has found the
// other copies instead. A silent one may still take parcels from farm nodes that control cannot hear either, so it must
// wait until every ID is claimed, and no losing segment that it may have is needed. The ledger knows nothing of what a returning store holds until it has said so.
func (ac *allClear) noteEmptied() {
	for _, st := range ac.members.stores {
		if ac.commits.Established() {
			ac.noteKeeper(st)
		}
		if st.Standing != model.Retired || st.Emptied || st.segments() > 0 || ac.pages.concern(st) {
			continue
		}
		needless := ac.fills.allClaimed() && !st.Keeps && (len(ac.segments.gone) == 0 || ac.members.unused(st))
		drained := !st.live && needless || st.live && st.refusing != 0 && (st.offered > st.refusing || st.unsealable) && st.inventoried
		swept := ac.sweep.from.IsZero() && !slices.Contains(ac.head.Unswept, st.Node.Index)
		if drained && !ac.claims.deletions.needs(st) && (!st.returning() || st.unsealable) && swept && ac.commits.Established() && !ac.mirrors.thin() {
			st.Emptied = true
			ac.members.save(st.member)
		}
	}
}

// storage counts the segments by their health, for the status.
func (ac *allClear) storage() model.Storage {
	s := model.Storage{
		Segments: len(ac.segments.byID) - len(ac.segments.offers), Gone: len(ac.segments.gone), Chores: ac.repairQueue.count[surplus],
		Unreachable: ac.repairQueue.count[unreachable], ScrubAsked: ac.head.Scrub, Scrubbed: ac.head.Scrub,
	}
	for gone := range ac.segments.gone {
		if gone.Freed {
			s.Gone, s.GoneFreed = s.Gone-1, s.GoneFreed+1
		} else if gone.id.Kind == segment.Archive && len(gone.IDs) == 0 {
			s.GoneBlocks++
		}
		mayReturn := func(c replica) bool { return c.usable() || c.awaitsCheck(ac.head.Scrub) }
		if gone.copier != nil || slices.ContainsFunc(gone.copies, mayReturn) {
			s.Unchecked++
		}
	}
	if ac.mirrors.thin() && ac.commits.Stale == "" {
		s.UnderReplicated++
	}
	for _, n := range ac.repairQueue.count[leaving:] {
		s.UnderReplicated += n
	}
	// It is normal for an offer to lack its second copy for a moment, so it counts as a chore and not as a risk.
	for offer := range ac.segments.offers {
		s.Chores++
		if offer.danger >= leaving {
			s.UnderReplicated--
		}
		if offer.danger == unreachable {
			s.Unreachable--
			s.Chores--
		}
	}
	for _, st := range ac.members.stores {
		if !st.live || st.faulty { // none of its copies counts
			continue
		}
		s.Scrubbed = min(s.Scrubbed, st.Scrubbed)
		s.Chores += len(st.toDelete) + len(st.copying) + len(st.unknown)
		if !st.inventoried {
			s.Chores++
		}
	}
	ac.volumes.countFiled(&s)
	ac.pages.describe(&s)
	ac.thirdCopies.describe(&s)
	unknown := ac.unswept()
	if !ac.members.allInventoried() {
		unknown = max(unknown, 1)
	}
	// A sweep must be on record as ended first, or a loss just after the all-clear would be paired with the earlier ones.
	if len(ac.head.Lacking) > 0 {
		unknown = max(unknown, 1)
	}
	// What befell one store may have befallen its whole rack, and the others count as live for some seconds yet.
	if slices.ContainsFunc(ac.members.stores, func(st *store) bool { return st.live && st.heard.Before(ac.riskAt) }) {
		unknown = max(unknown, 1)
	}
	if s.Unchecked += unknown; ac.head.AtRisk && s.Unchecked > 0 {
		s.Unproved = max(unknown, 1-s.UnderReplicated)
		s.UnderReplicated += s.Unproved
	}
	s.Unchecked += len(ac.members.Foreign())
	return s
}

// awaited names the silent or stalled stores that hold something up: a provisional verdict, the end of a run or block,
// the all-clear, or a new leader's first check.
func (ac *allClear) awaited() (names []string) {
	if !ac.commits.Current() {
		return ac.staleCheck.unchecked()
	}
	oldest := ids.Fill(math.MaxUint32)
	if at := slices.IndexFunc(ac.fills.list, (*fill).needsRound); at >= 0 {
		oldest = ac.fills.list[at].Number
	}
	for s := range ac.segments.offers {
		if s.offer.provisional {
			oldest = min(oldest, s.offer.firstFill)
		}
	}
	if oldest == math.MaxUint32 || ac.rounds.offeredUpTo(oldest) > 0 {
		return namesOf(ac.sweepAwaits())
	}
	for _, st := range ac.members.stores {
		if !st.answers(ac.now) && ac.members.mayHold(st, oldest) {
			names = append(names, st.Node.Name())
		}
	}
	return names
}
