package menu

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/trigger"
)

// Supervisor watches over the process in which algorithms run. It identifies each algorithm by its instance number
// (see [Menu.Instances]), and so can tell which one killed or hung the process, and under whose constants.
type Supervisor interface {
	// SetUp calls setUp, which makes an instance of an algorithm, and reports
	// whether the current event is still wanted afterwards.
	SetUp(instance int, setUp func()) (wanted bool)
	// Enter is called as an algorithm starts on an event.
	Enter(instance int)
	// Clock is the processor time that has been spent on events. It stands still in SetUp.
	Clock() time.Duration
}

type unsupervised struct{}

func (unsupervised) SetUp(_ int, setUp func()) bool { setUp(); return true }
func (unsupervised) Enter(int)                      {}
func (unsupervised) Clock() time.Duration           { return 0 }

// tables runs a menu's algorithms on the current event, each when it is first
// asked for and at most once.
type tables struct {
	// Supervisor is told what runs. The default one does nothing.
	Supervisor Supervisor
	// Fatal holds the instances that are known to kill or hang the process on the current event. They fail without
	// running.
	Fatal parcel.Set
	// BeforeFormula, unless nil, is called before each formula is worked out. One formula's steps are bounded, and a
	// wide menu's together can take longer than any algorithm may.
	BeforeFormula func()
	// Timed turns on the timing of algorithms and formulas, for [Evaluator.Cost] and [Evaluator.Apportion].
	Timed bool

	menu       *Menu
	boards     int
	stages     [2]stage
	event      event.Event
	serial     uint64 // of the current event
	work       uint64
	needsWhole bool // an algorithm has asked for a board that is not yet fetched
	unwanted   bool // the supervisor has given the event up
	keeping    bool // instances that have panicked
	ran        []*table
	trusted    int // how many of ran are known to have seen an intact event
	failures   []Failure

	sampleTables []*tables           // those in which hasty samples have run since the current event was loaded
	disturbed    parcel.Set          // the algorithms that a sample has set up since RepeatSetUps
	onSetUp      func(algorithm int) // unless nil, is called before each Spec.New
}

// stage holds the tables that one stage reads, in the order of the menu's Algorithms. Stage two shares stage one's
// tables, except where its own constants make a difference.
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
	stage    int // whose constants it has
	*holder
	given  given
	serial uint64 // of the event that the rows belong to
	effort
	charged uint64 // the last costing that counted it
	good    bool   // neither it nor any that it needs has failed on that event
}

// holder has a table's instance. Tables of successive menus may share one.
type holder struct {
	algorithm trigger.Algorithm // nil until first needed
}

// discard drops the table's instance, so that the next event gets a new one.
func (t *table) discard() { t.algorithm = nil }

// given is an algorithm's input. All of it is copied afresh for each run, so that
// an algorithm which changes it, by sorting a table for example, affects no other.
type given struct {
	trigger.Input
	event  event.Event
	tables []trigger.Table
}

func (g *given) of(e *event.Event, needs []*table) *trigger.Input {
	g.event = *e
	g.Event, g.Work, g.Exhausted = &g.event, 0, false
	g.Needs = g.Needs[:0]
	for i, need := range needs {
		g.tables[i].CopyFrom(&need.Table)
		g.Needs = append(g.Needs, &g.tables[i])
	}
	return &g.Input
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
	Instance  int // see [Menu.Instances]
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
	ts := tables{Supervisor: unsupervised{}, menu: m, boards: boards}
	for s := range ts.stages {
		own := make([]*table, len(m.Algorithms))
		named := func(name string) *table {
			i, _ := m.algorithmIndex(name)
			return own[i]
		}
		for i := range own {
			if spec := &m.Algorithms[i]; s == 0 || m.recalibrated(spec.Name) {
				own[i] = &table{Table: trigger.Table{Width: len(spec.Columns), Columns: spec.Columns}, index: i, instance: s*len(own) + i, spec: spec, stage: s + 1}
				own[i].holder = &holder{}
			} else {
				own[i] = ts.stages[0].tables[i]
			}
		}
		for _, t := range own {
			for _, name := range t.spec.Needs[len(t.needs):] {
				t.needs, t.given.tables = append(t.needs, named(name)), append(t.given.tables, trigger.Table{})
			}
		}
		ts.stages[s] = stage{own, formula.NewMachine(func(name string) *trigger.Table { return &named(name).Table }), map[string]*requirement{}}
	}
	return ts
}

func (ts *tables) tableOf(instance int) *table {
	return ts.stages[ts.menu.stageOf(instance)-1].tables[ts.menu.AlgorithmOf(instance)]
}

func (ts *tables) named(stage int, name string) *table {
	if i, ok := ts.menu.algorithmIndex(name); ok {
		return ts.stages[stage-1].tables[i]
	}
	return nil
}

// Load makes e the current event, without running anything.
func (ts *tables) Load(e *event.Event) {
	if !ts.unwanted { // otherwise the last event was given up during its set-ups, and this one goes on with them
		ts.sampleTables = nil
	}
	ts.event = e.Watching(&ts.needsWhole)
	ts.work, ts.needsWhole, ts.unwanted = 0, false, false
	ts.ran, ts.failures = ts.ran[:0], ts.failures[:0]
	ts.trusted = 0
	ts.serial++
	ts.stages[0].formulas.Next()
	ts.stages[1].formulas.Next()
}

// Distrust discards the algorithm instances that have run on the current event. Call it if the event was overwritten
// while they read it, since that could leave their scratch memory in a state that no real event could produce.
func (ts *tables) Distrust() {
	for _, t := range ts.ran[ts.trusted:] {
		t.discard()
	}
}

// TrustSoFar spares from Distrust the instances that have already finished the current event. Call it only between
// algorithms, and only if the event is known to be intact.
func (ts *tables) TrustSoFar() { ts.trusted = len(ts.ran) }

// Menu is the menu whose algorithms these are.
func (ts *tables) Menu() *Menu { return ts.menu }

// Event is the current event, as algorithms see it.
func (ts *tables) Event() *event.Event { return &ts.event }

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

// Table returns an algorithm's candidates in the current event, under stage two's constants, and runs the algorithm if
// necessary. The table is valid until the next event. It is nil if the menu does not use the algorithm, or if the
// algorithm fails.
func (ts *tables) Table(algorithm string) *trigger.Table {
	if t := ts.named(2, algorithm); t != nil && ts.serial > 0 && ts.fill(t) {
		return &t.Table
	}
	return nil
}

// Filled is the table of one of the menu's Algorithms, or nil unless it has already run without failing.
// If it has run with both stages' constants, the table is stage two's.
func (ts *tables) Filled(algorithm int) *trigger.Table {
	for _, s := range slices.Backward(ts.stages[:]) {
		if t := s.tables[algorithm]; t.serial == ts.serial && t.good {
			return &t.Table
		}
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
	if ts.Fatal.Has(t.instance) {
		ts.fail(t, Fatal, nil)
	} else if !ts.needsWhole && !ts.unwanted {
		ts.run(t)
	}
	return t.good
}

func (ts *tables) run(t *table) {
	returned := false
	defer func() {
		if !returned {
			ts.fail(t, Panicked, recover())
			if !ts.keeping {
				t.discard() // scratch memory left half written could change later decisions
			}
		}
	}()
	if t.algorithm == nil {
		setUp := func() { t.algorithm = ts.instanceFor(t) }
		if ts.unwanted = !ts.Supervisor.SetUp(t.instance, setUp); ts.unwanted {
			returned = true
			return
		}
	}
	ts.Supervisor.Enter(t.instance)
	t.Reset()
	in, start := t.given.of(&ts.event, t.needs), ts.now()
	ts.ran = append(ts.ran, t)
	t.algorithm.Run(in, &t.Table)
	t.took = ts.now() - start
	returned, ts.work = true, ts.work+in.Work
	if in.Exhausted && ts.menu.Rules > 1 {
		ts.fail(t, Exhausted, nil)
	} else {
		t.good = true
	}
}

func (ts *tables) instanceFor(t *table) trigger.Algorithm {
	if ts.onSetUp != nil {
		ts.onSetUp(t.index)
	}
	return t.spec.New(ts.menu.setup(t.spec, t.stage, ts.boards))
}

func (ts *tables) now() time.Duration {
	if !ts.Timed {
		return 0
	}
	return ts.Supervisor.Clock()
}

func (ts *tables) fail(t *table, kind FailureKind, panicked any) {
	ts.failures = append(ts.failures, Failure{t.index, t.instance, kind, t.spec.Name, panicked, ""})
}
