package monitor

import (
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// aliveFor is how long a node counts as alive after a heartbeat.
	aliveFor = model.SilentAfter
	// rateWindow is roughly the time over which rates are taken.
	rateWindow = 2 * time.Second
)

// roster is the last heartbeats of each node. It lives only in the leader's memory.
type roster struct {
	health.Listener
	nodes map[string]pulse
}

// pulse is a node's last heartbeat, and earlier ones to take rates from.
type pulse struct {
	last, recent, base health.Pulse // base is between one and two windows old
	// first means that last is the first heartbeat after a gap. It may have been made long before and retried through
	// an election, so no rate is taken from it.
	first bool
	// measured means that the node's rates are current.
	measured bool
	restarts restarts
	backAt   time.Time // when it was last heard after having been late
	skew     skew
	streak   streak
	crashes  crashes
}

// between is the time between two heartbeats of a node. Heartbeats that have waited for control arrive together, and only
// the node's own clock then tells how far apart they were made.
func between(earlier, h health.Pulse) time.Duration {
	return max(h.At.Sub(earlier.At), time.Duration(h.ClockNs-earlier.ClockNs).Abs())
}

func newRoster(nodes int, now time.Time) *roster {
	return &roster{Listener: health.Listen(nodes, now), nodes: map[string]pulse{}}
}

// hear records a heartbeat. It returns what the node's process had counted before, and whether the heartbeat is fresh.
// A heartbeat that is repeated, or was made for an earlier leader, is not fresh, because it may have been counted
// already.
func (r *roster) hear(beat nodeapi.Heartbeat, now time.Time) (before telemetry.Snapshot, fresh bool) {
	name := beat.Node.Name()
	p, known := r.nodes[name]
	news := p.last.Next(&beat, now)
	restarted := known && p.last.Boot != beat.Boot
	switch {
	case !known:
		before, fresh = beat.Metrics, beat.ClockNs == 0 || beat.ClockNs >= r.Began.UnixNano()
	case restarted:
		p.restarts, fresh = p.restarts.with(p.last.Boot, beat.Boot, now), true
	default:
		before, fresh = p.last.Metrics, beat.ClockNs == 0 || beat.ClockNs != p.last.ClockNs
	}
	switch {
	case !known || restarted || between(p.last, news) >= aliveFor:
		p.recent, p.base, p.first = news, news, true
	case p.first:
		p.recent, p.base, p.first = news, news, false
	case now.Sub(p.recent.At) >= rateWindow:
		p.base, p.recent = p.recent, news
	}
	p.streak.hear(before, beat.Metrics, p.last.At, now)
	if beat.Node.Role == site.Farm {
		p.crashes.hear(before, beat.Metrics, now)
	}
	if known && now.Sub(p.last.At) > r.LateAfter {
		p.backAt = now
	}
	p.last = news
	p.skew.hear(beat, now)
	r.nodes[name] = p
	return before, fresh
}

// rate is how fast a counter is rising, or 0 if that is not known.
func (p pulse) rate(counter string) float64 {
	if !p.measured {
		return 0
	}
	return p.lastRate(counter)
}

// lastRate is how fast a counter was rising when the node was last heard.
func (p pulse) lastRate(counter string) float64 {
	if !p.last.At.After(p.base.At) {
		return 0
	}
	return float64(max(p.last.Metrics.Counters[counter]-p.base.Metrics.Counters[counter], 0)) / between(p.base, p.last).Seconds()
}

// pulses returns the members' pulses, which are zero for those never heard.
func (r *roster) pulses(members []Member, now time.Time) []pulse {
	list := make([]pulse, len(members))
	for i, m := range members {
		p := r.nodes[m.Node.Name()]
		p.measured = p.last.At.After(p.base.At) && now.Sub(p.last.At) < r.LateAfter
		list[i] = p
	}
	return list
}
