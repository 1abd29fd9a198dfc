package menu

import "time"

// Cost is the time by the Clock that each of a line's stages has taken on the current event, as
// if no other line shared its algorithms. It runs nothing.
func (ev *Evaluator) Cost(line int) (stages [2]time.Duration) {
	ev.costings++
	for stage, requirements := range ev.lines[line].stages {
		for _, r := range requirements {
			if r.serial != ev.serial {
				return stages
			}
			if stages[stage] += r.took + ev.charge(r.tables); r.answer != met {
				return stages
			}
		}
	}
	return stages
}

func (ev *Evaluator) charge(all []*table) (took time.Duration) {
	for _, t := range all {
		if t.charged != ev.costings && t.serial == ev.serial {
			t.charged, took = ev.costings, took+t.took+ev.charge(t.needs)
		}
	}
	return took
}
