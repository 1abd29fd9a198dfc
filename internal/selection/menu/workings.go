package menu

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/selection/boundary"
)

// Workings is what is known so far of one event.
//
// An evaluator runs no algorithm. If a line needs a table that the event's workings lack, the evaluator adds the table's
// instance to Asked, and its result does not count. The caller has those tables computed, stores them in Tables, and
// judges the event again. One evaluator can so take turns on all the events of a batch.
type Workings struct {
	// Tables has each instance's table, by the instance's number.
	Tables []boundary.Table
	// Asked lists the instances whose tables the last judgement lacked, each after the instances that it needs.
	Asked []int

	// formulas has the answers that have been worked out, so that a later judgement need not repeat a costly formula.
	formulas    []workedFormula
	formulaTime time.Duration
}

type workedFormula struct {
	requirement int // a pointer would keep the whole evaluator alive for as long as the workings are reused
	formulaResult
}

type formulaResult struct {
	holds, inSteps bool
	took           time.Duration
}

// Reset forgets everything, for a new event under the given menu.
func (w *Workings) Reset(m *Menu) {
	instances := 2 * len(m.Algorithms)
	w.Tables = slices.Grow(w.Tables[:0], instances)[:instances]
	clear(w.Tables)
	w.Asked, w.formulas, w.formulaTime = w.Asked[:0], w.formulas[:0], 0
}
