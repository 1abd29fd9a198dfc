package ledger

// A *loser* is a buffer segment that can win no ID. That its IDs are claimed is no reason to delete it: a winner whose
// record is missing, or is not in memory, looks just the same. So a loser is deleted only when each of its IDs has a
// winner on record, in a parked segment, a result or an archive.
//
// The record of a parked segment does not list its IDs. A leader remembers them for the claims that it has made itself.
// A loser to an earlier leader's claim therefore usually stays until stage two has judged the winner.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// noteParked remembers the IDs that a segment has won, once its record is among those of its blocks.
func (fs *fills) noteParked(s *seg, won byBlock) {
	fs.eachWork(s, func(_ *fill, w *work, i int) { w.parked = union(w.parked, won[s.Blocks[i]]) })
}

// withoutWinnerIn returns those of some IDs for which a block has no winner on record.
func (f *fill) withoutWinnerIn(block uint64, set ids.Set) ids.Set {
	if v := f.volumeOf(block); v != nil {
		return set.Minus(v.Gone.Missing(v.IDs))
	}
	if b := f.blocks[block]; b != nil && b.closed() {
		return set.Minus(b.decided())
	}
	w := f.open[block]
	if w == nil {
		return set
	}
	set = set.Minus(w.covered)
	// Any of the block's parked segments may be the winner, so all of them must be on two racks.
	if slices.ContainsFunc(w.segments, func(s *seg) bool { return s.parked() && s.safeOn(twoRacks) != proven }) {
		return set
	}
	return set.Minus(w.parked)
}

// replaced says whether every verdict of a loser has a winner on record.
func (dl *deletions) replaced(parts []model.Part) proof {
	unnamed := byBlock{}
	verdict := weakest(len(parts), func(i int) proof {
		p, f := parts[i], dl.fills.get(parts[i].Fill)
		if p.Grade == parcel.ProvisionalDead { // dead time is no decision, and needs no replacement
			return proven
		}
		rest := f.withoutWinner(p)
		unnamed.add(blockOf(p), rest)
		switch {
		case len(rest) == 0:
			return proven
		case f.drained():
			return wanting
		}
		return notYet
	})
	if verdict == notYet && dl.fills.hasWinnerOfExactly(unnamed) {
		return proven
	}
	return verdict
}

// withoutWinner returns the IDs of a loser's part for which no block is known to have a winner.
func (f *fill) withoutWinner(p model.Part) ids.Set {
	rest := f.withoutWinnerIn(p.Block, p.IDs)
	// The loser's sheet may name another block than the one that has the IDs in the end.
	for len(rest) > 0 {
		first := rest[0].First
		rest = f.withoutWinnerIn(f.blockNear(first), rest)
		if rest.Has(first) {
			break
		}
	}
	return rest
}

// hasWinnerOfExactly reports whether a segment on two racks waits to be judged on just these IDs. The checksum in its
// record shows that to any leader.
func (fs *fills) hasWinnerOfExactly(set byBlock) bool {
	k, sum := set.keys()[0], set.sum()
	w := fs.get(k.fill()).open[k.block()]
	return w != nil && slices.ContainsFunc(w.segments, func(s *seg) bool { return s.WonSum == sum && s.safeOn(twoRacks) == proven })
}

// dropLoser deletes a loser if all its verdicts are replaced, and otherwise keeps it until that changes.
func (dl *deletions) dropLoser(s *seg, parts []model.Part) {
	switch verdict := dl.replaced(parts); verdict {
	case proven:
		dl.segments.discard(s, verdict)
		return
	case notYet:
		dl.keepAWhile(s.id, func() bool { return dl.replaced(parts) == notYet }, s.holders())
	case wanting:
		dl.keep(s.id, func() bool { return dl.replaced(parts) != proven }, s.holders()...)
	}
	dl.segments.forget(s)
}
