package dispatch

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// filling is a site on which a second of beam takes a share of the buffer, and whose protected streams have the default reserve.
func filling(farm, spill, fillIn float64) *rig {
	r := newRig(small(2, len(charmPrescales), farm, spill).with(func(sh *shape) { sh.fillIn = fillIn }))
	r.config.ProtectedReserve = 2 * time.Hour
	r.takeOver()
	return r
}

func TestTheBuffersFillAloneSetsAFloorUnderTheLevel(t *testing.T) {
	top := len(charmPrescales) - 1
	for fill, want := range map[float64]int{0.59: 0, 0.62: 1, 0.68: 4, 0.71: top, 0.9: top} {
		for _, freed := range []float64{0, 1, 2} { // times what comes in
			r := filling(3, 0, 0.001)
			r.fill, r.fillOut = fill, freed*r.fillIn
			if r.run(500 * ms); r.Ladder().Level < want || r.Ladder().Level > want+min(want/4, 1) {
				t.Errorf("from a fill of %v, while stage two frees %v times what comes in: %v", fill, freed, r)
			}
		}
	}
}

func TestTheLevelIsZeroAsSoonAsTheBufferHasEmptiedPastItsMark(t *testing.T) {
	r := filling(3, 0, 0.01)
	for r.fill, r.fillOut = 0.85, 0.02; r.fill > 0.56; {
		r.run(100 * ms)
	}
	if r.measure(10*s).dropped > 0 || r.Ladder() != (Rung{}) {
		t.Error(r)
	}
}

// Stage two has only the time that stage one leaves, and needs 30% of the farm for the protected stream. Most of stage
// one is for the low-priority line, so early prescales free far more than that.
func TestPrescalesActEarlyToGiveStageTwoTheTimeThatTheProtectedStreamsNeed(t *testing.T) {
	const fillIn, protectedShare, stageTwoNeeds = 0.1, 0.2, 0.3
	for stageOneTakes, highest := range map[float64]int{0.6: len(charmPrescales) - 1, 0.85: 4} {
		r := newRig(small(2, len(charmPrescales), 1/stageOneTakes, 0).with(func(sh *shape) {
			sh.fillIn, sh.judging, sh.lowLine = fillIn, 0.9, 1-startShare
		}))
		for r.fill = heldFill; r.now < 60*s; r.run(ms) {
			r.fillOut = 0
			for _, n := range r.nodes {
				if !slices.ContainsFunc(n.jobs, func(j *job) bool { return j.stage != wire.Writing }) {
					r.fillOut += fillIn * protectedShare / stageTwoNeeds / float64(len(r.nodes))
				}
			}
		}
		if r.peakFill > lastParkBelow || r.lost() > 0 || r.Ladder().Level > highest {
			t.Errorf("with %v of the farm in stage one: %v", stageOneTakes, r)
		}
	}
}

func TestOnAnIdleFarmPrescalesActEarlyOnlyJustBeforeTheWritersWait(t *testing.T) {
	r := filling(30, 0, 0.025)
	for r.fill = heldFill; r.early == 0 && r.fill < 1; {
		r.run(100 * ms)
	}
	if r.fill < parkStragglersBelow || r.fill >= bufferBlocked {
		t.Error(r)
	}
}

// Stage two is held. With the top level, the protected streams alone take the buffer from 70% to 86%.
func TestNeitherAGapInTheBeamNorANewDispatcherLowersTheBuffersLevel(t *testing.T) {
	for name, c := range map[string]struct {
		gap, takeOver bool
		kept          float64
	}{
		"gaps": {true, false, 0.02}, "successors": {false, true, 0.02},
		"successors in the gaps, which need their first result to place the marks": {true, true, 0.1},
	} {
		r := filling(3, 0, 0.08)
		r.fill = heldFill + 0.001
		for range 10 {
			if r.run(s); c.gap {
				r.load = 0
				r.run(2500 * ms)
			}
			if r.load = 1; c.takeOver {
				r.takeOver()
			}
		}
		if r.peakFill >= bufferBlocked || r.dropped < (1-c.kept)*r.built {
			t.Errorf("%s: %v", name, r)
		}
	}
}

// afterOutage has spilled 10 s of beam, which is all that the buffer holds. Stage two frees so many times what the beam brings.
func afterOutage(spill, stageTwo float64) *rig {
	r := filling(4, spill, 0.1)
	r.fillOut = 1
	r.run(3 * s)
	r.farm = 0
	r.run(10 * s)
	r.farm, r.fillOut = 4, stageTwo*r.fillIn
	return r
}

func TestSpilledEventsWaitForRoomInTheBuffer(t *testing.T) {
	for _, load := range []float64{1, 0} {
		r := afterOutage(100, load+0.5)
		r.load = load
		if r.run(30 * s); r.dropped+r.lost() > 0 || r.waiting() > 0.1 {
			t.Errorf("under %v of the beam, %.1f s are left: %v", load, r.waiting(), r)
		}
	}
}

func TestSpilledEventsDoNotWaitForABufferThatIsNotEmptying(t *testing.T) {
	r := afterOutage(100, 0)
	var idle time.Duration
	for r.load = 0; r.waiting() > 0.001 && idle <= 11*s; {
		if r.measure(s).built == 0 {
			idle += s
		}
	}
	if idle > 11*s || r.lost() > 0 {
		t.Errorf("%.1f s are left: %v", r.waiting(), r)
	}
}

func TestSpilledEventsThatWaitLeaveRoomForASecondOutage(t *testing.T) {
	r := afterOutage(15, 1.1)
	r.run(12 * s)
	if r.pauseFarm(10 * s); r.lost() > 0 {
		t.Errorf("the spill would have covered each outage: %v", r)
	}
}

func TestSpilledEventsWaitOnlyWhileMostOfTheSpillIsFree(t *testing.T) {
	for spill, waits := range map[float64]bool{9.5: false, 20: false, 30: true} {
		r := afterOutage(spill, 1)
		r.fill = 0.55
		if r.run(3 * s); (r.waiting() > 8.7) != waits {
			t.Errorf("with a spill of %v s, %.1f s are left: %v", spill, r.waiting(), r)
		}
	}
}
