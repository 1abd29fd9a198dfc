package ledger

import (
	"testing"
	"time"
)

// A builder may be paused between its two writes for longer than any sweep could wait.
func TestOnlyTheRoundsOfASweepFenceWritersOff(t *testing.T) {
	for _, lost := range []bool{true, false} {
		r := newRig(t, 2)
		if r.pass(10 * time.Second); lost {
			r.disks[0].wipe()
		} else {
			r.park(provisional(span(0, 100)), 0, 1)
		}
		var rounds, fenced int
		for range 50 {
			r.disks[1].silent = true // it calls below
			r.pass(TickPeriod)
			orders := r.call(r.disks[1])
			if r.obey(r.disks[1], orders); orders.Round != 0 {
				rounds++
			}
			if orders.Fence {
				fenced++
			}
		}
		if rounds == 0 || (fenced > 0) != lost {
			t.Errorf("a store is lost: %v; %d of %d rounds have a fence", lost, fenced, rounds)
		}
	}
}
