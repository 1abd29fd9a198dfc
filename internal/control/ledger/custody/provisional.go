package custody

// A verdict is *provisional* if its attempt lacked some or all of an event. An earlier attempt may have had more, and the
// readouts may have freed the event for that attempt's result. So a provisional verdict counts only after the stores
// have offered all that they hold (rounds.go). Dead time can yield even then (timeline/deadtime.go). A verdict that lacks boards
// is a decision and cannot, so it does not count while a whole result may come (deferred.go).

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// SettleProvisional decides the offers that have provisional verdicts.
//
// A provisional verdict says that a readout no longer has an event. The reason may be
// that the event was judged, stored on two racks and released. That result must
// win, so a provisional verdict waits until any such result has been offered, and then
// for every offer with a better verdict on the same IDs.
func (cl *Claims) SettleProvisional() {
	if cl.lastProvisional == 0 {
		return
	}
	var ready []*tracker.Segment
	// waiting has, by rank, the IDs that offers which cannot be decided yet could win.
	waiting := map[parcel.Rank]persist.ByBlock{}
	wait := func(s *tracker.Segment) {
		for _, p := range s.Offer.Parts {
			if waiting[p.Rank()] == nil {
				waiting[p.Rank()] = persist.ByBlock{}
			}
			waiting[p.Rank()].Add(persist.BlockOf(p), cl.winnable(p))
		}
	}
	contested := func(p model.Part) bool {
		for rank, blocks := range waiting {
			if rank.Compare(p.Rank()) < 0 && slices.ContainsFunc(p.IDs, blocks[persist.BlockOf(p)].Overlaps) {
				return true
			}
		}
		return false
	}
	offered := map[ids.Fill]uint64{} // by fill
	heard := func(s *tracker.Segment) bool {
		fill := s.Offer.FirstFill
		if _, known := offered[fill]; !known {
			offered[fill] = cl.rounds.OfferedUpTo(fill)
		}
		return s.Order < offered[fill]
	}
	unfed := cl.mayEndUnfed()
	anyProvisional := false
	for s := range cl.Segments.Offers {
		anyProvisional = anyProvisional || s.Offer.Provisional
		switch {
		case s.ID.Kind == segment.Buffer && s.OnTwoRacks(tracker.Copy.Sound) && (!s.Offer.Provisional || heard(s) && !awaitsEndOfFill(s.Offer, unfed)) && cl.canClaim(s):
			ready = append(ready, s)
		case slices.ContainsFunc(s.Copies, tracker.Copy.Usable):
			wait(s)
		}
	}
	if !anyProvisional {
		cl.lastProvisional = 0
	}
	slices.SortFunc(ready, tracker.ByOrder)
	for before := -1; len(ready) != before; {
		before = len(ready)
		ready = slices.DeleteFunc(ready, func(s *tracker.Segment) bool {
			held := slices.ContainsFunc(s.Offer.Parts, contested)
			if held {
				wait(s)
			}
			return held
		})
	}
	for _, s := range ready {
		cl.deferLacking(s.Offer)
	}
	cl.claim(ready)
}
