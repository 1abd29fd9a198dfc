package ledger

// A returned mirror (foundruns.go) may show that a lost history has decided events of blocks that are still open here. Its
// results win only the IDs that have no winner, so stage two would decide the parked events a second time, and perhaps
// under another menu. Those blocks are therefore held, even if the recovery's hold has ended (gating/recoveryhold.go), until
// they close without stage two or an operator accepts the second decisions.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/rpc"
)

// holdDecided holds the open blocks in which another history has decided events. It does so only once for each block.
func holdDecided(gs *gating.Gates, found *Ledger) {
	// An earlier mirror may be of this ledger's own past, or of a history that was lost before a recovery on empty disks.
	mayBeOwn := found.commits.At.Compare(gs.Head.WentOnFrom) <= 0
	for _, other := range found.fills.List {
		own := sameFillIn(gs.Fills, other)
		if own == nil || own.Drained() {
			continue
		}
		var decided ids.Set
		menus := map[string]bool{}
		for number := own.FirstOpen; number < other.Reached(); number++ {
			closed := number < other.Count() && !other.Takes(number)
			if !own.MayBeJudged(number) || own.DecidedOnce.Has(number) || !closed && !other.DecidedInStageTwo(number) {
				continue
			}
			if !mayBeOwn || lacksDecisionsOf(own, other, number) {
				decided.Add(ids.One(number))
				menus[other.DecidingMenu(number)] = true
			}
		}
		for _, blocks := range decided {
			gs.History.RecordFact("ledger", bulletin.LostDecisionsAction, timeline.Subject{Run: own.Number.FirstRun(), Blocks: blocks},
				fmt.Sprintf("disks have returned that show decisions on the fill of run %d, under the menus %v, from its block %d up to block %d",
					own.Number, slices.Sorted(maps.Keys(menus)), blocks.First, blocks.End))
		}
	}
	gs.FollowHolds()
}

// lacksDecisionsOf reports whether another ledger has got further with a block that is open here, or is yet to come.
func lacksDecisionsOf(f *timeline.Fill, other *timeline.Fill, number uint64) bool {
	lacks := func(id segment.ID) bool {
		return f.Open[number] == nil || !slices.ContainsFunc(f.Open[number].Segments, func(s *tracker.Segment) bool { return s.ID == id })
	}
	if w := other.Open[number]; other.Takes(number) {
		return w != nil && slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.HasDecisionsIn(persist.KeyOf(f.Number, number)) && lacks(s.ID) })
	} else if b := f.Blocks[number]; b == nil || b.Revision == 0 { // it has never closed here
		return true
	}
	closed := other.BlockAt(number) // nil once it is filed
	return closed != nil && closed.Archive != nil && lacks(*closed.Archive)
}

// EndRecoveryHold lets stage two and payloads go on for the blocks that a recovery holds. It leaves operators' holds as
// they are. It fails if any of those blocks is known to have been decided before.
func (r *recovery) EndRecoveryHold(who string, now time.Time) error {
	r.Now = now
	if err := r.answers.BeginChange(); err != nil {
		return err
	} else if r.takingBack() {
		return rpc.ErrNotReady.With("control is reading a disk that has returned, which may have lost decisions; try again in a moment")
	}
	for _, run := range r.fills.Runs {
		if blocks := run.AwaitingConsent(); !blocks.Empty() {
			return rpc.ErrConflict.With("disks have returned that show earlier decisions on run %d from its block %d on, and the events that are still parked there "+
				"would be decided again. Under another menu or payload, events that were saved can then be rejected. `kestrel history` names the menus that were used. "+
				"Give any lost `kestrel stage2 move` again, and then add --decide-again", run.Number, blocks.First)
		}
	}
	r.gates.EndHolds(who)
	return nil
}

// DecideAgain is EndRecoveryHold for an operator who accepts that decisions which have returned are replaced.
func (r *recovery) DecideAgain(who string, now time.Time) error {
	r.Now = now
	err := r.answers.BeginChange()
	if err == nil {
		r.gates.EndHolds(who)
	}
	return err
}
