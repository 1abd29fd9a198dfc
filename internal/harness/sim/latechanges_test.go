package sim

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

func TestOnlyALateChangeExcusesAFlipOfItsKind(t *testing.T) {
	masked := parcel.SetOf(5)
	maskReturns := []stamp{{"a", ""}, {"a", masked}, {"b", ""}, {"b", masked}, {"b", ""}}
	for late, excused := range []bool{true, false, true, false} {
		changes := []*orderedChange{{kind: maskChange}, {kind: menuChange}, {kind: maskChange}}
		if late < len(changes) {
			changes[late].late, changes[late].others = true, map[uint64]*successor{2: {}}
		}
		c := checker{changes: map[ids.Fill][]*orderedChange{1: changes}}
		if c.latenessExplains(1, maskReturns) != excused {
			t.Errorf("with change %d late, the mask's return is excused: %v", late, !excused)
		}
		if late < len(changes) {
			if changes[late].others[2].told = true; c.latenessExplains(1, maskReturns) {
				t.Errorf("change %d excuses the mask's return, although the successor was told its place", late)
			}
		}
	}
}
