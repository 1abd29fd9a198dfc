package ledger

// A fill's schedule of masks is only an order. The decisions in closed blocks are the record of what happened, and they
// can differ from the order in two ways. A change can begin late, and a mask also covers earlier events that were still
// waiting for its boards. The ledger keeps exactly those differences, and derives from them all that users are told.

import (
	"fmt"
	"math"
	"slices"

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
	DeadBlocks packedSet `json:"dead_blocks,omitzero"`
	// MasksTold is what the history has said of each change of mask, by the change's index in the schedule.
	MasksTold []maskTold `json:"masks_told,omitempty"`
}

type maskDeviation struct {
	Boards parcel.Set `json:"boards"`
	IDs    packedSet  `json:"ids"`
}

type maskTold struct {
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

// orderedMasks is the fill's masks as the operators ordered them. It keeps any BeganID that an earlier version stored.
func (f *fill) orderedMasks() maskTimeline {
	timeline := slices.Concat(maskTimeline{{}}, f.Schedule.Masks)
	for i := range timeline {
		timeline[i].NotBefore = 0
	}
	return timeline
}

// noteMasks records the masks of a block that is closing, in place of any that it had when it closed before. It reports
// whether the fill's record has changed.
func (f *fill) noteMasks(block ids.Range, shares []decidedShare) (changed bool) {
	f.Deviations, changed = f.deviate(f.Deviations, ids.Of(block), shares)
	return changed
}

// deviate replaces what a list says of some IDs with the deviations of their shares.
func (f *fill) deviate(list []maskDeviation, of ids.Set, shares []decidedShare) (_ []maskDeviation, changed bool) {
	for i, d := range list {
		if len(d.IDs.Intersect(of)) > 0 {
			list[i].IDs, changed = packedSet{d.IDs.Minus(of)}, true
		}
	}
	ordered := f.orderedMasks()
	for _, share := range shares {
		for i, change := range ordered {
			other := share.ids.Within(ordered.span(i))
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

// masksBegun is the fill's masks, with the BeganID that the decisions within a range of IDs give each change. A change
// has begun after the last event that was decided under an older mask.
func (f *fill) masksBegun(within ids.Range) maskTimeline {
	ordered := f.orderedMasks()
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

// covered is the IDs before entry i that were decided without some of the boards which that entry takes out.
func (f *fill) covered(begun maskTimeline, i int) (covered ids.Set) {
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

// tellMasks writes in the history where changes of mask began late, and which events they covered. A change is told
// once the blocks up to its beginning have closed, and again if a block that closes later corrects that.
func (bl *blocks) tellMasks(f *fill) {
	if len(f.Deviations) == 0 {
		return
	}
	begun := f.masksBegun(f.span())
	for i := 1; i < len(begun) && (begun[i].Begins() < f.closedBelow() || f.drained()); i++ {
		if len(f.MasksTold) < i {
			f.MasksTold = append(f.MasksTold, maskTold{BeganID: f.Schedule.Masks[i-1].BeganID})
		}
		if begun.withdrawn(i) {
			continue
		}
		change, covered, told := begun[i], f.covered(begun, i), &f.MasksTold[i-1]
		run := f.runOfID(change.Begins()).Number
		outcome := fmt.Sprintf("and began at ID %d of run %d", change.Begins(), run)
		cover := fmt.Sprintf("which began at ID %d of run %d, also covered", change.Begins(), run)
		if change.Begins() >= f.span().End {
			outcome, cover = fmt.Sprintf("but run %d ended before it could begin", run), fmt.Sprintf("which had not begun when run %d ended, covered", run)
		}
		if told.BeganID != change.BeganID {
			bl.history.record("ledger", "mask late", fmt.Sprintf("the mask [%s] was due at ID %d, %s", change.Boards.Ranges(), change.FromID, outcome))
		}
		if told.Covered != covered.Len() && len(covered) > 0 {
			bl.history.record("ledger", "mask covered", fmt.Sprintf("the mask [%s], %s %d waiting events, from ID %d to %d",
				change.Boards.Ranges(), cover, covered.Len(), covered.Span().First, covered.Span().End-1))
		}
		if now := (maskTold{change.BeganID, covered.Len()}); *told != now {
			*told = now
			bl.fills.save(f)
		}
	}
}

// masks lists the fill's changes of mask that affect this run. A mask that began in an earlier run is listed from this
// run's first ID. Only the run's own decisions count, so the list does not change once the run has drained.
func (r *run) masks() (masks []model.MaskChange) {
	span := r.span()
	begun := r.fill.masksBegun(span)
	for i, change := range begun[1:] {
		if begun.withdrawn(i + 1) {
			continue
		}
		if r.Number != r.Fill.FirstRun() && change.Begins() < span.First {
			if masks, change.FromID, change.BeganID = nil, span.First, 0; change.Boards.Empty() {
				continue
			}
		}
		if !r.followedByNext() || !r.ended() || change.FromID < span.End {
			masks = append(masks, change)
		}
	}
	return masks
}

// maskExceptions lists the run's decided events whose mask is not the one that masks gives them.
func (r *run) maskExceptions() (list []model.MaskException) {
	f, span := r.fill, r.span()
	if len(f.Deviations) == 0 {
		return nil
	}
	ordered, begun := f.orderedMasks(), f.masksBegun(span)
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
	asOrdered := ids.Of(span.Clip(ids.Range{End: f.closedBelow()}))
	if r.drained() {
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
