package succession

import (
	"math"
	"time"
)

const (
	// A step that comes later than its time by more than stepSlack counts as time that the process has lost.
	stepSlack = 30 * time.Millisecond
	// lagMemory is the time constant with which lost time is forgotten.
	lagMemory = 500 * time.Millisecond
	// A node is behind when it loses more than behindAbove of its time. It may replace such a node when it loses less
	// than ampleBelow.
	behindAbove, ampleBelow = 0.35, 0.1
	// Every machine is late now and then. So a dispatcher counts as behind only once it has been slow for lastingSlowness,
	// or for pressingSlowness while events grow old.
	lastingSlowness, pressingSlowness = 2 * time.Second, 500 * time.Millisecond
)

// lag measures whether a node keeps up, in the same way whether it dispatches or watches. A slow process shows in steps
// that come late, or in builders' messages that queue. A slow link shows in late answers from most readouts. Late
// answers from a few prove nothing, since a readout can be slow by itself.
type lag struct {
	stepped, due time.Time
	lostShare    float64
	// slowFor is how long the node has been running slowly. A single pause counts for little of that, however long it is.
	slowFor time.Duration
	// backlogged means that some builder's message has waited for longer than stepSlack since the last step.
	backlogged bool

	lateAfter time.Duration
	// lateAnswers counts, for each readout, its consecutive late answers, up to two.
	lateAnswers []uint8
	// lateReadouts counts the readouts whose last two answers were late.
	lateReadouts int
	// lateShare is the share of roughly the last eight answers that were late. It reacts sooner than lateReadouts,
	// since a watcher takes seconds to call every readout of a large site.
	lateShare float64
}

func newLag(now time.Time, readouts int, patience time.Duration) lag {
	return lag{stepped: now, due: now, lateAfter: patience / 2, lateAnswers: make([]uint8, readouts)}
}

// step returns the time that was lost since the last step.
func (l *lag) step(now time.Time, next time.Duration) time.Duration {
	lost := l.lost(now)
	if l.slowFor += min(now.Sub(l.stepped), pressingSlowness/2); !l.slow(now) {
		l.slowFor = 0
	}
	l.lostShare, l.stepped, l.due, l.backlogged = l.share(now), now, now.Add(next), false
	return lost
}

func (l *lag) lost(now time.Time) time.Duration {
	if late := now.Sub(l.due); late > stepSlack {
		return late
	}
	return 0
}

// share is the part of its recent time that the process has lost. It includes a step that is overdue,
// so that a process that has just been woken does not take itself for quick.
func (l *lag) share(now time.Time) float64 {
	kept := func(d time.Duration) float64 { return math.Exp(-d.Seconds() / lagMemory.Seconds()) }
	lost := l.lost(now)
	if l.backlogged {
		lost = now.Sub(l.stepped)
	}
	return l.lostShare*kept(now.Sub(l.stepped)) + 1 - kept(lost)
}

func (l *lag) hear(readout int, took time.Duration) {
	was, is := l.lateAnswers[readout], uint8(0)
	if took > l.lateAfter {
		is = min(was+1, 2)
	}
	l.lateAnswers[readout] = is
	l.lateReadouts += int(is/2) - int(was/2)
	l.lateShare += (float64(min(is, 1)) - l.lateShare) / 8
}

// behind reports whether the node is too slow to dispatch. pressed is as in Means.
func (l *lag) behind(pressed bool) bool {
	return l.slowFor >= lastingSlowness || pressed && l.slowFor >= pressingSlowness
}

// slow reports whether the node has lately failed to keep up.
func (l *lag) slow(now time.Time) bool {
	return 2*l.lateReadouts > len(l.lateAnswers) || l.share(now) > behindAbove
}

// ample reports whether the node is clearly quicker than one that is behind.
func (l *lag) ample(now time.Time) bool {
	return l.lateShare < behindAbove && l.share(now) < ampleBelow
}
