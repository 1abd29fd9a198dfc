package planner

// Parking every event can cost a builder several times its price, and more than judging would (journal/what-parking-costs.md).
// The farm's measured limit then falls, and with it the estimate for every other step, so parking still seems the best
// of them. While parking carries the beam that does no harm. Once it does not, the best step that judges is tried in its place.

import "time"

const (
	// parkedMemory is how long the outcome of that trial counts, since the farm or the menu may change.
	parkedMemory = 30 * time.Second
	// If the farm judged events at under hopelessBelow of the speed at which it parks them, a trial is not worth the beam that it costs.
	hopelessBelow = 0.6
)

// parkedSpeed is what the farm delivers while it parks every event.
type parkedSpeed struct {
	// since is when the ladder came to such a step, and perS is the mean of the events a second that each builder has delivered there.
	// From stale on, that mean is too old, and the latest results stand in for it.
	since, stale time.Duration
	perS         float64
	// The last trial began when perS was failedAt. That is 0 if there was none, or if parking turned out to be quicker.
	failedAt float64
	// The trial is on until trialEnds, and its outcome counts until forgotten.
	trying               bool
	trialEnds, forgotten time.Duration
}

// topJudging is the index of the highest step that judges most events.
func (l *ladder) topJudging() int { return max(len(l.steps)-2, 0) }

// weighParking begins and ends the trial.
func (pl *Planner) weighParking(now, elapsed time.Duration, b backlog) {
	l, p, c, t := &pl.ladder, &pl.ladder.parked, &pl.capacity, pl.timing
	if p.trying && now >= p.trialEnds {
		if p.trying = false; pl.carries(l.steps[l.topJudging()]) < p.failedAt*c.builders {
			p.failedAt = 0
		}
	}
	if now >= p.forgotten {
		p.failedAt = 0
	}
	parksAll := l.steps[l.at].parking == parkAll
	if !parksAll || c.workingFor(now) == 0 {
		p.since = now
	}
	// The first results are of slices from the step before.
	lasted := now - p.since - t.Park
	if lasted > 0 {
		p.perS += (c.eventsPerS()/c.builders - p.perS) * min(elapsed.Seconds()/min(lasted, t.Buffer/2).Seconds(), 1)
		p.stale = now + parkedMemory
	} else if now >= p.stale {
		p.perS = c.eventsPerS() / c.builders
	}
	overdue := lasted > t.Buffer/2 && b.reach > sureBacklog*b.room || parksAll && pl.floor.rose
	failing := overdue && max(p.perS*c.builders, c.eventsPerS()) < pl.rate && c.bottleneck() == theFarm
	provenQuicker := now < p.forgotten && p.failedAt == 0
	if failing && !provenQuicker && pl.farmSpeed.judgingPerS > hopelessBelow*p.perS {
		p.failedAt, p.trying, p.trialEnds, p.forgotten = p.perS, true, now+t.Buffer/2, now+parkedMemory
	}
}
