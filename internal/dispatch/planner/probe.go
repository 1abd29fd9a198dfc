package planner

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// longestLull is how long readouts stay fetched last while the beam is too light to test them.
const longestLull = 20 * time.Second

// probe finds out whether the readouts that are fetched last have recovered. Fetching them last hides their speed, and
// simply going back to whole events would give a readout that is still slow a long queue.
//
// So each round of Timing.Park begins with a short stretch of whole slices. If those slices wait no longer for the slow
// readouts than other slices do, the next stretch is longer. Once a whole round has passed that test, or half of one
// with ease, the readouts have recovered.
type probe struct {
	// The present round lasts until ends. It begins with stretch of beam in whole slices, of which so many events are left.
	ends, stretch time.Duration
	left          float64
	// wholeWaits adds up the waits of the whole slices that have ended in the round, and otherWaits those of the others.
	wholeWaits, otherWaits waitSum
	// usualWait is the least that the other slices have waited for the slow readouts, in the mean over a round.
	usualWait time.Duration
}

type waitSum struct {
	total    time.Duration
	attempts int
}

func (s *waitSum) add(waited time.Duration) { s.total, s.attempts = s.total+waited, s.attempts+1 }

func (s *waitSum) mean() time.Duration { return s.total / time.Duration(max(s.attempts, 1)) }

// fetchLastOrProbe settles whether an attempt at the step for slow readouts fetches them last, or is built whole as a probe.
func (pl *Planner) fetchLastOrProbe(s *Slice, again bool) {
	switch {
	case !s.step.last:
	case !again && pl.ladder.probe.left > 0:
		s.step.last, s.probing = false, true
	default:
		s.FetchedLast = pl.ladder.last
	}
}

// noteProbe takes an attempt that has ended.
func (pl *Planner) noteProbe(a *Attempt, r wire.Result) {
	p, machines := &pl.ladder.probe, &pl.capacity.machines
	var waited time.Duration
	if r.Slowest < len(machines.of) && machines.all[machines.of[r.Slowest]].last > 0 {
		waited = r.Waited
	}
	switch {
	case a.probing:
		p.wholeWaits.add(waited)
	case waited > 0: // a small slice may need nothing from the slow readouts
		p.otherWaits.add(waited)
	}
}

// inLull reports whether the beam has lately fallen so far that a readout could pass a probe without having recovered.
func (pl *Planner) inLull(now time.Duration) bool {
	l := &pl.ladder
	switch {
	case l.last.Empty() || now > l.lullEnds:
		l.usualRate = pl.rate
	case pl.rate < l.usualRate/2:
		return true
	default:
		l.usualRate += (pl.rate - l.usualRate) * tickEvery.Seconds() / pl.timing.Buffer.Seconds()
	}
	l.lullEnds = now + longestLull
	return false
}

// hindersProbe reports whether a probe would add to a queue at the machines that are fetched last, or a long wait for
// another would hide that queue.
func (c *capacity) hindersProbe() bool {
	r := c.bottleneck()
	switch m := &c.machines.all[r.machine]; {
	case r.kind != model.ReadoutResource:
		return false
	case m.last == 0:
		return m.holdsUp
	}
	return c.pressed() && c.queuesAt(r)
}

// judgeProbe ends a round when its time is up, and begins the next.
func (pl *Planner) judgeProbe(now time.Duration) {
	p, c, round := &pl.ladder.probe, &pl.capacity, pl.timing.Park
	if pl.inLull(now) || !pl.step().last || c.hindersProbe() || !c.measured {
		*p = probe{ends: now + round/2}
	}
	queued := func(m machine) bool {
		return m.last > 0 && m.lagging > max(p.usualWait+standsOutAfter, pl.leastLag(&m))
	}
	if p.stretch > 0 && slices.ContainsFunc(c.machines.all, queued) {
		*p = probe{ends: now + 2*round} // it has failed already, and the rest of it would only lengthen the queue
	}
	if now < p.ends {
		return
	}
	// The first round has no whole slices, behind which the others could queue.
	usual := p.otherWaits.mean()
	if p.stretch > 0 {
		usual = min(usual, p.usualWait)
	}
	// Where calm slices are slow, much of their time is a wait for the slowest readout, though that one keeps up.
	excess, tolerated := p.wholeWaits.mean()-usual, round/16+max(c.machines.chance(pl.flow.waited), pl.flow.calm-round/4)
	stretch, rest := p.stretch, round
	switch {
	case p.wholeWaits.attempts == 0:
	case excess > tolerated && stretch <= round/32:
		// Even the shortest stretch has failed, perhaps because every slice now waits longer. So the usual wait is measured again.
		*p = probe{ends: now + min(max(round, 8*excess), pl.timing.Buffer/2)}
		return
	case excess > tolerated:
		stretch, rest = stretch/2, min(max(round, 8*excess), pl.timing.Buffer/2)
	case stretch >= round, stretch >= round/2 && excess < tolerated/4:
		c.limits = slices.DeleteFunc(c.limits, func(l limit) bool {
			return l.kind == model.ReadoutResource && c.machines.all[l.machine].last > 0
		})
		pl.setLast("")
	case excess < tolerated/4:
		stretch *= 4
	default:
		stretch *= 2
	}
	stretch = min(max(stretch, round/32), round)
	*p = probe{ends: now + rest, stretch: stretch, left: pl.rate * stretch.Seconds(), usualWait: usual}
}
