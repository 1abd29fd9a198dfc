package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
)

// LoadWindow is the time over which loads are smoothed. The scheduler must react within a fraction of a second, so its
// estimate jumps with every slow write or lost node. The crew needs the lasting load.
const LoadWindow = 4 * time.Second

// recentLoads holds the recent heartbeats that brought the dispatcher's estimate of the loads, oldest first.
type recentLoads []health.Pulse

// describe puts each resource's median load in the status. It shows none while events wait for a readout that is down,
// because nothing then gets through, and the estimate says nothing about the site's capacity.
func (r *recentLoads) describe(o *observation) {
	// Under beam the farm's load is exactly 0 only until the dispatcher has first measured it.
	unmeasured := func(l model.Load) bool { return l.Resource == model.FarmResource && l.Load == 0 && o.Rates.Input > 0 }
	*r = slices.DeleteFunc(*r, func(h health.Pulse) bool {
		return o.Time.Sub(h.At) > LoadWindow || slices.ContainsFunc(h.Loads, unmeasured)
	})
	if awaited, _ := o.dispatcherSays("readout_awaited"); len(awaited)+len(o.lateReadouts()) > 0 || !o.running() {
		*r = nil
	}
	if len(*r) == 0 || o.Time.Sub((*r)[0].At) < LoadWindow/2 {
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
	o.Loads = model.LoadsExceededBy(0.5, samples)
	o.Bottleneck = &o.Loads[0]
}
