package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// This file finds out which of two machines has a readout's cables. Heartbeats cannot show that, since both have had
// the place and both run the board program. The beam can.

// barrenPatience is how long a readout that has never had a fragment keeps its place under beam, if another has had it before.
const barrenPatience = 3 * time.Second

// vigil watches one process that has a readout's place and has never had a fragment, through one fill.
type vigil struct {
	holder string // its address
	boot   uint64
	fill   uint32
	// rivalBytes and siteBytes are what the other process, and all readouts that have places, had taken when it began.
	rivalBytes, siteBytes int64
	beamSince             time.Time
	// tried is the address that the vigil before had watched in vain in this fill.
	tried string
}

func bytesIn(beat *api.Heartbeat) int64 { return beat.Metrics.Counters["bytes_in"] }

// siteBytes is how much the readouts that have places have taken.
func (r *roster) siteBytes() (bytes int64) {
	for _, p := range r.nodes {
		if p.Node.Role == site.Readout {
			bytes += bytesIn(p.Heartbeat)
		}
	}
	return bytes
}

// mayHaveCables reports whether a machine that has had a readout's place is to get it back from one that gets no
// fragments. It has one trial in a fill, and otherwise must be getting fragments itself.
func (r *roster) mayHaveCables(lg *ledger.Ledger, holder pulse, rival *api.Heartbeat, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	name, orders := rival.Node.Name(), lg.Orders()
	if !lg.Replaced(rival.Node) || orders == nil || orders.Run == nil || !orders.Run.External || len(orders.Open) == 0 ||
		holder.Heartbeat == nil || holder.Node.SameAddress(rival.Node) || bytesIn(holder.Heartbeat) > 0 || holder.Metrics.Gauges["spill_fill"] > 0 {
		return false
	}
	v, fill := r.vigils[name], orders.Run.Number
	if v == nil || v.holder != holder.Node.DataAddr() || v.boot != holder.Boot || v.fill != fill {
		was := v
		v = &vigil{holder: holder.Node.DataAddr(), boot: holder.Boot, fill: fill, rivalBytes: bytesIn(rival), siteBytes: r.siteBytes()}
		if r.vigils[name] = v; was != nil && was.fill == fill && was.holder != v.holder {
			v.tried = was.holder
		}
	}
	untried := bytesIn(rival) == 0 && v.tried != rival.Node.DataAddr()
	switch beam := r.siteBytes() > v.siteBytes || holder.Metrics.Gauges["unmarked_s"] > 1; {
	case bytesIn(rival) <= v.rivalBytes && (!untried || !beam):
		v.beamSince = time.Time{}
		return false
	case v.beamSince.IsZero():
		v.beamSince = now
	}
	return holder.at.Sub(v.beamSince) >= barrenPatience
}
