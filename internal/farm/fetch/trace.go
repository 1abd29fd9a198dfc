package fetch

import (
	"cmp"
	"slices"
	"time"
)

// span is when a job's first step began, by the window's clock, and how long the process had stood still at each end of it.
type span struct {
	began, stoodBefore, stoodAfter time.Duration
	steps                          int
}

func (s *span) begin(now, stood time.Duration) {
	if s.steps++; s.steps == 1 {
		s.began, s.stoodBefore = now, stood
	}
}

func (s *span) end(stood time.Duration) {
	if s.steps == 1 {
		s.stoodAfter = stood
	}
}

func (j *Job) noteLanded(readout int, came arrival) {
	if !j.step.over && j.span.steps == 1 {
		j.waits[readout].asked, j.waits[readout].landed = came.granted, came.ended
	}
}

// Trace tells how the first step went, as keys and values for a log: when half of the readouts had sent all that was
// asked of them, when nine in ten had, and when the last had, with the time at which that one got its last grant.
// Call it only between steps.
func (j *Job) Trace() []any {
	var (
		order  []int
		pieces int32
	)
	for readout, w := range j.waits {
		if pieces += w.pieces; w.landed > j.span.began {
			order = append(order, readout)
		}
	}
	if len(order) == 0 {
		return nil
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(j.waits[a].landed, j.waits[b].landed) })
	since := func(at time.Duration) int64 { return max(at-j.span.began, 0).Milliseconds() }
	by := func(tenths int) int { return order[(len(order)*tenths+9)/10-1] }
	return []any{
		"half_ms", since(j.waits[by(5)].landed), "most_ms", since(j.waits[by(9)].landed), "last_ms", since(j.waits[by(10)].landed),
		"last", by(10), "last_asked_ms", since(j.waits[by(10)].asked), "pieces", pieces, "stood_ms", (j.span.stoodAfter - j.span.stoodBefore).Milliseconds(),
		"steps", j.span.steps,
	}
}
