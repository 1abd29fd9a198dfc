package planner

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// longestLull is how long readouts stay fetched last while the beam is too light to test them.
const longestLull = 20 * time.Second

// probe finds out whether a machine that is fetched last has recovered. Fetching it last hides its speed, and
// simply going back to whole events would give a machine that is still slow a long queue.
//
// So each round of Timing.Park begins with a short stretch of slices that fetch the machine with the rest. If those slices wait
// no longer for it than other slices do, the next stretch is longer. Once a whole round has passed that test, or half of one
// with ease, it has recovered. Each machine has a probe of its own, since on a large site some other one may always be slow.
type probe struct {
	machine int
	// The present round lasts until ends. It begins with stretch of beam in whole slices, of which so many events are left.
	ends, stretch time.Duration
	left          float64
	given         int // the whole slices so far
	// wholeWaits adds up the waits of the whole slices that have ended in the round, and otherWaits those of the others.
	wholeWaits, otherWaits waitSum
	// hindered means that another machine has held the builders up in the round, which hides a queue and slows the stretch.
	hindered bool
	// usualWait is the least that the other slices have waited for the machine, in the mean over a round.
	usualWait time.Duration
}

// restart begins the probe afresh, with a round that has no whole slices and lasts until the given time.
func (p *probe) restart(until time.Duration) { *p = probe{machine: p.machine, ends: until} }

type waitSum struct {
	total    time.Duration
	attempts int
}

func (s *waitSum) add(waited time.Duration) { s.total, s.attempts = s.total+waited, s.attempts+1 }

func (s *waitSum) mean() time.Duration { return s.total / time.Duration(max(s.attempts, 1)) }

// fetchLastOrProbe settles which of the slow machines an attempt at the step for slow readouts fetches last, and which it probes.
func (pl *Planner) fetchLastOrProbe(s *Slice, again bool) {
	if !s.step.last {
		return
	}
	for _, p := range pl.ladder.probes {
		if !again && p.left > 0 {
			s.probed = s.probed.Union(pl.capacity.machines.all[p.machine].boards)
		}
	}
	s.FetchedLast = pl.ladder.last.Minus(s.probed)
	s.step.last = !s.FetchedLast.Empty()
}

// probes reports whether a slice that fetches the given boards with the rest is part of a probe.
func (pl *Planner) probes(p *probe, boards parcel.Set) bool {
	return pl.capacity.machines.all[p.machine].shareOf(boards) > 0
}

// spendProbes takes a slice that has been given out.
func (pl *Planner) spendProbes(s *Slice) {
	for i := range pl.ladder.probes {
		if p := &pl.ladder.probes[i]; pl.probes(p, s.probed) {
			p.left, p.given = p.left-float64(s.Events), p.given+1
		}
	}
}

// noteProbes takes an attempt that has ended.
func (pl *Planner) noteProbes(a *Attempt, r wire.Result) {
	of := pl.capacity.machines.of
	for i := range pl.ladder.probes {
		p, waited := &pl.ladder.probes[i], time.Duration(0)
		if r.Slowest < len(of) && of[r.Slowest] == p.machine {
			waited = r.Waited
		}
		switch {
		case pl.probes(p, a.probed):
			p.wholeWaits.add(waited)
		case waited > 0: // a small slice may need nothing from the machine
			p.otherWaits.add(waited)
		}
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

// judgeProbe ends the step for the machines that have recovered.
func (pl *Planner) judgeProbe(now time.Duration) {
	l, c := &pl.ladder, &pl.capacity
	untestable, last := pl.inLull(now) || !pl.step().last || !c.measured, l.last
	for i := range l.probes {
		p := &l.probes[i]
		r := resource{model.ReadoutResource, p.machine}
		if untestable || c.pressed() && c.bottleneck() == r && c.queuesAt(r) { // a probe would add to its queue
			p.restart(now + pl.timing.Park/2)
		} else if pl.recovered(now, p) {
			c.limits = slices.DeleteFunc(c.limits, func(l limit) bool { return l.resource == r })
			last = last.Minus(c.machines.all[p.machine].boards)
		}
	}
	if last != l.last {
		pl.setLast(last)
	}
}

// recovered ends a probe's round when its time is up, and begins the next. It reports whether the machine has passed.
func (pl *Planner) recovered(now time.Duration, p *probe) bool {
	c, round := &pl.capacity, pl.timing.Park
	if m := &c.machines.all[p.machine]; p.stretch > 0 && m.lagging > max(p.usualWait+standsOutAfter, pl.leastLag(m)) {
		p.restart(now + 2*round) // it has failed already, and the rest of it would only lengthen the queue
	}
	if i := c.machines.holdingUp(); i >= 0 && i != p.machine {
		p.hindered = true
	}
	// Where slices are slow, those that have ended by then are the ones that met no queue.
	if now < p.ends || now < p.ends+round && p.wholeWaits.attempts < p.given*3/4 {
		return false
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
		p.restart(now + min(max(round, 8*excess), pl.timing.Buffer/2))
		return false
	case excess > tolerated:
		stretch, rest = stretch/2, min(max(round, 8*excess), pl.timing.Buffer/2)
	case p.hindered:
	case stretch >= round, stretch >= round/2 && excess < tolerated/4:
		return true
	case excess < tolerated/4:
		stretch *= 4
	default:
		stretch *= 2
	}
	if p.stretch == 0 { // a shorter one would not show among the waits of a calm slice
		stretch = min(pl.flow.calm/4, round/8)
	}
	stretch = min(max(stretch, round/32), round)
	*p = probe{machine: p.machine, ends: now + rest, stretch: stretch, left: pl.rate * stretch.Seconds(), usualWait: usual}
	return false
}
