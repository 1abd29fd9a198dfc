package menu

import (
	"maps"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/formula"
)

// Candidates marks the candidates of the current event that pass the whole of a line. Such a candidate passes every
// requirement, in both stages, that takes candidates from its algorithm. The marks are rows of the tables that Table
// returns. Candidates runs only the algorithms that the line would run, and marks nothing unless all of the line's
// requirements hold.
func (ev *Evaluator) Candidates(line int) formula.Marks {
	passing := formula.Marks{}
	for stage, requirements := range ev.lines[line].stages {
		for _, r := range requirements {
			if ev.ask(r, line) != met {
				return nil
			}
			marks := r.candidates()
			// Stage two's constants may have changed what is found, and with it the rows' numbers.
			maps.DeleteFunc(marks, func(algorithm string, _ parcel.Set) bool {
				final := ev.Table(algorithm)
				return final == nil || final.Len() != ev.named(stage+1, algorithm).Len()
			})
			passing.And(marks)
		}
	}
	return passing
}

// candidates marks the candidates that pass a requirement, which must be met.
func (r *requirement) candidates() formula.Marks {
	if r.formula != nil {
		return r.formula.Candidates()
	}
	var rows []int
	t := r.tables[0]
	for row := range t.Len() {
		if r.accepts(t.Row(row)) {
			rows = append(rows, row)
		}
	}
	return formula.Marks{t.spec.Name: parcel.SetOf(rows...)}
}
