package timeline

// Two dispatchers can place a boundary differently, if the readouts disagree on it and the second hears other readouts
// than the first. The boundary that the ledger recorded stands. A stray is an ID whose sheet names another block than
// the ledger's. It is assigned to its block by a gap, before it is claimed.

import (
	"maps"
	"math"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Follow fits a reported block to the end of the last one, and to the IDs that have been claimed in it.
func (f *Fill) Follow(cut model.BlockCut) model.BlockCut {
	if cut.Block > 0 && cut.First != f.Span().End { // an earlier dispatcher had other marks
		cut.First, cut.Outage = f.Span().End, true
	}
	cut.End = max(cut.First, cut.End, f.Reach[cut.Block])
	return cut
}

// Strays is the IDs of a part that no segment has won, and that are known not to be in its block.
func (f *Fill) Strays(p model.Part) ids.Set {
	own := ids.Range{First: f.Span().End, End: math.MaxUint64}
	if b := f.BlockAt(p.Block); b != nil {
		own = b.Range()
	} else if p.Block < f.Count() {
		return nil // it is filed
	}
	if span := p.IDs.Span(); span.First >= own.First && span.End <= own.End {
		return nil
	}
	outside := p.IDs.Minus(ids.Of(own))
	strays := persist.Union(outside.Minus(f.Claimed), f.deadAmong(outside))
	if f.Ended { // IDs past the end extend the last block, or get a late run
		return strays.Within(f.Span())
	}
	return strays
}

// AddGaps assigns IDs that no segment has won to the unfiled blocks that have them, and those past the known blocks to the next.
func (f *Fill) AddGaps(r ids.Range) {
	if past := r.Clip(ids.Range{First: f.Span().End, End: math.MaxUint64}); !past.Empty() && !f.inGap(past) {
		f.Gaps = append(f.Gaps, Gap{past, f.Count()})
	}
	for _, number := range slices.Sorted(maps.Keys(f.Blocks)) {
		b := f.BlockAt(number)
		if b.First >= r.End {
			return
		}
		if !r.Clip(b.Range()).Empty() && !f.inGap(r.Clip(b.Range())) {
			f.Gaps = append(f.Gaps, Gap{r.Clip(b.Range()), number})
		}
	}
}

// inGap reports whether gaps already assign all of r to blocks.
func (f *Fill) inGap(r ids.Range) bool {
	var all ids.Set
	for _, g := range f.Gaps {
		all.Add(g.IDs)
	}
	return all.Covers(r)
}
