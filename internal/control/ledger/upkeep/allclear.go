package upkeep

// Released events reach the stores some time before the ledger hears of them. So when a store may have lost copies, the
// ledger's own counts cannot prove that everything is on two racks. That proof, the all-clear, needs a sweep.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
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

// AllClear tells whether every released event is on two racks.
type AllClear struct {
	*persist.Txn
	commits     *commitlog.Log
	fills       *timeline.Fills
	members     *roster.Members
	staleCheck  *roster.StaleCheck
	answers     *bulletin.Answers
	history     *bulletin.History
	repairQueue *tracker.RepairQueue
	segments    *catalog.Segments
	volumes     *catalog.Volumes
	pages       *catalog.Pages
	rounds      *custody.Rounds
	claims      *custody.Claims
	mirrors     *Mirrors
	thirdCopies *catalog.ThirdCopies

	writeOffAfter time.Duration

	Sweep  sweep
	riskAt time.Time // when this leader last withdrew the all-clear
}

func NewAllClear(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, staleCheck *roster.StaleCheck, answers *bulletin.Answers,
	history *bulletin.History, repairQueue *tracker.RepairQueue, segments *catalog.Segments, volumes *catalog.Volumes, pages *catalog.Pages, rounds *custody.Rounds,
	claims *custody.Claims, mirrors *Mirrors, thirdCopies *catalog.ThirdCopies, writeOffAfter time.Duration,
) *AllClear {
	return &AllClear{
		Txn: tx, commits: commits, fills: fills, members: members, staleCheck: staleCheck, answers: answers, history: history,
		repairQueue: repairQueue, segments: segments, volumes: volumes, pages: pages, rounds: rounds, claims: claims, mirrors: mirrors,
		thirdCopies:   thirdCopies,
		writeOffAfter: writeOffAfter,
	}
}

// Scrub asks every store to verify all its segments, and returns the number of this scrub.
func (ac *AllClear) Scrub(who string, now time.Time) uint64 {
	ac.Now = now
	if ac.answers.RefuseInDoubt() != nil {
		return 0
	}
	ac.Head.Scrub++
	ac.BeginSweep()
	ac.commits.RenewMirrors()
	ac.SaveHead()
	ac.history.Record(who, "scrub", fmt.Sprintf("number %d", ac.Head.Scrub))
	return ac.Head.Scrub
}

// BeginSweep starts a sweep afresh. Even a fill whose IDs are all claimed needs one, since a readout may have released some past its end.
func (ac *AllClear) BeginSweep() {
	if len(ac.fills.List) > 0 {
		ac.Sweep = sweep{from: ac.Now.Add(placement.MaxPatience)}
	}
}

// Fences reports whether a round counts towards the sweep.
func (s sweep) Fences(round uint64) bool { return s.asked != 0 && round > s.asked }

// noteRisk withdraws the all-clear, because a store may have lost copies.
func (ac *AllClear) noteRisk(st *tracker.Store) {
	if ac.members.Unused(st) {
		return
	}
	if ac.withdraw(); !ac.fills.AllClaimed() && !st.LeftOut() && !st.Emptied && !slices.Contains(ac.Head.Unswept, st.Node.Index) {
		ac.Head.Unswept = append(ac.Head.Unswept, st.Node.Index)
	}
}

// withdraw ends the all-clear until a new sweep is over.
func (ac *AllClear) withdraw() {
	ac.BeginSweep()
	ac.Head.AtRisk, ac.riskAt = true, ac.Now
	ac.SaveHead()
}

// unheardFor is how long a silent store counts as written to after a farm node last said so. A small farm does not use
// every store at all times.
const unheardFor = 15 * time.Second

// unheard reports whether a store is silent and yet takes parcels, of which the ledger learns only from their other copies.
// One that keeps saying that it has no disk takes none.
func (ac *AllClear) unheard(st *tracker.Store) bool {
	if r := st.Refusal; r != nil && r.Vacant && ac.Now.Sub(r.At) <= overlap {
		return false
	}
	return !st.Live && st.Standing != model.Absent && st.WrittenAt.After(st.SilentAt) && ac.Now.Sub(st.WrittenAt) < unheardFor
}

// NoteWrites takes a farm node's word on the stores that it writes to. No sweep settles one that is silent, since
// parcels keep arriving there.
func (ac *AllClear) NoteWrites(stores []int) {
	for _, index := range stores {
		at, known := ac.members.StoreIndex(index)
		if !known || ac.members.Stores[at].Live {
			continue
		}
		st := ac.members.Stores[at]
		if st.WrittenAt = ac.Now; ac.unheard(st) && !slices.Contains(ac.Head.Unswept, index) && ac.commits.Current() && !ac.fills.AllClaimed() {
			st.Emptied = false
			ac.members.Save(st.NodeEntry)
			ac.noteRisk(st)
		}
	}
}

// PresumeWrites speaks for the farm nodes that control cannot hear: they may be writing to any silent store.
func (ac *AllClear) PresumeWrites() {
	var silent []int
	for _, st := range ac.members.Stores {
		if !st.Live && st.Standing != model.Absent && !st.Emptied && !ac.members.Unused(st) && !st.LeftOut() {
			silent = append(silent, st.Node.Index)
		}
	}
	if len(silent) > 0 && !ac.fills.AllClaimed() && ac.members.FarmUnheard() {
		ac.NoteWrites(silent)
	}
}

// sweepAwaits lists the silent stores that may have the last copy of a parcel, because a store
// in another rack may have lost the other.
func (ac *AllClear) sweepAwaits() (awaited []*tracker.Store) {
	unswept := slices.DeleteFunc(slices.Clone(ac.members.Stores), func(st *tracker.Store) bool { return !slices.Contains(ac.Head.Unswept, st.Node.Index) })
	for _, st := range unswept {
		elsewhere := func(o *tracker.Store) bool { return o.Node.Rack != st.Node.Rack }
		if !st.Offers() && st.Standing != model.Absent && !st.Emptied && slices.ContainsFunc(unswept, elsewhere) && !ac.tookNothingUnclaimed(st) {
			awaited = append(awaited, st)
		}
	}
	return awaited
}

// tookNothingUnclaimed reports whether every ID that a silent store can have been sent has a winner. It then has no
// last copy that the ledger does not know of, even if other stores have old disks.
func (ac *AllClear) tookNothingUnclaimed(st *tracker.Store) bool {
	if st.Live || st.SilentAt.IsZero() || st.Returning() || ac.unheard(st) {
		return false
	}
	idle := ac.Now.Sub(slices.MaxFunc([]time.Time{st.SilentAt, st.WrittenAt}, time.Time.Compare))
	return !slices.ContainsFunc(ac.fills.List, func(f *timeline.Fill) bool {
		if f.AllClaimed() || ac.writeOffAfter > 0 && idle >= ac.writeOffAfter && f.ClaimedToItsEnd() {
			return false
		}
		blocks := uint64(max(ac.fills.Latest(f)-idle+custody.DoubtMargin, 0)/f.Block) + 1
		if blocks > f.Count() || len(f.Lacks) > 0 {
			return true
		}
		sent := f.Span()
		if b := f.BlockAt(blocks - 1); b != nil {
			sent.End = b.End
		} else {
			sent.End = f.VolumeOf(blocks - 1).IDs.End
		}
		return !f.Claimed.Covers(sent)
	})
}

// Note restores the all-clear once the sweep is over and every segment is on two racks.
func (ac *AllClear) Note() {
	if ac.Head.AtRisk && ac.Sweep.from.IsZero() && ac.Storage().UnderReplicated == 0 {
		ac.Head.AtRisk = false
		ac.SaveHead()
	}
}

func (ac *AllClear) AdvanceSweep() {
	s := &ac.Sweep
	owes := func(st *tracker.Store) bool { return st.Offers() && !st.Emptied && st.Offered <= s.asked }
	var unheard []int
	for _, st := range ac.members.Stores {
		if ac.unheard(st) && !ac.fills.AllClaimed() {
			unheard = append(unheard, st.Node.Index)
		}
	}
	over := s.offered != 0 && ac.unswept() == 0
	if (over || ac.fills.AllClaimed()) && (!slices.Equal(ac.Head.Unswept, unheard) || ac.Head.Lacking != nil) {
		ac.Head.Unswept, ac.Head.Lacking = unheard, nil
		ac.SaveHead()
	}
	switch {
	case over:
		ac.rounds.SettleStores(s.asked)
		*s = sweep{}
	case s.from.IsZero() && len(ac.Head.Unswept) > len(unheard): // a store is heard again, or no longer written to
		ac.BeginSweep()
	case s.from.IsZero() || ac.Now.Before(s.from):
	case s.asked == 0:
		s.asked = ac.rounds.Ask()
	case s.offered == 0 && !slices.ContainsFunc(ac.members.Stores, owes) && len(ac.sweepAwaits()) == 0:
		s.offered = ac.Next()
	}
}

// unswept counts the offers that the sweep has yet to get onto two racks. It is at least 1 until all stores have
// offered their segments.
func (ac *AllClear) unswept() (count int) {
	if ac.Sweep.from.IsZero() {
		return 0
	}
	for s := range ac.segments.Offers {
		if s.Danger >= tracker.Leaving && (ac.Sweep.offered == 0 || s.Order < ac.Sweep.offered) && ac.claims.CanWin(s.Offer) {
			count++
		}
	}
	if ac.Sweep.offered == 0 {
		return max(count, 1)
	}
	return count
}

// NoteEmptied records which retired stores can be switched off. Such a store takes no more writes and has offered all
// its segments, and each of those is on two racks without it. For one that cannot seal, the sweep has found the
// other copies instead. A silent one may still take parcels from farm nodes that control cannot hear either, so it must
// wait until every ID is claimed, and no losing segment that it may have is needed. The ledger knows nothing of what a returning store holds until it has said so.
func (ac *AllClear) NoteEmptied() {
	for _, st := range ac.members.Stores {
		if ac.commits.Established() {
			ac.noteKeeper(st)
		}
		if st.Standing != model.Retired || st.Emptied || st.Segments() > 0 || ac.pages.Concern(st) {
			continue
		}
		needless := ac.fills.AllClaimed() && !st.Keeps && (len(ac.segments.Gone) == 0 || ac.members.Unused(st))
		drained := !st.Live && needless || st.Live && st.Refusing != 0 && (st.Offered > st.Refusing || st.Unsealable) && st.Inventoried
		swept := ac.Sweep.from.IsZero() && !slices.Contains(ac.Head.Unswept, st.Node.Index)
		if drained && !ac.claims.Deletions.StillNeeds(st) && (!st.Returning() || st.Unsealable) && swept && ac.commits.Established() && !ac.mirrors.thin() {
			st.Emptied = true
			ac.members.Save(st.NodeEntry)
		}
	}
}

// Storage counts the segments by their health, for the status.
func (ac *AllClear) Storage() model.Storage {
	s := model.Storage{
		Segments: len(ac.segments.ByID) - len(ac.segments.Offers), Gone: len(ac.segments.Gone), Chores: ac.repairQueue.Count[tracker.Surplus],
		Unreachable: ac.repairQueue.Count[tracker.Unreachable], ScrubAsked: ac.Head.Scrub, Scrubbed: ac.Head.Scrub,
	}
	for gone := range ac.segments.Gone {
		if gone.Freed {
			s.Gone, s.GoneFreed = s.Gone-1, s.GoneFreed+1
		} else if gone.ID.Kind == segment.Archive && len(gone.IDs) == 0 {
			s.GoneBlocks++
		}
		mayReturn := func(c tracker.Copy) bool { return c.Usable() || c.AwaitsCheck(ac.Head.Scrub) }
		if gone.Copier != nil || slices.ContainsFunc(gone.Copies, mayReturn) {
			s.Unchecked++
		}
	}
	if ac.mirrors.thin() && ac.commits.Stale == "" {
		s.UnderReplicated++
	}
	for _, n := range ac.repairQueue.Count[tracker.Leaving:] {
		s.UnderReplicated += n
	}
	// It is normal for an offer to lack its second copy for a moment, so it counts as a chore and not as a risk.
	for offer := range ac.segments.Offers {
		s.Chores++
		if offer.Danger >= tracker.Leaving {
			s.UnderReplicated--
		}
		if offer.Danger == tracker.Unreachable {
			s.Unreachable--
			s.Chores--
		}
	}
	for _, st := range ac.members.Stores {
		if !st.Live || st.Faulty { // none of its copies counts
			continue
		}
		s.Scrubbed = min(s.Scrubbed, st.Scrubbed)
		s.Chores += len(st.ToDelete) + len(st.Copying) + len(st.Unknown)
		if !st.Inventoried {
			s.Chores++
		}
	}
	ac.volumes.CountFiled(&s)
	ac.pages.Describe(&s)
	ac.thirdCopies.Describe(&s)
	unknown := ac.unswept()
	if !ac.members.AllInventoried() {
		unknown = max(unknown, 1)
	}
	// A sweep must be on record as ended first, or a loss just after the all-clear would be paired with the earlier ones.
	if len(ac.Head.Lacking) > 0 {
		unknown = max(unknown, 1)
	}
	// What befell one store may have befallen its whole rack, and the others count as live for some seconds yet.
	if slices.ContainsFunc(ac.members.Stores, func(st *tracker.Store) bool { return st.Live && st.Heard.Before(ac.riskAt) }) {
		unknown = max(unknown, 1)
	}
	if s.Unchecked += unknown; ac.Head.AtRisk && s.Unchecked > 0 {
		s.Unproved = max(unknown, 1-s.UnderReplicated)
		s.UnderReplicated += s.Unproved
	}
	s.Unchecked += len(ac.members.Foreign())
	return s
}

// Awaited names the silent or stalled stores that hold something up: a provisional verdict, the end of a run or block,
// the all-clear, or a new leader's first check.
func (ac *AllClear) Awaited() (names []string) {
	if !ac.commits.Current() {
		return ac.staleCheck.Unchecked()
	}
	oldest := ids.Fill(math.MaxUint32)
	if at := slices.IndexFunc(ac.fills.List, (*timeline.Fill).NeedsRound); at >= 0 {
		oldest = ac.fills.List[at].Number
	}
	for s := range ac.segments.Offers {
		if s.Offer.Provisional {
			oldest = min(oldest, s.Offer.FirstFill)
		}
	}
	if oldest == math.MaxUint32 || ac.rounds.OfferedUpTo(oldest) > 0 {
		return tracker.NamesOf(ac.sweepAwaits())
	}
	for _, st := range ac.members.Stores {
		if !st.Answers(ac.Now) && ac.members.MayHold(st, oldest) {
			names = append(names, st.Node.Name())
		}
	}
	return names
}

// noteKeeper records whether a store holds a kept segment. A new leader learns of those only from the store's offers.
func (ac *AllClear) noteKeeper(st *tracker.Store) {
	switch keeps := ac.claims.Deletions.KeepsOn(st); {
	case keeps == st.Keeps:
	case keeps || st.Offered != 0 && len(st.Unknown) == 0 && !ac.pages.Concern(st):
		st.Keeps = keeps
		ac.members.Save(st.NodeEntry)
	case ac.rounds.Asked == 0:
		ac.rounds.Ask()
	}
}
