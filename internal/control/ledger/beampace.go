package ledger

// This file tells whether the leader's clock gives a fill's true beam time, and finds that time from the boards' marks
// when it may not.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// Marks have caught up with the beam once they have kept pace with the monotonic clock for caughtUpAfter and
// leastPaceSteps, to within paceTolerance. That is a little more than the time between two of the dispatcher's reports.
const (
	caughtUpAfter  = 2 * time.Second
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
	// start is when the fill began by marks that kept pace, on the monotonic clock. It is zero until they have.
	start time.Time
}

// observe is called each time that the marks have advanced.
func (p *pace) observe(now time.Time, marks time.Duration) {
	elapsed := now.Sub(p.since)
	if p.since.IsZero() || (marks-p.from-elapsed).Abs() > paceTolerance {
		p.since, p.from, p.steps = now, marks, 0
		return
	}
	p.steps++
	if elapsed < caughtUpAfter || p.steps < leastPaceSteps {
		return
	}
	// Marks are never ahead of the beam, so the earliest start is the truest.
	if start := now.Add(-marks); p.start.IsZero() || start.Before(p.start) {
		p.start = start
	}
}

// clockIsSound reports whether the leader's beam time comes from a wall clock that was read as the fill began, by this
// leader or by a node whose time the dispatcher has handed on. No later step of a wall clock can have moved such a time.
// The fill began at start by this leader's clock, and was ordered lead before that.
func (f *front) clockIsSound(now, start time.Time, lead time.Duration) bool {
	const margin = time.Second // the time in which a fill's orders reach all nodes
	readAtStart := func(r model.ClockReading) bool { return r.Beam-r.Age <= margin && r.Age-r.Beam <= lead+margin }
	own := model.ClockReading{Beam: now.Sub(start), Age: now.Sub(f.clock.Dated)}
	heard := model.ClockReading{Beam: time.Duration(f.ClockNs), Age: time.Duration(f.ClockAgeNs)}
	return f.clock.Checked && (readAtStart(own) || heard.Beam != 0 && readAtStart(heard))
}
