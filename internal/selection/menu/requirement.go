package menu

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/selection/formula"
)

// requirement is a [Requirement] bound to its tables. Lines that have the same one
// share it, and it is worked out once for each event.
type requirement struct {
	number int
	tables []*table
	// least is the number of candidates that the tables must have together for the requirement to hold.
	least   int
	cuts    []cut
	formula *formula.Program // if not nil, in place of cuts
	gate    *formula.Program // if not nil, the formula is tried only where this holds

	serial uint64 // of the event that answer is about
	answer answer
	effort // of its formula

	worked    formulaResult
	workedFor uint64 // the serial of the judgement whose workings had that result
}

// answer is what a requirement says of an event.
type answer uint8

const (
	unmet answer = iota
	met
	failed // one of its algorithms failed, or it ran out of steps
)

type cut struct {
	column   int
	abs      bool
	relation relation
	value    float64
}

// compile binds requirements to their tables. It must be called before the first event, while the tables are empty.
func (ts *tables) compile(stage int, requirements []Requirement) (compiled []*requirement) {
	shared := ts.stages[stage-1].shared
	for _, r := range requirements {
		key := r.String()
		if shared[key] == nil {
			shared[key] = ts.bind(stage, r)
			shared[key].number, ts.requirements = len(ts.requirements), append(ts.requirements, shared[key])
		}
		compiled = append(compiled, shared[key])
	}
	return compiled
}

func (ts *tables) bind(stage int, r Requirement) *requirement {
	bound := &requirement{least: r.Count}
	for _, name := range r.Algorithms() {
		bound.tables = append(bound.tables, ts.named(stage, name))
	}
	for _, c := range r.Cuts {
		bound.cuts = append(bound.cuts, cut{bound.tables[0].Column(c.Column), c.Abs, relations[c.Op], c.Value})
	}
	if r.Formula != nil {
		bound.formula = ts.stages[stage-1].formulas.Compile(r.Formula)
		if gate := r.Formula.Gate(); gate != nil {
			bound.gate = ts.stages[stage-1].formulas.Compile(gate)
		}
		if withNoCandidates, _ := bound.formula.Holds(); !withNoCandidates {
			bound.least = 1
		}
	}
	return bound
}

// ask answers a line's requirement for the current event.
func (ts *tables) ask(r *requirement, line int) answer {
	if r.serial != ts.serial {
		r.serial, r.took = ts.serial, 0
		r.answer = ts.workOut(r, line)
	}
	return r.answer
}

func (ts *tables) workOut(r *requirement, line int) answer {
	candidates, state := ts.fillAll(r.tables)
	switch {
	case state == unusable:
		return failed
	case state == awaited, candidates < r.least, ts.shut(r.gate):
		return unmet
	case r.formula == nil:
		return r.count()
	}
	if r.workedFor != ts.serial {
		if ts.gaveUp = ts.FormulaLimit > 0 && ts.Workings.formulaTime > ts.FormulaLimit; ts.gaveUp {
			return unmet
		}
		ts.workOutFormula(r)
	}
	switch r.took, ts.spent = r.worked.took, ts.spent+r.worked.took; {
	case !r.worked.inSteps:
		f := r.tables[0].failure(Exhausted)
		f.line = ts.menu.Lines[line].Name
		ts.failures = append(ts.failures, f)
		return failed
	case r.worked.holds:
		return met
	}
	return unmet
}

// A goroutine has no clock for its processor time, and the wall clock also runs while the node is stopped or waits for a
// core. So a formula is charged no more than its steps could have taken.
const (
	slowestFormula = 20 * time.Microsecond
	slowestStep    = 20 * time.Nanosecond
)

var clockOrigin = time.Now()

func (ts *tables) workOutFormula(r *requirement) {
	began := time.Since(clockOrigin)
	holds, inSteps := r.formula.Holds()
	took := min(time.Since(clockOrigin)-began, slowestFormula+slowestStep*time.Duration(r.formula.Steps()))
	r.worked = formulaResult{holds, inSteps, took}
	ts.Workings.formulas = append(ts.Workings.formulas, workedFormula{r.number, r.worked})
	ts.Workings.formulaTime += took
}

func (ts *tables) shut(gate *formula.Program) bool {
	if gate == nil {
		return false
	}
	holds, ok := gate.Holds()
	return ok && !holds
}

func (r *requirement) count() answer {
	wanted := r.least
	for rows, width := r.tables[0].Values, r.tables[0].Width; len(rows) >= width; rows = rows[width:] {
		if r.accepts(rows) {
			if wanted--; wanted == 0 {
				return met
			}
		}
	}
	return unmet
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
