package control

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

const (
	// aliveFor is how long a heartbeat vouches for its node.
	aliveFor = ledger.SilentAfter
	// rateWindow is roughly the time over which rates are taken.
	rateWindow = 2 * time.Second
)

// roster is the last word from each node. It lives only in the leader's memory.
type roster struct {
	began time.Time

	mu    sync.Mutex
	nodes map[string]pulse
	// The readouts' count of dead time when run started, if this leader started it.
	run        uint32
	deadBefore int64
}

// pulse is a node's last heartbeat, and earlier ones to take rates from.
type pulse struct {
	last, recent, base heard // base is between one and two windows old
	// first means that last is the first heard. It may have been made long before,
	// and retried through an election, so no rate is taken from it.
	first bool
}

type heard struct {
	*api.Heartbeat
	at time.Time
}

func newRoster(now time.Time) *roster { return &roster{began: now, nodes: map[string]pulse{}} }

func (r *roster) hear(beat api.Heartbeat, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	name, news := beat.Node.Name(), heard{&beat, now}
	p, ok := r.nodes[name]
	switch {
	case !ok || p.last.Boot != beat.Boot:
		p = pulse{recent: news, base: news, first: true}
	case p.first:
		p = pulse{recent: news, base: news}
	case now.Sub(p.recent.at) >= rateWindow:
		p.base, p.recent = p.recent, news
	}
	p.last = news
	r.nodes[name] = p
}

func (p pulse) alive(now time.Time) bool {
	return p.last.Heartbeat != nil && now.Sub(p.last.at) < aliveFor
}

// rate is how fast a counter is rising.
func (p pulse) rate(counter string) float64 {
	seconds := p.last.at.Sub(p.base.at).Seconds()
	if seconds <= 0 {
		return 0
	}
	return float64(max(p.last.Metrics.Counters[counter]-p.base.Metrics.Counters[counter], 0)) / seconds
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

func (r *roster) beginRun(run uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if run > r.run {
		r.run, r.deadBefore = run, r.deadTime()
	}
}

// deadTime is the worst readout's count, since several may miss the same event.
func (r *roster) deadTime() (events int64) {
	for _, p := range r.nodes {
		events = max(events, p.last.Metrics.Counters["dead_time_events"])
	}
	return events
}

// deadTimeIn is what the readouts have counted in a run, as far as is known here.
// It is ahead of the ledger, which learns of dead time when a block closes.
func (r *roster) deadTimeIn(run uint32) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if run != r.run && run != 1 {
		return 0
	}
	return uint64(max(r.deadTime()-r.deadBefore, 0))
}

// checkReady says which nodes keep a run from starting. Nodes that joined without
// being in the site file, and those not present, are never waited for.
func (r *roster) checkReady(members []ledger.Member, partial bool, now time.Time) error {
	var missing []string
	farms, racks := 0, map[int]bool{}
	for i, p := range r.pulses(members) {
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
