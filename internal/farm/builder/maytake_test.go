package builder

import (
	"testing"

	"valmont.example/kestrel/internal/proto/api"
)

func TestABuilderTakesNoSliceOfAnEndedFillUnlessControlListsItAsLate(t *testing.T) {
	fill := func(number uint32) api.OpenRun { return api.OpenRun{Run: api.Run{Number: number}} }
	orders := &api.Orders{Run: &api.Run{Number: 5}, Open: []api.OpenRun{fill(5)}, Late: []api.LateFill{{OpenRun: fill(4)}}}
	for number, want := range map[uint32]bool{1: false, 4: true, 5: true} {
		if got := MayTake(orders, 0, number); got != want {
			t.Errorf("it may take fill %d: %v", number, got)
		}
	}
}
