package model

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// RunsOfFill picks a fill's runs from the list of all.
func RunsOfFill(runs []RunInfo, fill ids.Fill) []RunInfo {
	return slices.DeleteFunc(slices.Clone(runs), func(r RunInfo) bool { return r.Fill != fill })
}

// JoinRuns describes a fill as if it were one run. It needs all the fill's runs, in order.
func JoinRuns(runs []RunInfo) RunInfo {
	fill := runs[0]
	fill.Totals = Totals{}
	fill.Totals.Merge(runs[0].Totals) // a copy, maps included
	for _, r := range runs[1:] {
		if !r.Late {
			fill.Stop = r.Stop
		}
		if r.LastClosed.After(fill.LastClosed) {
			fill.LastClosed = r.LastClosed
		}
		fill.IDs.End, fill.Ended, fill.Drained = r.IDs.End, r.Ended, fill.Drained && r.Drained
		fill.Blocks, fill.Complete, fill.Damaged = fill.Blocks+r.Blocks, fill.Complete+r.Complete, fill.Damaged+r.Damaged
		fill.Absent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fill.Absent, r.Absent))))
		fill.Lacking = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fill.Lacking, r.Lacking))))
		if len(fill.Masks) > 0 && (len(r.Masks) == 0 || r.Masks[0].Begins() > r.IDs.First) { // a run that begins unmasked lists no change for that
			fill.Masks = append(slices.Clip(fill.Masks), MaskChange{FromID: r.IDs.First})
		}
		fill.Masks = slices.Concat(fill.Masks, r.Masks)
		fill.MaskExceptions = slices.Concat(fill.MaskExceptions, r.MaskExceptions)
		fill.Totals.Merge(r.Totals)
		fill.Flags = BoardFlags{Checking: fill.Flags.Checking || r.Flags.Checking} // the flags themselves go by run
	}
	return fill
}

// CurrentRun picks the run that is meant when none is named, from all runs in order. That is the newest run that an
// operator started, and so never a late run. A run with no start time stands for a number that a recovery skipped, and
// is picked only if there is no other.
func CurrentRun[R any](runs []R, describe func(R) (late bool, start time.Time)) (current R, found bool) {
	for _, r := range slices.Backward(runs) {
		if late, start := describe(r); !late && !start.IsZero() {
			return r, true
		} else if !late && !found {
			current, found = r, true
		}
	}
	return current, found
}
