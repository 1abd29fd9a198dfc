package fill

import "slices"

// shedAbove is the fill of the buffer below which prescales must not rise. It
// is not taken from the ledger, which it is there to check.
const shedAbove = 0.6

// checkPrescales holds each move of the level against the buffer's fill at the
// time, and each block's level against the moves. That the level is back at 0
// after the drain has been waited for.
func (e evidence) checkPrescales(f *findings, r *Report) {
	levels := []int{e.run.Level}
	for _, move := range e.moves {
		if move.To > move.From {
			f.unless(move.Fill > shedAbove && move.FillPerS > 0, "prescales rose to level %d with the buffer %.0f%% full and changing by %+.2f%% a second",
				move.To, 100*move.Fill, 100*move.FillPerS)
		}
		levels = append(levels, move.To)
	}
	for _, b := range e.blocks {
		at := slices.Index(levels, b.Level)
		if f.unless(at >= 0, "block %d has prescale level %d, which control did not order at that point", b.Block, b.Level); at < 0 {
			break
		}
		levels = levels[at:]
	}
	f.unless(r.MaxPrescaleLevel > 0 || r.shed() == 0, "prescales dropped %d events, though they were never raised", r.shed())
}
