package host

import (
	"testing"
	"time"
)

func TestAMaskedReadoutThatIsSlightlyAheadAddsNoBlockToTheRun(t *testing.T) {
	for at := 2300 * ms; at < 3*time.Second; at += 50 * ms {
		r := newSite(t, 2, 2)
		r.machines[1].early = 600 * ms
		r.machines[1].skew = 600 // so that its IDs are the others' at each boundary
		r.startRun()
		r.run(at)
		r.maskReadouts(1)
		r.stopRun()
		r.run(2 * time.Second)
		run, end := r.ledger.Runs()[0], r.machines[0].fills[1]
		if !run.Ended || run.IDs.End != end.NextID || r.ids(1, without(0)).Overlaps(run.IDs) {
			t.Errorf("stopped at %v, the unmasked readout ends at ID %d, and the run is %+v", at, end.NextID, run)
		}
	}
}
