package ledger

// A destroyed buffer segment or page stays on record, because its blocks must open again if it returns. Those blocks can
// also get all their verdicts from elsewhere, as from the archives of a lost history (foundblocks.go). Nothing is then
// lost with it, and it is forgotten.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// outlived says whether all the blocks of a destroyed segment are complete, and safely archived.
func (dl *deletions) outlived(s *seg) proof {
	return weakest(len(s.Blocks), func(i int) proof {
		if k := s.Blocks[i]; dl.fills.get(k.fill()).closedWhole(k.block()) {
			return dl.archived(k, nil, twoRacks)
		}
		return wanting
	})
}

// dropOutlived forgets such segments, unless they may have had better verdicts than those that count.
func (pa *paging) dropOutlived() {
	for _, s := range slices.SortedFunc(maps.Keys(pa.segments.gone), byOrder) {
		switch p := pa.pages.byName[s.id.Name]; {
		case s.Kept != nil || s.Contested || pa.deletions.forGood[s.id] || pa.deletions.outlived(s) != proven:
		case s.id.Kind == segment.Buffer:
			pa.segments.forget(s)
		case s.id.Kind == segment.Page && p != nil && p.destroyed:
			pa.endDestroyed(p)
		}
	}
}
