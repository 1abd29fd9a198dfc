package menu

import (
	"fmt"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/trigger"
)

// tables runs a menu's algorithms on the current event, each when it is first
// asked for and at most once.
type tables struct {
	// OnRun, unless nil, is told of each algorithm as it starts, by its place in the
	// menu's Algorithms. A supervisor thus knows which one killed or hung the process.
	OnRun func(algorithm int)
	// Fatal is the algorithms that are known to do so on the current event. They fail without running.
	Fatal parcel.Set
	// Clock, unless nil, times algorithms and formulas for [Evaluator.Cost].
	Clock func() time.Duration

	menu       *Menu
	boards     int
	stages     [2]stage
	event      event.Event
	serial     uint64 // of the current event
	work       uint64
	needsWhole bool // an algorithm has asked for a board that is not yet fetched
	failures   []Failure
}

// stage is the tables that one stage reads, as the menu's Algorithms. Stage two has
// stage one's, except where its own constants make a difference.
type stage struct {
	tables   []*table
	formulas *formula.Machine
	shared   map[string]*requirement
}

type table struct {
	trigger.Table
	index     int
	spec      *trigger.Spec
	needs     []*table
	stage     int               // whose constants it has
	algorithm trigger.Algorithm // nil until first needed
	input     trigger.Input
	serial    uint64 // of the event that the rows belong to
	took      time.Duration
	charged   uint64 // the last call of Cost that counted it
	good      bool   // neither it nor any that it needs has failed on that event
}

// FailureKind is a way in which an algorithm fails on an event.
type FailureKind uint8

// The kinds of failure.
const (
	Panicked  FailureKind = iota
	Exhausted             // ran out of steps or candidates
	Fatal                 // killed or hung its process
)

// Failure is an algorithm's failure on one event.
type Failure struct {
	Algorithm int // its place in the menu's Algorithms
	Kind      FailureKind
	name      string
	panic     any
	line      string // set if it was a line's formula that ran out of steps
}

func (f Failure) Error() string {
	switch {
	case f.line != "":
		return fmt.Sprintf("line %s ran out of steps on the candidates of %s", f.line, f.name)
	case f.Kind == Panicked:
		return fmt.Sprintf("algorithm %s panicked: %v", f.name, f.panic)
	case f.Kind == Exhausted:
		return fmt.Sprintf("algorithm %s ran out of steps or candidates", f.name)
	default:
		return fmt.Sprintf("algorithm %s killed or hung its process", f.name)
	}
}

func newTables(m *Menu, boards int) tables {
	ts := tables{menu: m, boards: boards}
	for s := range ts.stages {
		own := make([]*table, len(m.Algorithms))
		named := func(name string) *table {
			i, _ := m.algorithmIndex(name)
			return own[i]
		}
		for i := range own {
			if spec := &m.Algorithms[i]; s == 0 || m.recalibrated(spec.Name) {
				own[i] = &table{Table: trigger.Table{Width: len(spec.Columns), Columns: spec.Columns}, index: i, spec: spec, stage: s + 1}
			} else {
				own[i] = ts.stages[0].tables[i]
			}
		}
		for _, t := range own {
			for _, name := range t.spec.Needs[len(t.needs):] {
				t.needs, t.input.Needs = append(t.needs, named(name)), append(t.input.Needs, &named(name).Table)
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

// Load makes e the current event, without running anything.
func (ts *tables) Load(e *event.Event) {
	ts.event, ts.work, ts.needsWhole, ts.failures = e.Watching(&ts.needsWhole), 0, false, ts.failures[:0]
	ts.serial++
	ts.stages[0].formulas.Next()
	ts.stages[1].formulas.Next()
}

// Work is the steps that algorithms have taken on the current event.
func (ts *tables) Work() uint64 { return ts.work }

// Failures lists the algorithms that have failed on the current event, but not
// those that only needed one of them. It is valid until the next event.
func (ts *tables) Failures() []Failure { return ts.failures }

// Failure is the first of Failures, or nil.
func (ts *tables) Failure() error {
	if len(ts.failures) == 0 {
		return nil
	}
	return ts.failures[0]
}

// Table is an algorithm's candidates in the current event, under stage two's constants,
// valid until the next. It runs the algorithm if need be. It is nil if the menu does not use
// the algorithm or if it fails.
func (ts *tables) Table(algorithm string) *trigger.Table {
	if t := ts.named(2, algorithm); t != nil && ts.serial > 0 && ts.fill(t) {
		return &t.Table
	}
	return nil
}

// Filled is the table of one of the menu's Algorithms, or nil unless it has already run without failing.
func (ts *tables) Filled(algorithm int) *trigger.Table {
	if t := ts.stages[1].tables[algorithm]; t.serial == ts.serial && t.good {
		return &t.Table
	}
	return nil
}

// fill reports whether the table's rows are good. Once the event is known to be
// needed whole, nothing more is run.
func (ts *tables) fill(t *table) bool {
	if t.serial == ts.serial {
		return t.good
	}
	t.serial, t.good, t.took = ts.serial, false, 0
	for _, need := range t.needs {
		if !ts.fill(need) {
			return false
		}
	}
	if ts.Fatal.Has(t.index) {
		ts.fail(t, Fatal, nil)
	} else if !ts.needsWhole {
		ts.run(t)
	}
	return t.good
}

func (ts *tables) run(t *table) {
	if ts.OnRun != nil {
		ts.OnRun(t.index)
	}
	returned := false
	defer func() {
		if !returned {
			ts.fail(t, Panicked, recover())
			t.algorithm = nil // scratch memory left half written could change later decisions
		}
	}()
	if t.algorithm == nil {
		t.algorithm = t.spec.New(ts.menu.setup(t.spec, t.stage, ts.boards))
	}
	t.Reset()
	t.input.Event, t.input.Work, t.input.Exhausted = &ts.event, 0, false
	start := ts.now()
	t.algorithm.Run(&t.input, &t.Table)
	t.took = ts.now() - start
	returned, ts.work = true, ts.work+t.input.Work
	if t.input.Exhausted && ts.menu.Rules > 1 {
		ts.fail(t, Exhausted, nil)
	} else {
		t.good = true
	}
}

func (ts *tables) now() time.Duration {
	if ts.Clock == nil {
		return 0
	}
	return ts.Clock()
}

func (ts *tables) fail(t *table, kind FailureKind, panicked any) {
	ts.failures = append(ts.failures, Failure{t.index, kind, t.spec.Name, panicked, ""})
}
