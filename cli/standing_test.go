package cli

import (
	"testing"
	"time"
)

func TestAWaitForRepairEndsOnlyOnceThatHasStoppedAdvancing(t *testing.T) {
	wait, now := newRepairWait(), time.Now()
	for i, left := range []int{1, 900, 800, 700, 700, 700} {
		if stuck := wait.stuck(left, now.Add(time.Duration(i)*repairPatience*2/5)); stuck {
			t.Fatalf("the wait ends at step %d", i)
		}
	}
	if !wait.stuck(700, now.Add(3*repairPatience)) {
		t.Error("the wait goes on")
	}
}
