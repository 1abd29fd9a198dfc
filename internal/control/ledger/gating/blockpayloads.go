package gating

// This file says which payloads a block gets. Trials, leases, commits and listings all ask RangeFor, which keeps two rules:
//
//   - Only a decision fixes a payload. Until stage two has decided one of a block's events, the block's payloads are
//     worked out afresh from those that users have given.
//   - Only blocks that exist pass a payload on to later blocks.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// RangeFor returns the range that gives a block its payload of one condition in stage two. While the block waits, that is
// the fallback that a full buffer would give it.
func (gs *Gates) RangeFor(at timeline.Spot, rule conditions.Rule) (_ model.PayloadRange, waits bool) {
	found, recorded := gs.Payloads.Table.At(rule.Name, at.Number, at.Block)
	if recorded && gs.givesWay(at, found) {
		return model.PayloadRange{Name: rule.Name, Run: at.Number, Blocks: ids.One(at.Block), State: model.FellBack, Cause: causeFullBuffer}, true
	}
	if recorded && (found.State == model.Given || at.Run != nil && at.Run.OwnFill.DecidedInStageTwo(at.InFill())) {
		return found, false
	}
	own := model.PayloadRange{Name: rule.Name, Run: at.Number, Blocks: ids.One(at.Block), State: model.CarriedOver}
	switch inherited, inherits := gs.inherited(at.Run, rule.Name); {
	case inherits:
		own.Hash = inherited
		return own, false
	case !rule.Wait:
	case at.Run != nil && rule.FallbackAfter > 0 && !gs.Now.Before(gs.WaitingRange(at.Run.OwnFill, at.InFill(), rule).FallbackAt):
		own.State, own.Cause = model.FellBack, fmt.Sprint("no payload came within ", rule.FallbackAfter)
	default:
		own.State, own.Cause, waits = model.FellBack, causeFullBuffer, true
	}
	if !rule.FallbackToDefault {
		own.Hash = gs.lastGivenBut(at, rule.Name, func(given model.PayloadRange) bool { return gs.passesOver(at, given) })
	}
	if gs.isUnusable(at, own.Hash) {
		own.Hash, own.State, own.Cause, waits = "", model.FellBack, causeFullBuffer, true
	}
	return own, waits
}

// Fixed reports whether a range from RangeFor is on record, and has not just been worked out.
func Fixed(r model.PayloadRange) bool { return !r.Added.IsZero() }

// RangesFor returns a taken block's range of each condition that some menus read in stage two. A block has only one payload
// of a condition, so where the menus' rules differ, one that waits holds, and otherwise that of the block's own menu.
func (gs *Gates) RangesFor(at timeline.Spot, menus []string) (ranges []model.PayloadRange) {
	for _, rule := range gs.RulesFor(at, menus) {
		r, _ := gs.RangeFor(at, rule)
		ranges = append(ranges, r)
	}
	return ranges
}

func (gs *Gates) RulesFor(at timeline.Spot, menus []string) (rules []conditions.Rule) {
	if len(menus) == 0 {
		return nil
	}
	if menus = at.Run.OwnFill.WithUnforeseen(at.InFill(), menus); len(menus) > 1 {
		menus = slices.Sorted(slices.Values(menus))
		if own := at.Run.OwnFill.DecidingMenu(at.InFill()); slices.Contains(menus, own) {
			menus = slices.Insert(menus, 0, own)
		}
	}
	for _, menu := range menus {
		for rule := range gs.Menus.StageTwoRules(menu) {
			if i := slices.IndexFunc(rules, func(r conditions.Rule) bool { return r.Name == rule.Name }); i < 0 {
				rules = append(rules, rule)
			} else if rule.Wait && !rules[i].Wait {
				rules[i] = rule
			}
		}
	}
	return rules
}

// setOf picks the payloads that a menu reads in stage two from a block's ranges.
func (gs *Gates) setOf(menu string, ranges []model.PayloadRange) (set conditions.Set) {
	for _, r := range ranges {
		if rule, _ := conditions.RuleFor(gs.Menus.Rules[menu], r.Name); rule.ReadIn[1] {
			payload := r.Payload()
			payload.FellBack = payload.FellBack || gs.missedWait(r, rule)
			set = set.With(payload)
		}
	}
	return set
}

// LastGiven returns the hash of the payload that was given for a block, or else for the nearest block that was taken before
// it. It is empty if there is none.
func (gs *Gates) LastGiven(at timeline.Spot, name string) string {
	return gs.lastGivenBut(at, name, func(model.PayloadRange) bool { return false })
}

// lastGivenBut is LastGiven without some ranges of earlier runs.
func (gs *Gates) lastGivenBut(at timeline.Spot, name string, leftOut func(model.PayloadRange) bool) (hash string) {
	var from ids.Fill // of hash
	for given := range gs.Payloads.Table.GivenBy(name, at.Number, at.Block) {
		r := gs.Fills.Run(given.Run)
		switch {
		case given.Run == at.Number:
			return given.Hash
		case r == nil && gs.Fills.IsSkipped(ids.Fill(given.Run)) && (at.Run == nil || given.Run < at.Run.Fill.FirstRun()) && given.Run > from.FirstRun():
			return given.Hash // the run was lost in a recovery, so its blocks may well have been taken
		case r == nil || !r.PassesOn(given) || at.Run != nil && r.Fill > at.Run.Fill || leftOut(given):
			continue
		case r.Fill > from:
			hash, from = given.Hash, r.Fill
		}
		if !r.Unasked() { // only a run that control has opened can have a higher number than a later fill
			break
		}
	}
	return hash
}

// inherited returns the payload that a tail or a late run takes over from the last block before it, if one was given for
// that block. No calibration job expects such a run, so it would otherwise always fall back.
func (gs *Gates) inherited(r *timeline.Run, name string) (hash string, found bool) {
	for r != nil && r.Unasked() {
		before := timeline.Spot{Number: r.Fill.FirstRun()} // if the fill had no block
		if r.First > 0 {
			before = r.OwnFill.Spot(r.First - 1)
		}
		if last, _ := gs.Payloads.Table.At(name, before.Number, before.Block); last.State == model.Given {
			return last.Hash, true
		}
		r = before.Run
	}
	return "", false
}
