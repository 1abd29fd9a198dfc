package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugAStartWaitsForTheWholeBacklogIfAReadoutIsOutvoted(t *testing.T) {
	r := awaitFeeders(t)
	for _, m := range r.machines {
		m.duty.Buffers = spilled{m}
	}
	r.machines[2].skew, r.builder.held = 7, true
	r.stall(false)
	openbug.Expect(t, !r.startsWithin(30*time.Second), "a returned backlog costs the next fill if a readout's event counter is wrong at the stop")
}
