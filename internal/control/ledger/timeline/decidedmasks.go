package timeline

// A fill's schedule of masks is only an order. The decisions in closed blocks are the record of what happened, and they
// can differ from the order in two ways. A change can begin late, and a mask also covers earlier events that were still
// waiting for its boards. The ledger keeps exactly those differences, and derives from them all that users are told.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// decidedMasks is what a fill's closed blocks say of its masks.
type decidedMasks struct {
	// Deviations has one entry for each mask under which events were decided in place of the ordered one.
	Deviations []maskDeviation `json:"mask_deviations,omitempty"`
	// Unclosed is the same for the verdicts that have won in blocks that are still open. Users do not see it.
	Unclosed []maskDeviation `json:"unclosed_mask_deviations,omitempty"`
	// DeadBlocks is the IDs of the closed blocks that have only dead time, and so show nothing of the masks.
	DeadBlocks persist.PackedSet `json:"dead_blocks,omitzero"`
	// MasksTold is what the history has said of each change of mask, by the change's index in the schedule.
	MasksTold []MaskTold `json:"masks_told,omitempty"`
}

type maskDeviation struct {
	Boards parcel.Set        `json:"boards"`
	IDs    persist.PackedSet `json:"ids"`
}

type MaskTold struct {
	BeganID uint64 `json:"began_id,omitempty"`
	Covered uint64 `json:"covered,omitempty"` // how many earlier events
}

// maskTimeline lists changes of mask in order. Its first entry is no change, but the empty mask with which a fill begins.
type maskTimeline []model.MaskChange

// span is the IDs to which entry i applies.
func (t maskTimeline) span(i int) ids.Range {
	if i+1 == len(t) {
		return ids.Range{First: t[i].Begins(), End: math.MaxUint64}
	}
	return ids.Range{First: t[i].Begins(), End: t[i+1].Begins()}
}

// OrderedMasks is the fill's masks as the operators ordered them. It keeps any BeganID that an earlier version stored.
func (f *Fill) OrderedMasks() maskTimeline {
	timeline := slices.Concat(maskTimeline{{}}, f.Schedule.Masks)
	for i := range timeline {
		timeline[i].NotBefore = 0
	}
	return timeline
}

// NoteMasks records the masks of a block that is closing, in place of any that it had when it closed before. It reports
// whether the fill's record has changed.
func (f *Fill) NoteMasks(block ids.Range, shares []DecidedShare) (changed bool) {
	f.Deviations, changed = f.Deviate(f.Deviations, ids.Of(block), shares)
	return changed
}

// Deviate replaces what a list says of some IDs with the deviations of their shares.
func (f *Fill) Deviate(list []maskDeviation, of ids.Set, shares []DecidedShare) (_ []maskDeviation, changed bool) {
	for i, d := range list {
		if len(d.IDs.Intersect(of)) > 0 {
			list[i].IDs, changed = persist.PackedSet{Set: d.IDs.Minus(of)}, true
		}
	}
	ordered := f.OrderedMasks()
	for _, share := range shares {
		for i, change := range ordered {
			other := share.IDs.Within(ordered.span(i))
			if len(other) == 0 || change.Boards == share.Masked {
				continue
			}
			at := slices.IndexFunc(list, func(d maskDeviation) bool { return d.Boards == share.Masked })
			if at < 0 {
				at, list = len(list), append(list, maskDeviation{Boards: share.Masked})
			}
			list[at].IDs.AddSet(other)
			changed = true
		}
	}
	return list, changed
}

// MasksBegun is the fill's masks, with the BeganID that the decisions within a range of IDs give each change. A change
// has begun after the last event that was decided under an older mask.
func (f *Fill) MasksBegun(within ids.Range) maskTimeline {
	ordered := f.OrderedMasks()
	begun := slices.Clone(ordered)
	for due := range ordered {
		span := ordered.span(due).Clip(within)
		for _, d := range f.Deviations {
			for _, r := range d.IDs.Within(span) {
				atStart := len(d.IDs.Missing(ids.Range{First: span.First, End: r.First}).Minus(f.DeadBlocks.Set)) == 0
				for i := ordered.inForce(due, d.Boards, atStart) + 1; i <= due; i++ {
					begun[i].BeganID = max(begun[i].BeganID, r.End)
				}
			}
		}
	}
	return begun
}

// inForce returns the entry under which events were built, given the entry that was due for them and the mask that they
// have. atStart says that they are the first events for which that entry was due.
func (t maskTimeline) inForce(due int, masked parcel.Set, atStart bool) int {
	if due > 0 && atStart && t[due-1].Boards == masked {
		return due - 1
	}
	var coverable parcel.Set // the boards that entry i or a later one masks
	for i := len(t) - 1; i > 0; i-- {
		coverable = coverable.Union(t[i].Boards)
		if i <= due && t[i].Boards.Minus(masked).Empty() && masked.Minus(coverable).Empty() {
			return i
		}
	}
	return 0
}

// Covered is the IDs before entry i that were decided without some of the boards which that entry takes out.
func (f *Fill) Covered(begun maskTimeline, i int) (covered ids.Set) {
	added := begun[i].Boards.Minus(begun[i-1].Boards)
	for earlier := i - 1; earlier >= 0 && !added.Empty(); earlier-- {
		added = added.Minus(begun[earlier].Boards)
		for _, d := range f.Deviations {
			if !d.Boards.Intersect(added).Empty() {
				covered.AddSet(d.IDs.Within(begun.span(earlier)))
			}
		}
	}
	return covered
}

// Masks lists the fill's changes of mask that affect this run. A mask that began in an earlier run is listed from this
// run's first ID. Only the run's own decisions count, so the list does not change once the run has drained.
func (r *Run) Masks() (masks []model.MaskChange) {
	span := r.Span()
	begun := r.OwnFill.MasksBegun(span)
	for i, change := range begun[1:] {
		if begun.Withdrawn(i + 1) {
			continue
		}
		if r.Number != r.Fill.FirstRun() && change.Begins() < span.First {
			if masks, change.FromID, change.BeganID = nil, span.First, 0; change.Boards.Empty() {
				continue
			}
		}
		if !r.FollowedByNext() || !r.Ended() || change.FromID < span.End {
			masks = append(masks, change)
		}
	}
	return masks
}

// MaskExceptions lists the run's decided events whose mask is not the one that masks gives them.
func (r *Run) MaskExceptions() (list []model.MaskException) {
	f, span := r.OwnFill, r.Span()
	if len(f.Deviations) == 0 {
		return nil
	}
	ordered, begun := f.OrderedMasks(), f.MasksBegun(span)
	add := func(boards parcel.Set, decided ids.Set) {
		for i, change := range begun {
			if change.Boards == boards {
				decided = decided.Minus(ids.Of(begun.span(i)))
			}
		}
		if at := slices.IndexFunc(list, func(e model.MaskException) bool { return e.Boards == boards }); at >= 0 {
			list[at].IDs.AddSet(decided)
		} else if len(decided) > 0 {
			list = append(list, model.MaskException{Boards: boards, IDs: decided.Clone()})
		}
	}
	asOrdered := ids.Of(span.Clip(ids.Range{End: f.ClosedBelow()}))
	if r.Drained() {
		asOrdered = ids.Of(span)
	}
	for _, d := range f.Deviations {
		add(d.Boards, d.IDs.Within(span))
		asOrdered = asOrdered.Minus(d.IDs.Set)
	}
	for i, change := range ordered {
		add(change.Boards, asOrdered.Within(ordered.span(i)))
	}
	return list
}

// TakeClaimedMasks drops the notes on a block that is closing. It returns the deviations of the block's destroyed verdicts.
func (f *Fill) TakeClaimedMasks(b *BlockRecord) (destroyed []DecidedShare, changed bool) {
	for _, d := range slices.Concat(f.Deviations, f.Unclosed) {
		destroyed = append(destroyed, DecidedShare{parcel.Setting{Masked: d.Boards}, d.IDs.Intersect(b.Gone.Set)})
	}
	f.Unclosed, changed = f.Deviate(f.Unclosed, ids.Of(b.Range()), nil)
	f.Unclosed = slices.DeleteFunc(f.Unclosed, func(d maskDeviation) bool { return len(d.IDs.Set) == 0 })
	return destroyed, changed
}

// DecidedShare is the IDs of a block that were decided under one setting.
type DecidedShare struct {
	parcel.Setting
	IDs ids.Set
}

// ClosedBelow is the ID below which all of the fill's blocks are closed.
func (f *Fill) ClosedBelow() uint64 {
	if f.FirstOpen == 0 {
		return 0
	}
	return f.firstID(f.FirstOpen)
}

// Withdrawn reports whether entry i only keeps the number of a change that was ordered again.
func (t maskTimeline) Withdrawn(i int) bool { return t[i].Boards == t[i-1].Boards }
