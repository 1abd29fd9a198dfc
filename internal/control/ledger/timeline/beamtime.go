package timeline

// This file decides what beam time it is in a fill, for the commands that must not act in the past.
//
// A new leader can date a fill only by its wall clock, which may have been set since the fill began. So it places no
// command until it has evidence of where the beam is. There are three kinds:
//
//   - A monotonic clock that has run since the fill began. The readouts keep one, and the dispatcher reports its reading.
//   - The word of any process that saw the fill ordered. See timekeepers.go.
//   - The feeders' marks. The beam is at least as far as they are, and marks that keep pace with time have no backlog behind them.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// clockSlack is by how much the ledger's beam time may differ from the dispatcher's, whose reports can be slow,
	// if that does not outrank it.
	clockSlack = 3 * time.Second
	// WatchMarksFor is how long a command waits for marks to keep pace with time. Marks may never do so, because the
	// boards are off or a file is being replayed, and the operator needs masks then too.
	WatchMarksFor = CaughtUpAfter + time.Second
	// ReportsBreakAfter is the longest gap between two reports across which the marks still count as being watched.
	ReportsBreakAfter = 2 * time.Second
	// leastAgreeing is how many reports in a row must agree with their predecessors, if the leader's wall clock does not
	// bear them out. Fewer could be old reports of several dispatchers, which an election has held up alike.
	leastAgreeing = 4
	// LongestHiddenLag is the longest constant lag of the feeders that is allowed for. Such a lag looks just like a
	// wall clock that was set forward, so this is also the most by which such a clock can delay a command.
	LongestHiddenLag = 30 * time.Second
)

// beamEvidence is what this leader has learnt of a fill's beam time. It is not stored.
type beamEvidence struct {
	Since time.Time // when this leader first knew of the fill
	Clock model.HeardClock
	// ClockIsSound means that the fill's start on the monotonic clock comes from a wall clock that was read as the fill
	// began, by this leader or by a node whose time the dispatcher has handed on. No later step can have moved it.
	ClockIsSound bool
	DatedHere    bool // this leader began the fill
	keepers      []timekeeper
	// corrected means that a report has changed this leader's clock. agreeing counts the latest reports whose clocks
	// agreed with the report before.
	corrected bool
	agreeing  int
	// earliestStart is the earliest start of the fill that any clock or mark has implied.
	earliestStart time.Time
	// keptStart is the start by this member's own monotonic clock, if it saw the fill ordered before it came to lead.
	keptStart time.Time
	// dispatchersStart is the start by the clock in the last report. dispatcherIsSound is like ClockIsSound, for that clock.
	dispatchersStart  time.Time
	dispatcherIsSound bool
	Pace              pace
	// Reports of the readouts' present marks have come without a break from WatchedFrom to WatchedUntil.
	WatchedFrom, WatchedUntil time.Time
	// readings has the clocks of the last few reports, by which one that is sent again is known.
	readings []time.Duration
}

// HearFront takes in the dispatcher's report of where the beam is. The fill was ordered lead before its start.
func (f *Fill) HearFront(report model.Front, now time.Time, lead time.Duration) {
	e, was, marks := &f.Evidence, f.Started, time.Duration(report.BeamNs)
	reading := model.ClockReading{Beam: time.Duration(report.ClockNs), Age: time.Duration(report.ClockAgeNs)}
	f.Started = e.Clock.Start(now, f.Started, reading, marks, clockSlack)
	start := now.Add(-reading.Beam)
	e.dispatcherIsSound = !report.Stale && datesFromStart(reading, lead, max(marks, f.MarksReached()))
	// A report that was held up, or is being sent again, implies a later start than the one before it. It is no news.
	if e.agreeing++; start.Sub(e.dispatchersStart).Abs() > paceTolerance {
		e.agreeing = 0
	}
	e.corrected = e.corrected || !f.Started.Equal(was)
	checked := e.Clock.Checked && (!e.corrected || e.agreeing >= leastAgreeing)
	if e.dispatcherIsSound && checked && f.Started.Sub(start) <= model.ClockTolerance && e.askedKeepers(now) {
		e.ClockIsSound = true
	} else if !f.Started.Equal(was) {
		e.ClockIsSound = false
	}
	if e.isNews(reading.Beam) && !report.Stale && e.agreeing > 0 {
		e.watch(now)
	}
	e.dispatchersStart = start
	e.allowStart(was)
	if furthest := max(reading.Beam, marks); furthest > 0 {
		e.allowStart(now.Add(-furthest))
	}
	if report.BeamNs > f.Front.BeamNs {
		e.Pace.observe(now, marks)
	}
	if report.BeamNs >= f.Front.BeamNs {
		f.Front.advance(report, now)
	}
}

func (e *beamEvidence) allowStart(start time.Time) {
	if e.earliestStart.IsZero() || start.Before(e.earliestStart) {
		e.earliestStart = start
	}
}

// isNews reports whether a report's clock is heard for the first time. The old reports of two dispatchers can agree.
func (e *beamEvidence) isNews(reading time.Duration) bool {
	const kept = 16
	if slices.Contains(e.readings, reading) {
		return false
	}
	e.readings = append(e.readings[max(len(e.readings)+1-kept, 0):], reading)
	return true
}

func (e *beamEvidence) watch(now time.Time) {
	if !e.Watching(now) {
		e.WatchedFrom = now
	}
	e.WatchedUntil = now
}

func (e *beamEvidence) Watching(now time.Time) bool {
	return now.Sub(e.WatchedUntil) <= ReportsBreakAfter
}

// datesFromStart reports whether a reading comes from a wall clock that was read as the fill began. A clock that has been
// set back to about the fill's start makes the same claim, but the marks are then ahead of it.
func datesFromStart(r model.ClockReading, lead, marks time.Duration) bool {
	const margin = time.Second // the time in which a fill's orders reach all nodes
	return r.Beam != 0 && r.Beam-r.Age <= margin && r.Age-r.Beam <= lead+margin && marks <= max(r.Beam, 0)+margin
}

// MarksReached is the furthest beam time that the fill's marks are known to have reached.
func (f *Fill) MarksReached() time.Duration {
	return max(time.Duration(f.Front.BeamNs), time.Duration(f.Count())*f.Block)
}

// Reached estimates a fill's present beam time. It takes the later of the clock and the dispatcher's reports, because
// the boards go on while reports stand still, and a feeder may run ahead of the clock. It is negative before the beam
// starts.
func (fs *Fills) Reached(f *Fill) time.Duration {
	reached := f.Evidence.AtLeastKept(fs.Now.Sub(f.Started), fs.Now)
	if f.Front.BeamNs > 0 {
		reached = max(reached, time.Duration(f.Front.BeamNs)+min(fs.Now.Sub(f.Front.heard), FrontIsFresh))
	}
	if f.Count() > 0 {
		reached = max(reached, time.Duration(f.Count())*f.Block)
	}
	return reached
}

// ByPace returns a fill's present beam time by its marks alone, if those have kept pace with time.
func (fs *Fills) ByPace(f *Fill) (beamTime time.Duration, known bool) {
	if f.Evidence.Pace.Start.IsZero() {
		return 0, false
	}
	return max(fs.Now.Sub(f.Evidence.Pace.Start), f.MarksReached()), true
}

// Latest returns the latest beam time that the evidence allows for the present moment. A command that begins after that
// time is not in the past.
func (fs *Fills) Latest(f *Fill) time.Duration {
	byClock, e := fs.Reached(f), &f.Evidence
	if e.ClockIsSound {
		return byClock
	}
	if !e.earliestStart.IsZero() {
		byClock = max(byClock, fs.Now.Sub(e.earliestStart))
	}
	kept, proved := e.keepersStart()
	switch byPace, known := fs.ByPace(f); {
	case known && e.dispatcherIsSound: // two witnesses agree, and the leader's own clock is about to be corrected
		return e.AtLeastKept(max(byPace, fs.Now.Sub(e.dispatchersStart)), fs.Now)
	case known && proved && fs.Now.Sub(kept)+time.Second >= byPace: // a suspended machine's clock falls behind the marks
		return e.AtLeastKept(byPace, fs.Now)
	case known:
		return e.AtLeastKept(min(max(byPace, byClock), byPace+LongestHiddenLag), fs.Now)
	}
	return max(byClock, time.Duration(f.BoardsStopAt)*f.Block)
}
