package ledger

// A run's *sequels* are the tail and the late runs that control opens after it. An operator cannot name them in advance,
// and their events need the same care as the run's own, so a hold or a move of the run covers them too.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// withSequels lists the run and its sequels.
func (r *run) withSequels() []*run {
	runs, next := []*run{r}, r.next
	for later := next; later != nil && later.First == r.next.First; later = later.next {
		if r.losesBlocksTo(&later.runRecord) {
			next = later
		}
	}
	for ; next != nil && next.unasked(); next = next.next {
		runs = append(runs, next)
	}
	return runs
}

// losesBlocksTo reports whether a tail begins before the block at which `run next` was to end the run.
func (r *run) losesBlocksTo(tail *runRecord) bool {
	return tail.Tail && r.followedByNext() && tail.Marked < r.next.Marked
}

// forerunners lists the runs of which a run that control is about to open will be a sequel.
func (f *fill) forerunners(sequel *runRecord) []*run {
	return slices.DeleteFunc(slices.Clone(f.runs), func(r *run) bool { return r.next != nil && !r.losesBlocksTo(sequel) })
}

// joinedMoves returns the moves of some runs together. Where they differ, those of the later run hold.
func joinedMoves(runs []*run) moveRecord {
	joined := *runs[0].ownMoves()
	for _, r := range runs[1:] {
		own, former := r.ownMoves(), joined.targets()
		for _, from := range slices.Sorted(maps.Keys(own.Moves)) {
			joined = joined.moved([]string{from}, own.Moves[from])
		}
		joined = joined.clone()
		maps.Copy(joined.MoveEnds, own.MoveEnds)
		joined.Former = slices.Concat(former, own.Former)
	}
	return joined
}

// inheritHold holds or resumes a new sequel, if an operator has done so to any of its forerunners. A hold counts even
// if its run has drained.
func (gs *gates) inheritHold(sequel *run, before []*run, standing model.RunOrder) {
	anyIn := func(listed []ids.Run) bool {
		return slices.ContainsFunc(before, func(r *run) bool { return slices.Contains(listed, r.Number) })
	}
	held, resumed := anyIn(gs.order.HeldRuns), anyIn(standing.ResumedRuns)
	if order := gs.order; held || resumed {
		setHold(&order, sequel.Number, held, resumed && !held)
		gs.saveOrder(order)
	}
}

// setHold says whether a run is held, and whether it is excepted from a hold of all runs.
func setHold(order *model.RunOrder, number ids.Run, held, resumed bool) {
	order.HeldRuns, order.ResumedRuns = withRun(order.HeldRuns, number, held), withRun(order.ResumedRuns, number, resumed)
}
