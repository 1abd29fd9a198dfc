package custody

// A verdict can be destroyed before its block closes, although a reader has seen it. So its mask is noted when it wins,
// and that note stands in for it in the record (timeline/decidedmasks.go).

import (
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// maxClaimRecords keeps the commit that replaces them small.
const maxClaimRecords = 4096

// Add records that IDs have been won.
func (cl *Claims) Add(f *timeline.Fill, won ids.Set) {
	f.Claimed = persist.Union(f.Claimed, won)
	f.Log.Fresh = persist.Union(f.Log.Fresh, won)
	cl.Unsaved[f] = struct{}{}
}

// Save writes one more record for each fill, with the claims made since the last commit. When a fill's records have
// grown to twice the size of its whole set, one record of that set replaces them.
func (cl *Claims) Save() {
	for f := range cl.Unsaved {
		record, log := f.Log.Fresh, &f.Log
		if log.Ranges+len(record) >= 2*len(f.Claimed) || len(log.Keys) == maxClaimRecords {
			for _, key := range log.Keys {
				cl.Dirty[key] = nil
			}
			record, *log = f.Claimed, timeline.ClaimLog{}
		}
		key := persist.RunRecordKey(persist.ClaimedPrefix, f.Number, uint64(len(log.Keys)))
		cl.Dirty[key] = persist.PackedSet{Set: record}
		log.Fresh, log.Keys, log.Ranges = nil, append(log.Keys, key), log.Ranges+len(record)
	}
	clear(cl.Unsaved)
}

// noteClaimedMasks notes the masks of the IDs that a part has won.
func (cl *Claims) noteClaimedMasks(p model.Part, won ids.Set) {
	f := cl.fills.Get(p.Fill)
	if len(f.Schedule.Masks) == 0 {
		return
	}
	shares := []timeline.DecidedShare{{IDs: won}}
	for _, m := range p.Masked {
		shares[0].IDs = shares[0].IDs.Minus(m.IDs)
		shares = append(shares, timeline.DecidedShare{Setting: parcel.Setting{Masked: m.Boards}, IDs: won.Intersect(m.IDs)})
	}
	var replaced, changed bool
	f.Deviations, replaced = f.Deviate(f.Deviations, won, nil) // those of a destroyed winner
	if f.Unclosed, changed = f.Deviate(f.Unclosed, won, shares); changed || replaced {
		cl.fills.Save(f)
	}
}

// placeStrays makes sure that an offer can win an ID only in the block that has it.
func (cl *Claims) placeStrays(o *tracker.Offer) {
	found := false
	for _, p := range o.Parts {
		f := cl.fills.Get(p.Fill)
		gaps := len(f.Gaps)
		for _, r := range f.Strays(p) {
			f.AddGaps(r)
		}
		if len(f.Gaps) > gaps {
			found = true
			cl.fills.Save(f)
		}
	}
	if found {
		cl.Relocate()
	}
}
