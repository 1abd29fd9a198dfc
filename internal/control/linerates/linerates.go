// Package linerates follows how often each line of a menu passes events, and
// says which are hot or dead. It works in shares of the events judged, so neither
// a lost report nor a change in the beam's rate moves them. It reads no clock.
package linerates

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// window is half of the longest time over which the present share is taken.
	window = 4 * time.Second
	// A line is hot at hotFactor times its usual share, and at hotShare of all events in any case.
	hotFactor, hotShare = 3, 0.1
	// unlikely is minus the logarithm of a chance that is small enough for thousands of lines.
	unlikely = 15
	// A line that has never passed is dead once the average line has passed this many.
	averageOfDead = 1000
)

// Meter is not safe for concurrent use. The zero value follows no menu.
type Meter struct {
	version string
	names   []string
	lines   map[string]*line // by name, so that what is usual outlives a change of menu

	began         time.Time // of the newer half of the window
	judged, saved counts
	anyPass       gaps // in stage one's events
	anySave       gaps // in stage two's
}

// counts is the older and the newer half of the window.
type counts [2]int64

func (c counts) sum() float64 { return float64(c[0] + c[1]) }
func (c *counts) turn()       { c[0], c[1] = c[1], 0 }

// gaps is how often something has happened in a series of events, and how long ago.
type gaps struct{ events, hits, since float64 }

func (g *gaps) add(events, hits int64) {
	if g.since += float64(events); hits > 0 {
		g.events, g.hits, g.since = g.events+g.since, g.hits+float64(hits), 0
	}
}

// overdue reports whether the present gap is too long to be chance, whatever the true rate.
func (g gaps) overdue() bool { return g.hits*math.Log1p(g.since/max(g.events, 1)) > unlikely }

// exceeds reports whether hits are too many to be chance, if each is one with probability p
// and a miss otherwise. It takes the Chernoff bound.
func exceeds(hits, misses, p float64) bool {
	n := hits + misses
	return hits > n*p && hits*math.Log(hits/(n*p))+misses*math.Log(max(misses, 1)/(n*(1-p))) > unlikely
}

type line struct {
	passed, fired counts
	usual         gaps
}

// Follow makes a menu the one whose reports count.
func (m *Meter) Follow(version string, names []string) {
	lines := make(map[string]*line, len(names))
	for _, name := range names {
		lines[name] = &line{}
		if before := m.lines[name]; before != nil {
			lines[name].usual = before.usual
		}
	}
	*m = Meter{version: version, names: names, lines: lines}
}

// Version is that of the menu followed.
func (m *Meter) Version() string { return m.version }

// Hear adds a farm node's report.
func (m *Meter) Hear(tallies map[string]telemetry.Tally) {
	of := func(family string) telemetry.Tally { return tallies[telemetry.Labelled(family, m.version)] }
	events := map[int]int64{}
	for index, n := range of(api.TallyEvents).All {
		events[index] = n
	}
	m.judged[1] += events[api.StageOneJudged]
	m.saved[1] += events[api.StageTwoSaved]
	m.anyPass.add(events[api.StageOneJudged], events[api.StageOnePassed])
	m.anySave.add(events[api.StageTwoJudged], events[api.StageTwoSaved])
	for index, n := range of(api.TallyPassed).All {
		m.line(index).passed[1] += n
	}
	for index, n := range of(api.TallyFired).All {
		m.line(index).fired[1] += n
	}
}

func (m *Meter) line(index int) *line {
	if index < 0 || index >= len(m.names) {
		return &line{}
	}
	return m.lines[m.names[index]]
}

// Tick moves the window on. What leaves it becomes part of what is usual, unless
// the line is hot, or prescales keep some lines from seeing every event.
func (m *Meter) Tick(now time.Time, allExamined bool) {
	if now.Sub(m.began) < window {
		return
	}
	for _, l := range m.lines {
		if allExamined && !l.risen(m.judged.sum()) {
			l.usual.add(m.judged[0], l.passed[0])
		}
		l.passed.turn()
		l.fired.turn()
	}
	m.began = now
	m.judged.turn()
	m.saved.turn()
}

// risen reports whether the line passes far more than it used to.
func (l *line) risen(judged float64) bool {
	before := l.usual.events + l.usual.since
	return before > 0 && exceeds(l.passed.sum(), l.usual.hits, hotFactor*judged/(hotFactor*judged+before))
}

// Rates gives each line's part of the events a second that are judged and saved.
func (m *Meter) Rates(judgedPerS, savedPerS float64, allExamined bool) []api.LineRate {
	judged := m.judged.sum()
	rates := make([]api.LineRate, len(m.names))
	for i, name := range m.names {
		l := m.lines[name]
		rates[i] = api.LineRate{
			Name: name, Passed: judgedPerS * l.passed.sum() / max(judged, 1),
			Usual: judgedPerS * l.usual.hits / max(l.usual.events, 1), Saved: savedPerS * l.fired.sum() / max(m.saved.sum(), 1),
		}
		quiet := l.usual
		quiet.since += judged
		switch passed := l.passed.sum(); {
		case l.risen(judged), exceeds(passed, judged-passed, hotShare):
			rates[i].State = api.LineHot
		case passed > 0 || judged == 0 || !allExamined:
		case quiet.overdue(), quiet.hits == 0 && m.anyPass.hits > averageOfDead*float64(len(m.names)):
			rates[i].State = api.LineDead
		}
	}
	return rates
}

// Barren returns for how many events in a row a stage has kept nothing, if that is
// too many to be chance, or else 0. The least counts suit a menu that keeps 1 in
// 100 at stage one and 1 in 300 at stage two; a tighter one is learnt as it runs.
func (m *Meter) Barren() (stageOne, stageTwo int64) {
	barren := func(g gaps, least float64) int64 {
		if g.since >= least && (g.hits == 0 || g.overdue()) {
			return int64(g.since)
		}
		return 0
	}
	return barren(m.anyPass, unlikely*100), barren(m.anySave, unlikely*300)
}
