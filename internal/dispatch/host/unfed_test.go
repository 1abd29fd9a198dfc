package host

import (
	"testing"
	"time"
)

func TestAStopWaitsForAnUnfedReadoutOnlyIfOtherFeedersHaveReachedIt(t *testing.T) {
	for _, othersFed := range []bool{false, true} {
		r := newRig(t, 3)
		r.startRun()
		r.run(1500 * ms)
		for i, m := range r.machines {
			m.stalled = i == 2 || !othersFed
		}
		r.run(time.Second)
		r.stopRun()
		if r.run(10 * time.Second); r.machines[2].duty.MayEndUnfed(1) == othersFed {
			t.Errorf("with the others fed %v, the readout may end the fill: %[1]v", othersFed)
		}
	}
}
