package builder

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

func TestABuilderTakesNoSliceOfAnEndedFillUnlessControlListsItAsLate(t *testing.T) {
	fill := func(number ids.Fill) api.OpenFill { return api.OpenFill{Fill: api.Fill{Number: number}} }
	orders := &api.Orders{Fill: &api.Fill{Number: 5}, Open: []api.OpenFill{fill(5)}, Late: []api.LateFill{{OpenFill: fill(4)}}}
	for number, want := range map[ids.Fill]bool{1: false, 4: true, 5: true} {
		if got := MayTake(orders, 0, number); got != want {
			t.Errorf("it may take fill %d: %v", number, got)
		}
	}
}
