package menu

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// Evaluator judges one event after another under one menu, from the tables in each event's [Workings]. Once warm it
// allocates nothing.
type Evaluator struct {
	tables
	lines     []line
	groups    []group
	off       []int     // lines that are switched off
	whole     []int     // lines that need most events whole
	prescales []lottery // by stream
	routes    []*route
	early     bool // some route may be dropped
	result    Result
	kept      []keptTable // by their numbers in summaries
	costings  uint64
	goesOn    bool // the lines that passed stage one are to run stage two
}

// route is a set of streams that some lines feed.
type route struct {
	streams []int
	dropped bool // the early prescales of all of them drop the current event
}

type line struct {
	*route
	sample lottery
	oneIn  uint64
	stages [2][]*requirement
}

// Result is a [parcel.Outcome] with lists in place of sets, so that making one
// allocates nothing. The lists are in no order, and may repeat a member.
type Result struct {
	Reason                                                parcel.Reason
	Partly                                                bool
	Passed, Fired, Failed, Streams, Unexamined, Summaries []int
}

// Outcome is a copy that outlasts the next event.
func (r *Result) Outcome() parcel.Outcome {
	return parcel.Outcome{
		Reason: r.Reason, Partly: r.Partly, Passed: parcel.SetOf(r.Passed...), Fired: parcel.SetOf(r.Fired...),
		Failed: parcel.SetOf(r.Failed...), Streams: parcel.SetOf(r.Streams...), Unexamined: parcel.SetOf(r.Unexamined...),
		Summaries: parcel.SetOf(r.Summaries...),
	}
}

// reset clears the result, and sets its reason.
func (r *Result) reset(reason parcel.Reason) *Result {
	r.Reason, r.Partly = reason, false
	r.Passed = r.Passed[:0]
	r.Fired = r.Fired[:0]
	r.Failed = r.Failed[:0]
	r.Streams = r.Streams[:0]
	r.Unexamined = r.Unexamined[:0]
	r.Summaries = r.Summaries[:0]
	return r
}

// NewEvaluator prepares to judge events.
func NewEvaluator(m *Menu) *Evaluator {
	ev := &Evaluator{tables: newTables(m)}
	for _, s := range m.Streams {
		ev.prescales = append(ev.prescales, newLottery("stream", s.Name))
	}
	for _, t := range m.KeptTables {
		ev.kept = append(ev.kept, keptTable{table: ev.named(2, t.Name)})
	}
	routes, on := map[parcel.Set]*route{}, []int(nil)
	for i, l := range m.Lines {
		stages := [2][]*requirement{ev.compile(1, l.Stage1), ev.compile(2, l.Stage2)}
		ev.lines = append(ev.lines, line{&route{streams: l.Streams}, newLottery("line", l.Name), l.Sample, stages})
		if l.Off {
			ev.off = append(ev.off, i)
			continue
		}
		if m.needsWhole(l) {
			ev.whole = append(ev.whole, i)
		}
		on = append(on, i)
		key := parcel.SetOf(l.Streams...)
		if routes[key] == nil {
			routes[key], ev.routes = ev.lines[i].route, append(ev.routes, ev.lines[i].route)
		}
		ev.lines[i].route = routes[key]
	}
	ev.groups = newGroups(ev.lines, on)
	return ev
}

// StageOne makes e the current event and rejects or parks it. An event that some
// line cannot judge is parked. The result is valid until the next event.
func (ev *Evaluator) StageOne(e *event.Event, setting parcel.Setting) *Result {
	ev.Load(e)
	r := ev.result.reset(parcel.Stage1)
	if len(ev.lines) == 0 {
		return r.reset(parcel.NoMenu)
	}
	if setting.Early || ev.early {
		for _, route := range ev.routes {
			route.dropped = setting.Early && !ev.keeps(route, setting.Level)
		}
		ev.early = setting.Early
	}
	ev.examine(false)
	// One stream that keeps the event keeps it for all its lines, so its chance of
	// going on is the same whether prescales act early or late.
	ev.goesOn = slices.ContainsFunc(r.Passed, func(i int) bool { return ev.keeps(ev.lines[i].route, setting.Level) })
	switch {
	case ev.goesOn && setting.Early:
		ev.examine(true)
	case ev.goesOn:
	case setting.Early:
		for _, route := range ev.routes {
			if route.dropped {
				r.Unexamined = append(r.Unexamined, route.streams...)
			}
		}
	case len(r.Failed) > 0: // it is kept for debug, but the streams that drop it must not gain by that
		r.Unexamined = ev.appendStreams(r.Unexamined, r.Passed)
	case len(r.Passed) > 0:
		r.Reason, r.Streams = parcel.Prescaled, ev.appendStreams(r.Streams, r.Passed)
	}
	for _, i := range ev.off {
		if ev.samples(i) {
			r.Unexamined = append(r.Unexamined, ev.lines[i].streams...)
		}
	}
	if len(r.Failed) > 0 && ev.menu.Rules == 1 {
		ev.goesOn = false
		r.reset(parcel.Parked)
	} else if ev.goesOn || len(r.Failed) > 0 {
		r.Reason = parcel.Parked
	}
	return r
}

// Screen is StageOne for an event of which some boards are [event.Unfetched]. It
// rejects the event just as StageOne would if it were whole, or else leaves it
// Unjudged: it must then be built whole and judged afresh.
func (ev *Evaluator) Screen(e *event.Event, setting parcel.Setting) *Result {
	ev.Load(e)
	for _, i := range ev.whole { // work that is begun would only be done again
		if setting.Early && ev.samples(i) && ev.keeps(ev.lines[i].route, setting.Level) {
			return ev.result.reset(parcel.Unjudged)
		}
	}
	r := ev.StageOne(e, setting)
	if ev.needsWhole || !r.Reason.Final() {
		return r.reset(parcel.Unjudged)
	}
	r.Partly = true
	return r
}

// StageTwo turns the result that StageOne just returned for the current event into a final one.
func (ev *Evaluator) StageTwo() *Result {
	r := &ev.result
	if r.Reason != parcel.Parked {
		return r
	}
	if ev.goesOn {
		for _, i := range r.Passed {
			ev.try(i, 2, &r.Fired)
		}
	}
	if r.Streams, r.Summaries = ev.menu.route(r.Streams, r.Summaries, r.Fired, ids.Fill(ev.event.Fill), ev.event.ID); len(r.Summaries) > 0 {
		ev.fillKept()
	}
	switch failed := len(ev.failures) > 0; {
	case failed && ev.menu.Rules == 1:
		r.reset(parcel.Debug)
	case failed:
		r.Reason = parcel.Debug
	case len(r.Fired) == 0:
		r.Reason = parcel.Stage2
	case len(r.Streams) == 0:
		r.Reason = parcel.Summarised
	default:
		r.Reason = parcel.Saved
	}
	return r
}

// Full judges e through both stages.
func (ev *Evaluator) Full(e *event.Event, setting parcel.Setting) parcel.Outcome {
	ev.StageOne(e, setting)
	return ev.StageTwo().Outcome()
}

// Passing returns those of the given lines whose requirements for a stage, 1 or 2, hold in the current event. It
// ignores samples and prescales.
func (ev *Evaluator) Passing(stage int, lines parcel.Set) parcel.Set {
	r := ev.result.reset(parcel.Unjudged)
	for i := range lines.All() {
		if !ev.menu.Lines[i].Off {
			ev.try(i, stage, &r.Passed)
		}
	}
	return parcel.SetOf(r.Passed...)
}

// examine runs stage one of some lines. If dropped is set, those are the lines whose streams all drop the event by
// their early prescales. Otherwise they are the other lines.
func (ev *Evaluator) examine(dropped bool) {
	for i := range ev.groups {
		ev.examineGroup(&ev.groups[i], dropped)
	}
}

// try adds a line to passing if its requirements for the stage hold. It adds the line to Failed if it reaches a
// requirement that cannot be evaluated.
func (ev *Evaluator) try(line, stage int, passing *[]int) {
	for _, r := range ev.lines[line].stages[stage-1] {
		switch ev.ask(r, line) {
		case failed:
			ev.result.Failed = append(ev.result.Failed, line)
			return
		case unmet:
			return
		case met:
		}
	}
	*passing = append(*passing, line)
}

func (ev *Evaluator) samples(line int) bool {
	l := &ev.lines[line]
	return l.sample.keeps(ids.Fill(ev.event.Fill), ev.event.ID, l.oneIn)
}

func (ev *Evaluator) keeps(r *route, level int) bool {
	return slices.ContainsFunc(r.streams, func(s int) bool {
		return ev.prescales[s].keeps(ids.Fill(ev.event.Fill), ev.event.ID, ev.menu.Prescale(s, level))
	})
}

func (ev *Evaluator) appendStreams(streams, lines []int) []int {
	for _, i := range lines {
		streams = append(streams, ev.lines[i].streams...)
	}
	return streams
}
