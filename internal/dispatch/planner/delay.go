package planner

import "time"

const (
	// apart is the factor by which two amounts of work in flight must differ for their waits to be compared.
	apart = 1.25
	// farApart is the factor by which the work in flight must have fallen, with no change in the wait, to show a delay
	// while a queue is suspected.
	farApart = 4
)

// waits tells a delay at a readout from a queue. A queue's wait grows with the work in flight, and a delay's does not.
// All its times are for one round of grants.
type waits struct {
	recent, earlier waitSample
	// fixed is the wait that would be left with nothing in flight.
	fixed time.Duration
	// proven is the part of fixed that was there while the site kept up with the beam. Only a shorter wait disproves it.
	proven time.Duration
	// pause is how long a readout kept pausing for while the site kept up. Its waits vary too much to show in fixed.
	pause time.Duration
}

// waitSample is the mean wait of some attempts, and the work that was in flight when they were given, in whole events.
type waitSample struct {
	wait  time.Duration
	ahead float64
}

// learn takes an attempt that has ended. queueSuspected means that the site has fallen behind although results never paused.
//
// A port that keeps slowing looks like a delay: the dispatcher gives it less and less, and the wait stays the same. Taking
// that for a delay would lengthen the port's queue. So while a queue is suspected, the estimate rises only on stronger evidence.
func (w *waits) learn(s waitSample, queueSuspected bool) {
	w.recent = waitSample{smooth(w.recent.wait, s.wait), smooth(w.recent.ahead, s.ahead)}
	if a, b := w.earlier, w.recent; b.ahead > apart*a.ahead || a.ahead > apart*b.ahead {
		perEvent := float64(b.wait-a.wait) / (b.ahead - a.ahead)
		fixed := max(min(b.wait-time.Duration(perEvent*b.ahead), a.wait), 0)
		switch steady := (b.wait - a.wait).Abs() < a.wait/8; {
		case !steady && queueSuspected:
			w.fixed, w.earlier = min(w.fixed, fixed), b
		case !steady:
			w.fixed, w.earlier = fixed, b
		case !queueSuspected || b.ahead > a.ahead || a.ahead > farApart*b.ahead:
			w.fixed, w.earlier = max(w.fixed, fixed), b
		}
	}
	w.proven = min(w.proven, w.recent.wait)
	w.fixed = max(min(w.fixed, w.recent.wait), w.proven)
}

// learnWait takes the time for which an attempt waited for its slowest readout.
func (pl *Planner) learnWait(a *Attempt, waited time.Duration) {
	c := &pl.capacity
	behind := len(c.limits) > 0 || pl.trend.eventsPerS() < pl.rate/apart
	sample := waitSample{min(waited, pl.timing.Buffer) / time.Duration(a.step.rounds()), c.cost(c.slowestReadout(), a.ahead)}
	// A delay begins with a pause in the results, and a queue does not.
	if pl.waits.learn(sample, behind && c.flowing()); !behind {
		pl.waits.proven, pl.waits.pause = pl.waits.fixed, 0
		if !c.flowing() && c.paused <= pl.timing.Park && c.waiting() > 0.5 {
			pl.waits.pause = c.paused
		}
	}
}

// delay is the part of the next attempt's wait for a readout that holding work back would not shorten.
func (pl *Planner) delay() time.Duration {
	m, each := &pl.capacity.machines, max(pl.waits.fixed, pl.waits.pause)
	switch slowest := &m.all[m.slowest]; {
	case slowest.queues():
		each = 0
	// No level relieves a machine whose boards every event needs, so under overload its queue stays, and would pass for a delay.
	case pl.ladder.overloaded && (m.onLinks() || slowest.firstStep() > 0):
		each = pl.waits.provenDelay()
	}
	return max(each*time.Duration(pl.step().rounds()), m.chance(pl.flow.waited))
}

// provenDelay is the wait for one round of grants that was there before the site fell behind.
func (w *waits) provenDelay() time.Duration { return max(w.proven, w.pause) }
