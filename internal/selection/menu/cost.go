package menu

import "time"

// Cost returns the processor time that each of a line's stages has taken on the current event, as if
// no other line shared its algorithms. It runs nothing.
func (ev *Evaluator) Cost(line int) (stages [2]time.Duration) {
	ev.costings++
	for stage, requirements := range ev.lines[line].stages {
		for _, r := range requirements {
			if r.serial != ev.serial {
				return stages
			}
			ev.eachTable(r.tables, func(w *effort) { stages[stage] += w.took })
			if stages[stage] += r.took; r.answer != met {
				return stages
			}
		}
	}
	return stages
}

// eachTable visits the given tables and all the tables that they need. It skips those that were not filled for the
// current event, and those already visited since costings was last incremented.
func (ev *Evaluator) eachTable(all []*table, visit func(*effort)) {
	for _, t := range all {
		if t.charged != ev.costings && t.serial == ev.serial {
			t.charged = ev.costings
			visit(&t.effort)
			ev.eachTable(t.needs, visit)
		}
	}
}

// Times gives the time that each algorithm has taken on the current event, by its place in the menu's Algorithms.
func (ts *tables) Times(yield func(algorithm int, took time.Duration) bool) {
	for _, t := range ts.reached {
		if !yield(t.index, t.took) {
			return
		}
	}
}

// Apportion divides the time of each algorithm and formula on the event that was just judged
// equally among the lines that needed it. Unlike their Costs, the lines' parts add up to the whole.
func (ev *Evaluator) Apportion(charge func(line int, took time.Duration)) {
	for line := range ev.lines {
		ev.eachNeed(line, func(w *effort) { w.users = 0 })
	}
	for line := range ev.lines {
		ev.eachNeed(line, func(w *effort) { w.users++ })
	}
	for line := range ev.lines {
		var part time.Duration
		if ev.eachNeed(line, func(w *effort) { part += w.took / time.Duration(w.users) }); part > 0 {
			charge(line, part)
		}
	}
}

// effort is the time that a table or a formula has taken on the current event, and how many lines needed it.
type effort struct {
	took  time.Duration
	users int
}

// eachNeed visits, once each, the tables and formulas that were worked out for a line.
func (ev *Evaluator) eachNeed(line int, visit func(*effort)) {
	if ev.menu.Lines[line].Off || !ev.samples(line) || ev.lines[line].dropped && !ev.goesOn {
		return
	}
	ev.costings++
	for stage, requirements := range ev.lines[line].stages {
		for i, r := range requirements {
			// A line's group may have rejected the event on its first tables, without asking.
			asked := r.serial == ev.serial
			if asked || stage == 0 && i == 0 {
				ev.eachTable(r.tables, visit)
			}
			if asked {
				visit(&r.effort)
			}
			if !asked || r.answer != met {
				return
			}
		}
	}
}
