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
	start time.Time // the fill's, by the last reading
}

// Start takes a reading, and returns the fill's start: by that reading if it is truer, and otherwise own. Two readings
// in a row must agree, since one may have been held up on its way. A reading of 0 is none.
func (h *HeardClock) Start(now, own time.Time, reading, marks, slack time.Duration) time.Time {
	const agreement = 250 * time.Millisecond
	if reading == 0 {
		return own
	}
	before := h.start
	if h.start = now.Add(-reading); h.start.Sub(before).Abs() <= agreement && ClockIsTruer(reading, now.Sub(own), marks, slack) {
		return h.start
	}
	return own
}
