package control

// A spare that stands by lacks the events that the holder has yet to release, so a move loses them. Control's own view
// is too little to go on, since it may be the only one that misses the holder.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// holderIsGone reports whether a spare that has stood by should replace a readout whose heartbeats are late. Their silence
// counts only for as long as control has heard the spare, since control may have been away before that.
func (l *leader) holderIsGone(lg *ledger.Ledger, m ledger.Member, holder pulse, spareHeardFor time.Duration, now time.Time) bool {
	r, orders := l.roster, lg.Orders()
	silence := min(now.Sub(cmp.Or(holder.at, r.began)), spareHeardFor)
	if silence < r.lateAfter+max(l.site.ReadoutBuffer/2-time.Second, 0) { // a restart may take half of the buffer's time
		return false
	}
	if m.Standing != model.Present || model.AllMasked(m.Node, orders.Masked) { // nobody waits for it
		return true
	}
	switch w := r.wordOn(m.Node, now); {
	case w.dispatched:
		return w.missed
	case w.connected: // an idle connection to a frozen machine stays open, so this word does not hold for ever
		return silence >= deadAtStartAfter
	case len(orders.Open) > 0 && !w.unconnected: // the nodes that would know have yet to reach control
		return silence >= model.SilentAfter
	}
	return true
}

// hearsay is what the other nodes have lately said of a readout.
type hearsay struct {
	// dispatched means that a node is dispatching a fill, and missed that it waits for the readout or goes without it.
	dispatched, missed bool
	// connected means that some farm node has a connection to the readout, and unconnected that some has none.
	connected, unconnected bool
}

func (r *roster) wordOn(readout site.Node, now time.Time) (w hearsay) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.nodes {
		if r.late(p, now) {
			continue
		}
		if gauges := p.Metrics.Gauges; gauges["dispatching"] > 0 && len(p.Loads) > 0 {
			w.dispatched = true
			w.missed = w.missed || gauges[telemetry.Labelled("readout_awaited", readout.Name())]+gauges[telemetry.Labelled("readout_skipped", readout.Name())] > 0
		}
		if p.Node.Role == site.Farm {
			unreached := slices.Contains(p.Unreached, readout.Index)
			w.connected, w.unconnected = w.connected || !unreached, w.unconnected || unreached
		}
	}
	return w
}

// callSeries is the first and the last of a process's heartbeats that have come with no break.
type callSeries struct{ first, last time.Time }

// hearClaimant notes a heartbeat of a readout that lacks its place, and returns for how long those have come with no break.
func (r *roster) hearClaimant(claimant site.Node, now time.Time) time.Duration {
	const margin = 400 * time.Millisecond // a break that makes the holder late may be a little shorter for the spare
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.claims, func(_ string, s callSeries) bool { return now.Sub(s.last) > r.lateAfter-margin })
	first := cmp.Or(r.claims[claimant.DataAddr()].first, now)
	r.claims[claimant.DataAddr()] = callSeries{first, now}
	return now.Sub(first)
}
