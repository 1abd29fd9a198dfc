package timeline

// This file finds a fill's beam time from the feeders' marks, for when no clock can be trusted.

import "time"

// Marks have caught up with the beam once they have kept pace with the monotonic clock for CaughtUpAfter and
// leastPaceSteps, to within paceTolerance. That is a little more than the time between two of the dispatcher's reports.
const (
	CaughtUpAfter  = 2 * time.Second
	leastPaceSteps = 3
	paceTolerance  = 300 * time.Millisecond
)

// pace watches how fast a fill's marks advance. Marks that stand still or gain on the clock may have a backlog behind
// them. Marks that keep pace with it are the feeders' word on where the beam is now.
type pace struct {
	// The marks have kept pace since the time in since, when they were at the beam time in from.
	since time.Time
	from  time.Duration
	steps int // how often they have advanced since then
	// Start is when the fill began by marks that kept pace, on the monotonic clock. It is zero until they have.
	Start time.Time
}

// observe is called each time that the marks have advanced.
func (p *pace) observe(now time.Time, marks time.Duration) {
	elapsed := now.Sub(p.since)
	if p.since.IsZero() || (marks-p.from-elapsed).Abs() > paceTolerance {
		p.since, p.from, p.steps = now, marks, 0
		return
	}
	p.steps++
	if elapsed < CaughtUpAfter || p.steps < leastPaceSteps {
		return
	}
	// Marks are never ahead of the beam, so the earliest start is the truest.
	if start := now.Add(-marks); p.Start.IsZero() || start.Before(p.Start) {
		p.Start = start
	}
}
