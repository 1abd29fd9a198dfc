package menu

import (
	"math"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
)

// Evaluator judges one event after another under one menu, in the calling
// goroutine. Once warm it allocates nothing. It survives an algorithm's panic
// but not its exit or hang: package judge guards against those.
type Evaluator struct {
	tables
	lines     []line
	prescales []lottery // by stream
}

type line struct {
	sample lottery
	oneIn  uint64
	stages [2][]requirement
}

type requirement struct {
	table *table
	count int
	cuts  []cut
}

type cut struct {
	column   int
	abs      bool
	relation relation
	value    float64
}

// NewEvaluator prepares to judge events of a detector with that many boards.
func NewEvaluator(m *Menu, boards int) *Evaluator {
	ev := &Evaluator{tables: newTables(m, boards)}
	for _, s := range m.Streams {
		ev.prescales = append(ev.prescales, newLottery("stream", s.Name))
	}
	for _, l := range m.Lines {
		stages := [2][]requirement{ev.compile(l.Stage1), ev.compile(l.Stage2)}
		ev.lines = append(ev.lines, line{newLottery("line", l.Name), l.Sample, stages})
	}
	return ev
}

func (ev *Evaluator) compile(requirements []Requirement) []requirement {
	var compiled []requirement
	for _, r := range requirements {
		next := requirement{table: ev.named(r.Algorithm), count: r.Count}
		for _, c := range r.Cuts {
			next.cuts = append(next.cuts, cut{next.table.Column(c.Column), c.Abs, relations[c.Op], c.Value})
		}
		compiled = append(compiled, next)
	}
	return compiled
}

// StageOne makes e the current event and rejects or parks it. An event on
// which an algorithm panics is parked with no line passed.
func (ev *Evaluator) StageOne(e *event.Event, level int) parcel.Outcome {
	ev.Load(e)
	if len(ev.lines) == 0 {
		return parcel.Outcome{Reason: parcel.NoMenu}
	}
	var sampled uint64
	for i := range ev.lines {
		if l := &ev.lines[i]; l.sample.keeps(e.Run, e.ID, l.oneIn) {
			sampled |= 1 << i
		}
	}
	passed := ev.Passing(1, parcel.SetOfWord(sampled))
	if ev.failure != nil {
		return parcel.Outcome{Reason: parcel.Parked}
	}
	if passed.Empty() {
		return parcel.Outcome{Reason: parcel.Stage1}
	}
	// One stream that keeps the event keeps it for all its lines. Otherwise a
	// stream could lose events that no count of drops would show.
	streams := ev.menu.StreamsOf(passed)
	for s := range streams.All() {
		if ev.prescales[s].keeps(e.Run, e.ID, ev.menu.Prescale(s, level)) {
			return parcel.Outcome{Reason: parcel.Parked, Passed: passed}
		}
	}
	return parcel.Outcome{Reason: parcel.Prescaled, Passed: passed, Streams: streams}
}

// StageTwo makes final what StageOne just returned for the current event.
func (ev *Evaluator) StageTwo(first parcel.Outcome) parcel.Outcome {
	if first.Reason != parcel.Parked {
		return first
	}
	switch fired := ev.Passing(2, first.Passed); {
	case ev.failure != nil:
		return parcel.Outcome{Reason: parcel.Debug}
	case fired.Empty():
		return parcel.Outcome{Reason: parcel.Stage2, Passed: first.Passed}
	default:
		return parcel.Outcome{Reason: parcel.Saved, Passed: first.Passed, Fired: fired, Streams: ev.menu.StreamsOf(fired)}
	}
}

// Full judges e through both stages. A panic in either gives Debug.
func (ev *Evaluator) Full(e *event.Event, level int) parcel.Outcome {
	return ev.StageTwo(ev.StageOne(e, level))
}

// Passing is those of the given lines whose requirements for a stage, 1 or 2,
// hold in the current event. It ignores samples and prescales. After a panic
// it is meaningless, and Failure is set.
func (ev *Evaluator) Passing(stage int, lines parcel.Set) parcel.Set {
	defer ev.catch()
	var passing uint64
	for i := range lines.All() {
		if ev.allHold(ev.lines[i].stages[stage-1]) {
			passing |= 1 << i
		}
	}
	return parcel.SetOfWord(passing)
}

func (ev *Evaluator) allHold(requirements []requirement) bool {
	for i := range requirements {
		r := &requirements[i]
		if ev.fill(r.table); !r.holds() {
			return false
		}
	}
	return true
}

func (r *requirement) holds() bool {
	wanted := r.count
	for rows, width := r.table.Values, r.table.Width; len(rows) >= width && wanted > 0; rows = rows[width:] {
		if r.accepts(rows) {
			wanted--
		}
	}
	return wanted == 0
}

func (r *requirement) accepts(row []float64) bool {
	for _, c := range r.cuts {
		x := row[c.column]
		if c.abs {
			x = math.Abs(x)
		}
		if !c.relation.holds(x, c.value) {
			return false
		}
	}
	return true
}
