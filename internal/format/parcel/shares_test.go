package parcel

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestSharesGoByMenuAndLevelWithTheMostJudgedFirst(t *testing.T) {
	sheet := func(menu string, level int, first, end uint64, reason Reason) Sheet {
		return Sheet{Setting: Setting{Menu: menu, Level: level}, Verdicts: []Verdict{{Range: ids.Range{First: first, End: end}, Outcome: Outcome{Reason: reason}}}}
	}
	sheets := []Sheet{
		sheet("a", 0, 0, 50, DeadTime), sheet("b", 0, 50, 52, Stage1), sheet("b", 1, 52, 55, Stage1), sheet("b", 0, 55, 57, Stage2), {Setting: Setting{Menu: "c"}},
	}
	shares, err := Shares(sheets)
	var events []uint64
	for _, s := range shares {
		events = append(events, s.IDs().Len())
	}
	if err != nil || !slices.Equal(events, []uint64{4, 3, 50}) {
		t.Errorf("the shares have %v events (error %v)", events, err)
	}
	if _, err := Shares(append(sheets, sheet("d", 0, 56, 60, Stage1))); err == nil {
		t.Error("event 56 is in two shares")
	}
}
