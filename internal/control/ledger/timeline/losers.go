package timeline

// A *loser* is a buffer segment that can win no ID. That its IDs are claimed is no reason to delete it: a winner whose
// record is missing, or is not in memory, looks just the same. So a loser is deleted only when each of its IDs has a
// winner on record, in a parked segment, a result or an archive.
//
// The record of a parked segment does not list its IDs. A leader remembers them for the claims that it has made itself.
// A loser to an earlier leader's claim therefore usually stays until stage two has judged the winner.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// NoteParked remembers the IDs that a segment has won, once its record is among those of its blocks.
func (fs *Fills) NoteParked(s *tracker.Segment, won persist.ByBlock) {
	fs.EachWork(s, func(_ *Fill, w *Work, i int) { w.Parked = persist.Union(w.Parked, won[s.Blocks[i]]) })
}

// withoutWinnerIn returns those of some IDs for which a block has no winner on record.
func (f *Fill) withoutWinnerIn(block uint64, set ids.Set) ids.Set {
	if v := f.VolumeOf(block); v != nil {
		return set.Minus(v.Gone.Missing(v.IDs))
	}
	if b := f.Blocks[block]; b != nil && b.IsClosed() {
		return set.Minus(b.Decided())
	}
	w := f.Open[block]
	if w == nil {
		return set
	}
	set = set.Minus(w.Covered)
	// Any of the block's parked segments may be the winner, so all of them must be on two racks.
	if slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.Parked() && s.SafeOn(tracker.TwoRacks) != tracker.Proven }) {
		return set
	}
	return set.Minus(w.Parked)
}

// WithoutWinner returns the IDs of a loser's part for which no block is known to have a winner.
func (f *Fill) WithoutWinner(p model.Part) ids.Set {
	rest := f.withoutWinnerIn(p.Block, p.IDs)
	// The loser's sheet may name another block than the one that has the IDs in the end.
	for len(rest) > 0 {
		first := rest[0].First
		rest = f.withoutWinnerIn(f.BlockNear(first), rest)
		if rest.Has(first) {
			break
		}
	}
	return rest
}

// HasWinnerOfExactly reports whether a segment on two racks waits to be judged on just these IDs. The checksum in its
// record shows that to any leader.
func (fs *Fills) HasWinnerOfExactly(set persist.ByBlock) bool {
	k, sum := set.Keys()[0], set.Sum()
	w := fs.Get(k.Fill()).Open[k.Block()]
	return w != nil && slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.WonSum == sum && s.SafeOn(tracker.TwoRacks) == tracker.Proven })
}
