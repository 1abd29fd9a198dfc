package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/formula"
)

// Candidates marks the candidates of the current event that pass the whole of a line. Such a candidate passes every
// requirement, in both stages, that takes candidates from its algorithm. The marks are rows of the tables that Table
// returns. Candidates runs only the algorithms that the line names, and marks nothing unless all of the line's
// requirements hold.
func (ev *Evaluator) Candidates(line int) formula.Marks {
	passing := formula.Marks{}
	for stage, requirements := range ev.lines[line].stages {
		for i, r := range requirements {
			if ev.ask(r, line) != met {
				return nil
			}
			marks := r.candidates()
			if stage == 0 && slices.ContainsFunc(r.tables, func(t *table) bool { return t != ev.stages[1].tables[t.index] }) {
				marks = ev.remark(ev.menu.Lines[line].Stage1[i], marks)
			}
			passing.And(marks)
		}
	}
	return passing
}

// remark replaces the marks of a stage-one requirement with those that it gives under stage two's constants. These may
// change what is found and in what order, so no row of one stage can be matched with a row of the other.
func (ev *Evaluator) remark(r Requirement, first formula.Marks) formula.Marks {
	marks := formula.Marks{}
	if !slices.ContainsFunc(r.Algorithms(), func(name string) bool { return ev.Table(name) == nil }) {
		marks = ev.bind(2, r).candidates()
	}
	for algorithm := range first {
		marks[algorithm] = marks[algorithm].Union("") // with no entry, all its candidates would count as passing
	}
	return marks
}

// candidates marks the candidates that pass a requirement.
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
