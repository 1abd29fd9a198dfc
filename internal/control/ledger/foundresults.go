package ledger

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// resultsToAdmit returns the results of another history's fill that may have verdicts which this ledger lacks.
func (r *recovery) resultsToAdmit(other *timeline.Fill) (results []timeline.LostResult) {
	own := sameFillIn(r.fills, other)
	if own == nil {
		return nil
	}
	inOpenBlocks := map[*tracker.Segment]bool{}
	for _, w := range other.Open {
		for _, s := range w.Segments {
			inOpenBlocks[s] = true
		}
	}
	archived := own.ArchivedIDs()
	for _, s := range slices.SortedFunc(maps.Keys(inOpenBlocks), tracker.ByOrder) {
		// An admitted file is deleted once its verdicts are archived, so it must have no others, and no undecided event.
		hasMore := s.WonSum != 0 || slices.ContainsFunc(s.Blocks, func(k persist.BlockKey) bool { return k.Fill() != other.Number })
		if s.ID.Kind != segment.Result || hasMore || r.segments.ByID[s.ID] != nil || own.LostResult(s.ID) != nil {
			continue
		}
		var decided ids.Set
		for i, k := range s.Blocks {
			if other.Takes(k.Block()) {
				decided.AddSet(s.Readable(i))
			}
		}
		if len(decided.Minus(archived)) > 0 {
			results = append(results, timeline.LostResult{File: s.ID, Decided: persist.PackedSet{Set: decided}})
		}
	}
	return results
}
