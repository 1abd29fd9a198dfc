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
	// The last readings agree that the fill began at start. They went from since to last.
	start       time.Time
	since, last time.Duration
	readings    int
}

// Start takes a reading, and returns the fill's start: by that reading if it is truer, and otherwise own. A reading of 0 is none.
//
// Several readings in quick succession must have kept pace with this process's clock. Those that were held up cannot,
// since a dispatcher sends the next only when the last has arrived, and few dispatchers run at once.
func (h *HeardClock) Start(now, own time.Time, reading, marks, slack time.Duration) time.Time {
	const agreement, watched, longestGap, leastReadings = 200 * time.Millisecond, 450 * time.Millisecond, time.Second, 5
	start := now.Add(-reading)
	switch {
	case reading == 0 || reading == h.last:
		return own
	case start.Sub(h.start).Abs() > agreement || reading-h.last > longestGap:
		*h = HeardClock{start: start, since: reading}
	}
	h.last, h.readings = reading, h.readings+1
	if h.readings >= leastReadings && reading-h.since >= watched && ClockIsTruer(reading, now.Sub(own), marks, slack) {
		return start
	}
	return own
}
