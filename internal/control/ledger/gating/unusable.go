package gating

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

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
)

type menuPayload struct{ menu, hash string }

// isUnusable reports whether the whole farm has lately refused a payload with a block's menu.
func (gs *Gates) isUnusable(at timeline.Spot, hash string) bool {
	return len(gs.unusable) > 0 && at.Run != nil && !gs.unusable[menuPayload{at.Run.OwnFill.DecidingMenu(at.InFill()), hash}].IsZero()
}

// passesOver reports whether a block ignores an earlier run's payload.
func (gs *Gates) passesOver(at timeline.Spot, given model.PayloadRange) bool {
	if len(gs.PassedOver) == 0 || at.Run == nil || !given.Added.After(at.Run.OwnFill.Start.Add(at.Run.Offset())) {
		return false
	}
	p := menuPayload{at.Run.OwnFill.DecidingMenu(at.InFill()), given.Hash}
	return gs.PassedOver[p] && gs.declined[p]
}

func (gs *Gates) NoteDeclined(version string, hashes []string) {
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
func (gs *Gates) givesWay(at timeline.Spot, given model.PayloadRange) bool {
	return gs.isUnusable(at, given.Hash) && gs.declined[menuPayload{at.Run.OwnFill.DecidingMenu(at.InFill()), given.Hash}] &&
		!at.Run.OwnFill.DecidedInStageTwo(at.InFill())
}

// mostSuspects bounds the search of GiveUp.
const mostSuspects = 8

// GiveUp follows the whole farm's refusal of a block's payloads. Nobody says which of them is at fault, so it gives up the
// fewest that leave a set which has yet to be refused.
func (gs *Gates) GiveUp(at timeline.Spot, menu string, isRefused func(conditions.Set) bool) {
	stillRefused := func() bool { return isRefused(gs.setOf(menu, gs.RangesFor(at, []string{menu}))) }
	before, passedBefore := gs.unusable, gs.PassedOver
	gs.unusable = nil
	suspects := gs.suspects(at, menu)
	for size := range len(suspects) + 1 {
		for choice := range uint(1) << len(suspects) {
			if bits.OnesCount(choice) != size {
				continue
			}
			gs.unusable, gs.PassedOver = maps.Collect(maps.All(before)), maps.Collect(maps.All(passedBefore))
			for i, payloads := range suspects {
				for _, p := range payloads {
					gs.PassedOver[p] = choice>>i&1 != 0
					if delete(gs.unusable, p); gs.PassedOver[p] {
						gs.unusable[p] = gs.Now
					}
				}
			}
			if !stillRefused() {
				gs.Changed()
				return
			}
		}
	}
	gs.unusable, gs.PassedOver = before, passedBefore // the payloads are not to blame
}

// suspects lists, for each of a block's conditions, the payloads that it could do without. The likeliest cause of a refusal is first.
func (gs *Gates) suspects(at timeline.Spot, menu string) [][]menuPayload {
	var declined, fallbacks, carried [][]menuPayload
	for rule := range gs.Menus.StageTwoRules(menu) {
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
func (gs *Gates) dispensable(at timeline.Spot, menu string, rule conditions.Rule) (payloads []menuPayload) {
	refused, _ := gs.RangeFor(at, rule)
	if byAll, byAny := gs.declined[menuPayload{menu, refused.Hash}]; byAny && !byAll {
		gs.declined[menuPayload{menu, refused.Hash}] = true
	}
	before := gs.PassedOver
	defer func() { gs.PassedOver = before }()
	for gs.PassedOver = map[menuPayload]bool{}; ; {
		r, _ := gs.RangeFor(at, rule)
		p, inherited := menuPayload{menu, r.Hash}, !Fixed(r) && (len(payloads) == 0 || r.Hash == refused.Hash)
		if r.Hash == "" || gs.PassedOver[p] || !gs.declined[p] && !inherited {
			return payloads
		}
		payloads, gs.PassedOver[p] = append(payloads, p), true
	}
}

func (gs *Gates) RetryUnusable() {
	before := len(gs.unusable)
	maps.DeleteFunc(gs.unusable, func(_ menuPayload, at time.Time) bool { return gs.Now.Sub(at) > TroubleMemory })
	if len(gs.unusable) < before {
		gs.Changed()
	}
}
