package ledger

// A dispatcher reports where it began a change of mask. Its predecessor may have begun that change in time, and those
// results may be the ones that win. The record then follows them.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// explainEarly takes a block's results that lie before the change at index next, and whose mask is not the one on record
// for them. If a change that was already due has that mask, it moves that change's start back as far as the results
// allow. It returns the IDs that no such change explains.
func (sd *schedules) explainEarly(f *fill, block uint64, next int, masked parcel.Set, judged ids.Set) ids.Set {
	masks := f.Schedule.Masks
	later := slices.IndexFunc(masks[next:], func(c model.MaskChange) bool { return c.Boards == masked })
	if later < 0 {
		return judged
	}
	later += next
	change := masks[later]
	due := judged.Within(ids.Range{First: change.FromID, End: change.Begins()})
	if len(due) == 0 {
		return judged
	}
	if tail := due[len(due)-1]; f.keepsMask(block, masked, ids.Range{First: tail.End, End: change.Begins()}) {
		masks = slices.Clone(masks)
		for i := next; i <= later; i++ {
			if masks[i].BeganID = min(masks[i].Begins(), tail.First); masks[i].BeganID <= masks[i].FromID {
				masks[i].BeganID = 0
			}
		}
		f.Schedule.Masks = masks
		sd.history.record("ledger", "mask corrected", fmt.Sprintf("the results that count have the mask %v from ID %d of run %d, and not only from ID %d",
			masked, tail.First, f.runOfID(tail.First).Number, change.Begins()))
		sd.fills.save(f)
		sd.orders.revise()
	}
	return judged.Minus(due)
}

// keepsMask reports whether a range lies past a block, and no closed block in it has another mask. An open one that turns
// out to have another moves the change on again.
func (f *fill) keepsMask(block uint64, masked parcel.Set, rest ids.Range) bool {
	if own := f.block(block); !rest.Empty() && (own == nil || rest.First < own.End) {
		return false
	}
	for number := block + 1; number < f.count() && !rest.Empty(); number++ {
		b := f.block(number)
		if b != nil && b.First >= rest.End {
			break
		}
		differs := func(s model.Share) bool { return s.Masked != masked }
		if b == nil || b.closed() && !b.Range().Empty() && slices.ContainsFunc((model.Block{BlockCut: b.BlockCut, Shares: b.Shares}).EveryShare(), differs) {
			return false
		}
	}
	return true
}

// inClosedBlock reports whether an ID is in a block that is closed and not filed.
func (f *fill) inClosedBlock(id uint64) bool {
	for _, b := range f.blocks {
		if b.closed() && b.Range().Has(id) {
			return true
		}
	}
	return false
}
