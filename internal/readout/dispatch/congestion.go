package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// leastFetches is how many slices may be fetched at once, however few get through.
	leastFetches = 2 * Depth
	// backlogGrowth is what each slice of backlog that met no queue adds to the number that may be open.
	backlogGrowth = 0.5
)

// congestion follows the queue at the slowest readout. Every slice waits in that queue, and so do
// the dispatcher's own messages if the readout is its host. So it is kept short, and the beam has it first.
type congestion struct {
	// waited is how long recent attempts waited for their slowest readout.
	waited time.Duration
	// backlog is the open attempts at spilled events, and extra how many more than one there may be.
	backlog int
	extra   float64
}

func (c *congestion) learn(a *attempt, r wire.Result, t Timing) {
	if r.Ending != wire.Durable || a.silenced {
		return
	}
	waited := min(r.Waited, 3*t.Patience) // one stalled link is no queue
	c.waited = smooth(c.waited, waited)
	switch {
	case !a.backlog:
	case waited > t.Patience/2:
		c.extra = min(c.extra, float64(c.backlog)) / 2
	default:
		c.extra = min(c.extra+backlogGrowth, 2*float64(c.backlog))
	}
}

// congested reports whether slices are late for a readout's sake, so that a copy of one would only add to the queue.
func (d *Dispatcher) congested() bool { return d.congestion.waited > d.timing.Patience*2/3 }

// readoutsBusy reports whether more slices would only queue at a slow readout, until they were spilled.
func (d *Dispatcher) readoutsBusy(now time.Duration) bool {
	f, room := &d.flow, d.flow.done
	if d.congested() {
		room /= 2
	}
	return f.fetches >= leastFetches && float64(f.fetching) > room && uint64(f.fetching) > d.beam.since(now-d.timing.Park/2)
}

// roomForBacklog reports whether one more slice of spilled events would leave the readouts enough for the beam.
func (d *Dispatcher) roomForBacklog(now time.Duration) bool {
	return float64(d.congestion.backlog) <= d.congestion.extra || d.beam.since(now-d.timing.Park) == 0
}
