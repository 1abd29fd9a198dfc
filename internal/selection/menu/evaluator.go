package menu

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
)

// Evaluator judges one event after another under one menu, in the calling
// goroutine. Once warm it allocates nothing. It survives an algorithm's panic
// but not its exit or hang: package judge guards against those.
type Evaluator struct {
	tables
	lines     []line
	groups    []group
	off       []int     // lines that are switched off
	prescales []lottery // by stream
	low       []int     // streams that can be prescaled and have a line
	dropped   []bool    // by stream: its early prescale drops the current event
	result    Result
	goesOn    bool // the lines that passed stage one are to run stage two
}

type line struct {
	stream int
	sample lottery
	oneIn  uint64
	stages [2][]*requirement
}

// group is the lines that begin with the same algorithm. A rejected event costs one look
// at each group and at each different first requirement, however many lines there are.
type group struct {
	first *table  // nil for the lines with no stage one
	least int     // candidates
	lines [][]int // by first requirement
}

// Result is a [parcel.Outcome] with lists in place of sets, so that making one
// allocates nothing. The lists are in no order, and may repeat a member.
type Result struct {
	Reason                                     parcel.Reason
	Partly                                     bool
	Passed, Fired, Failed, Streams, Unexamined []int
}

// Outcome is a copy that outlasts the next event.
func (r *Result) Outcome() parcel.Outcome {
	return parcel.Outcome{
		Reason: r.Reason, Partly: r.Partly, Passed: parcel.SetOf(r.Passed...), Fired: parcel.SetOf(r.Fired...),
		Failed: parcel.SetOf(r.Failed...), Streams: parcel.SetOf(r.Streams...), Unexamined: parcel.SetOf(r.Unexamined...),
	}
}

// reset leaves nothing but a reason.
func (r *Result) reset(reason parcel.Reason) *Result {
	*r = Result{reason, false, r.Passed[:0], r.Fired[:0], r.Failed[:0], r.Streams[:0], r.Unexamined[:0]}
	return r
}

// NewEvaluator prepares to judge events of a detector with that many boards.
func NewEvaluator(m *Menu, boards int) *Evaluator {
	ev := &Evaluator{tables: newTables(m, boards), dropped: make([]bool, len(m.Streams))}
	for _, s := range m.Streams {
		ev.prescales = append(ev.prescales, newLottery("stream", s.Name))
	}
	shared := map[string]*requirement{}
	for i, l := range m.Lines {
		stages := [2][]*requirement{ev.compile(l.Stage1, shared), ev.compile(l.Stage2, shared)}
		ev.lines = append(ev.lines, line{l.Stream, newLottery("line", l.Name), l.Sample, stages})
		if l.Off {
			ev.off = append(ev.off, i)
			continue
		}
		ev.addToGroup(i, stages[0])
		if len(m.Streams[l.Stream].Prescales) > 1 && !slices.Contains(ev.low, l.Stream) {
			ev.low = append(ev.low, l.Stream)
		}
	}
	return ev
}

func (ev *Evaluator) addToGroup(line int, stageOne []*requirement) {
	var own group
	if len(stageOne) > 0 {
		own = group{first: stageOne[0].table, least: stageOne[0].count}
	}
	at := slices.IndexFunc(ev.groups, func(g group) bool { return g.first == own.first })
	if at < 0 {
		at, ev.groups = len(ev.groups), append(ev.groups, own)
	}
	g := &ev.groups[at]
	g.least = min(g.least, own.least)
	at = slices.IndexFunc(g.lines, func(lines []int) bool { return g.first == nil || ev.lines[lines[0]].stages[0][0] == stageOne[0] })
	if at < 0 {
		at, g.lines = len(g.lines), append(g.lines, nil)
	}
	g.lines[at] = append(g.lines[at], line)
}

// StageOne makes e the current event and rejects or parks it. An event that some
// line cannot judge is parked. The result is valid until the next event.
func (ev *Evaluator) StageOne(e *event.Event, setting parcel.Setting) *Result {
	ev.Load(e)
	r := ev.result.reset(parcel.Stage1)
	if len(ev.lines) == 0 {
		return r.reset(parcel.NoMenu)
	}
	for _, s := range ev.low {
		ev.dropped[s] = setting.Early && !ev.keeps(s, setting.Level)
	}
	ev.examine(false)
	// One stream that keeps the event keeps it for all its lines, so its chance of
	// going on is the same whether prescales act early or late.
	ev.goesOn = slices.ContainsFunc(r.Passed, func(i int) bool { return ev.keeps(ev.lines[i].stream, setting.Level) })
	switch {
	case ev.goesOn && setting.Early:
		ev.examine(true)
	case ev.goesOn:
	case setting.Early:
		for _, s := range ev.low {
			if ev.dropped[s] {
				r.Unexamined = append(r.Unexamined, s)
			}
		}
	case len(r.Failed) > 0: // it is kept for debug, but the streams that drop it must not gain by that
		r.Unexamined = ev.appendStreams(r.Unexamined, r.Passed)
	case len(r.Passed) > 0:
		r.Reason, r.Streams = parcel.Prescaled, ev.appendStreams(r.Streams, r.Passed)
	}
	for _, i := range ev.off {
		if ev.samples(i) {
			r.Unexamined = append(r.Unexamined, ev.lines[i].stream)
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
	r := ev.StageOne(e, setting)
	if ev.needsWhole || !r.Reason.Final() {
		return r.reset(parcel.Unjudged)
	}
	r.Partly = true
	return r
}

// StageTwo makes final what StageOne just returned for the current event.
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
	r.Streams = ev.appendStreams(r.Streams, r.Fired)
	switch failed := len(ev.failures) > 0; {
	case failed && ev.menu.Rules == 1:
		r.reset(parcel.Debug)
	case failed:
		r.Reason = parcel.Debug
	case len(r.Fired) == 0:
		r.Reason = parcel.Stage2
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

// Passing is those of the given lines whose requirements for a stage, 1 or 2,
// hold in the current event. It ignores samples and prescales.
func (ev *Evaluator) Passing(stage int, lines parcel.Set) parcel.Set {
	r := ev.result.reset(parcel.Unjudged)
	for i := range lines.All() {
		if !ev.menu.Lines[i].Off {
			ev.try(i, stage, &r.Passed)
		}
	}
	return parcel.SetOf(r.Passed...)
}

// examine runs stage one of the lines whose streams' early prescales drop the event, or of the others.
func (ev *Evaluator) examine(dropped bool) {
	for i := range ev.groups {
		ev.examineGroup(&ev.groups[i], dropped)
	}
}

func (ev *Evaluator) examineGroup(g *group, dropped bool) {
	for _, alike := range g.lines {
		for _, i := range alike {
			if ev.dropped[ev.lines[i].stream] != dropped || !ev.samples(i) {
				continue
			}
			if g.first != nil && ev.fill(g.first) {
				if g.first.Len() < g.least {
					return
				}
				if !ev.lines[i].stages[0][0].holds() {
					break
				}
			}
			ev.try(i, 1, &ev.result.Passed)
		}
	}
}

// try adds a line to passing if its requirements for the stage hold, and to Failed
// if it gets as far as one whose algorithm fails.
func (ev *Evaluator) try(line, stage int, passing *[]int) {
	for _, r := range ev.lines[line].stages[stage-1] {
		if !ev.fill(r.table) {
			ev.result.Failed = append(ev.result.Failed, line)
			return
		}
		if !r.holds() {
			return
		}
	}
	*passing = append(*passing, line)
}

func (ev *Evaluator) samples(line int) bool {
	l := &ev.lines[line]
	return l.sample.keeps(ev.event.Run, ev.event.ID, l.oneIn)
}

func (ev *Evaluator) keeps(stream, level int) bool {
	return ev.prescales[stream].keeps(ev.event.Run, ev.event.ID, ev.menu.Prescale(stream, level))
}

func (ev *Evaluator) appendStreams(streams, lines []int) []int {
	for _, i := range lines {
		streams = append(streams, ev.lines[i].stream)
	}
	return streams
}
