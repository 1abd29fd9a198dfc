package ledger

// Two dispatchers can place a boundary differently, if the readouts disagree on it and the second hears other readouts
// than the first. The boundary that the ledger recorded stands. A stray is an ID whose sheet names another block than
// the ledger's. It is assigned to its block by a gap, before it is claimed.

import (
	"maps"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// follow fits a reported block to the end of the last one, and to the IDs that have been claimed in it.
func (f *fill) follow(cut model.BlockCut) model.BlockCut {
	if cut.Block > 0 {
		cut.First = f.span().End
	}
	cut.End = max(cut.First, cut.End, f.reach[cut.Block])
	return cut
}

// placeStrays makes sure that an offer can win an ID only in the block that has it.
func (cl *claims) placeStrays(o *offer) {
	found := false
	for _, p := range o.parts {
		f := cl.fills.get(p.Fill)
		gaps := len(f.Gaps)
		for _, r := range f.strays(p) {
			f.addGaps(r)
		}
		if len(f.Gaps) > gaps {
			found = true
			cl.fills.save(f)
		}
	}
	if found {
		cl.relocate()
	}
}

// strays is the IDs of a part that no segment has won, and that are known not to be in its block.
func (f *fill) strays(p model.Part) ids.Set {
	own := ids.Range{First: f.span().End, End: math.MaxUint64}
	if b := f.block(p.Block); b != nil {
		own = b.Range()
	} else if p.Block < f.count() {
		return nil // it is filed
	}
	if span := p.IDs.Span(); span.First >= own.First && span.End <= own.End {
		return nil
	}
	outside := p.IDs.Minus(ids.Of(own))
	strays := union(outside.Minus(f.claimed), f.deadAmong(outside))
	if f.Ended { // IDs past the end extend the last block, or get a late run
		return strays.Within(f.span())
	}
	return strays
}

// addGaps assigns IDs that no segment has won to the unfiled blocks that have them, and those past the known blocks to the next.
func (f *fill) addGaps(r ids.Range) {
	if past := r.Clip(ids.Range{First: f.span().End, End: math.MaxUint64}); !past.Empty() && !f.inGap(past) {
		f.Gaps = append(f.Gaps, gap{past, f.count()})
	}
	for _, number := range slices.Sorted(maps.Keys(f.blocks)) {
		b := f.block(number)
		if b.First >= r.End {
			return
		}
		if !r.Clip(b.Range()).Empty() && !f.inGap(r.Clip(b.Range())) {
			f.Gaps = append(f.Gaps, gap{r.Clip(b.Range()), number})
		}
	}
}

// inGap reports whether gaps already assign all of r to blocks.
func (f *fill) inGap(r ids.Range) bool {
	var all ids.Set
	for _, g := range f.Gaps {
		all.Add(g.IDs)
	}
	return all.Covers(r)
}
