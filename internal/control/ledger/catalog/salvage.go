package catalog

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// SetSalvage begins, changes or ends a segment's salvage.
func (sg *Segments) SetSalvage(s *tracker.Segment, salvage *nodeapi.Salvage) {
	s.SetSalvage(salvage)
	sg.Save(s)
	sg.reviewCovered(s)
}

// reviewCovered works out afresh which IDs of a segment's open blocks have a verdict that can be read.
func (sg *Segments) reviewCovered(s *tracker.Segment) {
	sg.fills.EachWork(s, func(f *timeline.Fill, w *timeline.Work, i int) {
		if len(s.IDs) > 0 {
			w.Covered = nil
			for _, o := range w.Segments {
				w.Covered.AddSet(o.Readable(slices.Index(o.Blocks, s.Blocks[i])))
			}
		}
		sg.tasks.ConsiderArchive(f, s.Blocks[i].Block())
	})
}

// WriteOffRest replaces a salvaged buffer segment's record with that of a destroyed one, which has won only its spoiled IDs.
func (sg *Segments) WriteOffRest(old *tracker.Segment, judged persist.ByBlock) {
	won, record := old.SpoiledWon(), old.Without(judged)
	record.Blocks, record.WonSum = won.Keys(), won.Sum()
	sg.WriteOff(sg.Replace(old, record))
}
