package cli

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/trial"
)

func TestAMoveWhoseSampleSavesNothingIsRefused(t *testing.T) {
	if checkShift(trial.Shift{Events: 3}, "v", nil) == nil {
		t.Error("three rejected events vouch for any move")
	}
}

func TestOpenBugAnotherLinesEventsVouchForAMove(t *testing.T) {
	shift := trial.Shift{Events: 3, Saved: trial.Yield{Kept: 1}, Lines: []trial.Yield{{Of: "line monitor", Kept: 1}, {Of: "line rare"}}}
	openbug.Expect(t, checkShift(shift, "v", nil) == nil, "W11: a move can ruin a line that has no event in its sample")
}
