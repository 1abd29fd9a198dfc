package parcel

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestWhatALoserAddsToTheWinner(t *testing.T) {
	rejected, quarantined := Outcome{Reason: Incomplete}, Outcome{Reason: Incomplete, Streams: SetOf(0)}
	parked, whole, dead := Outcome{Reason: Parked}, Outcome{Reason: Stage1}, Outcome{Reason: DeadTime}
	attempt := func(masked Set, o Outcome, missing ...uint16) Sheet {
		return Sheet{Setting: Setting{Masked: masked}, Verdicts: []Verdict{{Range: ids.Range{First: 5, End: 9}, Outcome: o, Boards: missing}}}
	}
	for name, c := range map[string]struct {
		loser, winner    Sheet
		better, selected uint64
	}{
		"whole, against incomplete":            {attempt("", whole), attempt("", quarantined, 1), 3, 0},
		"whole, against masked":                {attempt("", whole), attempt(SetOf(1), whole), 3, 0},
		"fewer missing boards":                 {attempt("", rejected, 1), attempt("", rejected, 2, 3), 3, 0},
		"anything, against dead time":          {attempt("", rejected, 1, 2), attempt("", dead), 3, 0},
		"other boards, and selected":           {attempt("", parked, 2, 3), attempt("", rejected, 1), 0, 3},
		"other boards, and selected by both":   {attempt("", parked, 2), attempt("", quarantined, 1), 0, 0},
		"other boards, and rejected":           {attempt("", rejected, 2), attempt("", rejected, 1), 0, 0},
		"the same boards":                      {attempt("", parked, 1), attempt(SetOf(1), whole), 0, 0},
		"selected only for its missing boards": {attempt("", parked, 1), attempt("", whole), 0, 0},
		"dead time":                            {attempt("", dead), attempt("", rejected, 1), 0, 0},
	} {
		c.winner.Verdicts[0].Range = ids.Range{First: 6, End: 20}
		if better, selected := Compare(&c.loser, &c.winner); better.Len() != c.better || selected.Len() != c.selected {
			t.Errorf("%s: %v are better, and %v selected", name, better, selected)
		}
	}
}
