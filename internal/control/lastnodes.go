package control

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// refuseLastFarmNode fails if a change of standing would take the only farm node that runs and is in use from the beam.
func (r *roster) refuseLastFarmNode(members []ledger.Member, request userapi.SetStanding, now time.Time) error {
	var working []string
	for i, p := range r.pulses(members) {
		if m := members[i]; m.Node.Role == site.Farm && m.Standing == model.Present && !m.Drain.InForce() && p.alive(now) {
			working = append(working, m.Node.Name())
		}
	}
	if request.Standing == model.Present || !slices.Equal(working, []string{request.Node}) {
		return nil
	}
	return rpc.ErrConflict.With("without %s, no farm node would be left to take the beam; first bring another one back, or stop the run", request.Node)
}

// refuseLastRackInReach fails if retiring a store would leave some farm node with stores in only one rack that answer it.
func (r *roster) refuseLastRackInReach(members []ledger.Member, request userapi.SetStanding, now time.Time) error {
	q := stopQuestion{members: members, chosen: map[string]bool{request.Node: true}}
	q.answered, _ = r.heardSince(now.Add(-model.SilentAfter), now)
	stores := q.count(site.Store)
	if request.Standing != model.Retired || len(stores.left) == len(stores.working) || racksOf(stores.left) < 2 { // the ledger refuses the last case
		return nil
	}
	if cutOff := q.cutOffByStop(stores.left); len(cutOff) > 0 {
		return rpc.ErrConflict.With("without %s, %s could not reach stores in two racks; look at the network between them", request.Node, view.SomeOf(cutOff))
	}
	return nil
}
