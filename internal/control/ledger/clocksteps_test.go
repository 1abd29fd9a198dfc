package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// electAmongRebooted elects a leader, and lets it watch marks that are some way behind all wall clocks.
func (r *rig) electAmongRebooted(marksBehind time.Duration) {
	r.elect()
	for r.AwaitClock(r.clock) != nil {
		r.pass(reportEvery)
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime() - marksBehind), ClockNs: int64(r.beamTime())}})
	}
}

// watchOrder has the next leader get the fill's order a second before the start, on a clock that may be wrong. After a
// while that clock takes a step.
func (r *rig) watchOrder(wrongBy, after, step time.Duration) {
	f, c := r.fills.Get(1), new(timeline.ClockSteps)
	look := func(uptime, ahead time.Duration) { c.Note(f.Start.Add(uptime-time.Hour-time.Second+ahead), uptime) }
	look(0, wrongBy)
	c.NoteOrders(&model.Orders{})
	look(time.Hour, wrongBy)
	c.NoteOrders(&model.Orders{Fill: &f.Fill})
	look(time.Hour+after, wrongBy)
	look(time.Hour+after, wrongBy+step)
	look(time.Hour+2*time.Minute, wrongBy+step)
	r.config.ClockSteps = c
}

// maskAfterHiddenStep returns by how much a mask is in the past. All clocks have been set back by 10 s, the readouts have
// rebooted, and their feeders lag by as much. witnessed says whether the new leader's process ran through all that.
func maskAfterHiddenStep(t *testing.T, witnessed bool) time.Duration {
	const step = 10 * time.Second
	r := newRig(t, 2)
	start := r.fills.Get(1).Started
	if r.config.ClockSteps = new(timeline.ClockSteps); witnessed {
		r.config.ClockSteps.Note(start.Add(-time.Second), 0)
		r.config.ClockSteps.Note(start.Add(time.Second), 2*time.Second)
	}
	r.config.ClockSteps.Note(start.Add(time.Minute-step), time.Minute+time.Second)
	r.pass(time.Minute) // the rig's clock is now the one that was set back
	r.electAmongRebooted(0)
	r.mask(1, true)
	return r.beamTime() + step - time.Duration(r.fills.Get(1).Schedule.Masks[0].GivenNs)
}

func TestALeaderThatSawItsClockSetBackPlacesNoCommandInThePast(t *testing.T) {
	if early := maskAfterHiddenStep(t, true); early != 0 {
		t.Errorf("the mask is placed %v before its command", early)
	}
}

func TestLimitAStepThatNoNodeSawPutsACommandInThePast(t *testing.T) {
	openbug.Limit(t, maskAfterHiddenStep(t, false) > 0, "a step back of all clocks is hidden by feeders that lag")
}

func TestALeaderThatSawTheFillOrderedPlacesCommandsByItsOwnClock(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ wrongBy, after, step, marksBehind, want time.Duration }{
		"a long step back hides a lag":       {after: 5 * s, step: -40 * s, want: 40 * s},
		"a step back comes before the start": {after: s / 2, step: -10 * s, want: 10 * s},
		"a step forward looks like a lag":    {after: 5 * s, step: 20 * s, marksBehind: 20 * s, want: -20 * s},
		"a long lag looks like a step":       {marksBehind: 40 * s},
		"its wrong clock was corrected":      {wrongBy: 10 * time.Minute, after: 5 * s, step: -10 * time.Minute, want: timeline.LongestHiddenLag},
	} {
		r := newRig(t, 2)
		r.watchOrder(c.wrongBy, c.after, c.step)
		r.pass(time.Minute)
		r.electAmongRebooted(c.marksBehind)
		r.mask(1, true)
		if got := time.Duration(r.fills.Get(1).Schedule.Masks[0].GivenNs) - r.beamTime(); got != c.want {
			t.Errorf("if %s, the mask is placed %v after the wall clock's beam time, and belongs %v after", name, got, c.want)
		}
	}
}

// boardsOutlastStop reports whether the boards are to go on past a stop. All clocks have been set forward by 20 s, and
// the readouts have rebooted.
func boardsOutlastStop(t *testing.T, witnessed bool) bool {
	const step = 20 * time.Second
	r := newRig(t, 2)
	if witnessed {
		r.watchOrder(0, 5*time.Second, step)
	}
	r.pass(time.Minute)
	r.electAmongRebooted(step)
	if _, err := r.StopRun("op", 0, r.clock); err != nil {
		t.Fatal(err)
	}
	f := r.fills.Get(1)
	return f.BoardsStopAt == 0 || f.BoardsStopAt > f.TailFrom
}

func TestALeaderThatHasKeptTheTimeStopsTheBoardsWithTheRun(t *testing.T) {
	if boardsOutlastStop(t, true) {
		t.Error("the boards go on after the stop")
	}
}

func TestLimitAStepThatNoNodeSawLetsTheBoardsGoOnAfterAStop(t *testing.T) {
	openbug.Limit(t, boardsOutlastStop(t, false), "after a step of the clocks and a reboot of every readout, the boards go on after a stop")
}
