package ledger

// A kept segment (kept.go) may have no record, so repair does not see it. If a store that holds one is retired, other stores
// are told to make or verify copies, until two racks have it. The retired store's own copy is left alone.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// takeOffer records a store's offer of a kept segment.
func (k *keptSegment) takeOffer(st *store) {
	if !slices.Contains(k.holders, st) {
		k.holders = append(k.holders, st)
	}
	k.offeredIn[st] = st.began
}

// asSeg describes the copies for repair's rules. One counts as damaged unless its store's present process has offered it.
func (k *keptSegment) asSeg(id segment.ID) *seg {
	return describeKept(id, k.holders, k.refuser, func(st *store) bool { return !st.begun || k.offeredIn[st] != st.began })
}

// needs reports whether a store holds a kept segment that is not on two racks without it. The store must be retired.
func (dl *deletions) needs(st *store) bool {
	for id, k := range dl.kept {
		if slices.Contains(k.holders, st) && !k.asSeg(id).onTwoRacks(replica.lasting) {
			return true
		}
	}
	return false
}

// endKeptCopy forgets the order to copy a kept segment, and reports whether there was one.
func (st *store) endKeptCopy(id segment.ID) bool {
	before := len(st.keptCopies)
	st.keptCopies = slices.DeleteFunc(st.keptCopies, func(o model.CopyOrder) bool { return o.Segment == id })
	return len(st.keptCopies) < before
}

func (rp *repairs) moveKept() {
	leaving := func(st *store) bool { return st.Standing == model.Retired && !st.Emptied }
	if rp.now.Sub(rp.movedAt) < repairPause || !slices.ContainsFunc(rp.members.stores, leaving) {
		return
	}
	rp.movedAt = rp.now
	ordered := map[segment.ID]bool{}
	for _, st := range rp.members.stores {
		for _, o := range st.keptCopies {
			ordered[o.Segment] = ordered[o.Segment] || st.live
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(rp.deletions.kept), segment.ID.Compare) {
		k := rp.deletions.kept[id]
		s := k.asSeg(id)
		if ordered[id] || !slices.ContainsFunc(k.holders, leaving) || s.silent() || s.onTwoRacks(replica.lasting) {
			continue
		}
		if st := rp.target(s); st != nil && len(st.keptCopies) < copiesPerStore/4 {
			st.keptCopies = append(st.keptCopies, model.CopyOrder{Segment: id, From: s.otherHolders(st), Beside: rp.placeOn(st, s) == besideBuffer})
		}
	}
}
