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
	return len(gs.declined) > 0 && at.run != nil && given.Added.After(at.run.fill.Start.Add(at.run.offset())) &&
		gs.declined[menuPayload{at.run.fill.decidingMenu(at.inFill()), given.Hash}]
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

// giveUp follows the whole farm's refusal of a block's payloads.
func (gs *gates) giveUp(at spot, menu string, ranges []model.PayloadRange) {
	inherited := slices.DeleteFunc(slices.Clone(ranges), func(r model.PayloadRange) bool { return fixed(r) || r.Hash == "" })
	for _, r := range inherited {
		if byAll, byAny := gs.declined[menuPayload{menu, r.Hash}]; byAny && !byAll {
			gs.declined[menuPayload{menu, r.Hash}] = true
			gs.changed()
		}
	}
	unchanged := slices.EqualFunc(ranges, gs.rangesFor(at, []string{menu}), func(a, b model.PayloadRange) bool { return a.Hash == b.Hash })
	for _, r := range inherited {
		if unchanged && !gs.isUnusable(at, r.Hash) {
			gs.noteUnusable(menuPayload{menu, r.Hash})
		}
	}
}

func (gs *gates) noteUnusable(p menuPayload) {
	if gs.unusable == nil {
		gs.unusable = map[menuPayload]time.Time{}
	}
	gs.unusable[p] = gs.now
	gs.changed()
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
			gs.giveUp(at, menu, ranges)
		}
		needs = needs || !slices.ContainsFunc(gs.rangesFor(at, []string{menu}), differs)
	}
	return needs
}
