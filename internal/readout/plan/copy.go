package plan

import (
	"encoding/json"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// Control keeps a copy of the plan, for when the readouts that held it are
// wiped or absent. The beam waits for control only where the readouts alone are
// too few: to outlive the loss of a disk (secure), or to vouch for the plan (recall).

// controlPatience is the least time that such a wait lasts. It then ends once
// the spill nears full, since going on is a small risk and dead time is certain.
const controlPatience = 10 * time.Second

// gist is what control's copy has to follow in a plan.
type gist struct {
	term      Term
	run       uint32
	settings  int
	stopBlock uint64
	finished  bool
}

func (p *Plan) gist() gist {
	return gist{p.Stamp.Term, p.Run.Number, len(p.Settings), p.StopBlock, p.Finished}
}

// ControlCall is a call to api.Client.KeepPlan, with what HearControl needs to know of it.
type ControlCall struct {
	api.PlanCopy
	gist gist
}

// ControlDue reports whether there is a call to make to control. A plan is sent
// only once all present readouts hold it, so control never has one that they could drop.
func (k *Keeper) ControlDue() bool {
	return k.role == asking && k.recalling || k.role == leading && k.copied != k.record.Plan.gist() && k.held()
}

// CallControl is the call to make to control, if one is due.
func (k *Keeper) CallControl() (call ControlCall, due bool) {
	if !k.ControlDue() {
		return call, false
	}
	call.Term = uint64(k.record.Promised)
	if k.role == asking {
		return call, true
	}
	p := k.record.Plan
	call.Edit, call.gist, call.Menus = p.Stamp.Edit, p.gist(), map[string][]byte{}
	for version := range p.Menus {
		call.Menus[version] = nil
	}
	p.Menus = nil
	var err error
	call.Plan, err = json.Marshal(p)
	return call, err == nil
}

// HearControl takes control's answer to a call.
func (k *Keeper) HearControl(call ControlCall, kept api.PlanCopy) {
	if k.role == following || Term(call.Term) != k.record.Promised {
		return
	}
	if call.Plan != nil {
		k.copied = call.gist
	} else if k.role == asking {
		k.recalling, k.recalled, k.ended = false, true, max(k.ended, kept.Ended)
		var p Plan
		if json.Unmarshal(kept.Plan, &p) == nil {
			p.Menus = kept.Menus
			k.recalledRun = p.Run.Number
			k.adopt(p)
		}
	}
	if Term(kept.Term) > k.record.Promised { // a term that was lost with a disk
		k.record.Promised = Term(kept.Term)
		k.ask()
	}
}

// recall reports whether the plan that an asking readout has found is surely the
// newest. It is if those who promised, and still have their disks, are enough to
// have met every earlier dispatcher. Otherwise control's copy must be seen too.
func (k *Keeper) recall(now time.Time) bool {
	var unsure []int
	for i := range k.peers {
		if !k.peers[i].promised || k.peers[i].blank {
			unsure = append(unsure, i)
		}
	}
	k.recalling = !k.recalled && len(unsure) > 0 && !api.EnoughReadouts(len(k.peers), len(unsure), unsure[0])
	return !k.recalling || k.givesUpOnControl(now)
}

// secure reports whether a plan that all present readouts hold will be found after
// the loss of any one disk: in control, or on two of any readouts that are enough to go on.
func (k *Keeper) secure(now time.Time) bool {
	p := &k.record.Plan
	return k.copied == p.gist() || len(k.peers)-len(p.Absent) >= len(k.peers)/2+2 || k.givesUpOnControl(now)
}

func (k *Keeper) givesUpOnControl(now time.Time) bool {
	return now.Sub(k.notDue) >= controlPatience &&
		slices.ContainsFunc(k.peers, func(p peer) bool { return p.progress.SpillFill >= nearlyFull })
}
