package cli

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/trial"
)

func TestAMoveWhoseSampleSavesNothingIsRefused(t *testing.T) {
	if checkShift(trial.Shift{Events: 3}, "v", true, nil) == nil {
		t.Error("three rejected events vouch for any move")
	}
}

func TestAnotherLinesEventsDoNotVouchForAChangeToARareLine(t *testing.T) {
	for name, c := range map[string]struct {
		rare                       trial.Yield
		changed, accepted, refused bool
	}{
		"changed, with no event":   {changed: true, refused: true},
		"changed, and loses a few": {rare: trial.Yield{Lost: 3}, changed: true, refused: true},
		"changed, and accepted":    {changed: true, accepted: true},
		"changed, and keeps one":   {rare: trial.Yield{Kept: 1}, changed: true},
		"mended":                   {rare: trial.Yield{Gained: 1}, changed: true},
		"unchanged":                {},
	} {
		shift := trial.Shift{Events: 90, Saved: trial.Yield{Kept: 50}, Lines: []trial.Yield{{Kept: 50}, c.rare}, AtRisk: parcel.SetOf(0)}
		if c.changed {
			shift.AtRisk = parcel.SetOf(0, 1)
		}
		if err := checkShift(shift, "v", c.accepted, nil); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMenuWithNoSampleStopsAMoveThatMayNarrowIt(t *testing.T) {
	tried := trial.Shift{Events: 90, Saved: trial.Yield{Kept: 50}, Lines: []trial.Yield{{Kept: 50}}}
	for atRisk, refused := range map[parcel.Set]bool{parcel.SetOf(0): true, parcel.SetOf[int](): false} {
		untried := trial.Shift{Lines: []trial.Yield{{}}, AtRisk: atRisk}
		if err := checkShifts([]trial.Shift{tried, untried}, "v", true, nil); (err != nil) != refused {
			t.Errorf("with the lines %v at risk: %v", atRisk, err)
		}
	}
}

func TestBlocksWhosePayloadsLetNothingPassCountAsRare(t *testing.T) {
	whole := trial.Shift{Events: 90, Saved: trial.Yield{Kept: 50}, Lines: []trial.Yield{{Kept: 50}}, AtRisk: parcel.SetOf(0)}
	stretch := trial.Shift{Blocks: ids.Of(ids.One(7)), Events: 90, Lines: []trial.Yield{{}}, AtRisk: parcel.SetOf(0)}
	for _, acceptRare := range []bool{false, true} {
		if err := checkShifts([]trial.Shift{whole, stretch}, "v", acceptRare, nil); (err == nil) != acceptRare {
			t.Errorf("with --accept-rare=%t, the move gives %v", acceptRare, err)
		}
	}
}
