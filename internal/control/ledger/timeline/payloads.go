package timeline

// This file has what the rules on payloads need to know of a block or run.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Spot is a block as users name it. The block need not have been taken yet.
type Spot struct {
	Number ids.Run
	Run    *Run   // nil if the run has yet to begin
	Block  uint64 // counted from the run's start
}

func (f *Fill) Spot(number uint64) Spot {
	r := f.RunOfBlock(number)
	return Spot{r.Number, r, number - r.First}
}

// InFill is the block's number in its fill.
func (at Spot) InFill() uint64 { return at.Run.First + at.Block }

// AfterDecided is the Cause of a given range that was also meant for the block before its first, and came too late for it.
func AfterDecided(first uint64) string { return fmt.Sprint("it came too late for block ", first-1) }

// PassesOn reports whether a range of the run was given for any block that the run has, or is set to have.
func (r *Run) PassesOn(given model.PayloadRange) bool {
	first := given.Blocks.First
	if given.Cause != "" && given.Cause == AfterDecided(first) {
		first--
	}
	return first < r.Length()
}

// Length counts the blocks that the run has, or is set to have because the next run's first block is fixed.
func (r *Run) Length() uint64 {
	switch {
	case r.Ended():
		return r.Blocks().Len()
	case r.Next != nil && !r.OwnFill.Ended:
		return r.Next.First - r.First
	}
	return max(r.OwnFill.Reached(), r.First) - r.First
}

// Reached counts the fill's blocks of which anything is known. Stage two can be ahead of those whose range is known.
func (f *Fill) Reached() uint64 {
	end := f.Count()
	for number := range f.Reach {
		end = max(end, number+1)
	}
	return end
}

// DecidedInStageTwo reports whether stage two may have decided any of a block's events with a payload.
func (f *Fill) DecidedInStageTwo(number uint64) bool {
	if b := f.Blocks[number]; b != nil && b.LostResults {
		return true
	} else if number < f.Count() && !f.Takes(number) {
		withPayloads := func(version string) bool { return version != conditions.AsParked(version) }
		b := f.BlockAt(number) // nil once it is filed
		return b == nil || withPayloads(b.Menu) || slices.ContainsFunc(b.Shares, func(s model.Share) bool { return withPayloads(s.Menu) })
	}
	w := f.Open[number]
	return w != nil && slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.HasDecisionsIn(persist.KeyOf(f.Number, number)) })
}

// NoteLostResults keeps the payloads of a block fixed if it is about to close without some of its decisions.
func (f *Fill) NoteLostResults(b *BlockRecord) {
	if w := f.Open[b.Block]; w != nil && len(b.Gone.Set) > 0 {
		lost := func(s *tracker.Segment) bool { return s.Gone && s.HasDecisionsIn(persist.KeyOf(f.Number, b.Block)) }
		b.LostResults = b.LostResults || slices.ContainsFunc(w.Segments, lost)
	}
}

// ParkedUnder returns the version that a block's events should have been parked under. It is only a forecast, since the
// result that wins an event has the last word.
func (f *Fill) ParkedUnder(number uint64) string {
	if b := f.BlockAt(number); b != nil && b.Menu != "" {
		return b.Menu
	}
	schedule := f.FullSchedule()
	return schedule.Menus[schedule.MenuAt(f.Marked(number))].Menu
}

// DecidingMenu returns the stored menu that should decide a block's parked events.
func (f *Fill) DecidingMenu(number uint64) string {
	parked, moves := conditions.Base(f.ParkedUnder(number)), f.RunOfBlock(number).OwnMoves()
	if end, ended := moves.MoveEnds[parked]; ended && f.Marked(number) >= end {
		return parked
	}
	return cmp.Or(moves.Moves[parked], parked)
}

// Gate sums up the gates of some blocks.
type Gate struct {
	Open, Held, Waiting bool // whether any of the blocks is so
	First               bool // a block is in the run that goes first, and is open whatever the buffer's fill
	// Oldest and Newest are among the blocks that wait.
	Oldest, Newest persist.BlockKey

	// The sum holds until the epoch changes, or until the time OpensAt if that is not zero.
	Epoch   uint64
	OpensAt time.Time
}

// FirstOpen is the first of a run's blocks that may still have events to judge.
func (r *Run) FirstOpen() Spot {
	at := Spot{r.Number, r, 0}
	for at.Block+1 < r.Length() && !r.OwnFill.Takes(at.InFill()) {
		at.Block++
	}
	return at
}

// WithUnforeseen adds to some menus those that nodes have found in any of a block's segments.
func (f *Fill) WithUnforeseen(number uint64, menus []string) []string {
	if w := f.Open[number]; w != nil && len(w.Unforeseen) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(menus, w.Unforeseen))))
	}
	return menus
}
