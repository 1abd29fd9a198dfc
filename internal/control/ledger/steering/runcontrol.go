package steering

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/siteversion"
)

// RunControl starts and stops runs.
type RunControl struct {
	*persist.Txn
	boardChecks *BoardChecks
	fills       *timeline.Fills
	members     *roster.Members
	answers     *bulletin.Answers
	history     *bulletin.History
	menus       *bulletin.Menus
	orders      *bulletin.Orders
	schedules   *Schedules
	gates       *gating.Gates

	wait feederWait
}

func NewRunControl(
	boardChecks *BoardChecks, tx *persist.Txn, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History,
	menus *bulletin.Menus, orders *bulletin.Orders, schedules *Schedules, gates *gating.Gates,
) *RunControl {
	return &RunControl{
		boardChecks: boardChecks, Txn: tx, fills: fills, members: members, answers: answers, history: history, menus: menus,
		orders: orders, schedules: schedules, gates: gates,
	}
}

// StartRun starts a fill, whose Rate and Block the caller has filled in. With request.Next it starts a further run of
// the current fill instead. notReady says why the nodes cannot start a fill, or is nil. A repeated request gets the run
// that its first try started, whatever notReady says.
func (rc *RunControl) StartRun(who string, request userapi.StartRun, notReady error, now time.Time) (model.Run, error) {
	rc.Now = now
	at := slices.IndexFunc(rc.fills.Runs, func(r *timeline.Run) bool { return r.Token == request.Token && r.Token != "" })
	unused, err := rc.fills.UnusedBefore(request.Number)
	err = cmp.Or(err, rc.gates.CheckPassedOver(request.Number))
	by := timeline.Origin{Token: request.Token, StartedBy: who, Unused: unused}
	isNew := at < 0
	switch {
	case at >= 0 && request.Number != 0 && request.Number != rc.fills.Runs[at].Number:
		err = rpc.ErrConflict.With("this token has started run %d, so it cannot start run %d", rc.fills.Runs[at].Number, request.Number)
	case at >= 0:
		err = nil
	case err != nil:
	case request.Next:
		at, err = len(rc.fills.Runs), rc.beginNext(by, request.Number != 0)
	default:
		at, err = len(rc.fills.Runs), rc.beginFill(by, request, notReady)
	}
	if err != nil {
		rc.answers.AwaitRuns(timeline.LastNumber(rc.fills.Runs)) // the error may name the newest run
		return model.Run{}, err
	}
	r := rc.fills.Runs[at]
	if isNew && request.Number != 0 {
		rc.history.NoteChosen(who, r.Number)
	}
	rc.answers.ConfirmRun(r.Number)
	return r.Describe(), nil
}

// checkNotStopping refuses a new run while a fill that was told to stop has not ended.
func checkNotStopping(open []*timeline.Fill) error {
	if len(open) > 0 && open[0].Stop {
		return rpc.ErrConflict.With("run %d has not ended yet; it is stopping", timeline.CurrentOf(open[0].Runs).Number)
	}
	return nil
}

func (rc *RunControl) beginFill(by timeline.Origin, request userapi.StartRun, notReady error) error {
	if request.External && len(request.Beam)+len(request.Faults) > 0 {
		return rpc.ErrInvalid.With(`"beam" and "board_faults" steer the generator, and this run would take outside feeders; end it with a stop`)
	}
	if slices.ContainsFunc(request.Faults, func(f profile.BoardFault) bool { return f.Factor != 0 }) {
		if err := rc.Needs(siteversion.Third, "a scenario with scale_board"); err != nil {
			return err
		}
	}
	// Before site version 4, a new leader may not know of a standstill of which the caller has been told.
	open := rc.fills.Open()
	yields := len(open) > 0 && (open[0].HasStoodStill() || open[0].Stop && open[0].External && rc.SiteVersion() < siteversion.Fourth)
	if len(open) > 0 && !yields {
		return cmp.Or(checkNotStopping(open),
			error(rpc.ErrConflict.With("run %d has not ended; stop it with `kestrel run stop`, or change run with `kestrel run next`", open[0].LastRun().Number)))
	}
	if _, err := rc.menus.Menu(request.Menu); err != nil {
		return err
	}
	if notReady != nil {
		return notReady
	} else if yields {
		return rc.yieldToStart(by.StartedBy, open[0])
	}
	who, number := by.StartedBy, rc.fills.NextNumber()+by.Unused
	by.Absent = rc.members.Indexes(site.Readout, false)
	if err := rc.answers.Announce(uint64(number)); err != nil {
		return err
	}
	menu, err := rc.schedules.SwitchMenu(who, request.Menu, rc.Now)
	if err != nil {
		return err
	}
	if request.Number == 0 { // only now that nothing can refuse the start
		rc.history.MakeOwedSkip()
		number = rc.fills.NextNumber()
	}
	if rc.SiteVersion() < siteversion.Third {
		request.Detector.Parts = nil
	}
	f := rc.fills.Add(timeline.FillRecord{
		Fill: model.Fill{
			Number: ids.Fill(number), Period: model.Period{
				Start: rc.Now.Add(rc.members.StartLead()).UTC(), Block: request.Block, External: request.External,
				Detector: request.Detector, Rate: request.Rate, Beam: request.Beam, Menu: menu.Version, Faults: request.Faults, Scenario: request.Scenario,
			},
		},
		Origin:     by,
		Schedule:   rc.schedules.first(),
		BoardCheck: rc.boardChecks.first(),
	})
	rc.members.BeginList(f.Number)
	f.Evidence.ClockIsSound, f.Evidence.DatedHere = true, true
	rc.fills.Save(f)
	rc.history.Record(who, "run start", fmt.Sprintf("run %d with menu %s", f.Number, menu.Version))
	rc.orders.Revise()
	return nil
}

// beginNext labels the fill's blocks from the next boundary on as a new run. The orders do not change, so it needs no notice.
func (rc *RunControl) beginNext(by timeline.Origin, numbered bool) error {
	open := rc.fills.Open()
	if len(open) == 0 {
		return rpc.ErrConflict.With("no run is being taken; start one with `kestrel run start`")
	} else if err := checkNotStopping(open); err != nil {
		return err
	}
	f, schedule := open[0], open[0].FullSchedule()
	last := f.LastRun()
	beamTime := rc.fills.Latest(f)
	first := max(uint64(max(beamTime, 0)/f.Block)+1, f.Count(), last.First+1)
	if len(f.Beam) > 0 && time.Duration(first)*f.Block >= profile.Length(f.Beam) {
		return rpc.ErrConflict.With("run %d has a set length, and ends by itself before another could begin", last.Number)
	}
	if err := rc.answers.RefuseUnsafeChange(); err != nil {
		return err
	}
	by.Absent = rc.members.Indexes(site.Readout, false)
	if !numbered {
		rc.history.MakeOwedSkip()
	}
	r := rc.fills.BeginRun(timeline.RunRecord{Fill: f.Number, First: first, Marked: first, Menu: schedule.Menus[schedule.MenuAt(first)].Menu, Origin: by})
	rc.history.Record(by.StartedBy, "run stop", fmt.Sprintf("run %d at block %d, for the next", last.Number, first-last.First))
	rc.history.Record(by.StartedBy, "run start", fmt.Sprintf("run %d with menu %s", r.Number, r.Menu))
	return nil
}

// NoteAbsent records the readouts that are absent or skipped now, in each run of a fill that is still being built.
func (rc *RunControl) NoteAbsent(f *timeline.Fill, skipped []int) {
	for _, r := range slices.Backward(f.Runs) {
		if r.Ended() && (f.Ended || f.Claimed.Covers(r.Span())) {
			return
		}
		absent := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Absent, skipped, rc.members.Indexes(site.Readout, false)))))
		if len(absent) > len(r.Absent) {
			r.Absent = absent
			rc.fills.SaveRun(r)
		}
	}
}
