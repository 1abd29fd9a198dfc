package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// maskAfterHiddenStep returns by how much a mask is in the past. All clocks have been set back by 10 s, the readouts have
// rebooted, and their feeders lag by as much. witnessed says whether the new leader's process ran through all that.
func maskAfterHiddenStep(t *testing.T, witnessed bool) time.Duration {
	const step = 10 * time.Second
	r := newRig(t, 2)
	start := r.fills.get(1).start
	if r.config.ClockSteps = new(ClockSteps); witnessed {
		r.config.ClockSteps.Note(start.Add(-time.Second), 0)
		r.config.ClockSteps.Note(start.Add(time.Second), 2*time.Second)
	}
	r.config.ClockSteps.Note(start.Add(time.Minute-step), time.Minute+time.Second)
	r.pass(time.Minute) // the rig's clock is now the one that was set back
	r.elect()
	for r.AwaitClock(r.clock) != nil {
		r.pass(reportEvery)
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime()), ClockNs: int64(r.beamTime())}})
	}
	r.mask(1, true)
	return r.beamTime() + step - time.Duration(r.fills.get(1).Schedule.Masks[0].GivenNs)
}

func TestALeaderThatSawItsClockSetBackPlacesNoCommandInThePast(t *testing.T) {
	if early := maskAfterHiddenStep(t, true); early != 0 {
		t.Errorf("the mask is placed %v before its command", early)
	}
}

func TestOpenBugAStepThatNoNodeSawPutsACommandInThePast(t *testing.T) {
	openbug.Expect(t, maskAfterHiddenStep(t, false) > 0, "W11: a step back of all clocks is hidden by feeders that lag")
}
