package menu

import (
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/trigger"
)

// tables gives the lines the algorithms' tables on the current event. A table counts only once a line has reached it, so
// an outcome never depends on which other tables happen to have been computed.
type tables struct {
	// Workings belongs to the event that is judged next.
	Workings *Workings
	// Compute, unless it is nil, supplies each table at once, and every event then starts with empty workings.
	Compute func(instance int, e *event.Event) boundary.Table
	// Fatal holds the instances that are known to kill or hang their process on the current event. They fail without
	// running.
	Fatal parcel.Set
	// FormulaLimit, unless it is 0, is the time for one event's formulas after which the evaluator gives the event up. One
	// formula's steps are bounded, but a wide menu's formulas together can take longer than any algorithm may.
	FormulaLimit time.Duration

	menu         *Menu
	stages       [2]stage
	requirements []*requirement // by their numbers
	event        *event.Event
	serial       uint64 // of the current judgement
	work         uint64
	spent        time.Duration
	gaveUp       bool
	reached      []*table
	failures     []Failure

	needsWhole  bool  // an algorithm has asked for a board that is not yet fetched
	askedBoards []int // those boards
}

// stage holds the tables that one stage reads, in the order of the menu's Algorithms. Stage two shares stage one's
// tables, except where its own constants or its own release make a difference.
type stage struct {
	tables   []*table
	formulas *formula.Machine
	shared   map[string]*requirement
}

type table struct {
	trigger.Table
	index    int
	instance int
	spec     *trigger.Spec
	needs    []*table
	serial   uint64 // of the judgement that the state belongs to
	state    tableState
	effort
	charged uint64 // the last costing that counted it
}

type tableState uint8

const (
	unusable tableState = iota // its algorithm has failed on the event, or one that it needs has
	awaited                    // it has been asked for
	usable
)

func newTables(m *Menu) tables {
	ts := tables{menu: m, Workings: &Workings{}}
	for s := range ts.stages {
		own := make([]*table, len(m.Algorithms))
		named := func(name string) *table {
			i, _ := m.algorithmIndex(name)
			return own[i]
		}
		for i := range own {
			if spec, instance := &m.Algorithms[i], m.instanceIn(s+1, i); s == 0 || instance != i {
				own[i] = &table{Table: trigger.Table{Width: len(spec.Columns), Columns: spec.Columns}, index: i, instance: instance, spec: spec}
			} else {
				own[i] = ts.stages[0].tables[i]
			}
		}
		for _, t := range own {
			for _, name := range t.spec.Needs[len(t.needs):] {
				t.needs = append(t.needs, named(name))
			}
		}
		ts.stages[s] = stage{own, formula.NewMachine(func(name string) *trigger.Table { return &named(name).Table }), map[string]*requirement{}}
	}
	return ts
}

func (ts *tables) named(stage int, name string) *table {
	if i, ok := ts.menu.algorithmIndex(name); ok {
		return ts.stages[stage-1].tables[i]
	}
	return nil
}

// Load makes e the current event, without judging it.
func (ts *tables) Load(e *event.Event) {
	if ts.Compute != nil {
		ts.Workings.Reset(ts.menu)
	}
	ts.serial++
	ts.event, ts.work, ts.spent, ts.needsWhole, ts.gaveUp = e, 0, 0, false, false
	ts.reached, ts.failures, ts.askedBoards = ts.reached[:0], ts.failures[:0], ts.askedBoards[:0]
	ts.Workings.Asked = ts.Workings.Asked[:0]
	for _, f := range ts.Workings.formulas {
		r := ts.requirements[f.requirement]
		r.worked, r.workedFor = f.formulaResult, ts.serial
	}
	ts.stages[0].formulas.Next()
	ts.stages[1].formulas.Next()
}

// Menu is the menu whose algorithms these are.
func (ts *tables) Menu() *Menu { return ts.menu }

// Event is the current event.
func (ts *tables) Event() *event.Event { return ts.event }

// Waiting reports whether the current event lacks a table. No result counts while it does.
func (ts *tables) Waiting() bool { return len(ts.Workings.Asked) > 0 && !ts.needsWhole }

// GaveUp reports whether the current event's formulas have passed the FormulaLimit. No result counts if they have.
func (ts *tables) GaveUp() bool { return ts.gaveUp }

// AskedBoards lists unfetched boards that algorithms have asked for in the current event. It may repeat a board.
func (ts *tables) AskedBoards() []int { return ts.askedBoards }

// Work is the steps that algorithms have taken for the tables that the lines have reached so far.
func (ts *tables) Work() uint64 { return ts.work }

// Spent is the processor time of the tables and formulas that the lines have reached so far.
func (ts *tables) Spent() time.Duration { return ts.spent }

// Table returns an algorithm's candidates in the current event, as stage two has them. The table is valid until the next
// event. It is nil if the menu does not use the algorithm, if the algorithm fails, or if the table had to be asked for.
func (ts *tables) Table(algorithm string) *trigger.Table {
	if t := ts.named(2, algorithm); t != nil && ts.serial > 0 && ts.fill(t) == usable {
		return &t.Table
	}
	return nil
}

// Filled is the table of one of the menu's Algorithms, or nil unless a line has reached it and it has not failed.
// If lines have reached the tables of both stages, it is stage two's.
func (ts *tables) Filled(algorithm int) *trigger.Table {
	for _, s := range slices.Backward(ts.stages[:]) {
		if t := s.tables[algorithm]; t.serial == ts.serial && t.state == usable {
			return &t.Table
		}
	}
	return nil
}

// fill takes a table from the workings, or asks for it.
func (ts *tables) fill(t *table) tableState {
	if t.serial == ts.serial {
		return t.state
	}
	t.serial, t.took = ts.serial, 0
	_, t.state = ts.fillAll(t.needs)
	computed := &ts.Workings.Tables[t.instance]
	switch {
	case t.state == unusable:
	case ts.Fatal.Has(t.instance):
		t.state, ts.failures = unusable, append(ts.failures, t.failure(Fatal))
	case computed.Status != boundary.NotRun:
		t.state = ts.take(t, computed)
	case ts.Compute != nil:
		*computed = ts.Compute(t.instance, ts.event)
		t.state = ts.take(t, computed)
	default:
		t.state, ts.Workings.Asked = awaited, append(ts.Workings.Asked, t.instance)
	}
	return t.state
}

// fillAll fills tables as far as the first that is unusable, and counts their candidates.
func (ts *tables) fillAll(all []*table) (candidates int, worst tableState) {
	worst = usable
	for _, t := range all {
		if worst = min(worst, ts.fill(t)); worst == unusable {
			break
		}
		candidates += t.Len()
	}
	return candidates, worst
}

func (ts *tables) take(t *table, computed *boundary.Table) tableState {
	t.Values, t.took = computed.Values, computed.Took
	ts.work, ts.spent, ts.reached = ts.work+computed.Work, ts.spent+computed.Took, append(ts.reached, t)
	switch {
	case computed.Status == boundary.Good, computed.Status == boundary.Exhausted && ts.menu.Rules == 1:
		return usable
	case computed.Status == boundary.Exhausted:
		ts.failures = append(ts.failures, t.failure(Exhausted))
	case computed.Status == boundary.NeedsBoard:
		ts.needsWhole = true
		for _, board := range computed.Values {
			ts.askedBoards = append(ts.askedBoards, int(uint16(board)))
		}
	default:
		f := t.failure(Panicked)
		f.message = computed.Message
		ts.failures = append(ts.failures, f)
	}
	return unusable
}
