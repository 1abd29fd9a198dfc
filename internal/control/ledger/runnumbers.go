package ledger

// Runs are numbered 1, 2, 3 and so on, and no number is ever used twice. A counter cannot promise that once an operator
// has made the ledger go on without some silent stores, since those may know of any number of later runs. The ledger
// then *skips* ahead, to the number of seconds since numberingEpoch. No site starts more than one run a second on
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

var numberingEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// maxRuns bounds the numbers of runs, so that they fit a signed column of 32 bits. Skips reach it in the year 2089.
	maxRuns = 2_000_000_000
	// mostChosen is a number that a caller may choose whatever control's clock says. The true clock passed it in 2026.
	mostChosen = 30_000_000
	// blindSkip is how many numbers are skipped if control's clock is plainly wrong.
	blindSkip = 1_000_000
)

// lastNumber is the number of the last run in a list, or 0.
func lastNumber(runs []*run) ids.Run {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].Number
}

// nextNumber is the number of the next run. A new fill takes that number too.
func (fs *fills) nextNumber() ids.Run {
	return max(lastNumber(fs.runs)+1, ids.Run(fs.head.SkippedRuns.Span().End))
}

// unusedBefore checks the number that a caller has chosen for the next run, and returns how many numbers it passes over.
// A choice of 0 stands for the next number.
func (fs *fills) unusedBefore(chosen ids.Run) (ids.Run, error) {
	next, most := fs.nextNumber(), min(max(int64(fs.now.Sub(numberingEpoch)/time.Second), mostChosen), maxRuns)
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
func (fs *fills) findRun(number ids.Run) (at int, found bool) {
	return slices.BinarySearchFunc(fs.runs, number, func(r *run, number ids.Run) int { return cmp.Compare(r.Number, number) })
}

// run returns the run with this number, or nil.
func (fs *fills) run(number ids.Run) *run {
	if at, found := fs.findRun(number); found {
		return fs.runs[at]
	}
	return nil
}

// isSkipped reports whether the ledger has passed over a number, which only a lost run can then have.
func (fs *fills) isSkipped(number ids.Fill) bool { return fs.head.SkippedRuns.Has(uint64(number)) }

// checkNumbers fails if the record of a run has vanished.
func (fs *fills) checkNumbers() error {
	next := uint64(1)
	for _, r := range fs.runs {
		if missing := fs.head.SkippedRuns.Missing(ids.Range{First: next, End: uint64(r.Number - r.Unused)}); len(missing) > 0 {
			return fmt.Errorf("the ledger has no record of run %d, and has later ones", missing[0].First)
		}
		next = uint64(r.Number) + 1
	}
	return nil
}

// skipUnknownRuns passes over every number that a silent node may know.
func (hi *history) skipUnknownRuns() {
	next := hi.fills.nextNumber()
	to := next + blindSkip
	if byClock := int64(hi.now.Sub(numberingEpoch)/time.Second) + 1; byClock >= int64(next) && byClock < maxRuns {
		to = ids.Run(byClock)
	}
	hi.skipTo(to, "silent stores may know of runs with lower numbers")
}

// skipTo makes a number that of the next run.
func (hi *history) skipTo(number ids.Run, why string) {
	if next := hi.fills.nextNumber(); number > next {
		hi.skipped(number - next)
		hi.head.SkippedRuns.Add(ids.Range{First: uint64(next), End: uint64(number)})
		hi.saveHead()
		hi.record("ledger", skipAction, fmt.Sprintf("run numbers go on from %d, since %s", number, why))
	}
}
