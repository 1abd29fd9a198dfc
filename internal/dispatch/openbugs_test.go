package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// lostOnlyAtFirst runs a site that a prescale level can carry, and reports whether it had dead time before it settled.
func lostOnlyAtFirst(t *testing.T, r *rig) bool {
	t.Helper()
	if r.run(12 * s); r.measure(5*s).deadTime > 0 {
		t.Fatalf("no level carries this beam: %v", r)
	}
	return r.lost() > 0
}

// Slow writes put more whole slices in flight.
func TestOpenBugAStarvedReadoutCausesDeadTimeBeforeTheLevelActs(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.writeDelay = 150 * ms
	r.run(3 * s)
	r.ports[0].speed = 0.15
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: a starved readout loses beam that a prescale level would have carried")
}

func TestOpenBugHalfOfTheFarmParksTooLongBeforeItTriesPrescales(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.judging, r.parkingCost = 0.8, 14
	r.run(2 * s)
	r.kill(2)
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: half of the farm loses beam that a prescale level would have carried")
}
