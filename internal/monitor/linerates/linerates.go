// Package linerates follows how often each line of a menu passes events, and says which lines are hot or dead. A line
// is measured against the events that it really examined. So its state does not depend on its sample, lost reports, the
// beam's rate or trouble in other lines. The package reads no clock.
package linerates

import (
	"time"

	"valmont.example/kestrel/internal/monitor/gaps"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// window is the length of one half of the sliding window over which the present share is taken.
	window = 4 * time.Second
	// A line is hot if it passes hotFactor times its usual share of events, or more than hotShare of all events.
	hotFactor, hotShare = 3, 0.1
	// A line that has never passed an event counts as dead once an average line would have passed this many.
	averageOfDead = 1000
	// usualPass is the share of events that stage one is taken to pass at least, when its own passes say less.
	usualPass = 0.01
	// mostDeferred is the number of events put off, for each pass, up to which the judged ones still stand for the beam.
	mostDeferred = 0.25
)

// Usual is a line's learnt behaviour. It is kept by the line's name, so it survives a change of menu or of leader.
type Usual struct {
	// Stages has the line's passes among the events that it examined, and then its saved events among those passes.
	Stages [2]gaps.Series `json:"stages"`
	// DeadAt is the stage, 1 or 2, at which the line has stopped selecting, or else 0.
	DeadAt int `json:"dead_at,omitempty"`
	// Meant says that the crew has accepted the line's share, even if that is over hotShare.
	Meant bool `json:"meant,omitempty"`
	// Flood is the past of a line that has only ever passed more than hotShare of the events, or none.
	Flood Flood `json:"flood,omitzero"`
}

// Flood is passes that may be noise, and so give a line no usual rate.
type Flood struct {
	// Events counts those that the line examined during the flood, and Since those after it.
	Events float64 `json:"events,omitempty"`
	Since  float64 `json:"since,omitempty"`
	// FellSilent says that the passes have stopped for longer than chance allows.
	FellSilent bool `json:"fell_silent,omitempty"`
}

// Meter is not safe for concurrent use. The zero value follows no menu.
type Meter struct {
	// Usual may be set, from stored records, before the first call of Follow.
	Usual map[string]*Usual

	version string
	lines   []line

	began            time.Time // of the newer half of the window
	judged, saved    counts
	passed, deferred counts      // by stage one
	early            counts      // those of judged on which the prescales acted before their lines
	anyPass, anySave gaps.Series // in the events of stage one, and of stage two
	late             lateEvidence
}

// counts is the older and the newer half of the window.
type counts [2]float64

func (c counts) sum() float64 { return c[0] + c[1] }
func (c *counts) turn()       { c[0], c[1] = c[1], 0 }

type line struct {
	*Usual
	menu.Line
	protected bool // early prescales never keep it from an event

	passed, reached, fired counts
	late                   counts // its passes in stage two's late stage one
	// unfair is above 0 for a half of the window in which the line missed events or saw incomplete ones. Such a half is
	// not judged or learnt from.
	unfair counts
	// unseen is the events since its last pass, prompt or late, that came while its silence could not be held against it.
	unseen float64
	hot    bool
	// heated is above 0 for a half in which the line was hot. Such a half is not learnt from, or noise would become usual.
	heated counts
	// excused means that a sick or masked board, or being off, may be why the line has never passed.
	excused bool
	lateGap
}

// Follow switches to another menu. Reports on other menus are ignored from then on.
func (m *Meter) Follow(followed *menu.Menu) {
	before, changed, wasHot := m.Usual, m.version != "", map[string]bool{}
	for _, l := range m.lines {
		wasHot[l.Name] = l.hot
	}
	*m = Meter{version: followed.Version, Usual: map[string]*Usual{}}
	for _, l := range followed.Lines {
		usual, protected := before[l.Name], false
		// A line that has never passed gets a fresh chance. One that is hot has passed, though it has learnt nothing from that.
		if usual == nil || changed && usual.Stages[0].Hits+usual.Flood.Events == 0 && !wasHot[l.Name] {
			usual = &Usual{}
		}
		for _, stream := range l.Streams {
			protected = protected || followed.Streams[stream].Protected
		}
		m.Usual[l.Name], m.lines = usual, append(m.lines, line{Usual: usual, Line: l, protected: protected})
	}
}

// Version is the version of the menu that is being followed.
func (m *Meter) Version() string { return m.version }

// Hear adds a farm node's report.
func (m *Meter) Hear(tallies map[string]telemetry.Tally) {
	of := func(family string) telemetry.Tally { return tallies[telemetry.Labelled(family, m.version)] }
	events := map[int]float64{}
	for index, n := range of(model.TallyEvents).All {
		events[index] = float64(n)
	}
	m.judged[1] += events[model.StageOneJudged]
	m.passed[1] += events[model.StageOnePassed]
	m.deferred[1] += events[model.StageOneDeferred]
	m.early[1] += events[model.StageOneEarly]
	m.hearLate(of(model.TallyLate), events)
	m.saved[1] += events[model.StageTwoSaved]
	m.anyPass.Add(events[model.StageOneJudged], events[model.StageOnePassed])
	m.anySave.Add(events[model.StageTwoJudged], events[model.StageTwoSaved])
	add := func(family string, to func(*line) *counts) {
		for index, n := range of(family).All {
			if index >= 0 && index < len(m.lines) {
				to(&m.lines[index])[1] += float64(n)
			}
		}
	}
	add(model.TallyPassed, func(l *line) *counts { return &l.passed })
	add(model.TallyLate, func(l *line) *counts { return &l.late })
	add(model.TallyReached, func(l *line) *counts { return &l.reached })
	add(model.TallyFired, func(l *line) *counts { return &l.fired })
}

// Conditions is what keeps lines from seeing their events at present.
type Conditions struct {
	// Lacking means that many events lack boards that are not masked, so the fault is not the menu's.
	Lacking bool
	// Impaired means that some boards are masked or stuck.
	Impaired bool
}

// Tick judges each line, and advances the window. The counts that leave the window are added to the line's usual
// behaviour.
func (m *Meter) Tick(now time.Time, c Conditions) {
	if c.Lacking {
		m.anyPass.Since, m.anySave.Since = 0, 0
	}
	skewed := m.skewed()
	if skewed {
		m.anyPass.Since = 0
	}
	turn := now.Sub(m.began) >= window
	beam := m.late.beam
	m.weighLate(skewed)
	for i := range m.lines {
		l := &m.lines[i]
		if l.Off || c.Lacking || m.early[1] > 0 && !l.protected {
			l.unfair[1]++
		}
		if l.passed.sum()+l.late.sum() > 0 || l.Off {
			l.unseen = 0
		} else if skewed || l.unfair.sum() > 0 {
			l.unseen += beam
		}
		l.excused = l.excused || c.Lacking || c.Impaired || l.Off
		if m.judge(l, skewed); l.hot {
			l.heated[1]++
		}
		if !turn {
			continue
		}
		if l.unfair.sum() == 0 && l.heated.sum() == 0 {
			if !skewed {
				l.Stages[0].Add(l.examined(m.judged[0]), l.passed[0])
			} else if l.passed[0] > 0 {
				l.Stages[0].Since = 0
			}
			l.Stages[1].Add(l.reached[0], l.fired[0])
		}
		l.followFlood(m.judged[0], skewed)
		for _, c := range []*counts{&l.passed, &l.late, &l.reached, &l.fired, &l.unfair, &l.heated} {
			c.turn()
		}
	}
	if turn {
		m.began = now
		for _, c := range []*counts{&m.judged, &m.saved, &m.passed, &m.deferred, &m.early} {
			c.turn()
		}
	}
}

// followFlood takes the older half of the window.
func (l *line) followFlood(judged float64, skewed bool) {
	switch {
	case l.Stages[0].Hits > 0:
		l.Flood = Flood{}
	case l.unfair.sum() > 0:
	case l.passed[0] > hotShare*judged:
		l.Flood.Events, l.Flood.Since = l.Flood.Events+l.examined(judged), 0
	case l.passed[0] == 0 && l.Flood.Events > 0 && !skewed:
		l.Flood.Since += l.examined(judged)
	}
}

// skewed reports whether the window's judged events may lack many of the beam's passes. A farm that is short of time
// rejects the plain events at once, and parks unjudged just those that a line might pass.
func (m *Meter) skewed() bool {
	return m.deferred.sum() > mostDeferred*max(m.passed.sum(), usualPass*m.judged.sum())
}

func (l *line) examined(judged float64) float64 { return judged / float64(max(l.Sample, 1)) }

// judge finds whether the line is hot or dead.
func (m *Meter) judge(l *line, skewed bool) {
	judged, passed := m.judged.sum(), l.passed.sum()
	if passed > 0 || l.unfair.sum() > 0 {
		l.lateEvents = 0
	}
	l.Flood.FellSilent = l.Flood.FellSilent && passed+l.late.sum() == 0
	if l.DeadAt == 1 && (passed > 0 || l.lateRevived) || l.DeadAt == 2 && l.fired.sum() > 0 {
		// A line that a sound detector has never fired has not been repaired. Its silence is its usual rate.
		if stage := &l.Stages[l.DeadAt-1]; stage.Hits > 0 || l.excused {
			stage.Resume()
		}
		l.DeadAt, l.unfair, l.lateGap = 0, counts{1, 1}, lateGap{} // the window still has part of the gap
	}
	if l.unfair.sum() > 0 {
		return
	}
	one, examined := l.Stages[0], l.examined(judged)
	averagePasses := (one.Since + examined) * m.anyPass.Share() / float64(len(m.lines))
	risen := one.Risen(examined, passed, hotFactor)
	switch {
	case passed == 0 && l.Flood.Events > 0:
		if l.Flood.Events < one.Since-l.Flood.Since && !l.Flood.FellSilent { // it had been silent for longer than it was hot
			l.Flood = Flood{}
		} else if !skewed && l.late.sum() == 0 && (l.Flood.Since+examined)*hotShare > gaps.Unlikely {
			l.Flood.FellSilent = true
		}
	case passed == 0 && !skewed && (one.Overdue(examined) || one.Hits == 0 && averagePasses > averageOfDead):
		l.DeadAt = 1
	case skewed && l.DeadAt != 1 && l.lateEvents > 0 && one.Overdue(l.examined(l.lateEvents)):
		l.DeadAt, l.lateDead = 1, true
	case !risen && l.DeadAt == 0 && l.fired.sum() == 0 && l.Stages[1].Overdue(l.reached.sum()): // what a hot line adds is mostly noise, which stage two rejects
		l.DeadAt = 2
	}
	l.hot = risen || !l.Blind && !l.Meant && gaps.Exceeds(passed, judged-passed, hotShare)
}

// Relearn takes the present rates of the hot lines as their usual ones from now on.
func (m *Meter) Relearn() {
	for i := range m.lines {
		if l := &m.lines[i]; l.hot {
			*l.Usual, l.heated = Usual{Meant: true}, counts{}
		}
	}
}

// AcceptSilence takes the earlier passes of the lines that fell silent for noise.
func (m *Meter) AcceptSilence() {
	for _, usual := range m.Usual {
		if usual.Flood.FellSilent {
			usual.Flood = Flood{}
		}
	}
}

// Forget drops all that has been learnt of the lines.
func (m *Meter) Forget() {
	for i := range m.lines {
		l := &m.lines[i]
		*l.Usual, l.passed, l.reached, l.fired, l.hot, l.lateGap, l.unseen = Usual{}, counts{}, counts{}, counts{}, false, lateGap{}, 0
	}
	*m = Meter{Usual: m.Usual, version: m.version, lines: m.lines, began: m.began}
}

// Rates gives each line's part of the events a second that are judged and saved.
func (m *Meter) Rates(judgedPerS, savedPerS float64) []model.LineRate {
	rates := make([]model.LineRate, len(m.lines))
	for i := range m.lines {
		l, r := &m.lines[i], &rates[i]
		*r = model.LineRate{
			Name: l.Name, Passed: judgedPerS * l.passed.sum() / max(m.judged.sum(), 1),
			Usual: l.examined(judgedPerS) * l.Stages[0].Share(), Saved: savedPerS * l.fired.sum() / max(m.saved.sum(), 1),
			Learning: l.Stages[0] == gaps.Series{},
		}
		switch {
		case l.Off:
			r.State = model.LineOff
		case l.DeadAt > 0:
			r.State, r.DeadAt, r.NeverPassed = model.LineDead, l.DeadAt, l.Stages[0].Hits == 0
		case l.Flood.FellSilent:
			r.Unknown, r.FellSilent = true, true
		case l.hot:
			r.State = model.LineHot
		default:
			r.Unknown = l.unseen > 0 && l.Stages[0].Overdue(l.examined(l.unseen))
		}
	}
	return rates
}

// Barren returns, for each stage, the number of events in a row of which it has kept none, if that is too many to be
// chance, or else 0. The minimum counts suit a menu that keeps 1 in 100 at stage one and 1 in 300 at stage two. A
// tighter menu's rates are learnt as it runs.
func (m *Meter) Barren() (stageOne, stageTwo int64) {
	barren := func(s gaps.Series, least float64) int64 {
		if s.Since >= least && (s.Hits == 0 || s.Overdue(0)) {
			return int64(s.Since)
		}
		return 0
	}
	return barren(m.anyPass, gaps.Unlikely/usualPass), barren(m.anySave, gaps.Unlikely*300)
}
