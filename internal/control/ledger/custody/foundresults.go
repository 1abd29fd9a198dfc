package custody

// A lost history may have judged some events of blocks that it never closed. Its results are admitted as its archives are
// (ledger/foundblocks.go). A result's file does not say whether it was committed, or which of its events it left undecided, so
// the fill's record keeps that from the returned mirror.

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// admittedResult returns the decisions in an offered result that has no record, if it is admitted.
func (cl *Claims) admittedResult(o nodeapi.Offer) (parts []model.Part) {
	for _, p := range o.Parts {
		f := cl.fills.Get(p.Fill)
		if f == nil || len(parts) > 0 && p.Fill != parts[0].Fill {
			continue
		}
		if lost := f.LostResult(o.Segment); lost != nil && slices.ContainsFunc(p.IDs, lost.Decided.Overlaps) {
			parts = append(parts, model.Part{Fill: p.Fill, Block: p.Block, IDs: p.IDs.Intersect(lost.Decided.Set)})
		}
	}
	return parts
}

// MustOfferAgain reports whether an admitted result cannot be told yet what it wins. It must not be put aside meanwhile.
func (cl *Claims) MustOfferAgain(o nodeapi.Offer) bool {
	if o.Segment.Kind != segment.Result {
		return false
	}
	_, known := cl.lacking(cl.admittedResult(o))
	return !known
}
