package dispatch

// While the ladder stands on a higher step, what the lowest step would carry is only an estimate. If the higher step saves
// less than its price says, the estimate is too low, and the ladder would stay up long after the shortage has ended. So the
// lowest step is now and then tried again (journal/trying-the-lowest-step-again.md).

import "time"

const (
	// The estimate is doubted once it has fallen to doubtedBelow of what was measured at the lowest step itself.
	doubtedBelow = 0.75
	// Each retry makes the wait for the next retryBackoff times as long, up to longestRetryWait.
	retryBackoff     = 3
	longestRetryWait = time.Minute
	// A retry has failed once it has added failedRetry of the readouts' memory to the backlog.
	failedRetry = 1.0 / 16
)

// retry decides when the lowest step is tried again.
type retry struct {
	// carried is the events a second for each builder that the lowest step carried before the site became short, and
	// measured is the same for the moment before the ladder was climbed.
	carried, measured float64
	// inherited means that the overload was taken over from the last dispatcher, so neither of those is known.
	inherited bool
	// The next retry is due at next, which is wait after the last.
	next, wait time.Duration
	// While a retry is on, the backlog must stay below mostUnfinished events.
	on             bool
	mostUnfinished float64
}

// retrying reports whether the lowest step is to be taken now, although it is estimated to carry only so many events a
// second. A retry goes on until the backlog grows, or the site no longer counts as overloaded.
func (d *Dispatcher) retrying(now, elapsed time.Duration, b backlog, lowest float64) bool {
	r, l, c, t := &d.ladder.retry, &d.ladder, &d.capacity, d.timing
	if !l.overloaded {
		r.measured = lowest / c.builders
		if !l.short && c.measured {
			r.carried += (d.rate/c.builders - r.carried) * min(ratio(elapsed.Seconds(), t.Park.Seconds()), 1)
		}
		r.next, r.wait, r.on, r.inherited = now+t.Buffer/2, t.Buffer/2, false, false
		return false
	}
	// Fewer builders or more beam explain a shortage, and so does a readout whose speed is known.
	explained := !r.inherited && r.carried*c.builders < d.rate*(1-2*tolerance) || c.machines.onLinks()
	doubted := r.inherited || lowest < doubtedBelow*r.measured*c.builders
	if !r.on && now >= r.next && doubted && !explained && b.reach < sureBacklog*b.room {
		r.wait = min(retryBackoff*r.wait, longestRetryWait)
		r.next, r.on, r.mostUnfinished = now+r.wait, true, b.unfinished+failedRetry*b.room
	}
	r.on = r.on && b.unfinished < r.mostUnfinished && b.reach < mostBacklog*b.room
	return r.on
}
