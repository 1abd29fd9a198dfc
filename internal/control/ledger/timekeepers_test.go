package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
)

func (r *rig) keeperSays(node string, beamTime time.Duration) {
	r.HearKeptTime(node, model.KeptTime{StartNs: r.fills.Get(1).Start.UnixNano(), Beam: beamTime}, r.clock)
}

// Every clock has been set back, and control and the readouts have restarted. The feeders lag by as much as the step, so the
// marks bear the clocks out. After the longer step, the dispatcher even seems to have dated the fill at its start.
func TestAStoreThatKeptTheTimeKeepsCommandsOutOfThePast(t *testing.T) {
	for _, step := range []time.Duration{-10 * time.Second, -45 * time.Second, -time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			r, beamTime := steppedRig(t, step)
			for rebooted := r.clock; errors.Is(r.AwaitClock(r.clock), catalog.ErrAgain); {
				r.pass(200 * time.Millisecond)
				age := r.clock.Sub(rebooted)
				r.report(frontAt(beamTime()+step, beamTime()+step, age))
				if age > 600*time.Millisecond { // it finds the new leader later than the dispatcher does
					r.keeperSays("store-0", beamTime())
				}
			}
			r.wantCommandsWithin(beamTime(), 2*time.Second-step/20) // a mask's ID is reckoned across the lag, at a rate that is rounded up
			_, err := r.StopRun("op", 0, r.clock)
			if r.must(err); time.Duration(r.fills.Get(1).TailFrom)*time.Second < beamTime() {
				t.Errorf("a stop at %v ends the run before block %d", beamTime(), r.fills.Get(1).TailFrom)
			}
		})
	}
}

func TestAStoreThatKeptTheTimeStopsTheBoardsWithTheRun(t *testing.T) {
	const step = 20 * time.Second
	r, beamTime := steppedRig(t, step)
	for rebooted := r.clock; errors.Is(r.AwaitBoundary(1, r.clock), catalog.ErrAgain); {
		r.pass(200 * time.Millisecond)
		r.report(frontAt(beamTime(), beamTime()+step, r.clock.Sub(rebooted)))
		r.keeperSays("store-0", beamTime())
	}
	_, err := r.StopRun("op", 0, r.clock)
	r.must(err)
	if late := time.Duration(r.fills.Get(1).BoardsStopAt)*time.Second - beamTime(); late < 0 || late > 2*time.Second {
		t.Errorf("the boards stop %v after the command", late)
	}
}

func TestATimekeeperThatIsWrongOrHeldUpDoesNotMoveCommands(t *testing.T) {
	r, beamTime := steppedRig(t, 0)
	r.keeperSays("store-0", beamTime()-5*time.Second)
	for range 4 {
		r.pass(200 * time.Millisecond)
		r.report(frontAt(beamTime(), beamTime(), beamTime()))
		r.keeperSays("farm-0", beamTime()+2*time.Second)
		r.keeperSays("store-0", beamTime())
		r.keeperSays("store-1", beamTime())
	}
	if off := r.fills.Latest(r.fills.Get(1)) - beamTime(); off != 0 {
		t.Errorf("the beam time is off by %v", off)
	}
}

// As after a rolling upgrade, no process is older than the fill.
func TestWithNoTimekeeperCommandsWaitOnlyForAMoment(t *testing.T) {
	r, beamTime := steppedRig(t, 0)
	for range timeline.KeepersWithin / (200 * time.Millisecond) {
		r.pass(200 * time.Millisecond)
		r.report(frontAt(beamTime(), beamTime(), beamTime()))
	}
	r.wantCommandsWithin(beamTime(), 2*time.Second)
}

// The mirrors are stalled, so two dispatchers repeat their last reports. Those happen to be as far apart as their arrivals.
func TestOldReportsThatAgreeAreNoNewsOfTheBeam(t *testing.T) {
	r, _ := steppedRig(t, -time.Hour)
	for range 5 {
		for _, made := range []time.Duration{30 * time.Second, 30*time.Second + 200*time.Millisecond} {
			r.pass(200 * time.Millisecond)
			r.report(frontAt(30*time.Second, made, made))
		}
		if r.pass(time.Second); r.AwaitClock(r.clock) == nil {
			t.Fatal("a command is taken")
		}
	}
}
