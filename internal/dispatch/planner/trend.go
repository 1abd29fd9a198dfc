package planner

import "time"

// longestGap is the most that a pause between two results counts for, so that an outage is soon forgotten.
const longestGap = 250 * time.Millisecond

// trend notices that the site is falling behind the beam, well before any queue has aged.
type trend struct {
	// usualBacklog is the seconds of beam that are unfinished while the site keeps up. It falls at once, and rises slowly.
	usualBacklog float64
	// Each of the last few durable slices had so many events, and came so many seconds after the one before it.
	events, seconds float64
	lastResult      time.Duration
}

// note takes a slice that has become durable.
func (t *trend) note(now time.Duration, events float64) {
	t.events, t.seconds = smooth(t.events, events), smooth(t.seconds, min(now-t.lastResult, longestGap).Seconds())
	t.lastResult = now
}

// eventsPerS is the speed at which the last few slices got through. It is noisier than capacity.eventsPerS, but shows a
// steep fall within a few results.
func (t *trend) eventsPerS() float64 { return t.events / max(t.seconds, time.Nanosecond.Seconds()) }

// pressed reports whether the live beam is waiting for the site, so that what the site delivers is its capacity. That is so if
// the backlog is growing, if more of it is queued than is gathered for a slice, or if the site has had it for long.
func (pl *Planner) pressed(elapsed time.Duration, b backlog) bool {
	if pl.rate == 0 {
		return false
	}
	t, usual := pl.timing, &pl.trend.usualBacklog
	queued, unfinished := b.queued/pl.rate, b.unfinished/pl.rate
	*usual = min(unfinished, *usual+(unfinished-*usual)*min(elapsed.Seconds()/t.Buffer.Seconds(), 1))
	growing := unfinished > max(*usual, pl.flow.calm.Seconds())+(t.Buffer/16).Seconds() && pl.capacity.measured && pl.capacity.eventsPerS() < pl.rate*(1-2*tolerance)
	return growing || queued > 2*t.Gather.Seconds() || unfinished > (t.Park+pl.delay()).Seconds()
}
