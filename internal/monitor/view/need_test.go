package view

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestANeedThatWasNotMeasuredSaysSo(t *testing.T) {
	for need, want := range map[float64]string{
		0.5:            "The beam needs 50% of the farm's time",
		5:              "The beam needs 500% of the farm's time, by a rough estimate",
		model.MostNeed: "The beam gets none of the farm's time",
	} {
		if got := Need(model.Load{Resource: model.FarmResource, Load: min(need, 1), Overload: max(need-1, 0)}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
