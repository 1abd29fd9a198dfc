package dispatch

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// shrunk takes 3 s of beam with ample farm, and then 40 s with the given one.
func shrunk(builders, levels int, farm, spill float64) *rig {
	m := newRig(small(builders, levels, 2, spill))
	m.run(3 * s)
	m.farm = farm
	m.run(40 * s)
	return m
}

func (m *rig) recovers(t *testing.T) {
	t.Helper()
	m.farm, m.ports[0].speed = 2, 100
	m.run(s)
	dead := m.lost()
	if m.run(2 * s); m.Ladder() != (Rung{}) || m.deadTime > dead+1e-6 {
		t.Errorf("3 s after the overload, with %.2f s dead after the first: %v", dead, m)
	}
}

func TestAShortFarmShedsWhatItMustAndLosesNothing(t *testing.T) {
	for _, farm := range []float64{0.95, 0.5, 0.3, 0.2, 0.14} {
		for _, spill := range []float64{0, 0.17, 3} {
			m := shrunk(2, len(charmPrescales), farm, spill)
			t.Logf("farm %v, spill %v: %v", farm, spill, m)
			// The low-priority line gets what the first step leaves of the farm.
			if needed := 40 * max(0, 1-(farm-0.12)/0.2); m.deadTime > 0 || m.readout.overflow || m.dropped > needed+2 {
				t.Errorf("farm %v, spill %v s: %.1f s had to be dropped; %v", farm, spill, needed, m)
			}
			m.recovers(t)
		}
	}
}

// Half a second of beam is with the builders, and at level 0 nearly all of it is fetched whole.
func TestTheLevelDoesNotSwingWhereSlicesAreSlow(t *testing.T) {
	m := newRig(small(12, len(charmPrescales), 2, 0.3).with(func(sh *shape) { sh.lowLine = 0.88 }))
	m.run(3 * s)
	m.farm = 0.2
	if m.run(36 * s); m.deadTime > 0 {
		t.Error(m)
	}
}

// The builders hold so much that the backlog goes on growing for over a second after the first prescale.
func TestTheLadderIsClimbedInTimeWhereSlicesAreSlow(t *testing.T) {
	for builders, spill := range map[int]float64{12: 0, 16: 0.3, 24: 1} {
		m := newRig(small(builders, len(charmPrescales), 2, spill).with(func(sh *shape) { sh.lowLine = 0.88 }))
		m.run(3 * s)
		m.farm = 0.2
		if m.run(8 * s); m.deadTime > 0 {
			t.Errorf("%d builders: %v", builders, m)
		}
	}
}

func TestALadderThatWasClimbedInAThinBeamIsLeftInAFullOne(t *testing.T) {
	m := newRig(small(2, len(charmPrescales), 0.001, 0))
	m.load = 0.005
	if m.run(10 * s); !m.Ladder().Early {
		t.Fatalf("it has not climbed: %v", m)
	}
	m.farm, m.load = 2, 1
	m.run(2 * s)
	if after := m.measure(2 * s); after.early > 0 || m.Ladder() != (Rung{}) {
		t.Errorf("with the full beam and ample farm: %v", m)
	}
}

func TestARunThatHasNotBegunHasNoOverload(t *testing.T) {
	m := newRig(small(2, len(charmPrescales), 2, 0))
	if m.Tick(-s, nil); m.Ladder() != (Rung{}) {
		t.Error(m)
	}
}

func TestStoresAreBlamedOnlyForTheWaitsOfBuildersThatSpeak(t *testing.T) {
	for want, trouble := range map[model.Resource]func(*rig){
		model.StoresResource: func(m *rig) { m.stores = 0.5 },
		model.FarmResource: func(m *rig) {
			for _, n := range m.nodes {
				n.limps = 5
			}
		},
	} {
		m := newRig(small(2, len(charmPrescales), 2, 0))
		m.run(3 * s)
		trouble(m)
		for m.run(3 * s); m.now < 10*s; m.run(100 * ms) {
			if got := m.Loads()[0]; got.Resource != want || got.Load < 1 {
				t.Fatalf("at %v the scarcest is %+v, want the %s at 1", m.now, got, want)
			}
		}
	}
}

func TestNothingIsShedWhileTheSpillLasts(t *testing.T) {
	if m := shrunk(2, len(charmPrescales), 0.5, 100); m.early+m.deadTime > 0 || m.readout.overflow {
		t.Error(m)
	}
}

func TestAFarmThatWasAwayShedsNothingToCatchUp(t *testing.T) {
	for away, spill := range map[time.Duration]float64{1300 * ms: 0, 3500 * ms: 3} {
		m := newRig(small(4, len(charmPrescales), 1.3, spill))
		m.run(3 * s)
		m.farm = 0
		m.run(away)
		m.farm = 1.3
		if m.run(20 * s); m.early+m.deadTime > 0 || m.readout.overflow || m.built < m.now.Seconds()-0.1 {
			t.Errorf("away for %v: %v", away, m)
		}
	}
}

func TestABacklogThatWaitsForAReadoutKeepsNoPrescaleUp(t *testing.T) {
	m := newRig(small(4, len(charmPrescales), 2, 6))
	m.run(3 * s)
	m.farm, m.DeferBacklog = 0, true
	m.run(5800 * ms)
	m.farm = 0.5
	if m.run(5 * s); m.early == 0 {
		t.Fatalf("with a short farm: %v", m)
	}
	m.recovers(t)
}

// A quarter of the memory is the margin within which the readouts hear of dead time, and slices are fetched.
func TestAnOutageCostsOnlyWhatMemoryCannotHold(t *testing.T) {
	m := newRig(small(4, 0, 2, 0))
	m.run(3 * s)
	m.farm = 0
	m.run(2500 * ms)
	m.farm = 2
	if m.run(5 * s); m.deadTime > 0.5+0.4 || m.readout.overflow || m.built+m.deadTime < m.now.Seconds()-0.1 {
		t.Error(m)
	}
}

// Memory is full when it returns, so the backlog cannot grow to show that it is short.
func TestAFarmThatReturnsShortFromAnOutageStillClimbsTheLadder(t *testing.T) {
	for _, speed := range []float64{0.9, 0.5, 0.33} {
		for _, spill := range []float64{0, 0.17} {
			m := newRig(small(4, len(charmPrescales), 2, spill))
			m.run(3 * s)
			m.farm = 0
			m.run(2500 * ms)
			m.farm = speed
			m.run(2 * s)
			before := m.deadTime
			if m.run(15 * s); m.deadTime > before || m.readout.overflow {
				t.Errorf("at %v, with a spill of %v and %.2f s lost at first: %v", speed, spill, before, m)
			}
		}
	}
}

func TestPastTheLadderTheLossIsTheShortfall(t *testing.T) {
	for _, speed := range []float64{0.91, 0.77, 0.5} {
		for name, c := range map[string]struct{ farm, readout, spill, disk float64 }{
			"farm, no spill": {speed, 100, 0, 100}, "farm, small spill": {speed, 100, 0.17, 100}, "farm, slow disk": {speed, 100, 100, 0.05},
			"readout, small spill": {3, speed, 0.17, 100}, "readout, large spill": {3, speed, 3, 100}, "readout, slow disk": {3, speed, 100, 0.05},
		} {
			t.Run(fmt.Sprint(name, " at ", speed), func(t *testing.T) {
				t.Parallel()
				m := newRig(small(24, 0, 3, c.spill))
				if c.farm < 1 {
					m = newRig(small(2, 0, 3, c.spill))
				}
				m.run(3 * s)
				m.farm, m.ports[0].speed, m.disk = c.farm, c.readout, c.disk
				m.run(40 * s)
				m.recovers(t)
				if t.Log(m); m.deadTime > 40*(1-speed+0.05) || m.readout.overflow || len(m.deadRanges) > 40*20 {
					t.Error("more was lost than the shortfall, or not in whole slices")
				}
			})
		}
	}
}

func TestAFarmShortOfStageOneParksUpToHalfTheBufferBeforeItSheds(t *testing.T) {
	m := newRig(small(2, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.judging, sh.fillIn = 0.9, 0.005 }))
	m.run(3 * s)
	m.farm = 0.8
	if m.run(8 * s); m.unjudged == 0 || m.early > 0 || m.worst > rigBuffer*7/10 || m.readout.reports[0].MemoryFill > heldBacklog*5/4 {
		t.Errorf("with room in the buffer: %v", m)
	}
	for m.early == 0 && m.now < 60*s {
		m.run(10 * ms)
	}
	if m.fill < parkAllBelow || m.fill > shedAbove || m.deadTime > 0 {
		t.Errorf("at the first shedding: %v", m)
	}
}

func TestPastTheTopLevelTheBuffersRoomIsUsedBeforeDeadTime(t *testing.T) {
	for name, c := range map[string]struct{ protected, farm float64 }{
		"the protected lines need 0.66, and 0.53 without the busy events": {0.72, 0.45},
		"they need 0.12": {startShare, 0.11},
	} {
		m := newRig(small(1, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.judging, sh.protected, sh.fillIn = 0.9, c.protected, 0.002 }))
		m.fill = 0.55
		m.run(3 * s)
		m.farm = c.farm
		for m.deadTime == 0 && m.now < 1000*s {
			m.run(10 * ms)
		}
		if m.fill < lastParkBelow || m.peakFill > parkStragglersBelow || m.readout.overflow {
			t.Errorf("%s; at the first dead time: %v", name, m)
		}
	}
}

func TestOnlyTheTopLevelParksBusyEventsAndOnlyWhereThatSavesAndFits(t *testing.T) {
	for _, c := range []struct {
		farm, judging, fill float64
		parks               bool
	}{{0.11, 0.9, 0.55, true}, {0.5, 0.9, 0.55, false}, {0.11, 0, 0.55, false}, {0.11, 0.9, 0.8, false}} {
		m := newRig(small(1, len(charmPrescales), 2, 0))
		m.judging, m.fill = c.judging, c.fill
		m.run(3 * s)
		m.farm = c.farm
		m.run(6 * s)
		if parks := m.measure(2*s).unjudged > 0; parks != c.parks || m.early == 0 {
			t.Errorf("%+v: %v", c, m)
		}
	}
}

func TestAStragglerMayBeParkedInABufferThatIsOverHalfFull(t *testing.T) {
	for fill, parks := range map[float64]bool{0.3: true, 0.7: true, 0.9: false} {
		m := newRig(small(2, len(charmPrescales), 2, 0))
		m.fill = fill
		for m.run(3 * s); len(m.jobs()) == 0; {
			m.run(ms)
		}
		if got := m.jobs()[0].ParkAfter; (got >= leastJudging) != parks || !parks && got != 0 {
			t.Errorf("with the buffer %v full, stage one has %v", fill, got)
		}
	}
}

func TestTheBuffersLevelRisesInTimeAndFallsToZero(t *testing.T) {
	if m := riseAndFall(t, 10); m.early > 0 {
		t.Error(m)
	}
}

// riseAndFall holds stage two for a minute, on a farm that carries so many times the beam. The caller judges early prescales.
func riseAndFall(t *testing.T, farm float64) *rig {
	t.Helper()
	m := newRig(small(2, len(charmPrescales), farm, 0).with(func(sh *shape) { sh.fillIn = 0.025 }))
	for m.now < 60*s {
		if m.run(10 * ms); m.early == 0 && m.Ladder().Level > 0 && (m.fill <= shedAbove || m.Loads()[0].Resource != model.BufferResource) {
			t.Fatalf("the level rose without cause: %v", m)
		}
	}
	m.fillOut = 0.05
	if m.run(30 * s); m.peakFill > 0.86 || m.Ladder().Level != 0 {
		t.Error(m)
	}
	return m
}

// Stage two keeps up once 45% of the low-priority stream is dropped.
func TestTheBuffersLevelRisesNoFurtherThanNeeded(t *testing.T) {
	m := newRig(small(1, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.fillIn = 0.025 }))
	m.fillOut = 0.016
	if m.run(600 * s); m.peakFill > 0.70 || m.dropped > 0.45*600 {
		t.Error(m)
	}
}

// On one-core machines a spill's first write took so long that what had been left to it was given up.
func TestNothingIsLeftToASpillThatHasNotShownItsSpeed(t *testing.T) {
	m := newRig(small(12, len(charmPrescales), 2, 3))
	m.disk = 0
	m.run(3 * s)
	m.farm = 0.85
	if m.run(20 * s); m.deadTime > 0 || m.readout.overflow || m.early == 0 {
		t.Error(m)
	}
}

func TestOldEventsInARoomySpillShedNothing(t *testing.T) {
	m := newRig(small(2, len(charmPrescales), 0.2, 100))
	if m.run(20 * s); m.early+m.deadTime > 0 {
		t.Error(m)
	}
}

func TestABeamThatCostsNothingToSpillIsNotShedForASlowReadout(t *testing.T) {
	m := newRig(small(4, len(charmPrescales), 3, 100).with(func(sh *shape) { sh.nominal = 70 }))
	m.spillCost = 0.01
	m.run(3 * s)
	m.ports[0].speed = 0.3
	m.run(5 * s)
	m.ports[0].speed = 100
	if m.run(10 * s); m.early+m.lost() > 0 || m.readout.written == 0 {
		t.Error(m)
	}
}
