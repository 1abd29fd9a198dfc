package ledger

// A returned mirror (foundruns.go) may show that a lost history has decided events of blocks that are still open here. Its
// results win only the IDs that have no winner, so stage two would decide the parked events a second time, and perhaps
// under another menu. Those blocks are therefore held, even if the recovery's hold has ended (recoveryhold.go), until
// they close without stage two or an operator accepts the second decisions.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/rpc"
)

const lostDecisionsAction = "lost decisions found"

// holdDecided holds the open blocks in which another history has decided events. It does so only once for each block.
func (gs *gates) holdDecided(found *Ledger) {
	// An earlier mirror may be of this ledger's own past, or of a history that was lost before a recovery on empty disks.
	mayBeOwn := found.commits.At.Compare(gs.head.WentOnFrom) <= 0
	for _, other := range found.fills.list {
		own := gs.fills.sameAs(other)
		if own == nil || own.drained() {
			continue
		}
		var decided ids.Set
		menus := map[string]bool{}
		for number := own.firstOpen; number < other.reached(); number++ {
			closed := number < other.count() && !other.takes(number)
			if !own.mayBeJudged(number) || own.decidedOnce.Has(number) || !closed && !other.decidedInStageTwo(number) {
				continue
			}
			if !mayBeOwn || own.lacksDecisionsOf(other, number) {
				decided.Add(ids.One(number))
				menus[other.decidingMenu(number)] = true
			}
		}
		for _, blocks := range decided {
			gs.history.recordFact("ledger", lostDecisionsAction, subject{Run: own.Number.FirstRun(), Blocks: blocks},
				fmt.Sprintf("disks have returned that show decisions on the fill of run %d, under the menus %v, from its block %d up to block %d",
					own.Number, slices.Sorted(maps.Keys(menus)), blocks.First, blocks.End))
		}
	}
	gs.followHolds()
}

// lacksDecisionsOf reports whether another ledger has got further with a block that is open here, or is yet to come.
func (f *fill) lacksDecisionsOf(other *fill, number uint64) bool {
	lacks := func(id segment.ID) bool {
		return f.open[number] == nil || !slices.ContainsFunc(f.open[number].segments, func(s *seg) bool { return s.id == id })
	}
	if w := other.open[number]; other.takes(number) {
		return w != nil && slices.ContainsFunc(w.segments, func(s *seg) bool { return s.hasDecisionsIn(keyOf(f.Number, number)) && lacks(s.id) })
	} else if b := f.blocks[number]; b == nil || b.Revision == 0 { // it has never closed here
		return true
	}
	closed := other.block(number) // nil once it is filed
	return closed != nil && closed.Archive != nil && lacks(*closed.Archive)
}

// mayBeJudged reports whether a block is open, or may yet come.
func (f *fill) mayBeJudged(number uint64) bool {
	if number >= f.count() {
		return !f.final()
	}
	return f.takes(number)
}

// awaitingConsent returns the span, within some blocks, of those that are held because they have been decided before.
func (f *fill) awaitingConsent(within ids.Range) ids.Range {
	for _, blocks := range f.unconsented {
		for number := max(blocks.First, within.First, f.firstOpen); number < min(blocks.End, within.End); number++ {
			if f.mayBeJudged(number) {
				return ids.Range{First: number, End: min(f.unconsented.Span().End, within.End)}
			}
		}
	}
	return ids.Range{}
}

// EndRecoveryHold lets stage two and payloads go on for the blocks that a recovery holds. It leaves operators' holds as
// they are. It fails if any of those blocks is known to have been decided before.
func (r *recovery) EndRecoveryHold(who string, now time.Time) error {
	r.now = now
	if err := r.answers.beginChange(); err != nil {
		return err
	} else if r.takingBack() {
		return rpc.ErrNotReady.With("control is reading a disk that has returned, which may have lost decisions; try again in a moment")
	}
	for _, run := range r.fills.runs {
		if blocks := run.awaitingConsent(); !blocks.Empty() {
			return rpc.ErrConflict.With("disks have returned that show earlier decisions on run %d from its block %d on, and the events that are still parked there "+
				"would be decided again. Under another menu or payload, events that were saved can then be rejected. `kestrel history` names the menus that were used. "+
				"Give any lost `kestrel stage2 move` again, and then add --decide-again", run.Number, blocks.First)
		}
	}
	r.gates.endHolds(who)
	return nil
}

// DecideAgain is EndRecoveryHold for an operator who accepts that decisions which have returned are replaced.
func (r *recovery) DecideAgain(who string, now time.Time) error {
	r.now = now
	err := r.answers.beginChange()
	if err == nil {
		r.gates.endHolds(who)
	}
	return err
}

// awaitingConsent is the fill's, in the run's own numbers.
func (r *run) awaitingConsent() ids.Range {
	own := ids.Range{First: r.First, End: r.fill.unconsented.Span().End}
	if r.ended() {
		own = r.blocks()
	}
	if blocks := r.fill.awaitingConsent(own); !blocks.Empty() {
		return ids.Range{First: blocks.First - r.First, End: blocks.End - r.First}
	}
	return ids.Range{}
}
