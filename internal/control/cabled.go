package control

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// This file finds out which of two machines has a readout's cables. Heartbeats cannot show that, since both have had
// the place and both run the board program. The beam can. A machine that gets the place on trial, and no fragment, gives it back.

const (
	// barrenPatience is how long a readout that has never had a fragment keeps its place under beam, if another has had it before.
	barrenPatience = 3 * time.Second
	// trialPatience is how long that other then has to get a fragment.
	trialPatience = 5 * time.Second
)

// vigil watches one process that has a readout's place and has never had a fragment, through one fill.
type vigil struct {
	holder string // its address
	boot   uint64
	fill   ids.Fill
	// rivalBytes and siteBytes are what the other process, and all readouts that have places, had taken when it began.
	rivalBytes, siteBytes int64
	beamSince             time.Time
	tried                 bool // the other has had its trial
	// onTrial is the other's last heartbeat before a trial that has yet to be judged, and when that began.
	onTrial pulse
}

func bytesIn(beat *nodeapi.Heartbeat) int64 { return beat.Metrics.Counters["bytes_in"] }

// noteFragments takes the heartbeat of a node that has its place.
func (r *roster) noteFragments(beat *nodeapi.Heartbeat) {
	switch name := beat.Node.Name(); {
	case beat.Node.Role != site.Readout:
	case bytesIn(beat) > 0:
		r.fedAt[name] = beat.Node.DataAddr()
	case r.fedAt[name] != beat.Node.DataAddr():
		delete(r.fedAt, name)
	}
}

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
func (r *roster) mayHaveCables(lg *ledger.Ledger, holder pulse, rival *nodeapi.Heartbeat, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !lg.Replaced(rival.Node) || holder.Heartbeat == nil || holder.Node.SameAddress(rival.Node) {
		return false
	}
	name, orders := rival.Node.Name(), lg.Orders()
	v := r.vigils[name]
	if v != nil && v.onTrial.Heartbeat != nil && v.holder == rival.Node.DataAddr() && v.boot == rival.Boot {
		return v.trialFails(holder, rival, now)
	}
	if r.fedAt[name] == holder.Node.DataAddr() || !barren(holder.Heartbeat, orders) {
		return false
	}
	if fill := orders.Fill.Number; v == nil || v.holder != holder.Node.DataAddr() || v.boot != holder.Boot || v.fill != fill {
		v = &vigil{holder: holder.Node.DataAddr(), boot: holder.Boot, fill: fill, rivalBytes: bytesIn(rival), siteBytes: r.siteBytes()}
		r.vigils[name] = v
	}
	switch beam := r.siteBytes() > v.siteBytes || holder.Metrics.Gauges["unmarked_s"] > 1; {
	case bytesIn(rival) <= v.rivalBytes && (v.tried || !beam):
		v.beamSince = time.Time{}
	case v.beamSince.IsZero():
		v.beamSince = now
	case holder.at.Sub(v.beamSince) >= barrenPatience:
		v.beamSince, v.rivalBytes, v.tried, v.onTrial = time.Time{}, bytesIn(rival), true, pulse{new(*rival), now}
		return true
	}
	return false
}

// barren reports whether a readout has never had an event, though a fill needs its boards and no feeder is pointed at it.
// One that has resumed a fill from its disk may have had some in an earlier process, which this leader need not have heard.
func barren(beat *nodeapi.Heartbeat, orders *model.Orders) bool {
	return orders != nil && orders.Fill != nil && orders.Fill.External && len(orders.Open) > 0 &&
		!model.AllMasked(beat.Node, orders.Masked) && !slices.Contains(orders.Absent, beat.Node.Index) &&
		!beat.Fed && bytesIn(beat) == 0 && beat.Metrics.Gauges["spill_fill"] == 0 && beat.Metrics.Gauges["resumed_a_run"] == 0
}

// trialFails reports whether the machine that was displaced is to have its place again. That needs no beam, and no fill.
func (v *vigil) trialFails(holder pulse, displaced *nodeapi.Heartbeat, now time.Time) bool {
	before := v.onTrial
	passed := !holder.Node.SameAddress(before.Node) || holder.Fed || bytesIn(holder.Heartbeat) > 0 && bytesIn(holder.Heartbeat) != bytesIn(before.Heartbeat)
	fails := !passed && (now.Sub(before.at) >= trialPatience || bytesIn(displaced) > 0)
	if passed || fails {
		v.onTrial = pulse{}
	}
	return fails
}
