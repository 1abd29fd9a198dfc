package bulletin

// If stores in two racks have come back empty, they may have had the only records of later runs, so the numbers must
// skip (timeline/runnumbers.go). But a caller that chooses the numbers knows which it has used, and a skip would put all its further
// numbers out of reach. On its site the skip is therefore *owed*: it is made when the ledger next has to choose a number
// itself, and lapses if the caller chooses one first. The history is the record of all this.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	SkipAction     = "runs skipped"
	skipOwedAction = "runs may be lost"
	numberedAction = "run numbered"
)

// callerNumbers reports whether a caller has ever chosen a run's number.
func (hi *History) callerNumbers() bool {
	return slices.ContainsFunc(hi.Fills.Runs, func(r *timeline.Run) bool { return r.Unused > 0 && !r.Unasked() }) ||
		slices.ContainsFunc(hi.Entries, func(c model.Change) bool { return c.Action == numberedAction })
}

// OweSkip makes sure that the ledger chooses no number which only lost disks knew.
func (hi *History) OweSkip() {
	if !hi.callerNumbers() {
		hi.SkipUnknownRuns()
	} else if !hi.OwesSkip() {
		hi.Record("ledger", skipOwedAction, fmt.Sprintf("lost disks may have had runs from %d on; give the next run a number that is unused, or else the numbers skip ahead", hi.Fills.NextNumber()))
	}
}

func (hi *History) OwesSkip() bool {
	for _, c := range slices.Backward(hi.Entries) {
		if c.Action == skipOwedAction || c.Action == SkipAction || c.Action == numberedAction {
			return c.Action == skipOwedAction
		}
	}
	return false
}

// MakeOwedSkip must be called before the ledger chooses a run's number.
func (hi *History) MakeOwedSkip() {
	if hi.OwesSkip() {
		hi.SkipUnknownRuns()
	}
}

// NoteChosen must be called when a run has begun under its caller's number.
func (hi *History) NoteChosen(who string, number ids.Run) {
	if hi.OwesSkip() || !hi.callerNumbers() {
		hi.Record(who, numberedAction, fmt.Sprintf("run %d has its number from its caller", number))
	}
}

// SkipUnknownRuns passes over every number that a silent node may know.
func (hi *History) SkipUnknownRuns() {
	next := hi.Fills.NextNumber()
	to := next + timeline.BlindSkip
	if byClock := int64(hi.Now.Sub(timeline.NumberingEpoch)/time.Second) + 1; byClock >= int64(next) && byClock < timeline.MaxRuns {
		to = ids.Run(byClock)
	}
	hi.SkipTo(to, "silent stores may know of runs with lower numbers")
}

// SkipTo makes a number that of the next run.
func (hi *History) SkipTo(number ids.Run, why string) {
	if next := hi.Fills.NextNumber(); number > next {
		hi.Skipped(number - next)
		hi.Head.SkippedRuns.Add(ids.Range{First: uint64(next), End: uint64(number)})
		hi.SaveHead()
		hi.Record("ledger", SkipAction, fmt.Sprintf("run numbers go on from %d, since %s", number, why))
	}
}
