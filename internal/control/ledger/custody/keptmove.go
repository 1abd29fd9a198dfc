package custody

// A kept segment (kept.go) may have no record, so repair does not see it. If a store that holds one is retired, other stores
// are told to make or verify copies, until two racks have it. The retired store's own copy is left alone.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// TakeOffer records a store's offer of a kept segment.
func (k *keptSegment) TakeOffer(st *tracker.Store) {
	if !slices.Contains(k.Holders, st) {
		k.Holders = append(k.Holders, st)
	}
	k.OfferedIn[st] = st.Began
}

// asSeg describes the copies for repair's rules. One counts as damaged unless its store's present process has offered it.
func (k *keptSegment) asSeg(id segment.ID) *tracker.Segment {
	return tracker.DescribeKept(id, k.Holders, k.refuser, func(st *tracker.Store) bool { return !st.Begun || k.OfferedIn[st] != st.Began })
}

// StillNeeds reports whether a store holds a kept segment that is not on two racks without it. The store must be retired.
func (dl *Deletions) StillNeeds(st *tracker.Store) bool {
	for id, k := range dl.Kept {
		if slices.Contains(k.Holders, st) && !k.asSeg(id).OnTwoRacks(tracker.Copy.Lasting) {
			return true
		}
	}
	return false
}

func (rp *Repairs) moveKept() {
	leaving := func(st *tracker.Store) bool { return st.Standing == model.Retired && !st.Emptied }
	if rp.Now.Sub(rp.movedAt) < tracker.RepairPause || !slices.ContainsFunc(rp.members.Stores, leaving) {
		return
	}
	rp.movedAt = rp.Now
	ordered := map[segment.ID]bool{}
	for _, st := range rp.members.Stores {
		for _, o := range st.KeptCopies {
			ordered[o.Segment] = ordered[o.Segment] || st.Live
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(rp.deletions.Kept), segment.ID.Compare) {
		k := rp.deletions.Kept[id]
		s := k.asSeg(id)
		if ordered[id] || !slices.ContainsFunc(k.Holders, leaving) || s.Silent() || s.OnTwoRacks(tracker.Copy.Lasting) {
			continue
		}
		if st := rp.target(s); st != nil && len(st.KeptCopies) < tracker.CopiesPerStore/4 {
			st.KeptCopies = append(st.KeptCopies, model.CopyOrder{Segment: id, From: s.OtherHolders(st), Beside: rp.placeOn(st, s) == tracker.BesideBuffer})
		}
	}
}
