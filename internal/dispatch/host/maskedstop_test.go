package host

import (
	"testing"
	"time"
)

func TestAMaskedReadoutThatIsSlightlyAheadEndsWithTheRest(t *testing.T) {
	for at := 2300 * ms; at < 3*time.Second; at += 50 * ms {
		r := newSite(t, 2, 2)
		r.machines[1].early = 600 * ms
		r.machines[1].skew = 600 // so that its IDs are the others' at each boundary
		r.startRun()
		r.run(at)
		r.maskReadouts(1)
		r.stopRun()
		r.run(2 * time.Second)
		if a, b := r.machines[0].fills[1], r.machines[1].fills[1]; !a.Ended || a.BeamNs != b.BeamNs {
			t.Errorf("stopped at %v, one readout ends at %v and the other at %v", at, time.Duration(a.BeamNs), time.Duration(b.BeamNs))
		}
	}
}
