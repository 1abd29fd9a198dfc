package ledger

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

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	lostCommitsAction = "commits may be lost"
	holdAction        = "recovery hold"
	holdEndAction     = "recovery hold ended"
)

// recoveryHold is what the history's facts say of one fill.
type recoveryHold struct {
	doubtedBefore uint64    // the blocks below this had their beam before such a recovery
	holdEnded     time.Time // zero while the hold lasts

	// decidedOnce has the blocks that were open when a lost history turned out to have decided events of them, and
	// unconsented those of them that are still held (decidedtwice.go).
	decidedOnce, unconsented ids.Set

	lostOutcomes []fact // see lostoutcomes.go
}

// heldByRecovery reports whether the hold covers a block, should that be open.
func (f *fill) heldByRecovery(number uint64) bool {
	return f.doubts(number) || f.unconsented.Has(number)
}

// doubts is heldByRecovery for the hold that began with the recovery.
func (f *fill) doubts(number uint64) bool { return number < f.doubtedBefore && f.holdEnded.IsZero() }

func (f *fill) hasRecoveryHold() bool { return f.doubts(0) || len(f.unconsented) > 0 }

func (hi *history) recordLostCommits() {
	hi.record("ledger", lostCommitsAction, "commands and decisions that were confirmed before this recovery may be missing")
}

// holdAfterLoss is called as the ledger goes on without commits that may have been confirmed, and may concern these fills.
func (gs *gates) holdAfterLoss(fills []*fill) {
	gs.history.recordLostCommits()
	for _, f := range fills {
		if f.drained() {
			continue
		}
		about := subject{Run: f.Number.FirstRun(), Blocks: ids.Range{End: math.MaxUint64}}
		detail := fmt.Sprintf("stage two and payloads wait for an operator in the fill of run %d", f.Number)
		if !f.Ended { // the lost commits may have reached further than this ledger has heard
			about.Blocks.End = max(f.reached(), uint64(max(gs.now.Sub(f.start), 0)/f.Block)+1)
			detail += fmt.Sprintf(", from its block 0 up to block %d", about.Blocks.End)
		}
		gs.history.recordFact("ledger", holdAction, about, detail)
		gs.history.recordLostOutcomes(f, ids.Of(ids.Range{First: f.firstOpen, End: about.Blocks.End}))
	}
	gs.followHolds()
}

// followHolds brings the fills' holds up to date with the history.
func (gs *gates) followHolds() {
	gs.recoveryHolds = false
	for _, f := range gs.fills.list {
		f.lostOutcomes = nil
	}
	for _, fact := range gs.history.facts {
		switch f := gs.fills.get(ids.Fill(fact.Run)); {
		case f == nil:
		case fact.action == holdAction:
			f.doubtedBefore, f.holdEnded = max(f.doubtedBefore, fact.Blocks.End), time.Time{}
		case fact.action == lostDecisionsAction:
			f.decidedOnce.Add(fact.Blocks)
			f.unconsented.Add(fact.Blocks)
		case fact.action == lostOutcomesAction || fact.action == lostFreeingAction:
			f.lostOutcomes = append(f.lostOutcomes, fact)
		case fact.action == holdEndAction:
			f.holdEnded = fact.at
			f.unconsented = nil
		}
	}
	for _, f := range gs.fills.list {
		gs.recoveryHolds = gs.recoveryHolds || f.hasRecoveryHold()
	}
	gs.changed()
}

// heldBlocks returns the range in which a run has open or coming blocks that the hold covers, in the run's own numbers.
func (r *run) heldBlocks() ids.Range {
	first := max(r.fill.firstOpen, r.First)
	if !r.fill.doubts(first) || r.drained() {
		return r.awaitingConsent()
	}
	return ids.Range{First: first - r.First, End: max(r.fill.doubtedBefore-r.First, r.awaitingConsent().End)}
}

// runsHeldByRecovery lists the runs that have such blocks.
func (fs *fills) runsHeldByRecovery() (held []ids.Run) {
	for _, r := range fs.runs {
		if !r.heldBlocks().Empty() {
			held = append(held, r.Number)
		}
	}
	return held
}

// refuseHeldPayload fails if the hold covers any of some blocks of a run, which is nil if it has yet to begin.
func refuseHeldPayload(r *run, blocks ids.Set) error {
	if r == nil || !blocks.Overlaps(r.heldBlocks()) {
		return nil
	}
	which := "its open blocks"
	if !r.ended() && r.fill.doubtedBefore < math.MaxUint64 {
		which = fmt.Sprintf("its open blocks before block %d", r.heldBlocks().End)
	}
	return rpc.ErrConflict.With("a recovery may have lost decisions and payloads of run %d, so %s take no payload until an operator gives `kestrel stage2 resume --recovered`", r.Number, which)
}

func (gs *gates) endHolds(who string) {
	for _, f := range gs.fills.list {
		if f.hasRecoveryHold() {
			gs.history.recordFact(who, holdEndAction, subject{Run: f.Number.FirstRun()}, fmt.Sprintf("the fill of run %d", f.Number))
		}
	}
	gs.followHolds()
}
