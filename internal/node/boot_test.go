package node

import "testing"

func TestTheMachinesBootIsKnown(t *testing.T) {
	if first, again := ThisBoot(), ThisBoot(); first.ID == "" || again.ID != first.ID || first.At.IsZero() {
		t.Errorf("it is %+v, and then %+v", first, again)
	}
}
