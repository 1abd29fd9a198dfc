package ledger

// If stores in two racks have come back empty, they may have had the only records of later runs, so the numbers must
// skip (runnumbers.go). But a caller that chooses the numbers knows which it has used, and a skip would put all its further
// numbers out of reach. On its site the skip is therefore *owed*: it is made when the ledger next has to choose a number
// itself, and lapses if the caller chooses one first. The history is the record of all this.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	skipAction     = "runs skipped"
	skipOwedAction = "runs may be lost"
	numberedAction = "run numbered"
)

// callerNumbers reports whether a caller has ever chosen a run's number.
func (hi *history) callerNumbers() bool {
	return slices.ContainsFunc(hi.fills.runs, func(r *run) bool { return r.Unused > 0 && !r.unasked() }) ||
		slices.ContainsFunc(hi.entries, func(c model.Change) bool { return c.Action == numberedAction })
}

// oweSkip makes sure that the ledger chooses no number which only lost disks knew.
func (hi *history) oweSkip() {
	if !hi.callerNumbers() {
		hi.skipUnknownRuns()
	} else if !hi.owesSkip() {
		hi.record("ledger", skipOwedAction, fmt.Sprintf("lost disks may have had runs from %d on; give the next run a number that is unused, or else the numbers skip ahead", hi.fills.nextNumber()))
	}
}

func (hi *history) owesSkip() bool {
	for _, c := range slices.Backward(hi.entries) {
		if c.Action == skipOwedAction || c.Action == skipAction || c.Action == numberedAction {
			return c.Action == skipOwedAction
		}
	}
	return false
}

// makeOwedSkip must be called before the ledger chooses a run's number.
func (hi *history) makeOwedSkip() {
	if hi.owesSkip() {
		hi.skipUnknownRuns()
	}
}

// noteChosen must be called when a run has begun under its caller's number.
func (hi *history) noteChosen(who string, number ids.Run) {
	if hi.owesSkip() || !hi.callerNumbers() {
		hi.record(who, numberedAction, fmt.Sprintf("run %d has its number from its caller", number))
	}
}
