package api

import "time"

// A process that takes up a fill dates it by the wall clock, which may have been stepped since the fill began. So
// processes tell each other the beam time by their monotonic clocks, and the boards' marks show whose is right.

// ClockIsTruer reports whether another process's reading of a fill's beam time is to replace one's own. They must differ
// by more than slack.
func ClockIsTruer(other, own, marks, slack time.Duration) bool {
	return (other-own).Abs() > slack && (other-marks).Abs() < (own-marks).Abs()
}

// HeardClock follows the readings that a dispatcher sends. Its zero value has heard none.
type HeardClock struct {
	// start is the fill's start by the readings since the one in since.
	start time.Time
	since time.Duration
}

// Start takes a reading, and returns the fill's start: by that reading if it is truer, and otherwise own. Readings must
// have kept pace with this process's clock for a while, which those that were held up or repeated do not. A reading of 0 is none.
func (h *HeardClock) Start(now, own time.Time, reading, marks, slack time.Duration) time.Time {
	const agreement, watched = 200 * time.Millisecond, 450 * time.Millisecond
	switch start := now.Add(-reading); {
	case reading == 0:
	case start.Sub(h.start).Abs() > agreement:
		h.start, h.since = start, reading
	case reading-h.since >= watched && ClockIsTruer(reading, now.Sub(own), marks, slack):
		return start
	}
	return own
}
