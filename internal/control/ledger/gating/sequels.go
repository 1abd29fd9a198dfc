package gating

// A run's *sequels* are the tail and the late runs that control opens after it. An operator cannot name them in advance,
// and their events need the same care as the run's own, so a hold or a move of the run covers them too.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// joinedMoves returns the moves of some runs together. Where they differ, those of the later run hold.
func joinedMoves(runs []*timeline.Run) timeline.MoveRecord {
	joined := *runs[0].OwnMoves()
	for _, r := range runs[1:] {
		own, former := r.OwnMoves(), joined.Targets()
		for _, from := range slices.Sorted(maps.Keys(own.Moves)) {
			joined = joined.Moved([]string{from}, own.Moves[from])
		}
		joined = joined.Clone()
		maps.Copy(joined.MoveEnds, own.MoveEnds)
		joined.Former = slices.Concat(former, own.Former)
	}
	return joined
}

// inheritHold holds or resumes a new sequel, if an operator has done so to any of its forerunners. A hold counts even
// if its run has drained.
func (gs *Gates) inheritHold(sequel *timeline.Run, before []*timeline.Run, standing model.RunOrder) {
	anyIn := func(listed []ids.Run) bool {
		return slices.ContainsFunc(before, func(r *timeline.Run) bool { return slices.Contains(listed, r.Number) })
	}
	held, resumed := anyIn(gs.Order.HeldRuns), anyIn(standing.ResumedRuns)
	if order := gs.Order; held || resumed {
		SetHold(&order, sequel.Number, held, resumed && !held)
		gs.SaveOrder(order)
	}
}

// SetHold says whether a run is held, and whether it is excepted from a hold of all runs.
func SetHold(order *model.RunOrder, number ids.Run, held, resumed bool) {
	order.HeldRuns, order.ResumedRuns = withRun(order.HeldRuns, number, held), withRun(order.ResumedRuns, number, resumed)
}
