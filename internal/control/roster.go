package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// roster is the last heartbeat of each node. It lives only in the leader's memory.
type roster struct {
	health.Listener
	// keepers is guarded by the leader's lock.
	keepers keepers

	mu    sync.Mutex
	nodes map[string]health.Pulse
	// countsUntil says until when the loads in the status may count on each node. See noteWorking.
	countsUntil map[string]time.Time
	// misfits has the nodes that are not what control takes them for, by address.
	misfits map[string]misfit
	// claims has the readouts that are calling although they lack their places, by address.
	claims map[string]callSeries
	// siteCalls has the heartbeats of all readouts and farm nodes together.
	siteCalls callSeries
	// Some readout's heartbeats have shown new fragments from beamSince to beamUntil, with no break longer than lateAfter.
	beamSince, beamUntil time.Time
	// firstBacklog is the longest backlog that a readout had when this leader began, if firstBacklogKnown.
	firstBacklog      time.Duration
	firstBacklogKnown bool
}

func newRoster(nodes int, now time.Time) *roster {
	return &roster{Listener: health.Listen(nodes, now), nodes: map[string]health.Pulse{}, countsUntil: map[string]time.Time{}, misfits: map[string]misfit{}, claims: map[string]callSeries{}}
}

func (r *roster) hear(beat nodeapi.Heartbeat, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.nodes[beat.Node.Name()]; last.Heartbeat != nil && last.Boot == beat.Boot && beat.Node.Role == site.Readout &&
		beat.Metrics.Counters["bytes_in"] > last.Metrics.Counters["bytes_in"] {
		if now.Sub(r.beamUntil) > r.LateAfter {
			r.beamSince = now
		}
		r.beamUntil = now
	}
	if last := r.nodes[beat.Node.Name()]; beat.Opening && last.Heartbeat != nil { // its spill is as the last process left it
		beat.Backlog = last.Backlog
	}
	if last := r.nodes[beat.Node.Name()]; beat.Node.Role == site.Readout && !beat.Opening && (last.Heartbeat == nil || last.Opening) {
		r.firstBacklog, r.firstBacklogKnown = max(r.firstBacklog, beat.Backlog-now.Sub(r.Began)), true
	}
	if beat.Node.Role == site.Readout || beat.Node.Role == site.Farm {
		r.siteCalls = r.extended(r.siteCalls, now)
	}
	r.nodes[beat.Node.Name()] = r.nodes[beat.Node.Name()].Next(&beat, now)
}

// view returns the evidence that the roster has now. It knows of no stores until viewOf has been given the members.
func (r *roster) view(now time.Time) health.View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return health.View{Listener: r.Listener, Now: now, Pulses: maps.Clone(r.nodes)}
}

// viewOf adds to a view the stores that are present.
func viewOf(v health.View, members []ledger.Member) health.View {
	v.Stores = nodesOf(slices.DeleteFunc(slices.Clone(members), func(m ledger.Member) bool { return m.Node.Role != site.Store || m.Standing != model.Present }))
	return v
}

// pulses returns the members' pulses, which are zero for those never heard.
func (r *roster) pulses(members []ledger.Member) []health.Pulse {
	r.mu.Lock()
	defer r.mu.Unlock()
	list := make([]health.Pulse, len(members))
	for i, m := range members {
		list[i] = r.nodes[m.Node.Name()]
	}
	return list
}

// looksNew reports whether every readout has said that it knows of no run.
func (r *roster) looksNew(members []ledger.Member, now time.Time) bool {
	for i, p := range r.pulses(members) {
		if members[i].Node.Role == site.Readout && (!p.Alive(now) || p.Metrics.Gauges["knows_no_run"] == 0) {
			return false
		}
	}
	return true
}

// farmInUse is farmAtWork without the drained nodes.
func (l *leader) farmInUse() (beats []*nodeapi.Heartbeat, unheard bool) {
	beats, unheard = l.farmAtWork()
	l.apply(func(lg *ledger.Ledger, _ time.Time) { beats = withoutDrained(beats, lg.Members()) })
	return beats, unheard
}

// withoutDrained keeps the drained nodes only if there are no others, since they then get the work.
func withoutDrained(farm []*nodeapi.Heartbeat, members []ledger.Member) []*nodeapi.Heartbeat {
	drained := map[string]bool{}
	for _, m := range members {
		if m.Drain.InForce() {
			drained[m.Node.Name()] = true
		}
	}
	if left := slices.DeleteFunc(slices.Clone(farm), func(beat *nodeapi.Heartbeat) bool { return drained[beat.Node.Name()] }); len(left) > 0 {
		return left
	}
	return farm
}

// farmAtWork returns the last heartbeat of each farm node that is present and alive. unheard means that this leader has
// never heard from some present farm node.
func (l *leader) farmAtWork() (beats []*nodeapi.Heartbeat, unheard bool) {
	var members []ledger.Member
	l.apply(func(lg *ledger.Ledger, _ time.Time) { members = lg.Members() })
	now := time.Now()
	for i, p := range l.roster.pulses(members) {
		if members[i].Node.Role != site.Farm || members[i].Standing != model.Present {
			continue
		}
		if unheard = unheard || p.Heartbeat == nil; p.Alive(now) {
			beats = append(beats, p.Heartbeat)
		}
	}
	return beats, unheard
}
