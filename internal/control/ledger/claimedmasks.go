package ledger

// A verdict can be destroyed before its block closes, although a reader has seen it. So its mask is noted when it wins,
// and that note stands in for it in the record (decidedmasks.go).

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// noteClaimedMasks notes the masks of the IDs that a part has won.
func (cl *claims) noteClaimedMasks(p model.Part, won ids.Set) {
	f := cl.fills.get(p.Fill)
	if len(f.Schedule.Masks) == 0 {
		return
	}
	shares := []decidedShare{{ids: won}}
	for _, m := range p.Masked {
		shares[0].ids = shares[0].ids.Minus(m.IDs)
		shares = append(shares, decidedShare{parcel.Setting{Masked: m.Boards}, won.Intersect(m.IDs)})
	}
	var replaced, changed bool
	f.Deviations, replaced = f.deviate(f.Deviations, won, nil) // those of a destroyed winner
	if f.Unclosed, changed = f.deviate(f.Unclosed, won, shares); changed || replaced {
		cl.fills.save(f)
	}
}

// takeClaimedMasks drops the notes on a block that is closing. It returns the deviations of the block's destroyed verdicts.
func (f *fill) takeClaimedMasks(b *block) (destroyed []decidedShare, changed bool) {
	for _, d := range slices.Concat(f.Deviations, f.Unclosed) {
		destroyed = append(destroyed, decidedShare{parcel.Setting{Masked: d.Boards}, d.IDs.Intersect(b.Gone.Set)})
	}
	f.Unclosed, changed = f.deviate(f.Unclosed, ids.Of(b.Range()), nil)
	f.Unclosed = slices.DeleteFunc(f.Unclosed, func(d maskDeviation) bool { return len(d.IDs.Set) == 0 })
	return destroyed, changed
}
