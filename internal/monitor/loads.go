package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// loadWindow is the time over which loads are smoothed. The scheduler must react within a fraction of a second, so its
// estimate jumps with every slow write or lost node. The crew needs the lasting load.
const loadWindow = 4 * time.Second

// recentLoads holds the recent heartbeats that brought the dispatcher's estimate of the loads, oldest first.
type recentLoads []heard

// describe puts each resource's median load in the status. It shows none while events wait for a readout that is down,
// because nothing then gets through, and the estimate says nothing about the site's capacity.
func (r *recentLoads) describe(o *observation) {
	// Under beam the farm's load is exactly 0 only until the dispatcher has first measured it.
	unmeasured := func(l model.Load) bool { return l.Resource == model.FarmResource && l.Load == 0 && o.Rates.Input > 0 }
	*r = slices.DeleteFunc(*r, func(h heard) bool { return o.Time.Sub(h.at) > loadWindow || slices.ContainsFunc(h.Loads, unmeasured) })
	if awaited, _ := o.dispatcherSays("readout_awaited"); len(awaited)+len(o.lateReadouts()) > 0 || !o.running() {
		*r = nil
	}
	if len(*r) == 0 || o.Time.Sub((*r)[0].at) < loadWindow/2 {
		return
	}
	var samples []model.Load
	for _, h := range *r {
		samples = append(samples, h.Loads...)
	}
	for i, l := range samples {
		// The ledger knows the buffer's level now, and the room that counts for headroom ends where prescales begin.
		if l.Resource == model.BufferResource && o.Buffer.Bytes > 0 {
			samples[i] = model.Load{Resource: l.Resource, Load: min(o.Buffer.Fill/o.bufferMark(bufferHigh), 1)}
		}
	}
	o.Loads = o.withFullPorts(model.LoadsExceededBy(0.5, samples))
	o.Bottleneck = &o.Loads[0]
}

// fullPortAbove is the share of its samples in which a port that is at its limit is found busy.
const fullPortAbove = 0.8

// withFullPorts corrects loads that name the farm while readouts' ports are full. Builders count a wait as their own time
// unless one readout stands out, so what the dispatcher has measured is then the limit of those ports.
func (o *observation) withFullPorts(loads []model.Load) []model.Load {
	var full []string
	for n, p := range o.live(site.Readout) {
		if share(p.rate(model.PortBusySamples), p.rate(model.PortSamples)) > fullPortAbove {
			full = append(full, n.Name)
		}
	}
	farm := slices.IndexFunc(loads, func(l model.Load) bool { return l.Resource == model.FarmResource && l.Load > shortAbove })
	readout := slices.IndexFunc(loads, func(l model.Load) bool { return l.Resource == model.ReadoutResource })
	if len(full) == 0 || farm < 0 || readout < farm {
		return loads
	}
	loads[readout] = model.Load{Resource: model.ReadoutResource, Nodes: full, Load: loads[farm].Load, Overload: loads[farm].Overload}
	loads[farm] = model.Load{Resource: model.FarmResource, Load: shortAbove} // its own load is hidden, and it is not what is short
	return model.LoadsExceededBy(0, loads)
}
