package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// Slow writes put more whole slices in flight, and with so many readouts those are not taken back.
func TestOpenBugAStarvedReadoutOfALargeSiteCausesDeadTimeAtFirst(t *testing.T) {
	r := newRig(large(1).with(noSpill))
	r.writeDelay = 150 * ms
	r.run(3 * s)
	r.ports[0].speed = 0.15
	openbug.Expect(t, lostOnlyAtFirst(t, r), "a starved readout of a large site loses beam that a prescale level would have carried")
}

// The ring lasts for less time than the floor needs to act.
func TestOpenBugABoardThatTurnsNoisyCausesDeadTimeAtFirst(t *testing.T) {
	r := newRig(small(4, len(charmPrescales), 2, 0))
	r.run(2 * s)
	r.ports[0].speed, r.ports[0].ring = 0.37, 300*ms
	r.run(3 * s)
	openbug.Expect(t, r.lost() > 0, "a board that turns noisy loses beam before the floor has risen")
}
