package control

import (
	"fmt"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// sickShare is the share of events that a board must spoil to be named. Stray bad
// fragments count against live time, but would raise an alarm for every board in turn.
const sickShare = 0.01

func init() { rules = append(rules, boardAlarms) }

func boardAlarms(o *observation) {
	for _, fault := range []struct{ name, symptom, repair string }{
		{api.BoardSilent, "No fragments", "Check its power and its link."},
		{api.BoardGarbled, "Damaged fragments", "Reset it, and check its link."},
		{api.BoardOutOfStep, "Fragments of other collisions", "Its event counter or clock is out of step: resynchronise it."},
	} {
		var boards []int
		var worst float64
		for label, perS := range o.rates(site.Farm, fault.name) {
			if board, err := strconv.Atoi(label); err == nil && perS >= sickShare*o.Rates.Built {
				boards, worst = append(boards, board), max(worst, perS)
			}
		}
		if len(boards) == 0 {
			continue
		}
		slices.Sort(boards)
		o.raise(api.Alarm{
			Name: fault.name, Severity: api.Critical, Losing: true, EventsPerS: worst, Parties: api.Parties(api.PartyBoard, boards...),
			Message: fmt.Sprintf("%s from %s: %.0f events a second are incomplete", fault.symptom, boardsText(boards), worst),
			Action: fault.repair + " It is taken back when it recovers, and quarantine keeps what the menu selects meanwhile. " +
				"To save events without it, use `kestrel board mask`.",
		})
	}
}

// boardsText names sorted boards, with neighbours as ranges.
func boardsText(boards []int) string {
	if len(boards) == 1 {
		return fmt.Sprint("board ", boards[0])
	}
	var names []string
	for from, to := 0, 1; from < len(boards); to++ {
		if to < len(boards) && boards[to] == boards[to-1]+1 {
			continue
		}
		name := strconv.Itoa(boards[from])
		if to-from > 1 {
			name += "-" + strconv.Itoa(boards[to-1])
		}
		names, from = append(names, name), to
	}
	return "boards " + someOf(names)
}
