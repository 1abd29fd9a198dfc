// Package validity keeps the ranges of blocks for which each payload is valid.
//
// Its invariant is that no two ranges of one condition share a block. The package decides nothing: the ledger says
// which ranges may be set, and stores those that change.
package validity

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Table has each condition's ranges, in order of run and block.
type Table map[string][]model.PayloadRange

// Names lists the conditions that have any range.
func (t Table) Names() []string { return slices.Sorted(maps.Keys(t)) }

// begunBy returns the ranges of a condition that begin at a block or before it, in its run or an earlier one.
func (t Table) begunBy(name string, run ids.Run, block uint64) []model.PayloadRange {
	all := t[name]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Run > run || all[i].Run == run && all[i].Blocks.First > block })]
}

// At returns the range of a condition that has a block.
func (t Table) At(name string, run ids.Run, block uint64) (model.PayloadRange, bool) {
	if begun := t.begunBy(name, run, block); len(begun) > 0 {
		if last := begun[len(begun)-1]; last.Run == run && last.Blocks.Has(block) {
			return last, true
		}
	}
	return model.PayloadRange{}, false
}

// GivenBy yields the given ranges of a condition that begin at a block or before it, the latest first.
func (t Table) GivenBy(name string, run ids.Run, block uint64) iter.Seq[model.PayloadRange] {
	return func(yield func(model.PayloadRange) bool) {
		for _, r := range slices.Backward(t.begunBy(name, run, block)) {
			if r.State == model.Given && !yield(r) {
				return
			}
		}
	}
}

// InRun returns a condition's ranges in one run. They are valid until the next call of Set.
func (t Table) InRun(name string, run ids.Run) []model.PayloadRange {
	begun := t.begunBy(name, run, model.ToRunsEnd)
	return begun[sort.Search(len(begun), func(i int) bool { return begun[i].Run == run }):]
}

// Set enters a range. It cuts the range's blocks out of the condition's other ranges, and joins it to any neighbour that
// is alike. It returns the ranges that have left the table, and those that have taken their place.
func (t Table) Set(r model.PayloadRange) (removed, added []model.PayloadRange) {
	all := t[r.Name]
	from := sort.Search(len(all), func(i int) bool {
		return all[i].Run > r.Run || all[i].Run == r.Run && all[i].Blocks.End >= r.Blocks.First
	})
	to := len(t.begunBy(r.Name, r.Run, r.Blocks.End))
	removed = slices.Clone(all[from:to])
	var before, after model.PayloadRange // what is left of the first and the last range that r overlaps or touches
	if len(removed) > 0 {
		before, after = removed[0], removed[len(removed)-1]
		if alike(before, r) {
			r.Blocks.First = min(r.Blocks.First, before.Blocks.First)
		}
		if alike(after, r) {
			r.Blocks.End = max(r.Blocks.End, after.Blocks.End)
		}
		before.Blocks.End, after.Blocks.First = r.Blocks.First, r.Blocks.End
	}
	added = slices.DeleteFunc([]model.PayloadRange{before, r, after}, func(r model.PayloadRange) bool { return r.Blocks.End <= r.Blocks.First })
	t[r.Name] = slices.Replace(all, from, to, added...)
	return removed, added
}

func alike(a, b model.PayloadRange) bool {
	return a.State == b.State && a.Hash == b.Hash && a.Cause == b.Cause
}

// Check fails if a range is empty, out of order, or shares a block with another.
func (t Table) Check() error {
	for _, name := range t.Names() {
		var last model.PayloadRange
		for _, r := range t[name] {
			if r.Blocks.End <= r.Blocks.First || cmp.Or(cmp.Compare(r.Run, last.Run), cmp.Compare(r.Blocks.First, last.Blocks.End)) < 0 {
				return fmt.Errorf("condition %s has a range for %s after one for %s", name, r.Place(), last.Place())
			}
			last = r
		}
	}
	return nil
}
