package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/siteversion"
)

// runControl starts and stops runs.
type runControl struct {
	*txn
	boardChecks *boardChecks
	fills       *fills
	members     *members
	answers     *answers
	history     *history
	menus       *menus
	orders      *orders
	schedules   *schedules
	gates       *gates
}

// StartRun starts a fill, whose Rate and Block the caller has filled in. With request.Next it starts a further run of
// the current fill instead. notReady says why the nodes cannot start a fill, or is nil. A repeated request gets the run
// that its first try started, whatever notReady says.
func (rc *runControl) StartRun(who string, request userapi.StartRun, notReady error, now time.Time) (model.Run, error) {
	rc.now = now
	at := slices.IndexFunc(rc.fills.runs, func(r *run) bool { return r.Token == request.Token && r.Token != "" })
	unused, err := rc.fills.unusedBefore(request.Number)
	err = cmp.Or(err, rc.gates.checkPassedOver(request.Number))
	by := origin{Token: request.Token, StartedBy: who, Unused: unused}
	isNew := at < 0
	switch {
	case at >= 0 && request.Number != 0 && request.Number != rc.fills.runs[at].Number:
		err = rpc.ErrConflict.With("this token has started run %d, so it cannot start run %d", rc.fills.runs[at].Number, request.Number)
	case at >= 0:
		err = nil
	case err != nil:
	case request.Next:
		at, err = len(rc.fills.runs), rc.beginNext(by, request.Number != 0)
	default:
		at, err = len(rc.fills.runs), rc.beginFill(by, request, notReady)
	}
	if err != nil {
		rc.answers.awaitRuns(lastNumber(rc.fills.runs)) // the error may name the newest run
		return model.Run{}, err
	}
	r := rc.fills.runs[at]
	if isNew && request.Number != 0 {
		rc.history.noteChosen(who, r.Number)
	}
	rc.answers.confirmRun(r.Number)
	return r.describe(), nil
}

// checkNotStopping refuses a new run while a fill that was told to stop has not ended.
func checkNotStopping(open []*fill) error {
	if len(open) > 0 && open[0].Stop {
		return rpc.ErrConflict.With("run %d has not ended yet; it is stopping", currentOf(open[0].runs).Number)
	}
	return nil
}

func (rc *runControl) beginFill(by origin, request userapi.StartRun, notReady error) error {
	if request.External && len(request.Beam)+len(request.Faults) > 0 {
		return rpc.ErrInvalid.With(`"beam" and "board_faults" steer the generator, and this run would take outside feeders; end it with a stop`)
	}
	if open := rc.fills.open(); len(open) > 0 {
		return cmp.Or(checkNotStopping(open),
			error(rpc.ErrConflict.With("run %d has not ended; stop it with `kestrel run stop`, or change run with `kestrel run next`", open[0].lastRun().Number)))
	}
	if _, err := rc.menus.Menu(request.Menu); err != nil {
		return err
	}
	if notReady != nil {
		return notReady
	}
	who, number := by.StartedBy, rc.fills.nextNumber()+by.Unused
	by.Absent = rc.members.indexes(site.Readout, false)
	if err := rc.answers.announce(uint64(number)); err != nil {
		return err
	}
	menu, err := rc.schedules.SwitchMenu(who, request.Menu, rc.now)
	if err != nil {
		return err
	}
	if request.Number == 0 { // only now that nothing can refuse the start
		rc.history.makeOwedSkip()
		number = rc.fills.nextNumber()
	}
	if rc.SiteVersion() < siteversion.Third {
		request.Detector.Parts = nil
	}
	f := rc.fills.add(fillRecord{
		Fill: model.Fill{
			Number: ids.Fill(number), Period: model.Period{
				Start: rc.now.Add(rc.members.startLead()).UTC(), Block: request.Block, External: request.External,
				Detector: request.Detector, Rate: request.Rate, Beam: request.Beam, Menu: menu.Version, Faults: request.Faults, Scenario: request.Scenario,
			},
		},
		origin:     by,
		Schedule:   rc.schedules.first(),
		BoardCheck: rc.boardChecks.first(),
	})
	rc.members.beginList(f.Number)
	f.evidence.clockIsSound, f.evidence.datedHere = true, true
	rc.fills.save(f)
	rc.history.record(who, "run start", fmt.Sprintf("run %d with menu %s", f.Number, menu.Version))
	rc.orders.revise()
	return nil
}

// beginNext labels the fill's blocks from the next boundary on as a new run. The orders do not change, so it needs no notice.
func (rc *runControl) beginNext(by origin, numbered bool) error {
	open := rc.fills.open()
	if len(open) == 0 {
		return rpc.ErrConflict.With("no run is being taken; start one with `kestrel run start`")
	} else if err := checkNotStopping(open); err != nil {
		return err
	}
	f, schedule := open[0], open[0].schedule()
	last := f.lastRun()
	beamTime := rc.fills.latest(f)
	first := max(uint64(max(beamTime, 0)/f.Block)+1, f.count(), last.First+1)
	if len(f.Beam) > 0 && time.Duration(first)*f.Block >= profile.Length(f.Beam) {
		return rpc.ErrConflict.With("run %d has a set length, and ends by itself before another could begin", last.Number)
	}
	if err := rc.answers.refuseUnsafeChange(); err != nil {
		return err
	}
	by.Absent = rc.members.indexes(site.Readout, false)
	if !numbered {
		rc.history.makeOwedSkip()
	}
	r := rc.fills.beginRun(runRecord{Fill: f.Number, First: first, Marked: first, Menu: schedule.Menus[schedule.MenuAt(first)].Menu, origin: by})
	rc.history.record(by.StartedBy, "run stop", fmt.Sprintf("run %d at block %d, for the next", last.Number, first-last.First))
	rc.history.record(by.StartedBy, "run start", fmt.Sprintf("run %d with menu %s", r.Number, r.Menu))
	return nil
}

// noteAbsent records the readouts that are absent or skipped now, in each run of a fill that is still being built.
func (rc *runControl) noteAbsent(f *fill, skipped []int) {
	for _, r := range slices.Backward(f.runs) {
		if r.ended() && (f.Ended || f.claimed.Covers(r.span())) {
			return
		}
		absent := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Absent, skipped, rc.members.indexes(site.Readout, false)))))
		if len(absent) > len(r.Absent) {
			r.Absent = absent
			rc.fills.saveRun(r)
		}
	}
}
