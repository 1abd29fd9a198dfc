package trial

import "testing"

func TestASmallSampleDoesNotExcuseARuinousMove(t *testing.T) {
	if shift := (Shift{Events: 20, Saved: Yield{Of: "all streams", Lost: 9}}); !shift.discards() || shift.Gross() == "" {
		t.Errorf("%+v passes", shift)
	}
}

func TestASampleThatSavesNothingVouchesForNoMove(t *testing.T) {
	for saved, blind := range map[Yield]bool{{}: true, {Kept: 1}: false, {Gained: 1}: false} {
		if shift := (Shift{Events: 3, Saved: saved}); shift.Blind() != blind {
			t.Errorf("%+v is blind: %v", shift, !blind)
		}
	}
}
