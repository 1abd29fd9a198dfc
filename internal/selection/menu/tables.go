package menu

import (
	"fmt"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/trigger"
)

// tables runs a menu's algorithms on the current event, each when it is first
// asked for and at most once.
type tables struct {
	menu    *Menu
	boards  int
	all     []table // as the menu's Algorithms
	event   *event.Event
	serial  uint64 // of the current event
	work    uint64
	running *table
	failure error
}

type table struct {
	trigger.Table
	spec      *trigger.Spec
	needs     []*table
	algorithm trigger.Algorithm // nil until first needed
	input     trigger.Input
	serial    uint64 // of the event that the rows belong to
}

func newTables(m *Menu, boards int) tables {
	ts := tables{menu: m, boards: boards, all: make([]table, len(m.Algorithms))}
	for i := range ts.all {
		t := &ts.all[i]
		t.spec = &m.Algorithms[i]
		t.Width, t.Columns = len(t.spec.Columns), t.spec.Columns
		for _, name := range t.spec.Needs {
			need := ts.named(name)
			t.needs = append(t.needs, need)
			t.input.Needs = append(t.input.Needs, &need.Table)
		}
	}
	return ts
}

func (ts *tables) named(name string) *table {
	if i, ok := ts.menu.algorithmIndex(name); ok {
		return &ts.all[i]
	}
	return nil
}

// Load makes e the current event, without running anything.
func (ts *tables) Load(e *event.Event) {
	ts.event, ts.work, ts.failure = e, 0, nil
	ts.serial++
}

// Work is the steps that algorithms have taken on the current event.
func (ts *tables) Work() uint64 { return ts.work }

// Failure describes the last panic of an algorithm on the current event, or is nil.
func (ts *tables) Failure() error { return ts.failure }

// Table is an algorithm's candidates in the current event, valid until the
// next. It runs the algorithm if need be. It is nil if the menu does not use
// the algorithm or if it panics.
func (ts *tables) Table(algorithm string) *trigger.Table {
	t := ts.named(algorithm)
	if t == nil || ts.event == nil {
		return nil
	}
	defer ts.catch()
	ts.fill(t)
	return &t.Table
}

// Filled is like Table, but nil unless the algorithm has already run.
func (ts *tables) Filled(algorithm string) *trigger.Table {
	if t := ts.named(algorithm); t != nil && ts.event != nil && t.serial == ts.serial {
		return &t.Table
	}
	return nil
}

func (ts *tables) fill(t *table) {
	if t.serial == ts.serial {
		return
	}
	for _, need := range t.needs {
		ts.fill(need)
	}
	ts.running = t
	if t.algorithm == nil {
		t.algorithm = t.spec.New(ts.setup(t.spec))
	}
	t.Reset()
	t.input.Event, t.input.Work = ts.event, 0
	t.algorithm.Run(&t.input, &t.Table)
	ts.work += t.input.Work
	t.serial, ts.running = ts.serial, nil
}

func (ts *tables) setup(spec *trigger.Spec) trigger.Setup {
	setup := trigger.Setup{Boards: ts.boards, Calibration: map[string]float64{}}
	for name := range spec.Calibration {
		setup.Calibration[name] = ts.menu.Calibration[name]
	}
	return setup
}

// catch, when deferred, turns an algorithm's panic into a failure. The instance
// is dropped, as scratch memory left half written could change later decisions.
func (ts *tables) catch() {
	if t := ts.running; t != nil {
		ts.failure = fmt.Errorf("algorithm %s panicked: %v", t.spec.Name, recover())
		t.algorithm, ts.running = nil, nil
	}
}
