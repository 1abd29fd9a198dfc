package trial

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestASmallSampleDoesNotExcuseARuinousMove(t *testing.T) {
	if shift := (Shift{Events: 20, Saved: Yield{Of: "all streams", Lost: 9}}); !shift.discards() || shift.Gross() == "" {
		t.Errorf("%+v passes", shift)
	}
}

func TestOpenBugAMovePassesOnASampleThatSavesNothing(t *testing.T) {
	openbug.Expect(t, !Shift{Events: 3}.discards(), "W11: three rejected events vouch for any move")
}
