package timeline

// Runs are numbered 1, 2, 3 and so on, and no number is ever used twice. A counter cannot promise that once an operator
// has made the ledger go on without some silent stores, since those may know of any number of later runs. The ledger
// then *skips* ahead, to the number of seconds since NumberingEpoch. No site starts more than one run a second on
// average, so that is above every number used before, even by a ledger that has itself skipped and was then lost.
//
// A caller may also choose a run's number. It must stay below the clock's, or a later skip could not be sure to pass it.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
)

var NumberingEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// MaxRuns bounds the numbers of runs, so that they fit a signed column of 32 bits. Skips reach it in the year 2089.
	MaxRuns = 2_000_000_000
	// MostChosen is a number that a caller may choose whatever control's clock says. The true clock passed it in 2026.
	MostChosen = 30_000_000
	// BlindSkip is how many numbers are skipped if control's clock is plainly wrong.
	BlindSkip = 1_000_000
)

// LastNumber is the number of the last run in a list, or 0.
func LastNumber(runs []*Run) ids.Run {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].Number
}

// NextNumber is the number of the next run. A new fill takes that number too.
func (fs *Fills) NextNumber() ids.Run {
	return max(LastNumber(fs.Runs)+1, ids.Run(fs.Head.SkippedRuns.Span().End))
}

// UnusedBefore checks the number that a caller has chosen for the next run, and returns how many numbers it passes over.
// A choice of 0 stands for the next number.
func (fs *Fills) UnusedBefore(chosen ids.Run) (ids.Run, error) {
	next, most := fs.NextNumber(), min(max(int64(fs.Now.Sub(NumberingEpoch)/time.Second), MostChosen), MaxRuns)
	switch {
	case chosen == 0 || chosen == next:
		return 0, nil
	case chosen < next:
		return 0, rpc.ErrConflict.With("run numbers only rise, so the next run must have %d or more, and not %d", next, chosen)
	case int64(chosen) > most:
		return 0, rpc.ErrInvalid.With("%d is too high for a run's number; those above %d are kept for recoveries", chosen, most)
	}
	return chosen - next, nil
}

// findRun returns the place that a run has in the list of runs, or would have.
func (fs *Fills) findRun(number ids.Run) (at int, found bool) {
	return slices.BinarySearchFunc(fs.Runs, number, func(r *Run, number ids.Run) int { return cmp.Compare(r.Number, number) })
}

// Run returns the run with this number, or nil.
func (fs *Fills) Run(number ids.Run) *Run {
	if at, found := fs.findRun(number); found {
		return fs.Runs[at]
	}
	return nil
}

// IsSkipped reports whether the ledger has passed over a number, which only a lost run can then have.
func (fs *Fills) IsSkipped(number ids.Fill) bool { return fs.Head.SkippedRuns.Has(uint64(number)) }

// CheckNumbers fails if the record of a run has vanished.
func (fs *Fills) CheckNumbers() error {
	next := uint64(1)
	for _, r := range fs.Runs {
		if missing := fs.Head.SkippedRuns.Missing(ids.Range{First: next, End: uint64(r.Number - r.Unused)}); len(missing) > 0 {
			return fmt.Errorf("the ledger has no record of run %d, and has later ones", missing[0].First)
		}
		next = uint64(r.Number) + 1
	}
	return nil
}
