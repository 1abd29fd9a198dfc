package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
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

// The farm's ports carry a quarter of the beam, and lose packets of any link alike. Nothing limits the readouts. The rig shows
// a milder form than real processes do, since the farm's load stays the highest.
func TestOpenBugNarrowFarmPortsAreBlamedOnSoundReadouts(t *testing.T) {
	blamed := func(seed uint64, speed float64) bool {
		r := newRig(small(4, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.seed, sh.readouts, sh.machines = seed, 6, 6 }))
		r.run(3 * s)
		for _, n := range r.nodes {
			n.port.speed = speed / float64(len(r.nodes))
		}
		for r.now < 30*s {
			if r.run(100 * ms); r.loadOf(model.ReadoutResource).Need() > 1 {
				return true
			}
		}
		return false
	}
	if blamed(0, 100) {
		t.Fatal("a readout is found short, though no port is narrow")
	}
	openbug.Expect(t, blamed(0, 0.25) || blamed(1, 0.25) || blamed(2, 0.25), "with narrow ports at the farm, the beam is said to need more than a sound readout's speed")
}

// Each outage takes two thirds of the spill. Prescales would empty it in between, but its events wait for stage two.
func TestOpenBugAnOutageThatTakesMuchOfTheSpillBringsPrescales(t *testing.T) {
	r := afterOutage(15, 1.1)
	if r.run(30 * s); r.lost() > 0 {
		t.Fatalf("the spill does not cover the outage: %v", r)
	}
	openbug.Expect(t, r.dropped > 0, "spilled events wait for room in the buffer only while they take under a third of the spill")
}

func TestOpenBugAHalfBusyFarmPrescalesEarlyWhileStageTwoIsHeld(t *testing.T) {
	openbug.Expect(t, riseAndFall(t, 2).early > 0, "a buffer over 70% brings early prescales even if stage two cannot use the time that they free")
}

func TestOpenBugASiteThatComesBackSlowerKeepsMoreEventsInFlight(t *testing.T) {
	forSeeds(t, "with a new dispatcher", medium, func(t *testing.T, r *rig) {
		r.hidden, r.ports[0].speed = 0.5, 0.15
		r.pauseFarm(300 * ms)
		r.takeOver()
		r.run(100 * ms)
		first := r.inFlight()
		r.run(1100 * ms)
		openbug.Expect(t, r.inFlight() > 0.8*first, "its bytes in flight fall within a second, but not its events")
	})
}

// inFlight is the events of the attempts on which IDs depend.
func (r *rig) inFlight() (events float64) {
	for _, a := range r.attempts {
		if !a.takenBack {
			events += float64(a.slice.Len())
		}
	}
	return events
}
