package filer

// A destroyed buffer segment or page stays on record, because its blocks must open again if it returns. Those blocks can
// also get all their verdicts from elsewhere, as from the archives of a lost history (ledger/foundblocks.go). Nothing is then
// lost with it, and it is forgotten.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// DropOutlived forgets such segments, unless they may have had better verdicts than those that count.
func (pa *Paging) DropOutlived() {
	for _, s := range slices.SortedFunc(maps.Keys(pa.segments.Gone), tracker.ByOrder) {
		switch p := pa.pages.ByName[s.ID.Name]; {
		case s.Kept != nil || s.Contested || pa.deletions.ForGood[s.ID] || pa.deletions.Outlived(s) != tracker.Proven:
		case s.ID.Kind == segment.Buffer:
			pa.segments.Forget(s)
		case s.ID.Kind == segment.Page && p != nil && p.Destroyed:
			pa.endDestroyed(p)
		}
	}
}
