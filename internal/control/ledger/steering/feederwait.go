package steering

// A stopped fill waits for its feeders, but the boards often stay off after a power cut, and run control waits for a run's
// end before it starts the next. So a standstill lets the stop return, and the next start then ends the wait. See timeline.Phase.
// Spilled events that wait for room in the disk buffer are treated alike, except that the start gives nothing up.

import (
	"fmt"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

const (
	// standstillAfter is how long the feeders must have sent nothing for a stop to return.
	standstillAfter = 30 * time.Second
	// idleAfter is how long they must have sent nothing for a start to give up on them. It also replaces standstillAfter in
	// a fill that has never had a mark.
	idleAfter = 5 * time.Second
	// A start waits for at least startGrace, in which a feeder that is back can connect. It waits for feeders that go on
	// sending until startPatience is over, which is half of the time for which a run control is advised to repeat its call.
	startGrace, startPatience = 2 * time.Second, time.Minute
	// buildPatience is how long a start waits for the farm to build a spilled backlog. It is less than `run start` waits by default.
	buildPatience = 20 * time.Second
)

// feederWait is what this leader knows of the open fill's wait for its feeders.
type feederWait struct {
	fill ids.Fill
	nodeapi.FeederWait
	// The next fill has been asked for since firstAsked, with no gap of startPatience.
	firstAsked, lastAsked time.Time
}

func (w *feederWait) readouts() string {
	const mostNamed = 8
	var names []string
	for _, index := range w.Readouts[:min(len(w.Readouts), mostNamed)] {
		names = append(names, site.Node{Role: site.Readout, Index: index}.Name())
	}
	if more := len(w.Readouts) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// noteWait takes the dispatcher's word on the feeders of an open fill.
func (rc *RunControl) noteWait(f *timeline.Fill, report nodeapi.BlockReport) {
	if f.Ended {
		return
	}
	if rc.wait.fill != f.Number {
		rc.wait = feederWait{fill: f.Number}
	}
	patience := max(standstillAfter, f.Block+idleAfter) // a feeder need mark only the boundaries
	if report.Front.BeamNs == 0 && f.Count() == 0 {
		patience = idleAfter
	}
	if rc.wait.FeederWait = report.Wait; report.Wait.StillFor >= patience && f.Advance(timeline.Standstill) {
		f.StoodStill = rc.SiteVersion() >= siteversion.Fourth
		rc.fills.Save(f)
		rc.history.Record("ledger", "feeders awaited", fmt.Sprintf("run %d stays open for the feeders of %s", timeline.CurrentOf(f.Runs).Number, rc.wait.readouts()))
	}
	// A forced stop names no readouts, so it never takes back the word that has let it return.
	if len(report.Wait.Readouts) > 0 {
		f.AwaitReadouts()
	} else if f.Stop && report.Spilled != nil && report.Spilled.AwaitRoom && f.AwaitRoom() {
		f.StoodStill = rc.SiteVersion() >= siteversion.Fourth
		rc.fills.Save(f)
		rc.history.Record("ledger", "room awaited", fmt.Sprintf("run %d stays open for spilled events, which wait for room in the disk buffer", timeline.CurrentOf(f.Runs).Number))
	}
}

// StoreStandstills puts on record the standstills that site version 3 could not store.
func (rc *RunControl) StoreStandstills() {
	for _, f := range rc.fills.Open() {
		if f.HasStoodStill() && !f.StoodStill {
			f.StoodStill = true
			rc.fills.Save(f)
		}
	}
}

// yieldToStart is called for each request for the next fill that only a fill which awaits its feeders holds up. It gives up
// on those feeders once none is sending. The error tells the caller to ask again.
func (rc *RunControl) yieldToStart(who string, f *timeline.Fill) error {
	w, run := &rc.wait, timeline.CurrentOf(f.Runs).Number
	if rc.Now.Sub(w.lastAsked) > startPatience {
		w.firstAsked = rc.Now
	}
	if w.lastAsked = rc.Now; f.Phase() == timeline.GivingUp || w.fill != f.Number || len(w.Readouts) == 0 {
		return rpc.ErrNotReady.With("the last events of run %d are being built", run)
	}
	waited := rc.Now.Sub(w.firstAsked)
	if (waited >= startGrace && w.StillFor >= idleAfter || waited >= startPatience) && f.Advance(timeline.NextStart) {
		rc.fills.Save(f)
		rc.history.Record(who, "run stop", fmt.Sprintf("run %d, without waiting for the feeders of %s, since the next fill is to start", run, w.readouts()))
		rc.orders.ReviseForStop()
	}
	return rpc.ErrNotReady.With("run %d is taking what the feeders of %s still send; ask again, or give `kestrel run stop --force`", run, w.readouts())
}

// startIsOverdue reports whether the next fill has waited so long for the farm that a fill's spilled backlog must wait instead.
// It never waits for stage two.
func (rc *RunControl) startIsOverdue(f *timeline.Fill, rest *nodeapi.SpilledEnd) bool {
	w := &rc.wait
	return w.fill == f.Number && (w.lastAsked.Sub(w.firstAsked) >= buildPatience || rest.AwaitRoom && rc.Now.Sub(w.lastAsked) <= startPatience)
}
