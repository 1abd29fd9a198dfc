package host

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

var (
	testPolicy   = &site.AutoMask{After: time.Second, UnmaskAfter: 5 * time.Second, AtMost: 8}
	thirdReadout = parcel.SetOf(4, 5)
)

// newPolicedRig starts a run on three readouts, whose spills are as full as given.
func newPolicedRig(t *testing.T, spillFill float64) *rig {
	r := newRig(t, 3)
	detector := model.Detector{Boards: 3 * boardsEach, Cabling: []int{boardsEach, boardsEach, boardsEach}}
	_, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", External: true, Rate: 1000, Block: time.Second, Detector: detector}, nil, r.now)
	r.must(err)
	r.run(4 * time.Second)
	for _, m := range r.machines {
		m.spillFill = spillFill
	}
	return r
}

// police runs the site under testPolicy, and then requires these boards to be masked.
func (r *rig) police(d time.Duration, when string, want parcel.Set) {
	r.Helper()
	for range d / ReportEvery {
		r.run(ReportEvery)
		for _, m := range r.machines {
			if !m.running() {
				continue
			}
			if report, due := m.BoardReport(r.now); due {
				r.run(200 * ms) // as long as a commit may take to reach the stores
				if err := r.ledger.ApplyMaskPolicy(testPolicy, report, r.now); !errors.Is(err, ledger.ErrAgain) {
					r.must(err)
				}
				r.run(30 * ms)
				m.BoardsReported()
			}
		}
	}
	if r.must(r.ledger.CheckInvariants()); r.ledger.Masked() != want {
		r.Fatalf("%s, the boards %v are masked", when, r.ledger.Masked())
	}
}

func TestADeadReadoutIsMaskedJustBeforeItsEventsWouldBeIncomplete(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	r.kill(2)
	r.police(1100*ms, "while a restart would still lose nothing", "")
	r.police(time.Second, "once it is overdue", thirdReadout)
	r.wantNoneSpoiled()
}

func (r *rig) wantNoneSpoiled() {
	r.Helper()
	if spoiled := r.ids(1, func(b built) bool { return without(2)(b) && b.Setting.Masked.Union(b.Cover) != thirdReadout }); len(spoiled) > 0 {
		r.Errorf("the events %v were built without the readout, and without its mask", spoiled)
	}
}

func TestADeadReadoutIsNotMaskedWhileWaitingLosesNothing(t *testing.T) {
	r := newPolicedRig(t, 0.5)
	r.kill(2)
	r.police(10*time.Second, "while the spills have room", "")
	r.machines[1].spillFill = 0.75
	r.police(500*ms, "once a spill is nearly full", thirdReadout)
}

func TestAReadoutThatABuilderReachesIsNotMasked(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	r.part(2, 0, 1)
	r.police(10*time.Second, "while only the dispatcher misses it", "")
}

func TestAReadoutWhoseBoardsHaveStoppedIsMaskedUnlessAllHave(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	for _, m := range r.machines {
		m.stalled = true
		r.run(20 * ms) // feeders never stop at quite the same mark
	}
	r.police(10*time.Second, "while no readout is fed", "")

	r = newPolicedRig(t, 0.9)
	r.machines[2].stalled = true
	r.police(2*time.Second, "while one readout is not fed", thirdReadout)
}

func TestThePolicysMasksOutliveALeaderAndYieldToAnOperator(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	r.kill(2)
	r.police(2*time.Second, "without the readout", thirdReadout)
	r.elect()
	r.start(2)
	r.run(4 * time.Second)
	r.mask(true, 5)
	report, _ := r.machines[r.dispatchers()[0]].BoardReport(r.now)
	report.Sound = map[int]time.Duration{4: time.Hour, 5: time.Hour}
	r.must(r.ledger.ApplyMaskPolicy(testPolicy, report, r.now))
	r.police(time.Second, "once both boards are sound", parcel.SetOf(5))
	report.Sick = report.Sound
	r.must(r.ledger.ApplyMaskPolicy(testPolicy, report, r.now))
	r.police(time.Second, "after a report that the unmask has overtaken", parcel.SetOf(5))
}

func TestAReadoutThatIsMaskedJustAfterItWasGivenUpIsRecordedAsLacking(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	r.kill(2)
	r.down = true
	r.run(1600 * ms)
	r.mask(true, 4, 5)
	for range 3 {
		r.stepControl()
	}
	r.down = false
	r.run(time.Second)
	if run := r.ledger.Runs()[0]; len(r.ids(1, without(2))) == 0 || len(run.Absent) != 1 {
		t.Errorf("the events %v were built without the readout, and the run lists %v as absent", r.ids(1, without(2)), run.Absent)
	}
}

func TestWithNoSpillAReadoutIsAwaitedUntilTheMemoryFillsAndIsThenMaskedInTime(t *testing.T) {
	r := newPolicedRig(t, 1)
	fillMemories := func(share float64) {
		for _, m := range r.machines {
			m.memoryFill = share
		}
	}
	fillMemories(0.1)
	r.kill(2)
	r.police(4*time.Second, "while the memories have room", "")
	fillMemories(0.6)
	r.police(time.Second, "once they are filling", thirdReadout)
	r.wantNoneSpoiled()
}

func TestAMaskCoversTheWaitingEventsHoweverLateThePressureComes(t *testing.T) {
	r := newPolicedRig(t, 0)
	r.kill(2)
	r.police(3*time.Second, "while nothing presses", "")
	r.machines[1].spillFill = 0.99
	r.police(time.Second, "once a spill is full", thirdReadout)
	r.wantNoneSpoiled()
}

func TestAReadoutWhoseFeederHasEndedInTheMiddleOfAFillIsMasked(t *testing.T) {
	r := newPolicedRig(t, 0)
	r.machines[2].fills[1].Ended = true
	r.police(2*time.Second, "while the others go on", thirdReadout)
}

func TestWithNoSpillAStopDoesNotWaitForADeadReadoutForEver(t *testing.T) {
	var f follower
	f.Load = wire.Load{SpillFill: 1, MemoryFill: 0.1, Age: endedWaitsFor + time.Second}
	for _, f.Ended = range []bool{false, true} {
		if pressed := (&tracker{ordered: new(model.OpenFill)}).pressureAtEnd(time.Now())(&f) >= spillPressed; pressed != f.Ended {
			t.Errorf("ended %v: pressed %v", f.Ended, pressed)
		}
	}
}

// The farm is short, so all its slices are 1.5 s behind the beam, and the memories stay nearly full.
func TestASickBoardIsMaskedBehindAStandingBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		memoryFill              float64
		behind, inMemory, speed uint64
		sick                    bool
	}{
		"a standing backlog":         {0.5, 1500, 1500, 100, true},
		"at the edge of dead time":   {0.9, 1500, 1500, 100, true},
		"a memory that overflows":    {1, 1500, 1500, 100, false},
		"a spilled backlog":          {0.5, 3000, 1000, 100, false},
		"a farm that is catching up": {0.5, 4000, 1600, 300, false},
		"one that gains slowly":      {0.5, 4000, 3640, 130, false},
	} {
		r := newPolicedRig(t, 0)
		r.run(3 * time.Second)
		m := r.machines[r.dispatchers()[0]]
		s := m.lead.session
		endID := s.fill.vote.NextID - c.behind
		for slice := range 12 {
			r.run(100 * ms)
			endID += c.speed // in percent of the beam's
			s.hearFindings(r.now, []string{"farm-0", "farm-1"}[slice%2], []wire.Result{{Findings: wire.Findings{EndID: endID, Sick: parcel.SetOf(4)}}})
		}
		for i := range s.fill.readouts {
			s.fill.readouts[i].Load = wire.Load{MemoryFill: c.memoryFill, Oldest: s.fill.vote.NextID - c.inMemory}
		}
		if report, _ := m.BoardReport(r.now); (report.Sick[4] >= testPolicy.After) != c.sick {
			t.Errorf("%s: the dispatcher reports %+v", name, report)
		}
	}
}

func TestAReadoutWhoseCounterStandsStillIsMasked(t *testing.T) {
	r := newPolicedRig(t, 0.9)
	for stopped := r.now; r.now.Sub(stopped) < 3*time.Second; { // its marks go on, with the same ID
		r.machines[2].skew = -uint64(r.now.Sub(stopped) / ms)
		r.run(10 * ms)
	}
	r.police(ReportEvery, "3 s after its counter stopped", thirdReadout)
}
