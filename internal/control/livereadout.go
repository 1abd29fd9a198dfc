package control

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// refuseLiveReadout refuses to record a readout as absent while the beam is being built with it, since every event would
// be incomplete from then on.
func (l *leader) refuseLiveReadout(ctx context.Context, status model.Status, name string) error {
	if !beamGoesOn(status) || !inUse(status, name) || !l.roster.takesEvents(ctx, name) {
		return ctx.Err()
	}
	return rpc.ErrConflict.With("%s is up and taking events, and every event would be incomplete without it; "+
		"to go on without its boards use `kestrel board mask %s`, or else stop it first", name, name)
}

// checkStoppedReadout objects to the absence of a readout that still runs and has events that are not built. One that an alarm
// blames may be why the farm has not taken them, and then its absence is what ends the wait.
func (q *stopQuestion) checkStoppedReadout(holdsUnmaskedEvents func(site.Node) bool) {
	holds := func(m ledger.Member) bool {
		return q.isChosen(m) && inUse(q.status, m.Node.Name()) && q.answered(m) && holdsUnmaskedEvents(m.Node)
	}
	if slices.ContainsFunc(q.members, holds) {
		q.fleeting = true
		q.object(true, "the events that still wait on it would be incomplete; wait until the farm has taken them, or else stop it first")
	}
}

func beamGoesOn(status model.Status) bool {
	return status.Run != nil && !status.Run.Stop && !status.Run.Ended
}

// inUse reports whether a node is a readout that the run needs, and that no alarm blames.
func inUse(status model.Status, name string) bool {
	needed := func(n model.NodeStatus) bool {
		return n.Name == name && n.Role == site.Readout && n.Standing == model.Present && !model.AllMasked(site.Node{FirstBoard: n.FirstBoard, Boards: n.Boards}, status.Masked)
	}
	blames := func(a model.Alarm) bool {
		return slices.ContainsFunc(a.Parties, func(p model.Party) bool { return p.Name == name })
	}
	return slices.ContainsFunc(status.Nodes, needed) && !slices.ContainsFunc(status.Alarms, blames)
}

// takesEvents awaits a readout's next two heartbeats, and reports whether it took events between them. Its earlier ones
// would not do, since it may have been stopped just before the command.
func (r *roster) takesEvents(ctx context.Context, name string) bool {
	latest := func() health.Pulse {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.nodes[name]
	}
	beats := []health.Pulse{latest()}
	for len(beats) < 3 {
		if p := latest(); p.Heartbeat != beats[len(beats)-1].Heartbeat {
			beats = append(beats, p)
		} else if time.Since(p.At) > r.LateAfter || !pace.Sleep(ctx, ledger.TickPeriod) {
			return false
		}
	}
	return beats[2].Metrics.Counters["events_in"] > beats[1].Metrics.Counters["events_in"]
}
