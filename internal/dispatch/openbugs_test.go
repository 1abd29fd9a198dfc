package dispatch

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
)

// Slow writes put more whole slices in flight. With so many readouts and a starved processor, those are taken back only once beam is lost.
func TestOpenBugAStarvedReadoutOfALargeSiteCausesDeadTimeAtFirst(t *testing.T) {
	r := newRig(large(1).with(noSpill))
	r.writeDelay = 150 * ms
	r.run(3 * s)
	r.ports[0].speed = 0.15
	lost := lostOnlyAtFirst(t, r)
	if r.lost() > 1.25 {
		t.Errorf("its slices were not taken back even then: %v", r)
	}
	openbug.Expect(t, lost, "a starved readout of a large site loses beam that a prescale level would have carried")
}

// The top level needs two thirds to four fifths of these ports.
func TestOpenBugFarmPortsThatBarelyCarryTheTopLevelCauseDeadTime(t *testing.T) {
	lost := lostToNarrowPorts(func(r *rig, speed float64) { narrowFarmPorts(r, 0.6*speed) })
	t.Logf("%.1f s of 720 were lost", lost)
	openbug.Expect(t, lost > 0, "farm ports that suddenly narrow lose beam that the top level would have carried")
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

// The predecessor's slices took 10 ms, so one in flight was enough for the beam. The builders now take 150 ms, and need fifteen.
func TestOpenBugASuccessorLeavesBuildersIdleThatHaveSlowedSinceQuickLargeSlices(t *testing.T) {
	b := newBench(40)
	b.now, b.beam = time.Second, false
	b.Mark(600*ms, 6000, []uint64{0}, false)
	b.Mark(time.Second, 10_000, nil, false)
	for first := uint64(5000); first < 6000; first += 100 {
		k := keptSlice(0, first, first+100)
		k.Age, k.Took = b.now-time.Duration(first)*ms/10, 10*ms
		b.AdoptDurable(b.now, b.all[0], k)
	}
	b.Release(b.now, ids.Of(ids.Range{End: 5000}))
	for _, builder := range b.all {
		b.takes[builder] = 150 * ms
	}
	b.run(140 * ms)
	openbug.Expect(t, len(b.given) < 15, "a successor keeps too few slices in flight if its predecessor's were large and quick")
}
