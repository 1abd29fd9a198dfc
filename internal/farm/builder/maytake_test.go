package builder

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func TestABuilderTakesNoSliceOfAnEndedFillUnlessControlListsItAsLate(t *testing.T) {
	fill := func(number ids.Fill) model.OpenFill { return model.OpenFill{Fill: model.Fill{Number: number}} }
	orders := &model.Orders{Fill: &model.Fill{Number: 5}, Open: []model.OpenFill{fill(5)}, Late: []model.LateFill{{OpenFill: fill(4)}}}
	for number, want := range map[ids.Fill]bool{1: false, 4: true, 5: true} {
		if got := MayTake(orders, 0, number); got != want {
			t.Errorf("it may take fill %d: %v", number, got)
		}
	}
}
