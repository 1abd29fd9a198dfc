package gating

// A user may hold a run, put it first or give it payloads before it begins, and so before it is certain that any run will
// get that number. This file sees to it that such a command reaches no other run by accident, and is not silently missed.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// spokenFor lists, in order, the numbers that a run may still get and that some command has named.
func (gs *Gates) spokenFor() []ids.Run {
	next, named := gs.Fills.NextNumber(), slices.Concat(gs.Order.HeldRuns, gs.Order.ResumedRuns, []ids.Run{gs.Order.FirstRun})
	for _, ranges := range gs.Payloads.Table {
		for i := len(ranges) - 1; i >= 0 && ranges[i].Run >= next; i-- {
			named = append(named, ranges[i].Run)
		}
	}
	slices.Sort(named)
	return slices.DeleteFunc(slices.Compact(named), func(number ids.Run) bool { return number < next })
}

// CheckPassedOver refuses a number for the next run if a lower one has a hold or a payload that the run would lack.
func (gs *Gates) CheckPassedOver(chosen ids.Run) error {
	table := gs.Payloads.Table
	for _, number := range gs.spokenFor() {
		if number >= chosen {
			break
		}
		if slices.Contains(gs.Order.HeldRuns, number) && !slices.Contains(gs.Order.HeldRuns, chosen) {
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

// BeginUnasked opens a tail or a late run. It passes over the numbers that are spoken for, since those commands meant the
// runs that users start next. Numbers only rise, so the commands then go to the numbers that those runs will get.
func (gs *Gates) BeginUnasked(record timeline.RunRecord) *timeline.Run {
	gs.History.MakeOwedSkip()
	f, next, named := gs.Fills.Get(record.Fill), gs.Fills.NextNumber(), gs.spokenFor()
	// Neither this run's number may be spoken for, nor those that take the places of the ones passed over.
	inTheWay := func(number ids.Run) bool { return next+record.Unused <= number && number <= next+2*record.Unused }
	for slices.ContainsFunc(named, inTheWay) {
		record.Unused++
	}
	used, before, standing := gs.usedFrom(f, record.First), f.Forerunners(&record), gs.StandingOrder()
	record.MoveRecord = joinedMoves(before)
	gs.Fills.EmptyRunsAhead(f)
	r := gs.Fills.BeginRun(record)
	gs.inheritHold(r, before, standing)
	for _, kept := range used {
		kept.Run = r.Number
		gs.Payloads.Set(kept)
	}
	for i := range record.Unused {
		if !slices.Contains(named, next+i) {
			continue
		}
		gs.handOn(next+i, r.Number+1+i)
		gs.History.Record("ledger", "run renumbered", fmt.Sprintf("what was ordered for run %d now holds for run %d, since control has opened run %d", next+i, r.Number+1+i, r.Number))
	}
	gs.Changed()
	return r
}

// usedFrom returns the payloads with which stage two has already decided events of the blocks that are about to become a
// run of their own. The ranges count from the first of those blocks.
func (gs *Gates) usedFrom(f *timeline.Fill, first uint64) (used []model.PayloadRange) {
	for _, name := range gs.Payloads.Table.Names() {
		for number, end := first, f.Reached(); number < end; number++ {
			at := f.Spot(number)
			if r, recorded := gs.Payloads.Table.At(name, at.Number, at.Block); recorded && f.Open[number] != nil && f.DecidedInStageTwo(number) {
				if r.Blocks = ids.One(number - first); r.State == model.Given {
					r.State, r.Cause, r.AddedBy = model.CarriedOver, causeGivenEarlier, ""
				}
				used = append(used, r)
			}
		}
	}
	return used
}

// RecordReturned gives a late run's block the ranges of the payloads that a lost history decided it with. They could not
// be copied with that history's other records, since the run was opened only later.
func (gs *Gates) RecordReturned(f *timeline.Fill, b *timeline.BlockRecord) {
	at := f.Spot(b.Block)
	if !at.Run.Late {
		return
	}
	for _, share := range (model.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		sets, _ := gs.Menus.SetsOf(share.Menu)
		for _, used := range sets[1] {
			if _, recorded := gs.Payloads.Table.At(used.Name, at.Number, at.Block); recorded {
				continue
			}
			r := model.PayloadRange{Name: used.Name, Run: at.Number, Blocks: ids.One(at.Block), Hash: used.Hash, State: model.CarriedOver, Cause: causeReturned}
			if used.FellBack {
				r.State = model.FellBack
			}
			gs.Payloads.Set(r)
		}
	}
}

// HandOnAll moves what was ordered for coming runs along with a skip of their numbers, unless the skip passes none of them.
func (gs *Gates) HandOnAll(skipped ids.Run) {
	named := gs.spokenFor()
	if len(named) == 0 || named[0] >= gs.Fills.NextNumber()+skipped {
		return
	}
	for _, number := range slices.Backward(named) {
		gs.handOn(number, number+skipped)
		gs.History.Record("ledger", "run renumbered", fmt.Sprintf("what was ordered for run %d now holds for run %d, since a recovery has skipped numbers", number, number+skipped))
	}
	gs.Changed()
}

// handOn gives a coming run what was ordered for a number that no run can get any more.
func (gs *Gates) handOn(from, to ids.Run) {
	for _, name := range gs.Payloads.Table.Names() {
		for _, r := range slices.Clone(gs.Payloads.Table.InRun(name, from)) {
			r.Run = to
			gs.Payloads.Set(r)
		}
	}
	order := gs.Order
	for _, runs := range []*[]ids.Run{&order.HeldRuns, &order.ResumedRuns} {
		if slices.Contains(*runs, from) {
			*runs = withRun(withRun(*runs, from, false), to, true)
		}
	}
	if order.FirstRun == from {
		order.FirstRun = to
	}
	gs.SaveOrder(order)
}

// withRun returns a copy of a sorted list, with or without one run.
func withRun(runs []ids.Run, run ids.Run, listed bool) []ids.Run {
	runs = slices.DeleteFunc(slices.Clone(runs), func(other ids.Run) bool { return other == run })
	if listed {
		runs = append(runs, run)
		slices.Sort(runs)
	}
	return runs
}
