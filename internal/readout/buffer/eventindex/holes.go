package eventindex

import (
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/words"
)

// A hole is a range of marked IDs of which the readout has received no fragment. The dispatcher uses holes to tell
// which marks have evidence behind them. Claiming too little evidence is safe, so where there are too many holes to
// keep or to report, some are joined into one.
const keptHoles, reportedHoles = 4096, 16

// NoteHoles records the holes between the head and the next mark. That mark's batches must have been added.
func (ix *Index) NoteHoles(nextID uint64) {
	if !ix.Head.Started {
		return
	}
	rest := ids.Range{First: ix.Head.NextID, End: nextID}
	for _, b := range ix.Overlapping(rest) {
		ix.holes.Add(ids.Range{First: rest.First, End: b.First})
		ix.noteEmptyRecords(b)
		rest.First = b.End
	}
	ix.holes.Add(rest)
	if len(ix.holes) > keptHoles {
		ix.holes.Add(ix.holes[:len(ix.holes)-keptHoles/2].Span())
	}
}

// noteEmptyRecords records the events of a batch that have no bytes. Version 1 of the board protocol gives such a record
// to every ID that its feeder has passed over.
func (ix *Index) noteEmptyRecords(b *Batch) {
	if b.Spilled() || words.Rise(b.Parts[0].Offsets) {
		return
	}
	offsets := b.Parts[0].Offsets
	for i := 1; i < len(offsets); i++ {
		if offsets[i] != offsets[i-1] {
			continue
		}
		if id := b.First + uint64(i-1); b.BytesBefore(id) == b.BytesBefore(id+1) {
			ix.holes.Add(ids.One(id))
		}
	}
}

// Holes returns the holes that overlap or touch r, each of them whole.
func (ix *Index) Holes(r ids.Range) ids.Set {
	from := sort.Search(len(ix.holes), func(i int) bool { return ix.holes[i].End >= r.First })
	to := sort.Search(len(ix.holes), func(i int) bool { return ix.holes[i].First > r.End })
	holes := ix.holes[from:max(from, to)]
	if len(holes) <= reportedHoles {
		return slices.Clone(holes)
	}
	return append(slices.Clone(holes[:reportedHoles-1]), holes[reportedHoles-1:].Span())
}
