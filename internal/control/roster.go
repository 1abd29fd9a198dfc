package control

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
)

const (
	// aliveFor is how long a node counts as alive after a heartbeat.
	aliveFor = ledger.SilentAfter
	// rateWindow is roughly the time over which rates are taken.
	rateWindow = 2 * time.Second
)

// roster is the last word from each node. It lives only in the leader's memory.
type roster struct {
	began time.Time
	// lateAfter is how long a node may go unheard before its rates are no longer current.
	lateAfter time.Duration
	overhear  func(api.Heartbeat)

	mu    sync.Mutex
	nodes map[string]pulse
}

// pulse is a node's last heartbeat, and earlier ones to take rates from.
type pulse struct {
	last, recent, base heard // base is between one and two windows old
	// first means that last is the first heard after a gap. It may have been made long
	// before, and retried through an election, so no rate is taken from it.
	first bool
	// measured means that the node's rates are current.
	measured bool
	// earlier is what the node's earlier processes had counted in recent runs.
	earlier map[string]int64
	skew    skew
}

type heard struct {
	*api.Heartbeat
	at time.Time
}

func newRoster(nodes int, overhear func(api.Heartbeat), now time.Time) *roster {
	return &roster{began: now, lateAfter: time.Second + node.HeartbeatPeriod(nodes), overhear: overhear, nodes: map[string]pulse{}}
}

func (r *roster) hear(beat api.Heartbeat, now time.Time) {
	r.overhear(beat)
	r.mu.Lock()
	defer r.mu.Unlock()
	name, news := beat.Node.Name(), heard{&beat, now}
	p, ok := r.nodes[name]
	restarted := ok && p.last.Boot != beat.Boot
	if restarted {
		p.earlier = p.runCounts()
	}
	switch {
	case !ok || restarted || now.Sub(p.last.at) >= aliveFor:
		p.recent, p.base, p.first = news, news, true
	case p.first:
		p.recent, p.base, p.first = news, news, false
	case now.Sub(p.recent.at) >= rateWindow:
		p.base, p.recent = p.recent, news
	}
	p.last = news
	p.skew.hear(beat, now)
	r.nodes[name] = p
}

// runCounts is what all of the node's processes have counted in recent runs.
func (p pulse) runCounts() map[string]int64 {
	counts := maps.Clone(p.earlier)
	if counts == nil {
		counts = map[string]int64{}
	}
	for name, n := range p.last.Metrics.Counters {
		if strings.HasPrefix(name, "run_") {
			counts[name] += n
		}
	}
	return counts
}

func (p pulse) alive(now time.Time) bool {
	return p.last.Heartbeat != nil && now.Sub(p.last.at) < aliveFor
}

// rate is how fast a counter is rising, or 0 if that is not known.
func (p pulse) rate(counter string) float64 {
	if !p.measured {
		return 0
	}
	return float64(max(p.last.Metrics.Counters[counter]-p.base.Metrics.Counters[counter], 0)) / p.last.at.Sub(p.base.at).Seconds()
}

// pulses returns the members' pulses, which are zero for those never heard.
func (r *roster) pulses(members []ledger.Member, now time.Time) []pulse {
	r.mu.Lock()
	defer r.mu.Unlock()
	list := make([]pulse, len(members))
	for i, m := range members {
		p := r.nodes[m.Node.Name()]
		p.measured = p.last.at.After(p.base.at) && now.Sub(p.last.at) < r.lateAfter
		list[i] = p
	}
	return list
}

// beginRun forgets what earlier processes counted in other runs.
func (r *roster) beginRun(run uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.nodes {
		p.earlier = maps.Clone(p.earlier)
		maps.DeleteFunc(p.earlier, func(counter string, _ int64) bool { return !strings.HasSuffix(counter, fmt.Sprint("/", run)) })
		r.nodes[name] = p
	}
}

// checkReady says which nodes keep a run from starting. Nodes that joined without
// being in the site file, and those not present, are never waited for.
func (r *roster) checkReady(members []ledger.Member, partial bool, now time.Time) error {
	var missing []string
	farms, racks := 0, map[int]bool{}
	for i, p := range r.pulses(members, now) {
		m := members[i]
		switch ready := p.alive(now) && p.last.Ready; {
		case m.Standing != api.Present || m.Node.Role == site.Control:
		case ready && m.Node.Role == site.Farm:
			farms++
		case ready && m.Node.Role == site.Store:
			racks[m.Node.Rack] = true
		case !ready && m.Listed && (!partial || m.Node.Role == site.Readout):
			missing = append(missing, m.Node.Name())
		}
	}
	switch {
	case len(missing) > 0:
		return api.ErrNotReady.With("not ready: %s", someOf(missing))
	case farms == 0:
		return api.ErrNotReady.With("no farm node is ready")
	case len(racks) < 2:
		return api.ErrNotReady.With("the stores that are ready do not span two racks")
	}
	return nil
}

// someOf lists names, or the first few of many.
func someOf(names []string) string {
	const shown = 8
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}
