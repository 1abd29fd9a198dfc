package ledger

// A lost history may have judged some events of blocks that it never closed. Its results are admitted as its archives are
// (foundblocks.go). A result's file does not say whether it was committed, or which of its events it left undecided, so
// the fill's record keeps that from the returned mirror.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// lostResult is a result that only a lost history has committed.
type lostResult struct {
	File segment.ID `json:"file"`
	// Decided is emptied once the result has won what it could.
	Decided packedSet `json:"decided,omitzero"`
}

func (f *fill) lostResult(id segment.ID) *lostResult {
	if at := slices.IndexFunc(f.LostResults, func(r lostResult) bool { return r.File == id }); at >= 0 {
		return &f.LostResults[at]
	}
	return nil
}

// resultsToAdmit returns the results of another history's fill that may have verdicts which this ledger lacks.
func (r *recovery) resultsToAdmit(other *fill) (results []lostResult) {
	own := r.fills.sameAs(other)
	if own == nil {
		return nil
	}
	inOpenBlocks := map[*seg]bool{}
	for _, w := range other.open {
		for _, s := range w.segments {
			inOpenBlocks[s] = true
		}
	}
	archived := own.archivedIDs()
	for _, s := range slices.SortedFunc(maps.Keys(inOpenBlocks), byOrder) {
		// An admitted file is deleted once its verdicts are archived, so it must have no others, and no undecided event.
		hasMore := s.WonSum != 0 || slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return k.fill() != other.Number })
		if s.id.Kind != segment.Result || hasMore || r.segments.byID[s.id] != nil || own.lostResult(s.id) != nil {
			continue
		}
		var decided ids.Set
		for i, k := range s.Blocks {
			if other.takes(k.block()) {
				decided.AddSet(s.readable(i))
			}
		}
		if len(decided.Minus(archived)) > 0 {
			results = append(results, lostResult{s.id, packedSet{decided}})
		}
	}
	return results
}

// admittedResult returns the decisions in an offered result that has no record, if it is admitted.
func (cl *claims) admittedResult(o nodeapi.Offer) (parts []model.Part) {
	for _, p := range o.Parts {
		f := cl.fills.get(p.Fill)
		if f == nil || len(parts) > 0 && p.Fill != parts[0].Fill {
			continue
		}
		if lost := f.lostResult(o.Segment); lost != nil && slices.ContainsFunc(p.IDs, lost.Decided.Overlaps) {
			parts = append(parts, model.Part{Fill: p.Fill, Block: p.Block, IDs: p.IDs.Intersect(lost.Decided.Set)})
		}
	}
	return parts
}

// mustOfferAgain reports whether an admitted result cannot be told yet what it wins. It must not be put aside meanwhile.
func (cl *claims) mustOfferAgain(o nodeapi.Offer) bool {
	if o.Segment.Kind != segment.Result {
		return false
	}
	_, known := cl.lacking(cl.admittedResult(o))
	return !known
}
