package ledger

// A verdict is *provisional* if its attempt lacked some or all of an event. An earlier attempt may have had more, and the
// readouts may have freed the event for that attempt's result. So a provisional verdict counts only after the stores
// have offered all that they hold (rounds.go). Dead time can yield even then (deadtime.go). A verdict that lacks boards
// is a decision and cannot, so it does not count while a whole result may come (deferred.go).

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// unconfirmed is what a fill's record says of the provisional verdicts that have counted.
type unconfirmed struct {
	// Lesser is the blocks in which a verdict has won that is incomplete, or whole only by a mask that reached back.
	Lesser packedSet `json:"doubted,omitzero"`
	// Unsummed means that an earlier release has stored the fill, so that records of it may have vanished (unaccounted.go).
	Unsummed bool `json:"unsummed,omitempty"`
	doubt
	deadTime
}

// settleProvisional decides the offers that have provisional verdicts.
//
// A provisional verdict says that a readout no longer has an event. The reason may be
// that the event was judged, stored on two racks and released. That result must
// win, so a provisional verdict waits until any such result has been offered, and then
// for every offer with a better verdict on the same IDs.
func (cl *claims) settleProvisional() {
	if cl.lastProvisional == 0 {
		return
	}
	var ready []*seg
	// waiting has, by rank, the IDs that offers which cannot be decided yet could win.
	waiting := map[parcel.Rank]byBlock{}
	wait := func(s *seg) {
		for _, p := range s.offer.parts {
			if waiting[p.Rank()] == nil {
				waiting[p.Rank()] = byBlock{}
			}
			waiting[p.Rank()].add(blockOf(p), cl.winnable(p))
		}
	}
	contested := func(p model.Part) bool {
		for rank, blocks := range waiting {
			if rank.Compare(p.Rank()) < 0 && slices.ContainsFunc(p.IDs, blocks[blockOf(p)].Overlaps) {
				return true
			}
		}
		return false
	}
	offered := map[ids.Fill]uint64{} // by fill
	heard := func(s *seg) bool {
		fill := s.offer.firstFill
		if _, known := offered[fill]; !known {
			offered[fill] = cl.rounds.offeredUpTo(fill)
		}
		return s.Order < offered[fill]
	}
	unfed := slices.DeleteFunc(cl.fills.open(), func(f *fill) bool { return !cl.mayEndUnfed(f) })
	anyProvisional := false
	for s := range cl.segments.offers {
		anyProvisional = anyProvisional || s.offer.provisional
		switch {
		case s.id.Kind == segment.Buffer && s.onTwoRacks(replica.sound) && (!s.offer.provisional || heard(s) && !s.offer.awaitsEndOfFill(unfed)) && cl.canClaim(s):
			ready = append(ready, s)
		case slices.ContainsFunc(s.copies, replica.usable):
			wait(s)
		}
	}
	if !anyProvisional {
		cl.lastProvisional = 0
	}
	slices.SortFunc(ready, byOrder)
	for before := -1; len(ready) != before; {
		before = len(ready)
		ready = slices.DeleteFunc(ready, func(s *seg) bool {
			held := slices.ContainsFunc(s.offer.parts, contested)
			if held {
				wait(s)
			}
			return held
		})
	}
	for _, s := range ready {
		cl.deferLacking(s.offer)
	}
	cl.claim(ready)
}
