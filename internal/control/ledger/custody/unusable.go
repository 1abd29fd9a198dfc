package custody

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// stillNeeds reports whether any of a task's blocks still gets the payloads of a version that a node has refused. If all
// nodes have refused it, the blocks first give up those payloads that they have only inherited.
func (ls *Leases) stillNeeds(t *gating.Task, version string) (needs bool) {
	gs, menu := ls.gates, conditions.Base(version)
	sets, _ := gs.Menus.SetsOf(version)
	if t.Seg == nil || len(sets[1]) == 0 {
		return true
	}
	differs := func(r model.PayloadRange) bool { return r.Hash != sets.HashIn(2, r.Name) }
	byAll := len(ls.listWitnesses([]string{version}, nil)) == 0
	for _, k := range t.Seg.Blocks {
		f := gs.Fills.Get(k.Fill())
		at := f.Spot(k.Block())
		if ranges := gs.RangesFor(at, []string{menu}); byAll && !slices.ContainsFunc(ranges, differs) && f.DecidingMenu(k.Block()) == menu {
			gs.GiveUp(at, menu, func(set conditions.Set) bool {
				return len(ls.listWitnesses([]string{conditions.WithStageTwo(version, set.ID())}, nil)) == 0
			})
		}
		needs = needs || !slices.ContainsFunc(gs.RangesFor(at, []string{menu}), differs)
	}
	return needs
}

func ErrNoBacklog(number ids.Run) error {
	return rpc.ErrConflict.With("run %d has no backlog: all its events are decided, and a decision never changes", number)
}

// EndOutdated takes back the leases whose terms no longer hold.
func (ls *Leases) EndOutdated() {
	for number, held := range ls.ByNumber {
		if ls.gates.Outdated(held) {
			delete(ls.ByNumber, number)
			ls.TakeBack(held)
		}
	}
}
