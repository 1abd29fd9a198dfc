package ledger

// This file decides what beam time it is in a fill, for the commands that must not act in the past.
//
// A new leader can date a fill only by its wall clock, which may have been set since the fill began. So it places no
// command until it has evidence of where the beam is. There are three kinds:
//
//   - A monotonic clock that has run since the fill began. The readouts keep one, and the dispatcher reports its reading.
//   - The word of any process that saw the fill ordered. See timekeepers.go.
//   - The feeders' marks. The beam is at least as far as they are, and marks that keep pace with time have no backlog behind them.

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	// clockSlack is by how much the ledger's beam time may differ from the dispatcher's, whose reports can be slow,
	// if that does not outrank it.
	clockSlack = 3 * time.Second
	// watchMarksFor is how long a command waits for marks to keep pace with time. Marks may never do so, because the
	// boards are off or a file is being replayed, and the operator needs masks then too.
	watchMarksFor = caughtUpAfter + time.Second
	// reportsBreakAfter is the longest gap between two reports across which the marks still count as being watched.
	reportsBreakAfter = 2 * time.Second
	// leastAgreeing is how many reports in a row must agree with their predecessors, if the leader's wall clock does not
	// bear them out. Fewer could be old reports of several dispatchers, which an election has held up alike.
	leastAgreeing = 4
	// longestHiddenLag is the longest constant lag of the feeders that is allowed for. Such a lag looks just like a
	// wall clock that was set forward, so this is also the most by which such a clock can delay a command.
	longestHiddenLag = 30 * time.Second
)

// beamEvidence is what this leader has learnt of a fill's beam time. It is not stored.
type beamEvidence struct {
	since time.Time // when this leader first knew of the fill
	clock model.HeardClock
	// clockIsSound means that the fill's start on the monotonic clock comes from a wall clock that was read as the fill
	// began, by this leader or by a node whose time the dispatcher has handed on. No later step can have moved it.
	clockIsSound bool
	datedHere    bool // this leader began the fill
	keepers      []timekeeper
	// corrected means that a report has changed this leader's clock. agreeing counts the latest reports whose clocks
	// agreed with the report before.
	corrected bool
	agreeing  int
	// earliestStart is the earliest start of the fill that any clock or mark has implied.
	earliestStart time.Time
	// keptStart is the start by this member's own monotonic clock, if it saw the fill ordered before it came to lead.
	keptStart time.Time
	// dispatchersStart is the start by the clock in the last report. dispatcherIsSound is like clockIsSound, for that clock.
	dispatchersStart  time.Time
	dispatcherIsSound bool
	pace              pace
	// Reports of the readouts' present marks have come without a break from watchedFrom to watchedUntil.
	watchedFrom, watchedUntil time.Time
	// readings has the clocks of the last few reports, by which one that is sent again is known.
	readings []time.Duration
}

// hearFront takes in the dispatcher's report of where the beam is. The fill was ordered lead before its start.
func (f *fill) hearFront(report model.Front, now time.Time, lead time.Duration) {
	e, was, marks := &f.evidence, f.start, time.Duration(report.BeamNs)
	reading := model.ClockReading{Beam: time.Duration(report.ClockNs), Age: time.Duration(report.ClockAgeNs)}
	f.start = e.clock.Start(now, f.start, reading, marks, clockSlack)
	start := now.Add(-reading.Beam)
	e.dispatcherIsSound = !report.Stale && datesFromStart(reading, lead, max(marks, f.marksReached()))
	// A report that was held up, or is being sent again, implies a later start than the one before it. It is no news.
	if e.agreeing++; start.Sub(e.dispatchersStart).Abs() > paceTolerance {
		e.agreeing = 0
	}
	e.corrected = e.corrected || !f.start.Equal(was)
	checked := e.clock.Checked && (!e.corrected || e.agreeing >= leastAgreeing)
	if e.dispatcherIsSound && checked && f.start.Sub(start) <= model.ClockTolerance && e.askedKeepers(now) {
		e.clockIsSound = true
	} else if !f.start.Equal(was) {
		e.clockIsSound = false
	}
	if e.isNews(reading.Beam) && !report.Stale && e.agreeing > 0 {
		e.watch(now)
	}
	e.dispatchersStart = start
	e.allowStart(was)
	if furthest := max(reading.Beam, marks); furthest > 0 {
		e.allowStart(now.Add(-furthest))
	}
	if report.BeamNs > f.front.BeamNs {
		e.pace.observe(now, marks)
	}
	if report.BeamNs >= f.front.BeamNs {
		f.front.advance(report, now)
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
	if !e.watching(now) {
		e.watchedFrom = now
	}
	e.watchedUntil = now
}

func (e *beamEvidence) watching(now time.Time) bool {
	return now.Sub(e.watchedUntil) <= reportsBreakAfter
}

// datesFromStart reports whether a reading comes from a wall clock that was read as the fill began. A clock that has been
// set back to about the fill's start makes the same claim, but the marks are then ahead of it.
func datesFromStart(r model.ClockReading, lead, marks time.Duration) bool {
	const margin = time.Second // the time in which a fill's orders reach all nodes
	return r.Beam != 0 && r.Beam-r.Age <= margin && r.Age-r.Beam <= lead+margin && marks <= max(r.Beam, 0)+margin
}

// marksReached is the furthest beam time that the fill's marks are known to have reached.
func (f *fill) marksReached() time.Duration {
	return max(time.Duration(f.front.BeamNs), time.Duration(f.count())*f.Block)
}

// reached estimates a fill's present beam time. It takes the later of the clock and the dispatcher's reports, because
// the boards go on while reports stand still, and a feeder may run ahead of the clock. It is negative before the beam
// starts.
func (fs *fills) reached(f *fill) time.Duration {
	reached := f.evidence.atLeastKept(fs.now.Sub(f.start), fs.now)
	if f.front.BeamNs > 0 {
		reached = max(reached, time.Duration(f.front.BeamNs)+min(fs.now.Sub(f.front.heard), frontIsFresh))
	}
	if f.count() > 0 {
		reached = max(reached, time.Duration(f.count())*f.Block)
	}
	return reached
}

// byPace returns a fill's present beam time by its marks alone, if those have kept pace with time.
func (fs *fills) byPace(f *fill) (beamTime time.Duration, known bool) {
	if f.evidence.pace.start.IsZero() {
		return 0, false
	}
	return max(fs.now.Sub(f.evidence.pace.start), f.marksReached()), true
}

// latest returns the latest beam time that the evidence allows for the present moment. A command that begins after that
// time is not in the past.
func (fs *fills) latest(f *fill) time.Duration {
	byClock, e := fs.reached(f), &f.evidence
	if e.clockIsSound {
		return byClock
	}
	if !e.earliestStart.IsZero() {
		byClock = max(byClock, fs.now.Sub(e.earliestStart))
	}
	kept, proved := e.keepersStart()
	switch byPace, known := fs.byPace(f); {
	case known && e.dispatcherIsSound: // two witnesses agree, and the leader's own clock is about to be corrected
		return e.atLeastKept(max(byPace, fs.now.Sub(e.dispatchersStart)), fs.now)
	case known && proved && fs.now.Sub(kept)+time.Second >= byPace: // a suspended machine's clock falls behind the marks
		return e.atLeastKept(byPace, fs.now)
	case known:
		return e.atLeastKept(min(max(byPace, byClock), byPace+longestHiddenLag), fs.now)
	}
	return max(byClock, time.Duration(f.BoardsStopAt)*f.Block)
}

// AwaitClock must be called before a command that is placed by the beam time. It returns ErrAgain until this leader has
// evidence of that time, and refuses the command if no evidence is coming.
func (sd *schedules) AwaitClock(now time.Time) error {
	for _, f := range sd.fills.open() {
		e := &f.evidence
		watching := e.watching(now)
		switch {
		case e.clockIsSound || !e.pace.start.IsZero() || watching && e.watchedUntil.Sub(e.watchedFrom) >= watchMarksFor:
		case f.BoardsStopAt != 0: // the command is placed after the stop
		case watching || now.Sub(e.clock.Dated) < reportsBreakAfter:
			return ErrAgain
		default:
			return cmp.Or(sd.answers.staleError(), error(rpc.ErrNotReady.With(
				"control's new leader has no news of the beam, so it cannot tell where in run %d the change should begin; "+
					"give the command again once a readout and stores in two racks are running", f.lastRun().Number)))
		}
	}
	return nil
}
