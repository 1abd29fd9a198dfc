package monitor

import (
	"fmt"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

// sickShare is the share of events that a board must spoil to be named. Stray bad
// fragments count against live time, but would raise an alarm for every board in turn.
const sickShare = 0.01

func boardAlarms(o *observation) {
	for _, fault := range []struct{ name, symptom, repair string }{
		{model.BoardSilent, "No fragments", "Check its power and its link."},
		{model.BoardGarbled, "Damaged fragments", "Reset it, and check its link."},
		{model.BoardOutOfStep, "Fragments of other collisions", "Its event counter or clock is out of step: resynchronise it."},
	} {
		var boards []int
		var worst float64
		for label, perS := range o.boardRates(fault.name) {
			if board, err := strconv.Atoi(label); err == nil && perS >= min(max(sickShare*o.Rates.Built, leastIncompletePerS), o.Rates.Built/2) {
				boards, worst = append(boards, board), max(worst, perS)
			}
		}
		if len(boards) == 0 {
			continue
		}
		slices.Sort(boards)
		o.raise(model.Alarm{
			Name: fault.name, Severity: model.Critical, Losing: true, EventsPerS: worst, Parties: model.Parties(model.PartyBoard, boards...),
			Message: fmt.Sprintf("%s from %s: %.0f events a second are incomplete", fault.symptom, view.Boards(boards), worst),
			Action: fault.repair + " It is taken back when it recovers, and quarantine keeps what the menu selects meanwhile. " +
				"To save events without it, use `kestrel board mask`.",
		})
	}
}
