package readout

import "testing"

func TestTheMachinesBootIsKnown(t *testing.T) {
	if first, again := thisBoot(), thisBoot(); first.ID == "" || again.ID != first.ID || first.At.IsZero() {
		t.Errorf("it is %+v, and then %+v", first, again)
	}
}
