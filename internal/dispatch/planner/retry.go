package planner

// While the ladder stands on a higher step, what the lowest step would carry is only an estimate, made while the site was in
// trouble. So the ladder comes down by trying (journal/trying-the-lowest-step-again.md).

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
	// measured is the events a second that the lowest step carried before the ladder was climbed.
	// It is 0 if the overload was taken over from the last dispatcher.
	measured float64
	ended    time.Duration // when the lowest step was last in use
	// The next retry is due at next, which is wait after the last.
	next, wait time.Duration
	// While a retry is on, the backlog must stay below mostUnfinished events.
	on             bool
	mostUnfinished float64
}

// retrying reports whether the lowest step is to be taken now, although it is estimated to carry only so many events a
// second. A retry goes on until the backlog grows, or the site no longer counts as overloaded.
func (pl *Planner) retrying(now time.Duration, b backlog, lowest float64) bool {
	r, c, t := &pl.ladder.retry, &pl.capacity, pl.timing
	switch {
	case !pl.ladder.overloaded:
		*r = retry{ended: now, next: now + t.Buffer/2, wait: t.Buffer / 2}
		if c.measured {
			r.measured = lowest
		}
		return false
	case r.on:
		r.ended, r.on = now, b.unfinished < r.mostUnfinished && b.reach < mostBacklog*b.room
		return r.on
	}
	due := now >= r.next && (r.measured == 0 || lowest < doubtedBelow*r.measured)
	// Where all nodes share the same processors, two steps mostly move work about, so the estimate is worth little.
	// With hundreds of readouts it also follows the results down while cores are idle.
	shared := (pl.sharesFullProcessors() || pl.onlyLacksProcessors()) && b.reach < pausedBacklog*b.room
	safe := c.eventsPerS() > pl.rate*(1-tolerance) && b.reach < allowedBacklog*b.room
	if wanted := shared || due && !pl.explained(); !wanted || !safe || now < r.ended+t.Park {
		return false
	}
	if due {
		r.wait = min(retryBackoff*r.wait, longestRetryWait)
		r.next = now + r.wait
	}
	if r.on, r.mostUnfinished = true, b.unfinished+failedRetry*b.room; shared { // results come in larger bursts there
		r.mostUnfinished += failedRetry * b.room
	}
	return true
}

// explained reports whether the shortage has a known cause: fewer builders, more beam, or a readout whose speed is measured.
func (pl *Planner) explained() bool {
	builders := pl.capacity.builders
	if pl.keepsOneMachineBusy() { // a lost builder leaves its processors to the others
		builders = max(builders, float64(pl.capacity.machines.farmNodes))
	}
	carried := pl.ladder.carried * builders
	return carried > 0 && carried < pl.rate*(1-2*tolerance) || pl.capacity.machines.onLinks()
}
