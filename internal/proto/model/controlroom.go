package model

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// MaxPast is how long trends are kept.
const MaxPast = 12 * time.Hour

// Past is what happened in a span that ends now. Each list is oldest first.
type Past struct {
	Time    time.Time     `json:"time"`
	Span    time.Duration `json:"span_ns"`
	Step    time.Duration `json:"step_ns"` // that each point covers
	Points  []TrendPoint  `json:"points"`  // none while there was no leader
	Alarms  []AlarmRecord `json:"alarms"`
	Runs    []RunInfo     `json:"runs"`
	Changes []Change      `json:"changes"`
	// Losses has the totals, by run, of the runs whose open blocks may have lost more than Runs shows.
	Losses map[ids.Run]Losses `json:"losses,omitempty"`
}

// TrendPoint is the control room's figures over a short time.
type TrendPoint struct {
	Time    time.Time         `json:"time"` // its start
	Figures map[string]Extent `json:"figures"`
}

// Extent is the lowest and the highest value of a figure.
type Extent [2]float32

// AlarmRecord is an alarm from its start to its end, at its worst.
type AlarmRecord struct {
	Alarm
	Ended time.Time `json:"ended,omitzero"`
	// Acknowledgements has every one, since an alarm that gets worse must be acknowledged again.
	Acknowledgements []Acknowledgement `json:"acknowledgements,omitempty"`
}

// Acknowledgement is who said that they had seen an alarm, and when.
type Acknowledgement struct {
	Who  string    `json:"who"`
	Time time.Time `json:"time"`
}

// LineState says whether a line's rate looks right.
type LineState string

// The states of a line.
const (
	LineHot  LineState = "hot"  // far above its usual share of events, or over a tenth of them all
	LineDead LineState = "dead" // has selected nothing at one stage for far longer than is usual
	LineOff  LineState = "off"
)

// LineRate is one line of the menu in force, over the last few seconds.
type LineRate struct {
	Name   string    `json:"name"`
	Passed float64   `json:"passed"` // events a second, in stage one and before prescales
	Usual  float64   `json:"usual"`  // what Passed would be at the line's long-term share of events
	Saved  float64   `json:"saved"`  // events a second, as stage two decides them
	State  LineState `json:"state,omitempty"`
	DeadAt int       `json:"dead_at,omitempty"` // the stage, 1 or 2, at which a dead line selects nothing
	// Unknown marks a line with no State that has passed nothing for long enough to be dead, while its events were put
	// off, prescaled early or incomplete. Nobody knows whether it works.
	Unknown bool `json:"unknown,omitempty"`
	// FellSilent marks a line that is Unknown because it has passed over a tenth of all events for most of its life, and now
	// passes none. Either it has died, or that was noise.
	FellSilent bool `json:"fell_silent,omitempty"`
	// Learning means that Usual is not known yet.
	Learning bool `json:"learning,omitempty"`
	// NeverPassed marks a dead line that is not known ever to have passed an event.
	NeverPassed bool `json:"never_passed,omitempty"`
}

// LineUnknown is what is shown for a line that is Unknown. It is never a State.
const LineUnknown LineState = "unknown"

// Shown is the state to show to the crew.
func (l LineRate) Shown() LineState {
	if l.Unknown {
		return LineUnknown
	}
	return l.State
}

// The tallies that farm nodes report, each labelled with a menu's version.
const (
	TallyPassed  = "line_passed"  // by line: events that it passed in stage one
	TallyReached = "line_reached" // by line: those of them that stage two has judged
	TallyLate    = "line_late"    // by line: whole events that were parked unjudged, and that it passed in their late stage one
	TallyFired   = "line_fired"   // by line: saved events that it fired on
	TallyEvents  = "menu_events"  // by the indices below
)

// The indices of TallyEvents.
const (
	StageOneJudged = iota
	StageOnePassed
	StageTwoJudged
	StageTwoSaved
	StageOneEarly       // those of StageOneJudged on which the prescales acted before their lines
	StageOneDeferred    // events that were parked unjudged, and so are not in StageOneJudged
	StageOneLateEarly   // those of TallyLate's events on which the prescales acted before their lines
	StageOneSpotChecked // a fair sample of StageOneDeferred that was judged on the side, whose passes are in TallyLate
)

// Farm nodes compare a sample of events with the sample before, to find boards whose data has died.
const (
	TallySamples   = "board_samples"   // under index 0: the events sampled
	TallyUnchanged = "board_unchanged" // by board: the samples whose payload was the same as before
	TallyUnseen    = "board_unseen"    // by board: the samples that had nothing to compare
)
