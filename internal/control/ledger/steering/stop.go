package steering

// `run stop` is a label, like `run next`. Control commits the block boundary at which the run ends, and the orders ask
// the readouts to end the fill there. The run does not depend on that request. If a readout hears of it late, the blocks
// from the boundary on go into a further run, the fill's tail. Most fills have no tail.

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// FindLeaderWithin is how long the dispatcher may need to report to a new leader. Its call can first spend 4 s on a control
// node that hangs.
const FindLeaderWithin = 6 * time.Second

// AwaitBoundary should be called before a stop. It returns ErrAgain while a new leader expects the news of the beam that it
// needs to place the stop, so that the run ends when the history says that it was stopped. The boards stop no later for this.
// If no news comes, the stop is recorded all the same, and is placed afterwards.
func (rc *RunControl) AwaitBoundary(number ids.Run, now time.Time) error {
	r := rc.stoppable(number)
	if r == nil || r.OwnFill.Stop || rc.answers.StaleError() != nil {
		return nil
	}
	if e := &r.OwnFill.Evidence; !e.ClockIsSound && e.Pace.Start.IsZero() && now.Sub(e.Since) < FindLeaderWithin {
		return catalog.ErrAgain
	}
	return nil
}

// StopRun stops the fill whose last run is named. Number 0 means the current run. Naming an earlier run changes
// nothing, since it has already ended.
func (rc *RunControl) StopRun(who string, number ids.Run, now time.Time) (model.Run, error) {
	rc.Now = now
	if err := rc.answers.StaleError(); err != nil {
		rc.answers.AwaitAll()
		return model.Run{}, err
	}
	// The stop is recorded even if the run's label is not safe yet, so it never waits for a `run next`.
	if r := rc.stoppable(number); r != nil {
		number = r.Number
		rc.answers.Confirm()
		if f := r.OwnFill; f.Advance(timeline.StopGiven) {
			f.StopNs = int64(now.Sub(f.Started))
			rc.placeStop(f)
			rc.fills.Save(f)
			rc.history.Record(who, "run stop", fmt.Sprintf("run %d", r.Number))
			rc.orders.ReviseForStop()
		}
	}
	r, err := rc.answers.FindRun(number)
	if err != nil {
		return model.Run{}, err
	}
	rc.answers.ConfirmRun(r.Number)
	return r.Describe(), nil
}

// ForceStop is StopRun with the operator's word that the readouts need not wait for their feeders to reach the stop.
// If an earlier program has ended the fill without them, its last events no longer wait for them either.
func (rc *RunControl) ForceStop(who string, number ids.Run, now time.Time) (model.Run, error) {
	run, err := rc.StopRun(who, number, now)
	if r := rc.stoppable(number); r != nil && rc.answers.StaleError() == nil && r.OwnFill.Advance(timeline.ForceGiven) {
		rc.fills.Save(r.OwnFill)
		rc.history.Record(who, "run stop", fmt.Sprintf("run %d, without waiting for its feeders", r.Number))
		rc.orders.ReviseForStop()
	} else if err == nil {
		rc.giveUpOnFeeders(who, rc.fills.Run(run.Number))
	}
	return run, err
}

// stoppable returns the run with this number, or the open fill's current run for number 0, if a stop of that run would
// end its fill. Otherwise it returns nil.
func (rc *RunControl) stoppable(number ids.Run) *timeline.Run {
	r := rc.fills.Run(number)
	if open := rc.fills.Open(); number == 0 && len(open) > 0 { // after a recovery, a later fill may have ended
		r = timeline.CurrentOf(open[len(open)-1].Runs)
	}
	if r == nil || r.FollowedByNext() || r.OwnFill.Ended {
		return nil
	}
	return r
}

// placeStop chooses the boundary of a stop that has none yet, and reports whether it has done so.
//
// The boundary normally follows the clock, because feeders that lag still hold events from before the command. If no
// node has kept the fill's time, the wall clock may have been stepped. The stop then waits at a barrier: it is placed
// only once the marks have caught up with the beam, and it follows those marks.
func (rc *RunControl) placeStop(f *timeline.Fill) bool {
	if !f.Stop || f.Ended || f.TailFrom != 0 {
		return false
	}
	reached := rc.fills.Reached(f)
	if !f.Evidence.ClockIsSound {
		var known bool
		if reached, known = rc.fills.ByPace(f); !known {
			return false
		}
		reached = f.Evidence.AtLeastKept(reached, rc.Now)
		f.StopNs = min(f.StopNs, int64(reached))
	}
	notice := rc.members.Notice() - 2*nodeapi.SyncPeriod // a stop does not wait for the mirrors
	boundaryAfter := func(beamTime time.Duration) uint64 { return uint64(max(beamTime+notice, 0)/f.Block) + 1 }
	f.TailFrom = boundaryAfter(reached)
	// Feeders with a constant lag look just like a clock that was set forward. The boards therefore go on until the
	// clock's boundary, so that the tail keeps any events which such feeders still hold.
	f.BoardsStopAt = boundaryAfter(rc.fills.Latest(f))
	return true
}

// placeWaitingStop places a stop that had to wait for news of the beam.
func (rc *RunControl) placeWaitingStop(f *timeline.Fill) {
	if rc.placeStop(f) {
		rc.fills.Save(f)
		rc.orders.ReviseForStop()
	}
}

// giveUpOnFeeders is the operator's word that the feeders of an ended fill will not return. The held verdicts then count,
// and the dispatcher builds what some feeders have brought without waiting for the rest.
func (rc *RunControl) giveUpOnFeeders(who string, r *timeline.Run) {
	if f := r.OwnFill; len(f.FeedersAwaited) > 0 || f.External && f.Ended && !f.Forced && rc.orders.MayBeRefed(f) {
		f.FeedersAwaited, f.Forced = nil, true
		rc.fills.Save(f)
		rc.orders.Revise()
		rc.history.Record(who, "run stop", fmt.Sprintf("run %d, whose last events no longer wait for its feeders", r.Number))
		rc.answers.Confirm()
	}
}
