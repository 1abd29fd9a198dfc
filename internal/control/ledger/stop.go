package ledger

// `run stop` is a label, like `run next`. Control commits the block boundary at which the run ends, and the orders ask
// the readouts to end the fill there. The run does not depend on that request. If a readout hears of it late, the blocks
// from the boundary on go into a further run, the fill's tail. Most fills have no tail.

import (
	"cmp"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// stopRecord is what a fill's record says of its stop. The blocks are 0 until the stop has been placed.
type stopRecord struct {
	// StopNs is the beam time at which the fill was told to stop.
	StopNs int64 `json:"stop_ns,omitempty"`
	// TailFrom is the block at whose start the stopped run ends.
	TailFrom uint64 `json:"tail_from,omitempty"`
	// BoardsStopAt is the block at whose start the readouts are asked to end the fill. It is later than TailFrom only if
	// the clock is in doubt.
	BoardsStopAt uint64 `json:"boards_stop_at,omitempty"`
	// CutShortNs is how long before StopNs the feeders' marks ended, if the fill ended without waiting for the feeders.
	CutShortNs int64 `json:"cut_short_ns,omitempty"`
}

// cutShortNs is the beam time before the run's stop that is in no run. Feeders that come back may yet bring it for the tail.
func (r *run) cutShortNs() int64 {
	f := r.fill
	if f.CutShortNs == 0 || r.unasked() || r.followedByNext() {
		return 0
	}
	if f.lastRun().Late && f.count() > f.lastRun().First {
		return min(max(f.StopNs-int64(f.marked(f.count()-1)+1)*int64(f.Block), 0), f.CutShortNs)
	}
	return f.CutShortNs
}

// beforeStop reports whether this is a late run for beam time by which its fill had been cut short.
func (r *run) beforeStop() bool {
	return r.Late && r.fill.CutShortNs > 0 && int64(r.offset()) < r.fill.StopNs
}

// findLeaderWithin is how long the dispatcher may need to report to a new leader. Its call can first spend 4 s on a control
// node that hangs.
const findLeaderWithin = 6 * time.Second

// AwaitBoundary should be called before a stop. It returns ErrAgain while a new leader expects the news of the beam that it
// needs to place the stop, so that the run ends when the history says that it was stopped. The boards stop no later for this.
// If no news comes, the stop is recorded all the same, and is placed afterwards.
func (rc *runControl) AwaitBoundary(number ids.Run, now time.Time) error {
	r := rc.stoppable(number)
	if r == nil || r.fill.Stop || rc.answers.staleError() != nil {
		return nil
	}
	if e := &r.fill.evidence; !e.clockIsSound && e.pace.start.IsZero() && now.Sub(e.since) < findLeaderWithin {
		return ErrAgain
	}
	return nil
}

// StopRun stops the fill whose last run is named. Number 0 means the current run. Naming an earlier run changes
// nothing, since it has already ended.
func (rc *runControl) StopRun(who string, number ids.Run, now time.Time) (model.Run, error) {
	rc.now = now
	if err := rc.answers.staleError(); err != nil {
		rc.answers.awaitAll()
		return model.Run{}, err
	}
	// The stop is recorded even if the run's label is not safe yet, so it never waits for a `run next`.
	if r := rc.stoppable(number); r != nil {
		number = r.Number
		rc.answers.confirm()
		if f := r.fill; !f.Stop {
			f.Stop, f.StopNs = true, int64(now.Sub(f.start))
			rc.placeStop(f)
			rc.fills.save(f)
			rc.history.record(who, "run stop", fmt.Sprintf("run %d", r.Number))
			rc.orders.reviseForStop()
		}
	}
	r, err := rc.answers.findRun(number)
	if err != nil {
		return model.Run{}, err
	}
	rc.answers.confirmRun(r.Number)
	return r.describe(), nil
}

// ForceStop is StopRun with the operator's word that the readouts need not wait for their feeders to reach the stop.
// If the fill has ended without them, its last events no longer wait for them either.
func (rc *runControl) ForceStop(who string, number ids.Run, now time.Time) (model.Run, error) {
	run, err := rc.StopRun(who, number, now)
	if r := rc.stoppable(number); r != nil && !r.fill.Forced && rc.answers.staleError() == nil {
		r.fill.Forced = true
		rc.fills.save(r.fill)
		rc.history.record(who, "run stop", fmt.Sprintf("run %d, without waiting for its feeders", r.Number))
		rc.orders.reviseForStop()
	} else if err == nil {
		rc.giveUpOnFeeders(who, rc.fills.run(run.Number))
	}
	return run, err
}

// stoppable returns the run with this number, or the open fill's current run for number 0, if a stop of that run would
// end its fill. Otherwise it returns nil.
func (rc *runControl) stoppable(number ids.Run) *run {
	r := rc.fills.run(number)
	if open := rc.fills.open(); number == 0 && len(open) > 0 { // after a recovery, a later fill may have ended
		r = currentOf(open[len(open)-1].runs)
	}
	if r == nil || r.followedByNext() || r.fill.Ended {
		return nil
	}
	return r
}

// placeStop chooses the boundary of a stop that has none yet, and reports whether it has done so.
//
// The boundary normally follows the clock, because feeders that lag still hold events from before the command. If no
// node has kept the fill's time, the wall clock may have been stepped. The stop then waits at a barrier: it is placed
// only once the marks have caught up with the beam, and it follows those marks.
func (rc *runControl) placeStop(f *fill) bool {
	if !f.Stop || f.Ended || f.TailFrom != 0 {
		return false
	}
	reached := rc.fills.reached(f)
	if !f.evidence.clockIsSound {
		var known bool
		if reached, known = rc.fills.byPace(f); !known {
			return false
		}
		reached = f.evidence.atLeastKept(reached, rc.now)
		f.StopNs = min(f.StopNs, int64(reached))
	}
	notice := rc.members.notice() - 2*nodeapi.SyncPeriod // a stop does not wait for the mirrors
	boundaryAfter := func(beamTime time.Duration) uint64 { return uint64(max(beamTime+notice, 0)/f.Block) + 1 }
	f.TailFrom = boundaryAfter(reached)
	// Feeders with a constant lag look just like a clock that was set forward. The boards therefore go on until the
	// clock's boundary, so that the tail keeps any events which such feeders still hold.
	f.BoardsStopAt = boundaryAfter(rc.fills.latest(f))
	return true
}

// placeWaitingStop places a stop that had to wait for news of the beam.
func (rc *runControl) placeWaitingStop(f *fill) {
	if rc.placeStop(f) {
		rc.fills.save(f)
		rc.orders.reviseForStop()
	}
}

// reviseForStop is revise for a stop, which goes out before it is mirrored. If a recovery then forgets the stop, the
// dispatcher still reports the fill's end.
func (od *orders) reviseForStop() {
	od.reviewWithheld()
	mustBeSafe := od.changedIn
	od.revise()
	od.changedIn = mustBeSafe
}

// openTail begins the fill's tail, if the block that is about to be added is the first one after the stop.
func (bl *blocks) openTail(f *fill, cut model.BlockCut) {
	if f.TailFrom == 0 || cut.Block != f.TailFrom || f.lastRun().Late {
		return
	}
	stopped := f.lastRun().Number
	tail := bl.tasks.gates.beginUnasked(runRecord{
		Fill: f.Number, First: cut.Block, Marked: cut.Block, Menu: cmp.Or(cut.Menu, f.lastRun().Menu), Tail: true, origin: origin{StartedBy: "ledger"},
	})
	bl.history.record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, which the boards took after the stop of run %d", tail.Number, cut.First, stopped))
}

// emptyRunsAhead leaves without blocks each run that was to begin after the fill's known blocks, since the fill was
// stopped before it could.
func (fs *fills) emptyRunsAhead(f *fill) {
	for _, r := range f.runs {
		if r.First > f.count() {
			r.First = f.count()
			fs.saveRun(r)
		}
	}
}

// nameOfBlock names one of the fill's blocks for the history. The tail has no run number until its first block is added.
func (f *fill) nameOfBlock(number uint64) string {
	if f.TailFrom != 0 && number >= f.TailFrom && !f.lastRun().unasked() && !f.final() {
		return fmt.Sprintf("the tail of fill %d, block %d", f.Number, number-f.TailFrom)
	}
	run, block := f.place(number)
	return fmt.Sprintf("run %d, block %d", run, block)
}
