package model

import "time"

// A process that takes up a fill dates it by the wall clock, which may have been stepped since the fill began. So
// processes tell each other the beam time by their monotonic clocks. Clocks agree when a fill begins, so a dating that
// goes back to then is right, and it is handed on from process to process. Without one, the boards' marks decide.

// ClockTolerance is by how much a beam time may differ from one that outranks it. Clocks that are in step differ by less.
const ClockTolerance = 100 * time.Millisecond

// ClockReading is a fill's beam time by one process's clock.
type ClockReading struct {
	Beam time.Duration
	// Age is how long ago the fill was dated by a wall clock: this process's, or that of one from which it took the time.
	Age time.Duration
}

// Outranks reports whether r's dating goes back to the fill's start, and other's is later. A clock that the marks have
// left behind outranks none.
func (r ClockReading) Outranks(other ClockReading, marks time.Duration) bool {
	const moment = time.Second // the time in which a fill's orders reach all nodes
	return r.Age+moment >= r.Beam && r.Age > other.Age+moment && r.Beam+moment >= marks
}

// NearerToMarks reports whether r is to replace own for that reason alone. They must differ by more than slack.
func (r ClockReading) NearerToMarks(own ClockReading, marks, slack time.Duration) bool {
	return !own.Outranks(r, marks) && (r.Beam-own.Beam).Abs() > slack && (r.Beam-marks).Abs() < (own.Beam-marks).Abs()
}

// HeardClock follows the readings that a dispatcher sends.
type HeardClock struct {
	// Dated is the moment from which this process's Age counts.
	Dated time.Time
	// Checked means that the last reading gave no cause to change this process's clock, and agreed with the one before.
	// One reading alone proves nothing, since it may have been held up for as long as an election takes.
	Checked bool
	// The last readings agree that the fill began at start. They went from since to last.
	start       time.Time
	since, last time.Duration
	readings    int
}

// Start takes a reading, and returns the fill's start: by that reading if it is truer, and otherwise own. A beam time of 0 is no reading.
//
// A reading that was held up is too low. So before a clock is set back, several readings in quick succession must have kept pace with it.
// Those that were held up cannot, since a dispatcher sends the next only when the last has arrived, and few dispatchers run at once.
func (h *HeardClock) Start(now, own time.Time, reading ClockReading, marks, slack time.Duration) time.Time {
	const agreement, watched, longestGap, leastReadings = 200 * time.Millisecond, 450 * time.Millisecond, time.Second, 5
	start, gap := now.Add(-reading.Beam), reading.Beam-h.last
	switch {
	case reading.Beam == 0 || gap == 0:
		return own
	case start.Sub(h.start).Abs() > agreement || gap > longestGap:
		h.start, h.since, h.readings = start, reading.Beam, 0
	}
	h.last, h.readings = reading.Beam, h.readings+1
	steady := h.readings >= leastReadings && reading.Beam-h.since >= watched
	mine := ClockReading{Beam: now.Sub(own), Age: now.Sub(h.Dated)}
	ahead, outranked := mine.Beam-reading.Beam, reading.Outranks(mine, marks)
	// No steady reading was on its way for longer than the gap between two.
	wrong := outranked && (ahead < -ClockTolerance || ahead > ClockTolerance+min(gap.Abs(), longestGap)) || reading.NearerToMarks(mine, marks, slack)
	if wrong && (steady || outranked && ahead < 0) {
		own, wrong = start, false
	}
	h.Checked = !wrong && h.readings > 1
	if steady && outranked {
		h.Dated = now.Add(-reading.Age)
	}
	return own
}
