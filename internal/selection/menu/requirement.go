package menu

import (
	"math"

	"valmont.example/kestrel/internal/selection/formula"
)

// requirement is a [Requirement] bound to its tables. Lines that have the same one
// share it, and it is worked out once for each event.
type requirement struct {
	tables []*table
	// least is the number of candidates that the tables must have together for the requirement to hold.
	least   int
	cuts    []cut
	formula *formula.Program // if not nil, in place of cuts
	gate    *formula.Program // if not nil, the formula is tried only where this holds

	serial uint64 // of the event that answer is about
	answer answer
	effort // of its formula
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

// fillAll reports whether all the tables are good, and how many candidates they have.
func (ts *tables) fillAll(all []*table) (candidates int, good bool) {
	for _, t := range all {
		if !ts.fill(t) {
			return 0, false
		}
		candidates += t.Len()
	}
	return candidates, true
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
	candidates, good := ts.fillAll(r.tables)
	switch {
	case !good:
		return failed
	case candidates < r.least, ts.shut(r.gate):
		return unmet
	case r.formula == nil:
		return r.count()
	}
	start := ts.now()
	holds, ok := ts.holds(r.formula)
	switch r.took = ts.now() - start; {
	case !ok:
		ts.failures = append(ts.failures, Failure{r.tables[0].index, r.tables[0].instance, Exhausted, r.tables[0].spec.Name, nil, ts.menu.Lines[line].Name})
		return failed
	case holds:
		return met
	}
	return unmet
}

func (ts *tables) holds(p *formula.Program) (holds, ok bool) {
	if ts.BeforeFormula != nil {
		ts.BeforeFormula()
	}
	return p.Holds()
}

func (ts *tables) shut(gate *formula.Program) bool {
	if gate == nil {
		return false
	}
	holds, ok := ts.holds(gate)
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
