package ledger

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// checkStart refuses a new run while another is being taken, unless it is to follow on from that one.
func (l *Ledger) checkStart(request api.StartRun) error {
	open := l.openRuns()
	switch {
	case len(open) > 0 && (!request.Next || len(open) > 1 || open[0].Stop):
		if open[0].Stop {
			return api.ErrConflict.With("run %d has not ended yet; it is stopping", open[0].Number)
		}
		return api.ErrConflict.With("run %d has not ended; stop it with `kestrel run stop`, or change run with `kestrel run next`", open[0].Number)
	case !request.Next:
		return nil
	case len(open) == 0:
		return api.ErrConflict.With("no run is being taken; start one with `kestrel run start`")
	case len(open[0].Beam) > 0:
		return api.ErrConflict.With("run %d has a set length, and ends by itself", open[0].Number)
	}
	return nil
}

// newRun is the run that a request starts. One that follows on is like the one before
// it, and starts at the very block boundary at which that one is told to stop.
func (l *Ledger) newRun(who string, request api.StartRun) api.Run {
	if !request.Next {
		return api.Run{
			Start: l.now.Add(l.startLead()).UTC(), Block: request.Block, External: request.External, Detector: request.Detector,
			Rate: request.Rate, Beam: request.Beam, Faults: request.Faults, Scenario: request.Scenario,
		}
	}
	last := l.openRuns()[0]
	next := last.Run
	beamTime, _ := l.ahead(last, l.startLead())
	beamTime = max(beamTime, l.now.Sub(last.Start)+l.startLead()) // the boards keep to the clock while dispatch stands still
	last.Stop, last.StopBlock = true, uint64(max(beamTime, 0)/last.Block)+1
	l.saveRun(last)
	l.record(who, "run stop", fmt.Sprintf("run %d at block %d, for the next", last.Number, last.StopBlock))
	next.Start, next.Faults = last.Start.Add(time.Duration(last.StopBlock)*last.Block), nil
	return next
}
