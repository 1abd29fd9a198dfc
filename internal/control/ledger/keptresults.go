package ledger

// A *kept result* is a result that came too late to count, and has more of some events than the verdicts that do count
// (comparisons.go). It changes no decision and is in none of its block's counts. In other ways it is ordinary data:
// stage two judges it, it has a record, repair keeps it on two racks, and its blocks name it to readers. It is never
// deleted, even when those blocks are freed.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// keptResult marks the record of a segment whose verdicts do not count, and are kept beside their blocks' archives.
type keptResult struct {
	// Better is the IDs for which it has more boards than the winner. Its other IDs are kept only if stage two selects them.
	Better []model.Part `json:"better,omitempty"`
}

// keepResult narrows a judged result of a kept segment to the IDs that are worth keeping, and tells the operator of them.
func (re *results) keepResult(result *seg, selected []model.Part) {
	result.keepOnly(groupByBlock(slices.Concat(result.Kept.Better, re.fills.locate(selected))))
	for i, k := range result.Blocks {
		if len(result.IDs[i]) > 0 {
			run, block := re.fills.get(k.fill()).place(k.block())
			re.segments.history.record("ledger", "results kept", fmt.Sprintf(
				"run %d, block %d: results for %d events came too late to count, and have data that the block lacks; `kestrel export --kept` writes the selected ones",
				run, block, result.IDs[i].Len()))
		}
	}
}

// noteRivals is called when a lease commits its result. Other leases on the same kept result, such as a hedge, may have
// written a result too. No archive has those verdicts, so the committed result is what replaces them. A new leader
// does not know this, and keeps such files.
func (dl *deletions) noteRivals(held *lease, result *seg) {
	if held.partial || held.seg.Salvage != nil { // another lease may have judged more
		return
	}
	for _, number := range held.leased {
		if number != held.number {
			dl.beatenBy[number] = result.id
		}
	}
}

// replacesRivals says whether a committed kept result is safe enough for its rivals to be deleted.
func (s *seg) replacesRivals() proof {
	if s.Salvage != nil {
		return wanting
	}
	return s.safeOn(twoRacks)
}

// keepsNothing reports whether a kept result has been judged, and has no ID that is worth keeping.
func (s *seg) keepsNothing() bool {
	return s.WonSum == 0 && !slices.ContainsFunc(s.IDs, func(set ids.Set) bool { return len(set) > 0 })
}

func (sg *segments) listKept(s *seg) {
	for _, k := range s.Blocks {
		sg.keptResults[k] = append(sg.keptResults[k], s)
	}
}

func (sg *segments) unlistKept(s *seg) {
	for _, k := range s.Blocks {
		sg.keptResults[k] = slices.DeleteFunc(sg.keptResults[k], func(other *seg) bool { return other == s })
		if len(sg.keptResults[k]) == 0 {
			delete(sg.keptResults, k)
		}
	}
}

// keptIn returns the kept results of a block that can be read, and the IDs that they have. The Lost of each source hides
// the block's other IDs.
func (sg *segments) keptIn(k blockKey, span ids.Range) (sources []model.Source, all ids.Set) {
	for _, s := range sg.keptResults[k] {
		if own := s.readable(slices.Index(s.Blocks, k)); len(own) > 0 {
			source := s.source()
			source.Lost = map[ids.Fill]ids.Set{k.fill(): own.Missing(span)}
			sources = append(sources, source)
			all.AddSet(own)
		}
	}
	return sources, all
}
