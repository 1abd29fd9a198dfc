package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// In two steps most bytes come from the machine with the first boards, so a builder whose own port is narrow waits longest for it.
func TestOnlyWaitsForWholeEventsSingleAMachineOut(t *testing.T) {
	for _, early := range []bool{false, true} {
		c := &forReadouts(6).capacity
		for range blameMemory {
			c.note(time.Second, &Attempt{Slice: Slice{step: step{early: early}}}, wire.Result{Waited: 200 * time.Millisecond}, wholeEvent)
		}
		if got := c.machines.singledOut(0); got == early {
			t.Errorf("with early prescales %v, the machine is singled out: %v", early, got)
		}
	}
}
