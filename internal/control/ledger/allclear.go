package ledger

// Released data is on the stores a while before the ledger hears of it. So once a copy
// may have been lost, the counts of segments alone can give no all-clear.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/storeclient/placement"
)

// sweep puts all that was released before some moment on two racks.
type sweep struct {
	// from is when it begins, which leaves time for the second copy of a parcel whose first
	// the lost store has confirmed. It is zero if there is no sweep.
	from    time.Time
	asked   uint64 // serial at which the stores were asked to offer all
	offered uint64 // serial at which they had
}

// beginSweep starts a sweep afresh.
func (l *Ledger) beginSweep() {
	if !l.allClaimed() {
		l.sweep = sweep{from: l.now.Add(placement.MaxPatience)}
	}
}

// risk is what has happened to the stores, as the head records it.
type risk struct {
	AtRisk  bool  `json:"at_risk,omitempty"` // copies may have been lost since the last all-clear
	Unswept []int `json:"unswept,omitempty"` // the stores that may have lost them, since the last sweep
}

// noteRisk takes back the all-clear, since a store may have lost copies.
func (l *Ledger) noteRisk(st *store) {
	if l.beginSweep(); !l.sweep.from.IsZero() && !slices.Contains(l.head.Unswept, st.Node.Index) {
		l.head.Unswept = append(l.head.Unswept, st.Node.Index)
	}
	l.head.AtRisk = true
	l.saveHead()
}

// sweepAwaits lists the silent stores that may have the last copy of a parcel, because a store
// in another rack may have lost the other.
func (l *Ledger) sweepAwaits() (awaited []*store) {
	unswept := slices.DeleteFunc(slices.Clone(l.stores), func(st *store) bool { return !slices.Contains(l.head.Unswept, st.Node.Index) })
	for _, st := range unswept {
		elsewhere := func(o *store) bool { return o.Node.Rack != st.Node.Rack }
		if !st.live && st.Standing != api.Absent && !st.Emptied && slices.ContainsFunc(unswept, elsewhere) {
			awaited = append(awaited, st)
		}
	}
	return awaited
}

func (l *Ledger) noteAllClear() {
	if l.head.AtRisk && l.sweep.from.IsZero() && l.storage().UnderReplicated == 0 {
		l.head.AtRisk = false
		l.saveHead()
	}
}

func (l *Ledger) advanceSweep() {
	s := &l.sweep
	owes := func(st *store) bool { return st.live && !st.Emptied && st.offered <= s.asked }
	switch {
	case l.allClaimed() || s.offered != 0 && l.unswept() == 0:
		if *s = (sweep{}); l.head.Unswept != nil {
			l.head.Unswept = nil
			l.saveHead()
		}
	case s.from.IsZero() || l.now.Before(s.from):
	case s.asked == 0:
		s.asked = l.askRound()
	case s.offered == 0 && !slices.ContainsFunc(l.stores, owes) && len(l.sweepAwaits()) == 0:
		s.offered = l.next()
	}
}

// unswept counts the offers that a sweep waits for. Until it knows them all, that is at least 1.
func (l *Ledger) unswept() (count int) {
	if l.sweep.from.IsZero() {
		return 0
	}
	for s := range l.offers {
		if s.danger >= leaving && (l.sweep.offered == 0 || s.Order < l.sweep.offered) && l.canWin(s.offer.parts) {
			count++
		}
	}
	if l.sweep.offered == 0 {
		return max(count, 1)
	}
	return count
}

// noteEmptied records that retired stores can be switched off: they take no more writes, have
// offered all that they took, and all of that is on two other racks.
func (l *Ledger) noteEmptied() {
	for _, st := range l.stores {
		drained := !st.live || st.refusing != 0 && st.offered > st.refusing && st.inventoried
		if st.Standing == api.Retired && !st.Emptied && drained && st.segments() == 0 && l.sweep.from.IsZero() && l.mirror.established() && !l.mirrorIsThin() {
			st.Emptied = true
			l.saveMember(st.member)
		}
	}
}

// storage is the health of what the stores hold.
func (l *Ledger) storage() api.Storage {
	s := api.Storage{
		Segments: len(l.segments) - len(l.offers), Gone: len(l.gone), Chores: l.repairs.count[surplus],
		Unreachable: l.repairs.count[unreachable], ScrubAsked: l.head.Scrub, Scrubbed: l.head.Scrub,
	}
	for gone := range l.gone {
		if gone.id.Kind == segment.Archive && len(gone.IDs) == 0 {
			s.GoneBlocks++
		}
	}
	if l.mirrorIsThin() && l.mirror.Stale == "" {
		s.UnderReplicated++
	}
	for _, n := range l.repairs.count[leaving:] {
		s.UnderReplicated += n
	}
	// An offer waits for its second copy as a matter of course. It is a chore.
	for offer := range l.offers {
		s.Chores++
		if offer.danger >= leaving {
			s.UnderReplicated--
		}
		if offer.danger == unreachable {
			s.Unreachable--
			s.Chores--
		}
	}
	for _, st := range l.stores {
		if !st.live {
			continue
		}
		s.Scrubbed = min(s.Scrubbed, st.Scrubbed)
		s.Chores += len(st.doomed) + len(st.copying) + len(st.unknown)
		if !st.inventoried {
			s.Chores++
		}
	}
	l.countFiled(&s)
	unknown := l.unswept()
	if !l.allInventoried() {
		unknown = max(unknown, 1)
	}
	if s.Unchecked += unknown; l.head.AtRisk && s.Unchecked > 0 {
		s.UnderReplicated = max(s.UnderReplicated+unknown, 1)
	}
	return s
}
