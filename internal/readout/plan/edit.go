package plan

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// notice is how far ahead of a block's start a change for it is made, so that
// it is on every readout's disk before the block's first slice is due.
const notice = 300 * time.Millisecond

// edit brings the dispatcher's plan into line with control's orders and the readouts' health.
func (k *Keeper) edit(now time.Time) {
	p := &k.record.Plan
	if p.Run.Number <= k.ended { // the plan that said so may have been lost
		k.Finish(p.Run.Number)
	}
	changed := k.editAbsences(now)
	if k.orders != nil {
		// Every editor runs: the first to report a change must not stop the rest.
		changed = slices.Contains([]bool{changed, k.editStores(), k.editRun(now), k.editSetting(now), k.editStop(now)}, true)
	}
	if changed {
		p.Stamp.Edit++
	}
}

// Finish records that the run is all released, and that the ledger has its blocks.
func (k *Keeper) Finish(run uint32) {
	if p := &k.record.Plan; k.role == leading && p.Active() && p.Run.Number == run {
		p.Finished = true
		p.Stamp.Edit++
	}
}

// editStores ignores orders from before the plan's run: the ledger counts on no
// parcel of a run going to a store that was retired before it.
func (k *Keeper) editStores() bool {
	p, run := &k.record.Plan, k.orders.Run
	stale := p.Run.Number != 0 && (run == nil || run.Number < p.Run.Number)
	if stale || slices.Equal(p.Stores, k.orders.Stores) {
		return false
	}
	p.Stores = k.orders.Stores
	return true
}

// editRun starts the run that control has ordered. Control orders none before the last is all released.
func (k *Keeper) editRun(now time.Time) bool {
	p, run := &k.record.Plan, k.orders.Run
	if run == nil || run.Number <= max(p.Run.Number, k.ended) {
		return false
	}
	*p = Plan{
		Stamp: p.Stamp, Run: *run, Stores: p.Stores, Absent: p.Absent, Unsecured: true,
		Settings: []Setting{{Menu: k.orders.Menu, Level: k.orders.Level}},
		Menus:    map[string][]byte{k.orders.Menu: k.orders.MenuText},
	}
	k.settled = -1
	k.anchor(now)
	return true
}

// comingBlock is a block that no readout has reached, so that no dispatcher has given out any of it.
func (k *Keeper) comingBlock(now time.Time) uint64 {
	run := &k.record.Plan.Run
	var reached time.Duration
	if !run.External {
		reached = max(0, now.Sub(k.start))
	}
	for i := range k.peers {
		if p := &k.peers[i].progress; p.Run == run.Number {
			reached = max(reached, time.Duration(p.BeamNs))
		}
	}
	return uint64((reached+notice)/run.Block) + 1
}

func (k *Keeper) ordersApply() bool {
	p := &k.record.Plan
	return p.Active() && k.orders.Run != nil && k.orders.Run.Number == p.Run.Number
}

// adrift reports whether the plan of a fed run came from control, and no readout
// has been fed since. Nothing then says which blocks are still to come.
func (k *Keeper) adrift() bool {
	run := &k.record.Plan.Run
	fed := func(p peer) bool { return p.progress.Run == run.Number && p.progress.BeamNs > 0 }
	return run.External && k.recalledRun == run.Number && !slices.ContainsFunc(k.peers, fed)
}

// editSetting appends a change of menu or level. It waits until the plan so far
// is settled: only then has every present readout said how far it has got since
// it stopped answering the dispatcher before.
func (k *Keeper) editSetting(now time.Time) bool {
	p := &k.record.Plan
	if !k.ordersApply() || k.settled < len(p.Settings) || k.adrift() {
		return false
	}
	last := p.Settings[len(p.Settings)-1]
	if last.Menu == k.orders.Menu && last.Level == k.orders.Level {
		return false
	}
	from := max(k.comingBlock(now), last.FromBlock)
	p.Settings = append(slices.Clip(p.Settings), Setting{FromBlock: from, Menu: k.orders.Menu, Level: k.orders.Level})
	p.Menus = maps.Clone(p.Menus)
	p.Menus[k.orders.Menu] = k.orders.MenuText
	p.Unsecured = true
	return true
}

func (k *Keeper) editStop(now time.Time) bool {
	p := &k.record.Plan
	if !k.ordersApply() || !k.orders.Run.Stop || p.StopBlock != 0 {
		return false
	}
	p.StopBlock, p.Unsecured = k.comingBlock(now), true
	return true
}

func (k *Keeper) editAbsences(now time.Time) bool {
	absent := k.absences(now)
	if slices.Equal(absent, k.record.Plan.Absent) {
		return false
	}
	k.record.Plan.Absent = absent
	return true
}

// absences lists the readouts to do without: those that an operator named, and
// those that are stuck while some spill nears full, until they keep up again.
func (k *Keeper) absences(now time.Time) []Absence {
	p := &k.record.Plan
	pressed := false
	for i := range k.peers {
		pressed = pressed || !k.stuck(now, i) && k.peers[i].progress.SpillFill >= nearlyFull
	}
	var absent []Absence
	for i := range k.peers {
		ordered := k.orderedAbsent(i)
		away := k.stuck(now, i) || !k.peers[i].promised
		if i == k.self || !ordered && (!away || !p.IsAbsent(i)) && (!pressed || !k.stuck(now, i)) {
			continue
		}
		a := Absence{Readout: i, FromID: k.firstUnreleased(), ByOperator: ordered}
		if at := slices.IndexFunc(p.Absent, func(a Absence) bool { return a.Readout == i }); at >= 0 {
			a.FromID = p.Absent[at].FromID
		}
		absent = append(absent, a)
	}
	for len(absent) > 0 && !api.EnoughReadouts(len(k.peers), len(absent), absent[0].Readout) {
		absent = absent[:len(absent)-1]
	}
	return absent
}

func (k *Keeper) firstUnreleased() uint64 {
	if released := k.peers[k.self].progress.Released; len(released) > 0 {
		return released[0].End
	}
	return 0
}
