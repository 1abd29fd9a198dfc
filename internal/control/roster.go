package control

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// roster is the last heartbeat of each node. It lives only in the leader's memory.
type roster struct {
	began time.Time
	// lateAfter is how long a node may go unheard before it has missed heartbeats.
	lateAfter time.Duration
	// keepers is guarded by the leader's lock.
	keepers keepers

	mu    sync.Mutex
	nodes map[string]pulse
	// misfits has the nodes that are not what control takes them for, by address.
	misfits map[string]misfit
	// claims has the readouts that are calling although they lack their places, by address.
	claims map[string]callSeries
	// siteCalls has the heartbeats of all readouts and farm nodes together.
	siteCalls callSeries
	// Some readout's heartbeats have shown new fragments from beamSince to beamUntil, with no break longer than lateAfter.
	beamSince, beamUntil time.Time
}

// pulse is a node's last heartbeat, and when it came. It is zero for a node that was never heard.
type pulse struct {
	*nodeapi.Heartbeat
	at time.Time
	// unreadySince is when the node was last ready, or else first heard. A restart does not renew it, or a node that
	// keeps crashing would hold up every start.
	unreadySince time.Time
}

func newRoster(nodes int, now time.Time) *roster {
	return &roster{began: now, lateAfter: monitor.LateAfter(nodes), nodes: map[string]pulse{}, misfits: map[string]misfit{}, claims: map[string]callSeries{}}
}

func (r *roster) hear(beat nodeapi.Heartbeat, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.nodes[beat.Node.Name()]; last.Heartbeat != nil && last.Boot == beat.Boot && beat.Node.Role == site.Readout &&
		beat.Metrics.Counters["bytes_in"] > last.Metrics.Counters["bytes_in"] {
		if now.Sub(r.beamUntil) > r.lateAfter {
			r.beamSince = now
		}
		r.beamUntil = now
	}
	if beat.Node.Role == site.Readout || beat.Node.Role == site.Farm {
		r.siteCalls = r.extended(r.siteCalls, now)
	}
	p := pulse{Heartbeat: &beat, at: now, unreadySince: now}
	if last := r.nodes[beat.Node.Name()]; last.Heartbeat != nil && !beat.Ready {
		p.unreadySince = last.unreadySince
	}
	r.nodes[beat.Node.Name()] = p
}

func (p pulse) alive(now time.Time) bool {
	return p.Heartbeat != nil && now.Sub(p.at) < model.SilentAfter
}

// diskOutOfOrder reports whether a store says that its disk is missing, failing or hung. An alarm names such a disk.
func (p pulse) diskOutOfOrder() bool {
	gauges := p.Metrics.Gauges
	return gauges["disk_missing"] > 0 || gauges["disk_refusing"] > 0 || gauges["disk_hung"] > 0
}

// pulses returns the members' pulses, which are zero for those never heard.
func (r *roster) pulses(members []ledger.Member) []pulse {
	r.mu.Lock()
	defer r.mu.Unlock()
	list := make([]pulse, len(members))
	for i, m := range members {
		list[i] = r.nodes[m.Node.Name()]
	}
	return list
}

// looksNew reports whether every readout has said that it knows of no run.
func (r *roster) looksNew(members []ledger.Member, now time.Time) bool {
	for i, p := range r.pulses(members) {
		if members[i].Node.Role == site.Readout && (!p.alive(now) || p.Metrics.Gauges["knows_no_run"] == 0) {
			return false
		}
	}
	return true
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
		if unheard = unheard || p.Heartbeat == nil; p.alive(now) {
			beats = append(beats, p.Heartbeat)
		}
	}
	return beats, unheard
}
