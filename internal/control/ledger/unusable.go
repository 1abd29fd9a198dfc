package ledger

// A payload is tried only with the menus of the blocks that it is given for. A later block's release may read another
// format, and then every farm node refuses that block's previous payload. This file notices that, so that the block
// waits for a payload of its own, and a full buffer gives it the default. A node also refuses what it merely cannot
// fetch, so the finding is neither stored nor kept for long.
//
// A payload that an earlier run gets after a run has begun must not hold that run up. If the run's own algorithm declines
// it, the run goes on as if it had never been given.

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
)

type menuPayload struct{ menu, hash string }

// isUnusable reports whether the whole farm has lately refused a payload with a block's menu.
func (gs *gates) isUnusable(at spot, hash string) bool {
	return len(gs.unusable) > 0 && at.run != nil && !gs.unusable[menuPayload{at.run.fill.decidingMenu(at.inFill()), hash}].IsZero()
}

// passesOver reports whether a block ignores an earlier run's payload.
func (gs *gates) passesOver(at spot, given model.PayloadRange) bool {
	if len(gs.passedOver) == 0 || at.run == nil || !given.Added.After(at.run.fill.Start.Add(at.run.offset())) {
		return false
	}
	p := menuPayload{at.run.fill.decidingMenu(at.inFill()), given.Hash}
	return gs.passedOver[p] && gs.declined[p]
}

func (gs *gates) noteDeclined(version string, hashes []string) {
	for _, hash := range hashes {
		if gs.declined == nil {
			gs.declined = map[menuPayload]bool{}
		}
		if p := (menuPayload{conditions.Base(version), hash}); !gs.declined[p] {
			gs.declined[p] = false
		}
	}
}

// givesWay reports whether a block must do without the payload that it was given, since its own algorithm declines that.
func (gs *gates) givesWay(at spot, given model.PayloadRange) bool {
	return gs.isUnusable(at, given.Hash) && gs.declined[menuPayload{at.run.fill.decidingMenu(at.inFill()), given.Hash}] &&
		!at.run.fill.decidedInStageTwo(at.inFill())
}

// mostSuspects bounds the search of giveUp.
const mostSuspects = 8

// giveUp follows the whole farm's refusal of a block's payloads. Nobody says which of them is at fault, so it gives up the
// fewest that leave a set which has yet to be refused.
func (gs *gates) giveUp(at spot, menu string, isRefused func(conditions.Set) bool) {
	stillRefused := func() bool { return isRefused(gs.setOf(menu, gs.rangesFor(at, []string{menu}))) }
	before, passedBefore := gs.unusable, gs.passedOver
	gs.unusable = nil
	suspects := gs.suspects(at, menu)
	for size := range len(suspects) + 1 {
		for choice := range uint(1) << len(suspects) {
			if bits.OnesCount(choice) != size {
				continue
			}
			gs.unusable, gs.passedOver = maps.Collect(maps.All(before)), maps.Collect(maps.All(passedBefore))
			for i, payloads := range suspects {
				for _, p := range payloads {
					gs.passedOver[p] = choice>>i&1 != 0
					if delete(gs.unusable, p); gs.passedOver[p] {
						gs.unusable[p] = gs.now
					}
				}
			}
			if !stillRefused() {
				gs.changed()
				return
			}
		}
	}
	gs.unusable, gs.passedOver = before, passedBefore // the payloads are not to blame
}

// suspects lists, for each of a block's conditions, the payloads that it could do without. The likeliest cause of a refusal is first.
func (gs *gates) suspects(at spot, menu string) [][]menuPayload {
	var declined, fallbacks, carried [][]menuPayload
	for rule := range gs.menus.stageTwoRules(menu) {
		switch payloads := gs.dispensable(at, menu, rule); {
		case len(payloads) == 0:
		case gs.declined[payloads[0]] && rule.Wait:
			declined = slices.Insert(declined, 0, payloads)
		case gs.declined[payloads[0]]:
			declined = append(declined, payloads)
		case rule.Wait:
			fallbacks = append(fallbacks, payloads)
		default:
			carried = append(carried, payloads)
		}
	}
	all := slices.Concat(declined, fallbacks, carried)
	return all[:min(len(all), mostSuspects)]
}

// dispensable lists a block's payload of one condition, and the refused ones that passing it over would uncover.
func (gs *gates) dispensable(at spot, menu string, rule conditions.Rule) (payloads []menuPayload) {
	refused, _ := gs.rangeFor(at, rule)
	if byAll, byAny := gs.declined[menuPayload{menu, refused.Hash}]; byAny && !byAll {
		gs.declined[menuPayload{menu, refused.Hash}] = true
	}
	before := gs.passedOver
	defer func() { gs.passedOver = before }()
	for gs.passedOver = map[menuPayload]bool{}; ; {
		r, _ := gs.rangeFor(at, rule)
		p, inherited := menuPayload{menu, r.Hash}, !fixed(r) && (len(payloads) == 0 || r.Hash == refused.Hash)
		if r.Hash == "" || gs.passedOver[p] || !gs.declined[p] && !inherited {
			return payloads
		}
		payloads, gs.passedOver[p] = append(payloads, p), true
	}
}

func (gs *gates) retryUnusable() {
	before := len(gs.unusable)
	maps.DeleteFunc(gs.unusable, func(_ menuPayload, at time.Time) bool { return gs.now.Sub(at) > troubleMemory })
	if len(gs.unusable) < before {
		gs.changed()
	}
}

// stillNeeds reports whether any of a task's blocks still gets the payloads of a version that a node has refused. If all
// nodes have refused it, the blocks first give up those payloads that they have only inherited.
func (ls *leases) stillNeeds(t *task, version string) (needs bool) {
	gs, menu := ls.gates, conditions.Base(version)
	sets, _ := gs.menus.setsOf(version)
	if t.seg == nil || len(sets[1]) == 0 {
		return true
	}
	differs := func(r model.PayloadRange) bool { return r.Hash != sets.HashIn(2, r.Name) }
	byAll := len(ls.listWitnesses([]string{version}, nil)) == 0
	for _, k := range t.seg.Blocks {
		f := gs.fills.get(k.fill())
		at := f.spot(k.block())
		if ranges := gs.rangesFor(at, []string{menu}); byAll && !slices.ContainsFunc(ranges, differs) && f.decidingMenu(k.block()) == menu {
			gs.giveUp(at, menu, func(set conditions.Set) bool {
				return len(ls.listWitnesses([]string{conditions.WithStageTwo(version, set.ID())}, nil)) == 0
			})
		}
		needs = needs || !slices.ContainsFunc(gs.rangesFor(at, []string{menu}), differs)
	}
	return needs
}
