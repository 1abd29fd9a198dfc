package control

// A spare that stands by lacks the events that the holder has yet to release, so a move loses them. Control's own view
// is too little to go on, since it may be the only one that misses the holder.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// holderIsGone reports whether another process should replace a readout whose heartbeats are late. Their silence counts
// only for as long as control has heard others, since control may have been away before that. A spare that has stood by
// also waits out a restart. Any other process was started by somebody who knows that the holder will not return.
func (l *leader) holderIsGone(lg *ledger.Ledger, m ledger.Member, holder health.Pulse, stoodBy bool, claimantHeardFor time.Duration, now time.Time) bool {
	r, orders := l.roster, lg.Orders()
	listened, needed := max(claimantHeardFor, r.siteHeardFor(now)), r.LateAfter
	if stoodBy {
		listened, needed = claimantHeardFor, needed+max(l.site.ReadoutBuffer/2-time.Second, 0) // a restart may take half of the buffer's time
	}
	silence := min(now.Sub(cmp.Or(holder.At, r.Began)), listened)
	if silence < needed {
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
	case !w.unconnected && (w.farmLate || len(orders.Open) > 0): // the nodes that would know have yet to reach control
		return silence >= deadAtStartAfter
	}
	return true
}

// hearsay is what the other nodes have lately said of a readout.
type hearsay struct {
	// dispatched means that a node is dispatching a fill, and missed that it waits for the readout or goes without it.
	dispatched, missed bool
	// halted means that the dispatcher finds the readout's process dead or stopped, with nothing in its spill.
	halted bool
	// connected means that some farm node has a connection to the readout, and unconnected that some has none.
	connected, unconnected bool
	// farmLate means that control misses some farm node's heartbeats as well.
	farmLate bool
}

func (r *roster) wordOn(readout site.Node, now time.Time) (w hearsay) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.nodes {
		if r.Late(p, now) {
			w.farmLate = w.farmLate || p.Node.Role == site.Farm
			continue
		}
		if gauges := p.Metrics.Gauges; gauges["dispatching"] > 0 && len(p.Loads) > 0 {
			w.dispatched = true
			w.halted = w.halted || gauges[telemetry.Labelled("readout_halted", readout.Name())] > 0
			w.missed = w.missed || gauges[telemetry.Labelled("readout_awaited", readout.Name())]+gauges[telemetry.Labelled("readout_skipped", readout.Name())] > 0
		}
		if p.Node.Role == site.Farm {
			unreached := slices.Contains(p.Unreached, readout.Index)
			w.connected, w.unconnected = w.connected || !unreached, w.unconnected || unreached
		}
	}
	return w
}

// callSeries is the first and the last of some heartbeats that have come with no break.
type callSeries struct{ first, last time.Time }

func (r *roster) broken(s callSeries, now time.Time) bool {
	const margin = 400 * time.Millisecond // a break that makes the holder late may be a little shorter for others
	return now.Sub(s.last) > r.LateAfter-margin
}

// extended returns a series with one more heartbeat.
func (r *roster) extended(s callSeries, now time.Time) callSeries {
	if r.broken(s, now) {
		return callSeries{now, now}
	}
	return callSeries{s.first, now}
}

// hearClaimant notes a heartbeat of a readout that lacks its place, and returns for how long those have come with no break.
func (r *roster) hearClaimant(claimant site.Node, now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.claims, func(_ string, s callSeries) bool { return r.broken(s, now) })
	series := r.extended(r.claims[claimant.DataAddr()], now)
	r.claims[claimant.DataAddr()] = series
	return now.Sub(series.first)
}

// siteHeardFor returns for how long heartbeats of readouts and farm nodes have come with no break.
func (r *roster) siteHeardFor(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Sub(r.extended(r.siteCalls, now).first)
}
