package ledger

// Released data is on the stores a while before the ledger hears of it. So once a copy
// may have been lost, the counts of segments alone can give no all-clear.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/storeclient/placement"
)

// sweep makes sure that all that was released before some moment is on two racks.
type sweep struct {
	// from is when it begins, or zero if there is none. The delay lets a parcel whose first copy
	// was on the lost store reach its second.
	from    time.Time
	asked   uint64 // serial at which the stores were asked to offer all
	offered uint64 // serial at which they had
}

// risk records, in the head, that stores may have lost copies.
type risk struct {
	AtRisk  bool  `json:"at_risk,omitempty"` // copies may have been lost since the last all-clear
	Unswept []int `json:"unswept,omitempty"` // the stores that may have lost them, since the last sweep
}

// allClear tells whether all that was released is on two racks.
type allClear struct {
	*txn
	commits     *commits
	runs        *runs
	members     *members
	staleCheck  *staleCheck
	answers     *answers
	history     *history
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes
	rounds      *rounds
	claims      *claims
	mirrors     *mirrors

	sweep sweep
}

// Scrub asks every store to verify all that it holds, and returns the number of
// this scrub.
func (ac *allClear) Scrub(who string, now time.Time) uint64 {
	ac.now = now
	if ac.answers.refuseInDoubt() != nil {
		return 0
	}
	ac.head.Scrub++
	if ac.beginSweep(); ac.commits.current() {
		ac.commits.sender.Renew()
	}
	ac.saveHead()
	ac.history.record(who, "scrub", fmt.Sprintf("number %d", ac.head.Scrub))
	return ac.head.Scrub
}

// beginSweep starts a sweep afresh.
func (ac *allClear) beginSweep() {
	if !ac.runs.allClaimed() {
		ac.sweep = sweep{from: ac.now.Add(placement.MaxPatience)}
	}
}

// noteRisk takes back the all-clear, since a store may have lost copies.
func (ac *allClear) noteRisk(st *store) {
	if ac.beginSweep(); !ac.sweep.from.IsZero() && !slices.Contains(ac.head.Unswept, st.Node.Index) {
		ac.head.Unswept = append(ac.head.Unswept, st.Node.Index)
	}
	ac.head.AtRisk = true
	ac.saveHead()
}

// sweepAwaits lists the silent stores that may have the last copy of a parcel, because a store
// in another rack may have lost the other.
func (ac *allClear) sweepAwaits() (awaited []*store) {
	unswept := slices.DeleteFunc(slices.Clone(ac.members.stores), func(st *store) bool { return !slices.Contains(ac.head.Unswept, st.Node.Index) })
	for _, st := range unswept {
		elsewhere := func(o *store) bool { return o.Node.Rack != st.Node.Rack }
		if !st.live && st.Standing != api.Absent && !st.Emptied && slices.ContainsFunc(unswept, elsewhere) {
			awaited = append(awaited, st)
		}
	}
	return awaited
}

func (ac *allClear) note() {
	if ac.head.AtRisk && ac.sweep.from.IsZero() && ac.storage().UnderReplicated == 0 {
		ac.head.AtRisk = false
		ac.saveHead()
	}
}

func (ac *allClear) advanceSweep() {
	s := &ac.sweep
	owes := func(st *store) bool { return st.live && !st.Emptied && st.offered <= s.asked }
	switch {
	case ac.runs.allClaimed() || s.offered != 0 && ac.unswept() == 0:
		if *s = (sweep{}); ac.head.Unswept != nil {
			ac.head.Unswept = nil
			ac.saveHead()
		}
	case s.from.IsZero() || ac.now.Before(s.from):
	case s.asked == 0:
		s.asked = ac.rounds.ask()
	case s.offered == 0 && !slices.ContainsFunc(ac.members.stores, owes) && len(ac.sweepAwaits()) == 0:
		s.offered = ac.next()
	}
}

// unswept counts the offers that a sweep still has to get onto two racks. It is at least 1 until all stores have offered.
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

// noteEmptied records that retired stores can be switched off: they take no more writes, have
// offered all that they took, and all of that is on two other racks.
func (ac *allClear) noteEmptied() {
	for _, st := range ac.members.stores {
		drained := !st.live || st.refusing != 0 && st.offered > st.refusing && st.inventoried
		if st.Standing == api.Retired && !st.Emptied && drained && st.segments() == 0 && ac.sweep.from.IsZero() && ac.commits.established() && !ac.mirrors.thin() {
			st.Emptied = true
			ac.members.save(st.member)
		}
	}
}

// storage is the health of what the stores hold.
func (ac *allClear) storage() api.Storage {
	s := api.Storage{
		Segments: len(ac.segments.byID) - len(ac.segments.offers), Gone: len(ac.segments.gone), Chores: ac.repairQueue.count[surplus],
		Unreachable: ac.repairQueue.count[unreachable], ScrubAsked: ac.head.Scrub, Scrubbed: ac.head.Scrub,
	}
	for gone := range ac.segments.gone {
		if gone.id.Kind == segment.Archive && len(gone.IDs) == 0 {
			s.GoneBlocks++
		}
	}
	if ac.mirrors.thin() && ac.commits.Stale == "" {
		s.UnderReplicated++
	}
	for _, n := range ac.repairQueue.count[leaving:] {
		s.UnderReplicated += n
	}
	// An offer waits for its second copy as a matter of course. It is a chore.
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
		if !st.live {
			continue
		}
		s.Scrubbed = min(s.Scrubbed, st.Scrubbed)
		s.Chores += len(st.toDelete) + len(st.copying) + len(st.unknown)
		if !st.inventoried {
			s.Chores++
		}
	}
	ac.volumes.countFiled(&s)
	unknown := ac.unswept()
	if !ac.members.allInventoried() {
		unknown = max(unknown, 1)
	}
	if s.Unchecked += unknown; ac.head.AtRisk && s.Unchecked > 0 {
		s.UnderReplicated = max(s.UnderReplicated+unknown, 1)
	}
	s.Unchecked += len(ac.members.Foreign())
	return s
}

// awaited names the silent or stalled stores without which a provisional verdict cannot win,
// a run or a block cannot end, no all-clear can come, or a new leader cannot begin.
func (ac *allClear) awaited() (names []string) {
	if !ac.commits.current() {
		return ac.staleCheck.unchecked()
	}
	oldest := uint32(math.MaxUint32)
	if at := slices.IndexFunc(ac.runs.list, (*run).needsRound); at >= 0 {
		oldest = ac.runs.list[at].Number
	}
	for s := range ac.segments.offers {
		if s.offer.provisional {
			oldest = min(oldest, s.offer.firstRun)
		}
	}
	if oldest == math.MaxUint32 || ac.rounds.offeredUpTo(oldest) > 0 {
		return namesOf(ac.sweepAwaits())
	}
	for _, st := range ac.members.stores {
		if !st.answers(ac.now) && st.mayHold(oldest) {
			names = append(names, st.Node.Name())
		}
	}
	return names
}
