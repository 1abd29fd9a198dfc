package ledger

// A run's *sequels* are the tail and the late runs that control opens after it. An operator cannot name them in advance,
// and their events need the same care as the run's own, so a hold or a move of the run covers them too.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// withSequels lists the run and its sequels.
func (r *run) withSequels() []*run {
	runs := []*run{r}
	for next := r.next; next != nil && next.unasked(); next = next.next {
		runs = append(runs, next)
	}
	return runs
}

// inheritHold holds or resumes a new sequel, if the standing order does so to the run before it.
func (gs *gates) inheritHold(sequel, before *run, standing model.RunOrder) {
	held, resumed := slices.Contains(standing.HeldRuns, before.Number), slices.Contains(standing.ResumedRuns, before.Number)
	if order := gs.order; held || resumed {
		setHold(&order, sequel.Number, held, resumed)
		gs.saveOrder(order)
	}
}

// setHold says whether a run is held, and whether it is excepted from a hold of all runs.
func setHold(order *model.RunOrder, number ids.Run, held, resumed bool) {
	order.HeldRuns, order.ResumedRuns = withRun(order.HeldRuns, number, held), withRun(order.ResumedRuns, number, resumed)
}
