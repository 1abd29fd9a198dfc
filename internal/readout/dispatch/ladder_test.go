package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const s = time.Second

func (m *model) String() string {
	return fmt.Sprintf("built %.1f s, dead %.2f in %d ranges, early %.1f, dropped %.1f, unjudged %.1f, spilled %.1f, overflow %v, fill %.2f (peak %.2f), %+v",
		m.built, m.dead, len(m.deadRanges), m.early, m.dropped, m.unjudged, float64(m.spilled.Len())/modelRate, m.overflow, m.fill, m.peakFill, m.Ladder())
}

// shrunk takes 3 s of beam with ample farm, and then 40 s with the given one.
func shrunk(builders, levels int, farm, spill float64) *model {
	m := newModel(builders, levels, 2, spill)
	m.run(3 * s)
	m.farm = farm
	m.run(40 * s)
	return m
}

func (m *model) recovers(t *testing.T) {
	t.Helper()
	m.farm, m.readout = 2, 100
	m.run(s)
	dead := m.dead + float64(m.givenUp.Len())/modelRate
	if m.run(2 * s); m.Ladder() != (Rung{}) || m.dead > dead+1e-6 {
		t.Errorf("3 s after the overload, with %.2f s dead after the first: %v", dead, m)
	}
}

func TestAShortFarmShedsWhatItMustAndLosesNothing(t *testing.T) {
	for _, farm := range []float64{0.95, 0.5, 0.3, 0.2, 0.14} {
		for _, spill := range []float64{0, 0.17, 3} {
			m := shrunk(2, len(charmPrescales), farm, spill)
			t.Logf("farm %v, spill %v: %v", farm, spill, m)
			// The low-priority line gets what the first step leaves of the farm.
			if needed := 40 * max(0, 1-(farm-0.12)/0.2); m.dead > 0 || m.overflow || m.dropped > needed+2 {
				t.Errorf("farm %v, spill %v s: %.1f s had to be dropped; %v", farm, spill, needed, m)
			}
			m.recovers(t)
		}
	}
}

// Half a second of beam is with the builders, and at level 0 nearly all of it is fetched whole.
func TestTheLevelDoesNotSwingWhereSlicesAreSlow(t *testing.T) {
	m := newModel(12, len(charmPrescales), 2, 0.3)
	m.lowLine = 0.88
	m.run(3 * s)
	m.farm = 0.2
	if m.run(36 * s); m.dead > 0 {
		t.Error(m)
	}
}

// The builders hold so much that the backlog goes on growing for over a second after the first prescale.
func TestTheLadderIsClimbedInTimeWhereSlicesAreSlow(t *testing.T) {
	for builders, spill := range map[int]float64{12: 0, 16: 0.3, 24: 1} {
		m := newModel(builders, len(charmPrescales), 2, spill)
		m.lowLine = 0.88
		m.run(3 * s)
		m.farm = 0.2
		if m.run(8 * s); m.dead > 0 {
			t.Errorf("%d builders: %v", builders, m)
		}
	}
}

func TestALadderThatWasClimbedInAThinBeamIsLeftInAFullOne(t *testing.T) {
	c, timing := farmControl{}, TimingFor(2, modelBuffer)
	c.adjust(0, TickEvery, timing, pressure{beam: 10})
	if c.adjust(TickEvery, TickEvery, timing, pressure{beam: 10, backlog: 9, behind: 9, queue: 9, memoryFill: 0.7}); c.share != 1 {
		t.Fatalf("it has not climbed: %+v", c)
	}
	for now := 2 * TickEvery; now < 2*modelBuffer; now += TickEvery {
		c.adjust(now, TickEvery, timing, pressure{beam: 10_000, backlog: 300, behind: 300, queue: 50})
	}
	if c.active || c.share > 0 {
		t.Errorf("with only a slice being gathered: %+v", c)
	}
}

func TestARunThatHasNotBegunHasNoOverload(t *testing.T) {
	m := newModel(2, len(charmPrescales), 2, 0)
	if m.Tick(-s, nil); m.Ladder() != (Rung{}) {
		t.Error(m)
	}
}

func TestARunThatHasEndedShedsOnlyIfItCrowdsTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		next  *Load
		level int
	}{
		"no next run":     {nil, 0},
		"one with room":   {&Load{MemoryFill: 0.55, SpillFill: 0.1}, 0},
		"its spill fills": {&Load{MemoryFill: 0.55, SpillFill: 0.5}, len(charmPrescales) - 1},
		"its memory does": {&Load{MemoryFill: 0.7}, len(charmPrescales) - 1},
	} {
		m := newModel(2, len(charmPrescales), 2, 10)
		m.run(3 * s)
		m.farm = 0.33
		m.run(8 * s)
		m.Mark(m.now, idAt(m.now), nil, true)
		m.NextRun = c.next
		if m.Tick(m.now+TickEvery, nil); m.Ladder().Level != c.level || m.memory.spillFill < 0.3 {
			t.Errorf("%s: %v", name, m)
		}
	}
}

func TestStoresAreBlamedOnlyForTheWaitsOfBuildersThatSpeak(t *testing.T) {
	for speaksEvery, want := range map[time.Duration]Cause{50 * ms: StoresSlow, 200 * ms: FarmShort} {
		m := newModel(2, len(charmPrescales), 2, 0)
		m.run(3 * s)
		m.farm = 0
		m.run(50 * ms)
		for end := m.now + 3*s; m.now < end; m.now += TickEvery {
			for _, j := range m.jobs {
				if m.now%speaksEvery == 0 {
					m.Report(m.now, j.To, wire.Report{Progress: []wire.Progress{{Attempt: j.Attempt, Stage: wire.Writing}}})
				}
			}
			m.Tick(m.now, nil)
		}
		if m.memory.gaveUpUntil = m.now; m.Ladder().Cause != want {
			t.Errorf("with a word every %v the cause is %d, want %d", speaksEvery, m.Ladder().Cause, want)
		}
	}
}

func TestNothingIsShedWhileTheSpillLasts(t *testing.T) {
	if m := shrunk(2, len(charmPrescales), 0.5, 100); m.early+m.dead > 0 || m.overflow {
		t.Error(m)
	}
}

func TestAFarmThatWasAwayShedsNothingToCatchUp(t *testing.T) {
	for away, spill := range map[time.Duration]float64{1300 * ms: 0, 3500 * ms: 3} {
		m := newModel(4, len(charmPrescales), 1.3, spill)
		m.run(3 * s)
		m.farm = 0
		m.run(away)
		m.farm = 1.3
		if m.run(20 * s); m.early+m.dead > 0 || m.overflow || m.built < m.now.Seconds()-0.1 {
			t.Errorf("away for %v: %v", away, m)
		}
	}
}

func TestABacklogThatWaitsForAReadoutKeepsNoPrescaleUp(t *testing.T) {
	m := newModel(4, len(charmPrescales), 2, 6)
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
	m := newModel(4, 0, 2, 0)
	m.run(3 * s)
	m.farm = 0
	m.run(2500 * ms)
	m.farm = 2
	if m.run(5 * s); m.dead > 0.5+0.4 || m.overflow || m.built+m.dead < m.now.Seconds()-0.1 {
		t.Error(m)
	}
}

// Memory is full when it returns, so the backlog cannot grow to show that it is short.
func TestAFarmThatReturnsShortFromAnOutageStillClimbsTheLadder(t *testing.T) {
	for _, speed := range []float64{0.9, 0.5, 0.33} {
		for _, spill := range []float64{0, 0.17} {
			m := newModel(4, len(charmPrescales), 2, spill)
			m.run(3 * s)
			m.farm = 0
			m.run(2500 * ms)
			m.farm = speed
			m.run(2 * s)
			before := m.dead
			if m.run(15 * s); m.dead > before || m.overflow {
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
				m := newModel(24, 0, 3, c.spill)
				if c.farm < 1 {
					m = newModel(2, 0, 3, c.spill)
				}
				m.run(3 * s)
				m.farm, m.readout, m.disk = c.farm, c.readout, c.disk
				m.run(40 * s)
				m.recovers(t)
				if t.Log(m); m.dead > 40*(1-speed+0.05) || m.overflow || len(m.deadRanges) > 40*20 {
					t.Error("more was lost than the shortfall, or not in whole slices")
				}
			})
		}
	}
}

func TestAFarmShortOfStageOneParksUpToHalfTheBufferBeforeItSheds(t *testing.T) {
	m := newModel(2, len(charmPrescales), 2, 0)
	m.judging, m.fillIn = 0.9, 0.005
	m.run(3 * s)
	m.farm = 0.8
	if m.run(8 * s); m.unjudged == 0 || m.early > 0 || m.memory.fill > 0.25*5/4 {
		t.Errorf("with room in the buffer: %v", m)
	}
	for m.early == 0 && m.now < 60*s {
		m.run(10 * ms)
	}
	if m.fill < ParkAllBelow || m.fill > ShedAbove || m.dead > 0 {
		t.Errorf("at the first shedding: %v", m)
	}
}

func TestPastTheTopLevelTheBuffersRoomIsUsedBeforeDeadTime(t *testing.T) {
	m := newModel(1, len(charmPrescales), 2, 0)
	m.judging, m.fillIn, m.fill = 0.9, 0.002, 0.55
	m.run(3 * s)
	m.farm = 0.11 // the protected lines need 0.12
	for m.dead == 0 && m.now < 200*s {
		m.run(10 * ms)
	}
	if m.fill < lastParkBelow || m.peakFill > parkStragglersBelow || m.overflow {
		t.Errorf("at the first dead time: %v", m)
	}
}

func TestOnlyTheTopLevelParksBusyEventsAndOnlyWhereThatSavesAndFits(t *testing.T) {
	for _, c := range []struct {
		farm, judging, fill float64
		parks               bool
	}{{0.11, 0.9, 0.55, true}, {0.5, 0.9, 0.55, false}, {0.11, 0, 0.55, false}, {0.11, 0.9, 0.8, false}} {
		m := newModel(1, len(charmPrescales), 2, 0)
		m.judging, m.fill = c.judging, c.fill
		m.run(3 * s)
		m.farm = c.farm
		m.run(6 * s)
		if parks := slices.ContainsFunc(m.jobs, func(j *job) bool { return j.ParkBusy }); parks != c.parks || m.early == 0 {
			t.Errorf("%+v: %v", c, m)
		}
	}
}

func TestAStragglerMayBeParkedInABufferThatIsOverHalfFull(t *testing.T) {
	for fill, parks := range map[float64]bool{0.3: true, 0.7: true, 0.9: false} {
		m := newModel(2, len(charmPrescales), 2, 0)
		m.fill = fill
		for m.run(3 * s); len(m.jobs) == 0; {
			m.run(ms)
		}
		if got := m.jobs[0].ParkAfter; (got >= leastJudging) != parks || !parks && got != 0 {
			t.Errorf("with the buffer %v full, stage one has %v", fill, got)
		}
	}
}

func TestTheBuffersLevelRisesInTimeAndFallsToZero(t *testing.T) {
	m := newModel(2, len(charmPrescales), 2, 0)
	m.fillIn = 0.025
	for m.now < 60*s {
		if m.run(10 * ms); m.Ladder().Level > 0 && (m.fill <= ShedAbove || m.Ladder().Cause != BufferFull) {
			t.Fatalf("the level rose without cause: %v", m)
		}
	}
	m.fillOut = 0.05
	if m.run(30 * s); m.peakFill > 0.86 || m.Ladder().Level != 0 || m.early > 0 {
		t.Error(m)
	}
}

// Stage two keeps up once 45% of the low-priority stream is dropped.
func TestTheBuffersLevelRisesNoFurtherThanNeeded(t *testing.T) {
	m := newModel(1, len(charmPrescales), 2, 0)
	m.fillIn, m.fillOut = 0.025, 0.016
	if m.run(600 * s); m.peakFill > 0.70 || m.dropped > 0.45*600 {
		t.Error(m)
	}
}

func TestAFullButSteadyBufferShedsNothing(t *testing.T) {
	m := newModel(2, len(charmPrescales), 2, 0)
	m.fill = 0.9
	if m.run(10 * s); m.dropped > 0 {
		t.Error(m)
	}
}

// On one-core machines a spill's first write took so long that what had been left to it was given up.
func TestNothingIsLeftToASpillThatHasNotShownItsSpeed(t *testing.T) {
	m := newModel(12, len(charmPrescales), 2, 3)
	m.disk = 0
	m.run(3 * s)
	m.farm = 0.85
	if m.run(20 * s); m.dead > 0 || m.overflow || m.early == 0 {
		t.Error(m)
	}
}

func TestOldEventsInARoomyMemoryShedNothing(t *testing.T) {
	var c farmControl
	for i := range 100 {
		backlog := float64(10 * i)
		c.adjust(time.Duration(i)*TickEvery, TickEvery, TimingFor(2, modelBuffer), pressure{beam: 1000, backlog: backlog, queue: backlog, spillRoom: 1e6, memoryFill: 0.3})
	}
	if c.active {
		t.Error("it sheds, with memory and spill nearly empty")
	}
}
