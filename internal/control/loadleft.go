package control

// This file asks whether the nodes that would be left could bear the load that the dispatcher has measured.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
)

// loadLag is how long the loads in the status take to show that a node has left. They are medians of the dispatcher's
// estimate, which closes 95% of a gap in three times the readouts' buffer.
func loadLag(readoutBuffer time.Duration) time.Duration {
	return monitor.LoadWindow/2 + 3*readoutBuffer
}

// checkLoad shares the dispatcher's present estimate of a load among the nodes that would be left. That estimate jumps
// for some seconds after a restart or a slow write, so the obstacle may pass.
func (q *stopQuestion) checkLoad(resource model.Resource, nodes string, h headcount) {
	if len(h.left) == len(h.working) {
		return
	}
	if q.loadUnknown() {
		q.fleeting = true
		q.object(true, "the beam may need more than the %s that are left, since its load is not known yet; that takes some seconds of beam, with no readout awaited", nodes)
	} else if load := loadOf(q.status, resource) / q.shareLeft(resource, h); load > 1 {
		q.fleeting = true
		q.object(true, "the beam would need %.0f%% of the %s that are left, which are %d of %d", 100*load, nodes, len(h.left), len(h.measured))
	} else if load > q.shareShown() {
		q.fleeting = true
		q.object(true, "the beam may need more than the %s that are left, since its load is still rising; that takes up to %v from the fill's start",
			nodes, timing.For(1, q.readoutBuffer).Park+monitor.LoadWindow/2)
	}
}

// shareShown is the share of a steady beam's load that the status shows by now. The dispatcher takes the beam's rate over a
// window, which may reach back before the fill's start, and the status has the median of its recent estimates.
func (q *stopQuestion) shareShown() float64 {
	run, window := q.status.Run, timing.For(1, q.readoutBuffer).Park
	if run == nil || run.Ended {
		return 1
	}
	age := q.Now.Sub(run.Began()) + time.Duration(run.OffsetNs)
	if age = max(age-monitor.LoadWindow/2, age/2); age <= 0 || age >= window {
		return 1
	}
	return age.Seconds() / window.Seconds()
}

// loadUnknown reports whether there may be beam whose load has not been measured.
func (q *stopQuestion) loadUnknown() bool {
	run, rates := q.status.Run, q.status.Rates
	if run == nil || run.Ended || loadOf(q.status, model.FarmResource) > 0 {
		return false
	}
	return !rates.Known || rates.Input > 0 || !run.Stop && q.Now.Sub(run.Began()) < monitor.LoadWindow
}

// shareLeft is the share that would be left of the power with which a load was measured. Where the whole farm is on this machine,
// a node that stops leaves its processors to the others, as far as they have the workers to use them (journal/production-fill.md).
func (q *stopQuestion) shareLeft(resource model.Resource, h headcount) float64 {
	if resource != model.FarmResource || slices.ContainsFunc(h.measured, func(m ledger.Member) bool { return !m.Node.Loopback() }) {
		return float64(len(h.left)) / float64(len(h.measured))
	}
	usable := func(members []ledger.Member) float64 {
		var beats []*nodeapi.Heartbeat
		for _, m := range members {
			if p := q.Pulses[m.Node.Name()]; p.Heartbeat != nil {
				beats = append(beats, p.Heartbeat)
			}
		}
		return float64(min(workersOf(beats), q.processors))
	}
	return usable(h.left) / usable(h.measured)
}

// loadOf returns the share of a resource that the beam needs, or 0 if that is not known.
func loadOf(status model.Status, resource model.Resource) float64 {
	if at := slices.IndexFunc(status.Loads, func(l model.Load) bool { return l.Resource == resource }); at >= 0 {
		return status.Loads[at].Need()
	}
	return 0
}

// noteWorking records which nodes a status shows at work, and so are part of the loads for some time.
func (r *roster) noteWorking(status model.Status, now time.Time, lag time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range status.Nodes {
		if p := r.nodes[n.Name]; n.Alive && n.Ready && n.Standing == model.Present && !n.Drain.InForce() && !r.Late(p, now) {
			r.countsUntil[n.Name] = now.Add(lag)
		}
	}
}
