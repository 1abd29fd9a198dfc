package ledger

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// runControl starts and stops runs.
type runControl struct {
	*txn
	runs      *runs
	members   *members
	answers   *answers
	history   *history
	menus     *menus
	orders    *orders
	schedules *schedules
}

// StartRun starts a run whose Rate and Block the caller has filled in. notReady
// is why the nodes cannot start one, if they cannot; it does not keep a repeated
// request from getting the run that it started.
func (rc *runControl) StartRun(who string, request api.StartRun, notReady error, now time.Time) (api.Run, error) {
	rc.now = now
	defer rc.answers.awaitAnnouncements(true)
	for _, r := range rc.runs.list {
		if r.Token == request.Token && r.Token != "" {
			return r.Run, nil
		}
	}
	if err := rc.checkStart(request); err != nil {
		return api.Run{}, err
	}
	if _, err := rc.menus.Menu(request.Menu); err != nil {
		return api.Run{}, err
	}
	if notReady != nil {
		return api.Run{}, notReady
	}
	if err := rc.answers.announce(uint64(len(rc.runs.list)) + 1); err != nil {
		return api.Run{}, err
	}
	menu, err := rc.schedules.SwitchMenu(who, request.Menu, now)
	if err != nil {
		return api.Run{}, err
	}
	started := rc.newRun(who, request)
	started.Number, started.Menu = uint32(len(rc.runs.list))+1, menu.Version
	r := rc.runs.add(runRecord{Token: request.Token, StartedBy: who, Run: started, Schedule: rc.schedules.first()})
	rc.noteAbsent(r)
	rc.history.record(who, "run start", fmt.Sprintf("run %d with menu %s", r.Number, menu.Version))
	rc.orders.revise()
	return r.Run, nil
}

// checkStart refuses a new run while another is being taken, unless it is to follow on from that one.
func (rc *runControl) checkStart(request api.StartRun) error {
	open := rc.runs.open()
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
func (rc *runControl) newRun(who string, request api.StartRun) api.Run {
	if !request.Next {
		return api.Run{
			Start: rc.now.Add(rc.members.startLead()).UTC(), Block: request.Block, External: request.External, Detector: request.Detector,
			Rate: request.Rate, Beam: request.Beam, Faults: request.Faults, Scenario: request.Scenario,
		}
	}
	last := rc.runs.open()[0]
	next := last.Run
	beamTime, _ := rc.runs.ahead(last, rc.members.startLead())
	beamTime = max(beamTime, rc.now.Sub(last.Start)+rc.members.startLead()) // the boards keep to the clock while dispatch stands still
	last.Stop, last.StopBlock = true, uint64(max(beamTime, 0)/last.Block)+1
	rc.runs.save(last)
	rc.history.record(who, "run stop", fmt.Sprintf("run %d at block %d, for the next", last.Number, last.StopBlock))
	next.Start, next.Faults = last.Start.Add(time.Duration(last.StopBlock)*last.Block), nil
	return next
}

// StopRun asks a run, or with 0 the newest, to end.
func (rc *runControl) StopRun(who string, number uint32, now time.Time) (api.Run, error) {
	rc.now = now
	if number == 0 {
		number = uint32(len(rc.runs.list))
	}
	r, err := rc.answers.findRun(number)
	if err != nil {
		return api.Run{}, err
	}
	if r.Ended {
		return r.Run, nil
	}
	if rc.answers.confirm(); !r.Stop {
		r.Stop, r.BlocksAtStop = true, r.count()
		rc.runs.save(r)
		rc.history.record(who, "run stop", fmt.Sprintf("run %d", number))
		rc.orders.revise()
	}
	return r.Run, nil
}

// noteAbsent adds the readouts that are absent now to the run's record.
func (rc *runControl) noteAbsent(r *run) {
	absent := slices.Concat(r.Absent, rc.members.indexes(site.Readout, false))
	slices.Sort(absent)
	r.Absent = slices.Compact(absent)
	rc.runs.save(r)
}
