package custody

// After a scrub, a block's results stay on record until its archive is on three racks. If it is destroyed before then, the
// block opens again, and gets a new archive from those results. Only the IDs whose results are destroyed too are lost.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// Rearchive reopens the blocks whose archives are destroyed, and whose results have not been deleted.
func (bl *Blocks) Rearchive() {
	results := map[persist.BlockKey][]*tracker.Segment{}
	for s := range bl.segments.Gone {
		if s.ID.Kind == segment.Archive && len(s.IDs) == 0 && !s.Freed && !s.ResultsSought && bl.deletions.hasBeenOnThree(s.Blocks[0]) {
			results[s.Blocks[0]] = nil
			s.NoteResultsSought()
		}
	}
	if len(results) == 0 {
		return
	}
	for _, s := range bl.segments.ByID {
		for _, k := range s.Blocks {
			if list, wanted := results[k]; wanted && len(s.IDs) > 0 && s.Kept == nil {
				results[k] = append(list, s)
			}
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(results), persist.BlockKey.Compare) {
		f := bl.fills.Get(k.Fill())
		if b := f.Blocks[k.Block()]; b != nil && b.Freed == nil && canRearchive(k, b, results[k]) {
			bl.reopen(f, b, "its archive was destroyed, and is made again from its results")
			for _, s := range results[k] {
				bl.fills.JoinWork(s)
			}
		}
	}
}

// canRearchive reports whether the results are all that a block's archive was made from, and some of them are left.
// Once any has been deleted, the archive has been safe for a time and may have been transferred. A revision made of the
// few results that remain must not then take the place of that copy.
func canRearchive(k persist.BlockKey, b *timeline.BlockRecord, results []*tracker.Segment) bool {
	rest := b.Decided()
	for _, s := range results {
		rest = rest.Minus(s.IDs[slices.Index(s.Blocks, k)])
	}
	return len(rest) == 0 && slices.ContainsFunc(results, func(s *tracker.Segment) bool { return !s.Gone })
}
