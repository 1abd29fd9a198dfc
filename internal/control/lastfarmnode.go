package control

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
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
