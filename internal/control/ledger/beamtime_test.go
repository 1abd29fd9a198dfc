package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// steppedRig has a fill that is a minute old, and a new leader whose clock had been set by step. It also returns a
// function that gives the true beam time.
func steppedRig(t *testing.T, step time.Duration) (*rig, func() time.Duration) {
	r := newRig(t, 2)
	r.pass(time.Minute)
	start := r.fills.Get(1).Started
	r.elect()
	r.fills.Get(1).Started = start.Add(-step)
	r.pass(time.Second)
	return r, func() time.Duration { return r.clock.Sub(start) }
}

// frontAt is a report of the rig's beam, which has 100 events a second.
func frontAt(marks, clock, clockAge time.Duration) nodeapi.BlockReport {
	return nodeapi.BlockReport{Front: model.Front{
		BeamNs: int64(marks), NextID: uint64(100 * marks.Seconds()), Rate: 100, ClockNs: int64(clock), ClockAgeNs: int64(clockAge),
	}}
}

// wantCommandsWithin gives all three commands, and checks that each begins after the given beam time, and at most so much later.
func (r *rig) wantCommandsWithin(now, mostLate time.Duration) {
	r.Helper()
	r.must(r.AwaitClock(r.clock))
	r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
	_, err := r.SwitchMenu("op", "v2", r.clock)
	r.must(err)
	_, err = r.StartRun("op", userapi.StartRun{Next: true}, nil, r.clock)
	r.must(err)
	r.mask(1, true)
	f := r.fills.Get(1)
	menus, mask := f.Schedule.Menus, f.Schedule.Masks[0]
	for command, begins := range map[string]time.Duration{
		"the run":  f.LastRun().Offset(),
		"the menu": time.Duration(menus[len(menus)-1].FromBlock) * f.Block,
		"the mask": max(time.Duration(mask.FromID)*time.Second/100, time.Duration(mask.GivenNs)),
	} {
		if begins < now || begins > now+mostLate {
			r.Errorf("%s begins %v after its command", command, begins-now)
		}
	}
}

func TestCommandsFollowTheMarksIfEveryClockWasSet(t *testing.T) {
	// A step of a minute makes the fill seem to have only just begun.
	for _, step := range []time.Duration{-time.Hour, -time.Minute, -5 * time.Second, 0, time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			r, beamTime := steppedRig(t, step)
			for rebooted := r.clock; errors.Is(r.AwaitClock(r.clock), catalog.ErrAgain); {
				r.pass(200 * time.Millisecond)
				age := r.clock.Sub(rebooted)
				backlog := max(10*time.Second-20*age, 0)
				r.report(frontAt(beamTime()-backlog, beamTime()+step, age))
			}
			r.wantCommandsWithin(beamTime(), min(max(step, 0), 30*time.Second)+2*time.Second)
		})
	}
}

func TestANewLeaderWithNoNewsOfTheBeamRefusesCommands(t *testing.T) {
	const step = -20 * time.Second
	for name, report := range map[string]func(r *rig, beamTime time.Duration){
		"no dispatcher": func(*rig, time.Duration) {},
		"a dispatcher that hears no readout": func(r *rig, beamTime time.Duration) {
			report := frontAt(0, beamTime+step, time.Second)
			report.Front.Stale = true
			r.report(report)
		},
		"an old report that is sent again": func(r *rig, _ time.Duration) { r.report(frontAt(30*time.Second, 30*time.Second, time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			r, beamTime := steppedRig(t, step)
			for range 5 {
				r.pass(1500 * time.Millisecond)
				report(r, beamTime())
			}
			if err := r.AwaitClock(r.clock); !errors.Is(err, rpc.ErrNotReady) {
				t.Fatalf("a command gets %v", err)
			}
			for range 5 {
				r.pass(200 * time.Millisecond)
				r.report(frontAt(beamTime(), beamTime(), beamTime()))
			}
			r.wantCommandsWithin(beamTime(), 2*time.Second)
		})
	}
}

func TestCommandsAreTakenWhileTheBoardsStayOffAfterAPowerCut(t *testing.T) {
	r, beamTime := steppedRig(t, 0)
	rebooted := r.clock
	for r.clock.Sub(rebooted) < 4*time.Second {
		r.pass(200 * time.Millisecond)
		r.report(frontAt(10*time.Second, beamTime(), r.clock.Sub(rebooted)))
	}
	r.wantCommandsWithin(beamTime(), 2*time.Second)
}

// Reports come seldom while the mirrors are stalled. They show the marks' pace, but are too few to correct a clock.
func TestAStopIgnoresTheLeadersClockIfTheMarksBearOutTheDispatchers(t *testing.T) {
	r, beamTime := steppedRig(t, 30*time.Second)
	for range 4 {
		r.pass(1500 * time.Millisecond)
		r.report(frontAt(beamTime(), beamTime(), beamTime()))
	}
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	if late := time.Duration(r.Orders().Open[0].StopAt)*time.Second - beamTime(); late < 0 || late > 2*time.Second {
		t.Errorf("the boards stop %v after the command", late)
	}
}

func TestANewLeaderRecordsAStopTogetherWithItsBoundary(t *testing.T) {
	r, beamTime := steppedRig(t, 0)
	for firstReport := r.clock.Add(3 * time.Second); errors.Is(r.AwaitBoundary(1, r.clock), catalog.ErrAgain); {
		if r.pass(200 * time.Millisecond); r.clock.After(firstReport) {
			r.report(frontAt(beamTime(), beamTime(), beamTime()))
		}
	}
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	if late := time.Duration(r.fills.Get(1).TailFrom)*time.Second - beamTime(); late < 0 || late > 2*time.Second {
		t.Errorf("the run ends %v after its stop was recorded", late)
	}

	r, _ = steppedRig(t, 0)
	r.pass(steering.FindLeaderWithin)
	r.must(r.AwaitBoundary(1, r.clock)) // no dispatcher reports, as after a power cut
}

// Two dispatchers each repeat a report that the last leader did not answer. Both are equally old, so they agree.
func TestTwoReportsThatWereHeldUpAlikeDoNotProveAClock(t *testing.T) {
	r, beamTime := steppedRig(t, -40*time.Second)
	for range 2 {
		r.pass(400 * time.Millisecond)
		made := beamTime() - 3*time.Second
		r.report(frontAt(made, made, made))
	}
	for errors.Is(r.AwaitClock(r.clock), catalog.ErrAgain) {
		r.pass(200 * time.Millisecond)
		r.report(frontAt(beamTime(), beamTime(), beamTime()))
	}
	r.wantCommandsWithin(beamTime(), 2*time.Second)
}
