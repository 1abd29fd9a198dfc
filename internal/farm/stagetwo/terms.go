package stagetwo

// A judge task comes with terms for each of its blocks. They say which payloads stage two uses there, or that the block's
// events must be left undecided. This file applies them to the task's sheets.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// applyTerms divides the task's sheets by its terms. Those from firstLeft on are to stay undecided.
func (j *judging) applyTerms() (firstLeft int, _ error) {
	if len(j.task.Terms) == 0 {
		return len(j.sheets), nil
	}
	toJudge, left := underTerms(j.sheets, j.task)
	toJudge, err := winning(toJudge, nil)
	j.sheets = append(toJudge, left...)
	return len(toJudge), err
}

// underTerms gives each undecided verdict the version that has its block's payloads. Final verdicts keep their version.
// It returns the verdicts that must be left undecided apart from the others.
func underTerms(sheets []parcel.Sheet, task *nodeapi.Task) (toJudge, left []parcel.Sheet) {
	for _, s := range sheets {
		take := func(terms nodeapi.BlockTerms, span ids.Range) {
			waiting := s.Undecided().Within(span)
			if terms.Fill != s.Fill || len(waiting) == 0 {
				return
			}
			part := s.Restrict(waiting)
			if s = s.Restrict(s.IDs().Minus(waiting)); terms.Leave {
				left = append(left, part)
			} else {
				part.Menu = conditions.WithStageTwo(part.Menu, terms.Payloads[conditions.Base(part.Menu)])
				toJudge = append(toJudge, part)
			}
		}
		// IDs go first, since the ledger may have put some in another block than their sheet names.
		for _, terms := range task.Terms {
			take(terms, terms.IDs)
		}
		for _, terms := range task.Terms {
			if terms.Block == s.Block {
				take(terms, segment.Everything)
			}
		}
		// Only a result that came too late for its run can still have verdicts left. The ledger has put them in the last block.
		for _, terms := range slices.Backward(task.Terms) {
			take(terms, segment.Everything)
		}
		toJudge = append(toJudge, s)
	}
	return toJudge, left
}

// unforeseenError ends a task whose terms have no payloads for one of its menus. The ledger only forecasts a
// block's menus, and an event must never be decided with a payload that nobody chose. The next lease has them.
type unforeseenError struct{ menu string }

func (e unforeseenError) Error() string {
	return fmt.Sprintf("the task has events of menu %s, and no payloads for it", e.menu)
}
