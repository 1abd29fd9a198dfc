package trial

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestAnEventThatFailedInStageTwoHasPassedItsPrescale(t *testing.T) {
	const hard, blind = 0, 1
	m := menutest.Parse(t, everything)
	for failed, want := range map[int]float64{blind: 4, hard: 1} {
		v := parcel.Verdict{Outcome: parcel.Outcome{Reason: parcel.Debug, Passed: parcel.SetOf(blind), Failed: parcel.SetOf(failed)}}
		if got := weightOf(m, v, 1, streams{""}); got != want {
			t.Errorf("if line %d has failed, the weight is %v, want %v", failed, got, want)
		}
	}
}
