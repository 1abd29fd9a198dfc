package timeline

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// recoveryHold is what the history's facts say of one fill.
type recoveryHold struct {
	DoubtedBefore uint64    // the blocks below this had their beam before such a recovery
	HoldEnded     time.Time // zero while the hold lasts

	// DecidedOnce has the blocks that were open when a lost history turned out to have decided events of them, and
	// unconsented those of them that are still held (ledger/decidedtwice.go).
	DecidedOnce, Unconsented ids.Set

	LostOutcomes []Fact // see ledger/lostoutcomes.go
}

// HeldByRecovery reports whether the hold covers a block, should that be open.
func (f *Fill) HeldByRecovery(number uint64) bool {
	return f.Doubts(number) || f.Unconsented.Has(number)
}

// Doubts is HeldByRecovery for the hold that began with the recovery.
func (f *Fill) Doubts(number uint64) bool { return number < f.DoubtedBefore && f.HoldEnded.IsZero() }

func (f *Fill) HasRecoveryHold() bool { return f.Doubts(0) || len(f.Unconsented) > 0 }

// HeldBlocks returns the range in which a run has open or coming blocks that the hold covers, in the run's own numbers.
func (r *Run) HeldBlocks() ids.Range {
	first := max(r.OwnFill.FirstOpen, r.First)
	if !r.OwnFill.Doubts(first) || r.Drained() {
		return r.AwaitingConsent()
	}
	return ids.Range{First: first - r.First, End: max(r.OwnFill.DoubtedBefore-r.First, r.AwaitingConsent().End)}
}

// RunsHeldByRecovery lists the runs that have such blocks.
func (fs *Fills) RunsHeldByRecovery() (held []ids.Run) {
	for _, r := range fs.Runs {
		if !r.HeldBlocks().Empty() {
			held = append(held, r.Number)
		}
	}
	return held
}

// ReadoutsToldEnd reports whether the readouts still held the fill when it ended here, and so could say how far it went.
func (f *Fill) ReadoutsToldEnd() bool { return f.Released != nil && *f.Released > 0 }
