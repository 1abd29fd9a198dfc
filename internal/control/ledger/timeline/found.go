package timeline

// This file has what a fill knows of the histories that a recovery has lost, and that may be found again.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// MayBeJudged reports whether a block is open, or may yet come.
func (f *Fill) MayBeJudged(number uint64) bool {
	if number >= f.Count() {
		return !f.Final()
	}
	return f.Takes(number)
}

// AwaitingConsent returns the span, within some blocks, of those that are held because they have been decided before.
func (f *Fill) AwaitingConsent(within ids.Range) ids.Range {
	for _, blocks := range f.Unconsented {
		for number := max(blocks.First, within.First, f.FirstOpen); number < min(blocks.End, within.End); number++ {
			if f.MayBeJudged(number) {
				return ids.Range{First: number, End: min(f.Unconsented.Span().End, within.End)}
			}
		}
	}
	return ids.Range{}
}

// AwaitingConsent is the fill's, in the run's own numbers.
func (r *Run) AwaitingConsent() ids.Range {
	own := ids.Range{First: r.First, End: r.OwnFill.Unconsented.Span().End}
	if r.Ended() {
		own = r.Blocks()
	}
	if blocks := r.OwnFill.AwaitingConsent(own); !blocks.Empty() {
		return ids.Range{First: blocks.First - r.First, End: blocks.End - r.First}
	}
	return ids.Range{}
}

// Subject is what a fact is about.
type Subject struct {
	// Run is a run, or the first run of a fill.
	Run ids.Run `json:"run,omitempty"`
	// Blocks are numbered as in that fill.
	Blocks ids.Range `json:"blocks,omitzero"`
	// Numbers are those that lost runs may have had.
	Numbers ids.Range `json:"numbers,omitzero"`
}

// Fact is an entry of the history that has a subject.
type Fact struct {
	Subject
	Seq    uint64
	At     time.Time
	Action string
}

// ArchivedIDs returns the IDs that have decisions in the fill's closed blocks.
func (f *Fill) ArchivedIDs() (all ids.Set) {
	for _, v := range f.Volumes {
		all.AddSet(v.Gone.Missing(v.IDs))
	}
	for _, b := range f.Blocks {
		if b.IsClosed() {
			all.AddSet(b.Decided())
		}
	}
	return all
}

// EndWhereItWasLost ends a fill that was lost under beam. The readouts have left it, so the stores show how far it went.
func (fs *Fills) EndWhereItWasLost(f *Fill) {
	if !f.Ended {
		f.Stop, f.Ended = true, true
		f.ReopenEnd()
		fs.Save(f)
	}
}

// Spans reports whether a number is that of one of the fill's runs, or one that they have passed over.
func (f *Fill) Spans(number ids.Run) bool {
	return slices.ContainsFunc(f.Runs, func(r *Run) bool { return r.Number-r.Unused <= number && number <= r.Number })
}

// HasPlaceFor reports whether another ledger's fill is one that this ledger has lost.
func (fs *Fills) HasPlaceFor(other *Fill) bool {
	return other.Runs[0].Number-other.Runs[0].Unused <= fs.NextNumber() && !slices.ContainsFunc(fs.Runs, func(r *Run) bool {
		// A lost fill with another start is yet another that a readout has taken under that number.
		return other.Spans(r.Number) && (!r.OwnFill.Lost() || !r.OwnFill.Start.IsZero() && !r.OwnFill.Start.Equal(other.Start))
	})
}

// LostResult is a result that only a lost history has committed.
type LostResult struct {
	File segment.ID `json:"file"`
	// Decided is emptied once the result has won what it could.
	Decided persist.PackedSet `json:"decided,omitzero"`
}

func (f *Fill) LostResult(id segment.ID) *LostResult {
	if at := slices.IndexFunc(f.LostResults, func(r LostResult) bool { return r.File == id }); at >= 0 {
		return &f.LostResults[at]
	}
	return nil
}

// MayLackUpTo reports whether any number up to the given one is lost or skipped.
func (fs *Fills) MayLackUpTo(number ids.Run) bool {
	lost, skipped := fs.LostRuns(), fs.Head.SkippedRuns.Set
	return len(lost) > 0 && lost[0] <= number || len(skipped) > 0 && skipped[0].First <= uint64(number)
}

const StartedByUnknown = "unknown"

// Lost reports whether a fill only uses up a number. It has no menu, detector or length of block, so no ID can be decided in it.
func (f *Fill) Lost() bool { return f.StartedBy == StartedByUnknown && f.Block == 0 }

// BlocksWith returns the blocks of a fill that the facts with this action name.
func (f *Fill) BlocksWith(action string) (blocks ids.Set) {
	for _, fact := range f.LostOutcomes {
		if fact.Action == action {
			blocks.Add(fact.Blocks)
		}
	}
	return blocks
}

// ClosedLacking returns the blocks that have closed without a result for some IDs.
func (f *Fill) ClosedLacking() (blocks ids.Set) {
	for _, v := range f.Volumes {
		blocks.AddSet(v.Damaged.Set)
	}
	for number, b := range f.Blocks {
		if b.IsClosed() && len(b.Gone.Set) > 0 {
			blocks.Add(ids.One(number))
		}
	}
	return blocks
}

func (fs *Fills) LostRuns() (lost []ids.Run) {
	for _, r := range fs.Runs {
		if r.OwnFill.Lost() {
			lost = append(lost, r.Number)
		}
	}
	return lost
}

// AreBack reports whether the fills that were taken back account for all of some numbers.
func (fs *Fills) AreBack(numbers ids.Range) bool {
	next := ids.Run(numbers.First)
	for _, r := range fs.Runs {
		if !r.OwnFill.Lost() && r.Number-r.Unused <= next {
			next = max(next, r.Number+1)
		}
	}
	return uint64(next) >= numbers.End
}
