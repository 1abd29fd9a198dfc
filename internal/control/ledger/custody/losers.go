package custody

import (
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// replaced says whether every verdict of a loser has a winner on record.
func (dl *Deletions) replaced(parts []model.Part) tracker.Proof {
	unnamed := persist.ByBlock{}
	verdict := weakest(len(parts), func(i int) tracker.Proof {
		p, f := parts[i], dl.fills.Get(parts[i].Fill)
		if p.Grade == parcel.ProvisionalDead { // dead time is no decision, and needs no replacement
			return tracker.Proven
		}
		rest := f.WithoutWinner(p)
		unnamed.Add(persist.BlockOf(p), rest)
		switch {
		case len(rest) == 0:
			return tracker.Proven
		case f.Drained():
			return tracker.Wanting
		}
		return tracker.NotYet
	})
	if verdict == tracker.NotYet && dl.fills.HasWinnerOfExactly(unnamed) {
		return tracker.Proven
	}
	return verdict
}

// dropLoser deletes a loser if all its verdicts are replaced, and otherwise keeps it until that changes.
func (dl *Deletions) dropLoser(s *tracker.Segment, parts []model.Part) {
	switch verdict := dl.replaced(parts); verdict {
	case tracker.Proven:
		dl.segments.Discard(s, verdict)
		return
	case tracker.NotYet:
		dl.KeepAWhile(s.ID, func() bool { return dl.replaced(parts) == tracker.NotYet }, s.Holders())
	case tracker.Wanting:
		dl.Keep(s.ID, func() bool { return dl.replaced(parts) != tracker.Proven }, s.Holders()...)
	}
	dl.segments.Forget(s)
}
