package ledger

// A user may hold a run, put it first or give it payloads before it begins, and so before it is certain that any run will
// get that number. This file sees to it that such a command reaches no other run by accident, and is not silently missed.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// spokenFor lists, in order, the numbers that a run may still get and that some command has named.
func (gs *gates) spokenFor() []ids.Run {
	next, named := gs.fills.nextNumber(), slices.Concat(gs.order.HeldRuns, gs.order.ResumedRuns, []ids.Run{gs.order.FirstRun})
	for _, ranges := range gs.payloads.table {
		for i := len(ranges) - 1; i >= 0 && ranges[i].Run >= next; i-- {
			named = append(named, ranges[i].Run)
		}
	}
	slices.Sort(named)
	return slices.DeleteFunc(slices.Compact(named), func(number ids.Run) bool { return number < next })
}

// checkPassedOver refuses a number for the next run if a lower one has a hold or a payload that the run would lack.
func (gs *gates) checkPassedOver(chosen ids.Run) error {
	table := gs.payloads.table
	for _, number := range gs.spokenFor() {
		if number >= chosen {
			break
		}
		if slices.Contains(gs.order.HeldRuns, number) && !slices.Contains(gs.order.HeldRuns, chosen) {
			return rpc.ErrConflict.With("run %d is held, and run %d would pass over that number; "+
				"give `kestrel stage2 hold --run %[2]d`, or else `kestrel stage2 resume --run %[1]d`", number, chosen)
		}
		for _, name := range table.Names() {
			if len(table.InRun(name, number)) > 0 && len(table.InRun(name, chosen)) == 0 {
				return rpc.ErrConflict.With("run %d has a payload of %s, and run %d would pass over that number; "+
					"start run %[1]d, or give `kestrel conditions put %[2]s FILE --run %[3]d`", number, name, chosen)
			}
		}
	}
	return nil
}

// beginUnasked opens a tail or a late run. It passes over the numbers that are spoken for, since those commands meant the
// runs that users start next. Numbers only rise, so the commands then go to the numbers that those runs will get.
func (gs *gates) beginUnasked(record runRecord) *run {
	gs.history.makeOwedSkip()
	f, next, named := gs.fills.get(record.Fill), gs.fills.nextNumber(), gs.spokenFor()
	// Neither this run's number may be spoken for, nor those that take the places of the ones passed over.
	inTheWay := func(number ids.Run) bool { return next+record.Unused <= number && number <= next+2*record.Unused }
	for slices.ContainsFunc(named, inTheWay) {
		record.Unused++
	}
	used, before, standing := gs.usedFrom(f, record.First), f.forerunners(&record), gs.standingOrder()
	record.moveRecord = joinedMoves(before)
	gs.fills.emptyRunsAhead(f)
	r := gs.fills.beginRun(record)
	gs.inheritHold(r, before, standing)
	for _, kept := range used {
		kept.Run = r.Number
		gs.payloads.set(kept)
	}
	for i := range record.Unused {
		if !slices.Contains(named, next+i) {
			continue
		}
		gs.handOn(next+i, r.Number+1+i)
		gs.history.record("ledger", "run renumbered", fmt.Sprintf("what was ordered for run %d now holds for run %d, since control has opened run %d", next+i, r.Number+1+i, r.Number))
	}
	gs.changed()
	return r
}

// usedFrom returns the payloads with which stage two has already decided events of the blocks that are about to become a
// run of their own. The ranges count from the first of those blocks.
func (gs *gates) usedFrom(f *fill, first uint64) (used []model.PayloadRange) {
	for _, name := range gs.payloads.table.Names() {
		for number, end := first, f.reached(); number < end; number++ {
			at := f.spot(number)
			if r, recorded := gs.payloads.table.At(name, at.number, at.block); recorded && f.open[number] != nil && f.decidedInStageTwo(number) {
				if r.Blocks = ids.One(number - first); r.State == model.Given {
					r.State, r.Cause, r.AddedBy = model.CarriedOver, causeGivenEarlier, ""
				}
				used = append(used, r)
			}
		}
	}
	return used
}

// handOnAll moves what was ordered for coming runs along with a skip of their numbers, unless the skip passes none of them.
func (gs *gates) handOnAll(skipped ids.Run) {
	named := gs.spokenFor()
	if len(named) == 0 || named[0] >= gs.fills.nextNumber()+skipped {
		return
	}
	for _, number := range slices.Backward(named) {
		gs.handOn(number, number+skipped)
		gs.history.record("ledger", "run renumbered", fmt.Sprintf("what was ordered for run %d now holds for run %d, since a recovery has skipped numbers", number, number+skipped))
	}
	gs.changed()
}

// handOn gives a coming run what was ordered for a number that no run can get any more.
func (gs *gates) handOn(from, to ids.Run) {
	for _, name := range gs.payloads.table.Names() {
		for _, r := range slices.Clone(gs.payloads.table.InRun(name, from)) {
			r.Run = to
			gs.payloads.set(r)
		}
	}
	order := gs.order
	for _, runs := range []*[]ids.Run{&order.HeldRuns, &order.ResumedRuns} {
		if slices.Contains(*runs, from) {
			*runs = withRun(withRun(*runs, from, false), to, true)
		}
	}
	if order.FirstRun == from {
		order.FirstRun = to
	}
	gs.saveOrder(order)
}
