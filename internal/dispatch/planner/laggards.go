package planner

// Builders report the readouts that keep them waiting, and what those readouts have sent meanwhile. That gives a slow
// readout's speed within a quarter of a second. Results cannot: they come in bursts, and the readout may spend seconds
// on slices that were cancelled, or that an earlier dispatcher gave out (journal/measuring-a-readout-on-its-links.md).

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// uselessBelow is the share of the beam below which a readout sends too little for any step of the ladder.
	uselessBelow = 1.0 / 32
	// fairShare is the share of the beam that must get through for waiting to be better than building without a readout.
	fairShare = 0.25
	// longestPause bounds the time for which a burst of records excuses a readout, however large the buffer.
	longestPause = 750 * time.Millisecond
	// A readout stands out if a builder has waited for it for standsOutAfter, while most readouts did not lag at all.
	standsOutAfter = 3 * timing.LagAfter
)

// lag is a stretch of time in which one readout has kept builders waiting without a break.
type lag struct {
	// since is when the stretch began, and heard is the time of its last report. They are equal if there has been none.
	since, heard time.Duration
	// The readout has been sending without a pause from steadySince until sent.
	steadySince, sent time.Duration
	// beganWithPause means that it sent nothing at first. A delay begins like that, and a queue does not.
	beganWithPause bool
	// records is what it has sent in the stretch. The sum fades with the time constant lagMemory.
	records float64
	// usefulUntil is how long what it has sent lasts at the least useful speed. Unlike records, that bridges the pauses
	// of a process that runs only now and then.
	usefulUntil time.Duration
	// waited is the wait in the last report.
	waited time.Duration
	// singledOut counts the reports that have named it among few. It fades in the same way.
	singledOut float64
	// The readout counts as standing out until standsOutUntil.
	standsOutUntil time.Duration
}

func lagMemory(t timing.Timing) time.Duration { return t.Park / 2 }

// faded is the weight that a report still has at a given age.
func faded(t timing.Timing, age time.Duration) float64 {
	return math.Exp(-float64(age) / float64(lagMemory(t)))
}

// lasted is the length of the stretch, or 0 if the stretch is over.
func (l *lag) lasted(t timing.Timing, now time.Duration) time.Duration {
	if now-l.heard > t.Patience {
		return 0
	}
	return l.heard - l.since
}

// note takes one builder's report. amongFew means that most readouts have not kept that builder waiting.
func (l *lag) note(t timing.Timing, now time.Duration, report wire.Laggard, amongFew bool) {
	if l.lasted(t, now) == 0 {
		// A longer wait began under an earlier dispatcher, so this one cannot tell how it began.
		since := now - min(report.Waited, timing.LagAfter+t.NoteEvery())
		*l = lag{since: since, heard: now, steadySince: since, sent: since, standsOutUntil: since, usefulUntil: since}
	}
	l.beganWithPause = l.beganWithPause || l.sent == l.since && min(now-l.since, map[bool]time.Duration{true: report.Waited, false: time.Hour}[X("pf")]) > min(timing.LagAfter+2*t.NoteEvery(), lagMemory(t))
	// Each builder's first report may count bytes that came before the readout began to lag.
	if report.Records > 0 && now-l.since > timing.LagAfter+t.NoteEvery() {
		if now-l.sent > t.Patience {
			l.steadySince = now
		}
		l.sent = now
	}
	kept := faded(t, now-l.heard)
	l.records, l.singledOut, l.heard, l.waited = kept*l.records+report.Records, kept*l.singledOut, now, report.Waited
	if amongFew {
		l.singledOut++
	}
	if amongFew && report.Waited > standsOutAfter {
		l.standsOutUntil = now + t.Patience
	}
}

// eventsPerS is the speed at which the readout has lately sent its records.
func (l *lag) eventsPerS(t timing.Timing) float64 {
	return ratio(l.records, lagMemory(t).Seconds()*(1-faded(t, l.heard-l.since)))
}

func (l *lag) standsOut(t timing.Timing, now time.Duration) bool {
	return l.lasted(t, now) > 0 && now < l.standsOutUntil
}

func (pl *Planner) noteLaggards(now time.Duration, laggards []wire.Laggard) {
	// A builder that waits for many readouts is more likely to be slow itself.
	few := len(laggards) < wire.MostLaggards && len(laggards) <= (len(pl.lags)+2)/4
	if !few {
		pl.sweeping++
	}
	for _, report := range laggards {
		if report.Readout < len(pl.lags) {
			l := &pl.lags[report.Readout]
			if l.note(pl.timing, now, report, few); l.sent == now {
				// After half of the buffer's time, a readout that stands still counts as stuck whatever it has sent.
				lasts := max(l.usefulUntil-now, 0).Seconds() + ratio(report.Records, pl.leastUseful())
				l.usefulUntil = now + time.Duration(min(lasts, min(pl.timing.Buffer/2, longestPause).Seconds())*float64(time.Second))
			}
		}
	}
	if few && len(laggards) > 0 && !pl.capacity.measured { // the backlog would be given out before the next Tick
		pl.surveyLaggards(now)
	}
}

// surveyLaggards gives each machine the speed that builders have measured for it, if any.
func (pl *Planner) surveyLaggards(now time.Duration) {
	t, machines := pl.timing, &pl.capacity.machines
	for i := range machines.all {
		m := &machines.all[i]
		m.lagging, m.standsOut, m.holdsUp, m.drags, m.sending = 0, false, false, false, 0
	}
	// A readout that only answers late sends whatever it is asked for, which says nothing of its capacity.
	delayed := pl.waits.provenDelay() > standsOutAfter/2
	for i := range pl.lags {
		l, m := &pl.lags[i], &machines.all[machines.of[i]]
		// Builders that are slow themselves mostly wait for many readouts, and single one out only by chance.
		if !l.standsOut(t, now) || l.singledOut < 2*pl.sweeping {
			continue
		}
		// As a queue drains, fewer and fewer links lag, and the readout would seem to slow down.
		if l.lasted(t, now) > t.Park && pl.step().rounds() == 1 && pl.capacity.readoutsKeepUp() {
			continue
		}
		if machines.of[i] == machines.slowest && !l.beganWithPause && l.sent-l.steadySince >= lagMemory(t) { // whatever pauses there were, they are not the cause of this wait
			pl.waits.pause = 0
		}
		// One late packet keeps one builder waiting, and a queue keeps most of them.
		widely := l.singledOut >= min(pl.capacity.builders, float64(pl.flying))/4
		m.holdsUp = m.holdsUp || widely && l.waited > t.Patience+2*pl.waits.provenDelay() && !m.crowded()
		m.drags = m.drags || m.holdsUp && now-l.sent <= lagMemory(t)/2
		if m.lagging = max(m.lagging, l.waited); delayed || l.beganWithPause || l.waited < pl.leastLag(m) {
			continue
		}
		if m.standsOut = true; l.sent-l.since >= lagMemory(t) && now-l.sent <= lagMemory(t) {
			m.sending = max(m.sending, l.eventsPerS(t))
		}
	}
}

// leastLag is the shortest wait from which builders measure a readout on its links. Only the links that lag are counted, so
// the speed comes out far too low unless nearly all of them do. On a large farm or a crowded machine some links always
// lag by chance, so there the wait must be long beside an ordinary attempt, unless the attempts that have ended
// have spent much of their time waiting for the same machine (journal/twice-the-rate.md).
func (pl *Planner) leastLag(m *machine) time.Duration {
	const largeFarm = 32
	if c := &pl.capacity; c.builders < largeFarm && !m.crowded() || m.waited > c.recent.building/4 {
		return 0
	}
	return max(pl.timing.Patience, 2*(pl.flow.typical-pl.flow.waited))
}

// Sends reports whether builders are waiting for a readout, which sends them a useful part of the beam.
func (pl *Planner) Sends(now time.Duration, readout int) bool {
	l := &pl.lags[readout]
	return l.lasted(pl.timing, now) > 0 && (l.eventsPerS(pl.timing) > pl.leastUseful() || now < l.usefulUntil)
}

// leastUseful is the events a second that a readout must send to be worth waiting for.
func (pl *Planner) leastUseful() float64 {
	if pl.step().early { // it may then be asked for no more than that
		return uselessBelow * pl.rate * fairShare / 2
	}
	return uselessBelow * pl.rate
}

// WaitsInVainFor reports whether builders are waiting for a readout, and the ladder cannot make up for that. It is so if
// the readout sends next to nothing. It is also so if the readout sends little, and the ladder has had its chance
// but dead time goes on.
func (pl *Planner) WaitsInVainFor(now time.Duration, readout int) bool {
	l, m, t := &pl.lags[readout], &pl.memory, pl.timing
	ladderFailed := now < m.losingUntil && now-m.losingSince > t.Buffer && l.eventsPerS(t) < fairShare*pl.rate
	return l.lasted(t, now) > lagMemory(t) && (!pl.Sends(now, readout) || ladderFailed)
}
