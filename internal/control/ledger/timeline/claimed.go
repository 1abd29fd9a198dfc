package timeline

// This file has what a fill knows of its claims, and of the doubts that hold them up.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
)

// ClaimLog is how a fill's claimed set is stored: as the union of several records.
//
// Builders' segments interleave, so in production the set's newest seconds have
// some 80,000 ranges. Storing it whole with each commit would swamp the quorum.
type ClaimLog struct {
	Fresh  ids.Set  // claimed since the last commit
	Keys   []string // of the stored records
	Ranges int      // in those records
}

// ClaimedToItsEnd reports whether every ID has a winner, up to the end that the readouts have reported. They may have
// forgotten later IDs, so a silent store still gets time to return. Whatever it brings after that gets a late run.
func (f *Fill) ClaimedToItsEnd() bool {
	if !f.Ended || f.Released == nil || *f.Released == 0 || len(f.Lacks) > 0 {
		return false
	}
	known := ids.Of(f.Span(), f.Claimed.Span())
	if f.Last != nil {
		known.Add(f.Last.Range())
	}
	return f.Claimed.Covers(known.Span())
}

func LackOf(list []persist.Lack, st *tracker.Store) (_ persist.Lack, found bool) {
	if at := slices.IndexFunc(list, func(l persist.Lack) bool { return l.Store == st.Node.Index }); at >= 0 {
		return list[at], true
	}
	return persist.Lack{}, false
}

// Doubt is the part of a fill's record that says which blocks are in doubt, and because of which stores.
type Doubt struct {
	InDoubt persist.PackedSet `json:"in_doubt,omitzero"`
	Lacks   []persist.Lack    `json:"lacks,omitempty"`
}

func (d *Doubt) Concerns(st *tracker.Store) bool {
	_, lacks := LackOf(d.Lacks, st)
	return lacks
}

// unconfirmed is what a fill's record says of the provisional verdicts that have counted.
type unconfirmed struct {
	// Lesser is the blocks in which a verdict has won that is incomplete, or whole only by a mask that reached back.
	Lesser persist.PackedSet `json:"doubted,omitzero"`
	// Unsummed means that an earlier release has stored the fill, so that records of it may have vanished (custody/unaccounted.go).
	Unsummed bool `json:"unsummed,omitempty"`
	Doubt
	deadTime
}

// Unjudged is those of some IDs on which the block has no verdict that stage two has committed.
func (f *Fill) Unjudged(number uint64, set ids.Set) ids.Set {
	if v := f.VolumeOf(number); v != nil {
		return set.Intersect(v.Gone.Set)
	} else if b := f.Blocks[number]; b != nil && b.IsClosed() {
		return set.Minus(b.Decided())
	} else if w := f.Open[number]; w != nil {
		return set.Minus(w.Covered)
	}
	return set
}

// Judging reports whether stage two has yet to commit some segment of the block.
func (w *Work) Judging() bool {
	return w != nil && slices.ContainsFunc(w.Segments, (*tracker.Segment).AwaitsJudging)
}

// OutsideClosedBlocks is those of some IDs that no closed block has.
func (f *Fill) OutsideClosedBlocks(set ids.Set) ids.Set {
	open := ids.Of(ids.Range{First: f.Span().End, End: math.MaxUint64})
	for number := f.FirstOpen; number < f.Count(); number++ {
		if f.Takes(number) {
			open.Add(f.BlockAt(number).Range())
		}
	}
	return set.Intersect(open)
}

// AwaitsFeedersFor reports whether feeders may still bring some of these events.
func (f *Fill) AwaitsFeedersFor(events ids.Set) bool {
	return slices.ContainsFunc(events, f.FeedersAwaited.Overlaps)
}
