package gating

// A recovery from more than the promised faults may lack commits that were confirmed: decisions, payloads, moves and holds.
// Stage two would then decide events a second time, or without what an operator had ordered for them, and its rejections
// are final. So such a recovery *holds* the open blocks whose beam came before it. Stage two leaves them parked, and they
// take no payload, until an operator ends the hold. Later blocks go on as usual.
//
// This hold is apart from those that operators give, so that no script ends it by routine, and so that an operator can
// end it and still keep stage two waiting while the lost payloads are given again.

import (
	"fmt"
	"math"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
)

// HoldAfterLoss is called as the ledger goes on without commits that may have been confirmed, and may concern these fills.
func (gs *Gates) HoldAfterLoss(fills []*timeline.Fill) {
	gs.History.RecordLostCommits()
	for _, f := range fills {
		if f.Drained() {
			continue
		}
		about := timeline.Subject{Run: f.Number.FirstRun(), Blocks: ids.Range{End: math.MaxUint64}}
		detail := fmt.Sprintf("stage two and payloads wait for an operator in the fill of run %d", f.Number)
		if !f.Ended { // the lost commits may have reached further than this ledger has heard
			about.Blocks.End = max(f.Reached(), uint64(max(gs.Now.Sub(f.Started), 0)/f.Block)+1)
			detail += fmt.Sprintf(", from its block 0 up to block %d", about.Blocks.End)
		}
		gs.History.RecordFact("ledger", bulletin.HoldAction, about, detail)
		gs.History.RecordLostOutcomes(f, ids.Of(ids.Range{First: f.FirstOpen, End: about.Blocks.End}))
	}
	gs.FollowHolds()
}

// FollowHolds brings the fills' holds up to date with the history.
func (gs *Gates) FollowHolds() {
	gs.recoveryHolds = false
	for _, f := range gs.Fills.List {
		f.LostOutcomes = nil
	}
	for _, fact := range gs.History.Facts {
		switch f := gs.Fills.Get(ids.Fill(fact.Run)); {
		case f == nil:
		case fact.Action == bulletin.HoldAction:
			f.DoubtedBefore, f.HoldEnded = max(f.DoubtedBefore, fact.Blocks.End), time.Time{}
		case fact.Action == bulletin.LostDecisionsAction:
			f.DecidedOnce.Add(fact.Blocks)
			f.Unconsented.Add(fact.Blocks)
		case fact.Action == bulletin.LostOutcomesAction || fact.Action == bulletin.LostFreeingAction:
			f.LostOutcomes = append(f.LostOutcomes, fact)
		case fact.Action == bulletin.HoldEndAction:
			f.HoldEnded = fact.At
			f.Unconsented = nil
		}
	}
	for _, f := range gs.Fills.List {
		gs.recoveryHolds = gs.recoveryHolds || f.HasRecoveryHold()
	}
	gs.Changed()
}

// RefuseHeldPayload fails if the hold covers any of some blocks of a run, which is nil if it has yet to begin.
func RefuseHeldPayload(r *timeline.Run, blocks ids.Set) error {
	if r == nil || !blocks.Overlaps(r.HeldBlocks()) {
		return nil
	}
	which := "its open blocks"
	if !r.Ended() && r.OwnFill.DoubtedBefore < math.MaxUint64 {
		which = fmt.Sprintf("its open blocks before block %d", r.HeldBlocks().End)
	}
	return rpc.ErrConflict.With("a recovery may have lost decisions and payloads of run %d, so %s take no payload until an operator gives `kestrel stage2 resume --recovered`", r.Number, which)
}

func (gs *Gates) EndHolds(who string) {
	for _, f := range gs.Fills.List {
		if f.HasRecoveryHold() {
			gs.History.RecordFact(who, bulletin.HoldEndAction, timeline.Subject{Run: f.Number.FirstRun()}, fmt.Sprintf("the fill of run %d", f.Number))
		}
	}
	gs.History.RecordLostCommitsChecked(who)
	gs.FollowHolds()
}
