package custody

// A *kept result* is a result that came too late to count, and has more of some events than the verdicts that do count
// (comparisons.go). It changes no decision and is in none of its block's counts. In other ways it is ordinary data:
// stage two judges it, it has a record, repair keeps it on two racks, and its blocks name it to readers. It is never
// deleted, even when those blocks are freed.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
)

// keepResult narrows a judged result of a kept segment to the IDs that are worth keeping, and tells the operator of them.
func (re *Results) keepResult(result *tracker.Segment, selected []model.Part) {
	result.KeepOnly(persist.GroupByBlock(slices.Concat(result.Kept.Better, re.fills.Locate(selected))))
	for i, k := range result.Blocks {
		if len(result.IDs[i]) > 0 {
			run, block := re.fills.Get(k.Fill()).Place(k.Block())
			re.segments.History.Record("ledger", "results kept", fmt.Sprintf(
				"run %d, block %d: results for %d events came too late to count, and have data that the block lacks; `kestrel export --kept` writes the selected ones",
				run, block, result.IDs[i].Len()))
		}
	}
}

// noteRivals is called when a lease commits its result. Other leases on the same kept result, such as a hedge, may have
// written a result too. No archive has those verdicts, so the committed result is what replaces them. A new leader
// does not know this, and keeps such files.
func (dl *Deletions) noteRivals(held *gating.Lease, result *tracker.Segment) {
	if held.Partial || held.Seg.Salvage != nil { // another lease may have judged more
		return
	}
	for _, number := range held.Leased {
		if number != held.Number {
			dl.beatenBy[number] = result.ID
		}
	}
}
