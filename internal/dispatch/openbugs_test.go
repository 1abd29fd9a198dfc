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

// Its first slices are whole, and cannot be taken back from the readout's queue.
func TestOpenBugANewDispatcherOverloadsAReadoutThatHasJustSlowed(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.run(2 * s)
	r.ports[0].speed = 0.2
	r.pauseFarm(300 * ms)
	r.takeOver()
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: a new dispatcher loses beam that a prescale level would have carried")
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

func TestOpenBugLimpingNodesTakeResidencePastASecond(t *testing.T) {
	r := newRig(large(1).with(medium).with(costlyProtectedLines))
	r.judging, r.parkingCost, r.farm, r.writeDelay = 0.9, 9, 1/0.7, 50*ms
	r.run(3 * s)
	for _, n := range r.nodes[:3] {
		n.limps = 8
	}
	if r.run(6 * s); r.lost()+r.measure(3*s).early > 0 {
		t.Fatalf("the rest of the farm does not carry the beam: %v", r)
	}
	openbug.Expect(t, r.worst > s, "H9: residence passes 1 s among limping farm nodes")
}

func TestOpenBugANewDispatcherFloodsStoresThatHaveJustSlowed(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.run(2 * s)
	r.stores = 0.25
	r.pauseFarm(400 * ms)
	r.takeOver()
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: a new dispatcher parks its first slices on stores that cannot take them")
}
