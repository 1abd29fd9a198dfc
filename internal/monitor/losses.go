package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/monitor/account"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// This file turns the account of losses into the status's totals and the alarms. The banner and the history follow those.

const (
	// Incomplete events get their own alarm once they are incompleteWarning of all events, and come at
	// leastIncompletePerS or more. Fewer than that only add to the run's notice of lost events.
	incompleteWarning, incompleteCritical = 0.001, 0.01
	leastIncompletePerS                   = 1.5
	// eventsLost is the name of that notice.
	eventsLost = "events_lost"
)

// countLosses updates the account, and puts the fills' records and the newest run's losses in the status. It returns the
// new losses, by the alarm that they belong to.
func (m *Monitor) countLosses(o *observation, reports []account.Report) (costs []logbook.Cost) {
	o.LiveTime = model.LiveTime{Now: 1, Run: 1}
	if o.Run == nil {
		return nil
	}
	closedUntil := o.Time.Add(-time.Duration(o.Backlog.OldestOpenS*float64(time.Second)) - o.Run.Block)
	followed := m.account.Followed()
	noted := m.account.Noted()
	changes := m.account.Update(o.Time, closedUntil, o.ledger.Runs, reports)
	if len(changes) > 0 || !slices.Equal(followed, m.account.Followed()) || noted != m.account.Noted() {
		m.logbook.Keep(accountRecord, m.account)
	}
	for cause, c := range changes {
		if cause != account.LinesOff { // whose alarm has no total
			costs = append(costs, costsOf(cause, c, o.ledger.Runs[0].Start)...)
		}
	}
	o.justDropped = changes[account.Prescaled].Reported+changes[account.Unexamined].Reported > 0

	lost := m.account.Runs[len(m.account.Runs)-1].Losses()
	o.DeadTimeEvents, o.IncompleteEvents, o.PrescaledEvents, o.UnexaminedEvents = lost.DeadTime, lost.Incomplete, lost.Prescaled, lost.Unexamined
	o.MaskedEvents = lost.Masked
	o.Rates.DeadTime, o.lacked = m.account.DeadPerS(), m.run.Lacked
	if _, heard := o.dispatcher(); !heard && o.running() { // it may be cut off from control, and then only the readouts tell of what they give up
		for _, p := range o.live(site.Readout) {
			o.Rates.DeadTime = max(o.Rates.DeadTime, p.rate("dead_time_events"))
		}
	}
	// The ledger knows only the blocks whose beam time is over, so the events since then are estimated.
	var unmarked, uncounted uint64
	if o.Rates.Known {
		m.run.InputPerS = o.Rates.Input
	}
	if o.running() {
		unmarked = uint64(m.run.InputPerS * max(o.Time.Sub(o.Run.Began())-time.Duration(o.Run.Blocks)*o.Run.Block, 0).Seconds())
	}
	if o.Fills = model.RecordsOfFills(o.ledger.FillRuns, m.account.Losses()); len(o.Fills) > 0 {
		fill := &o.Fills[0]
		o.overflows, o.OverflowEvents = m.overflows.follow(o, m.config.Site, fill.Unrecorded(), m.run.InputPerS)
		uncounted = max(o.OverflowEvents+lost.Unrecorded(), o.underMask(unmarked)) - lost.Unrecorded()
		fill.UncountedMasked = uncounted - o.OverflowEvents
		fill.Extend(unmarked, uncounted)
	}
	o.LiveTime.Now = (1 - share(o.Rates.DeadTime, o.Rates.Input)) * (1 - o.incompleteShare())
	if len(o.overflows) > 0 {
		o.LiveTime.Now = 0
	}
	// The run's live time is its recorded share, worked out as the fill's is, so that the two cannot disagree.
	o.UnheardEvents = model.UnheardEvents(o.ledger.FillRuns, *o.Run)
	run := model.FillRecord{Losses: lost}
	run.Extend(o.Run.IDs.Len()+unmarked+o.UnheardEvents, uncounted+o.UnheardEvents)
	o.LiveTime.Run = run.Recorded
	return costs
}

// underMask estimates how many of the run's events have had a mask, while one is in force. Nodes report them only once they
// are built, but none of them can be recorded.
func (o *observation) underMask(unmarked uint64) uint64 {
	if marked := o.Run.UnderMasks(); marked > 0 && o.running() && !o.Masked.Empty() {
		return marked + unmarked
	}
	return 0
}

// costsOf divides a change of the account into what the nodes have reported and what the ledger has corrected, and
// assigns both to their alarm. since is the start of the earliest run that the account follows.
func costsOf(cause account.Cause, c account.Change, since time.Time) []logbook.Cost {
	of := func(events int64, cost logbook.Cost) logbook.Cost {
		switch cause {
		case account.Unexamined:
			cost.Alarm, cost.Unexamined = string(account.Prescaled), events
		case account.Masked:
			cost.Alarm, cost.Masked = boardsMasked, events
		default:
			cost.Alarm, cost.Lost = string(cause), events
		}
		return cost
	}
	return []logbook.Cost{of(int64(c.Reported), logbook.Cost{From: c.From, To: c.To}), of(c.Events-int64(c.Reported), logbook.Cost{Run: since})}
}

func (o *observation) incompleteShare() float64 { return share(o.Rates.Incomplete, o.Rates.Built) }

// share is part over whole, and at most 1.
func share(part, whole float64) float64 {
	if part <= 0 {
		return 0
	}
	return part / max(whole, part)
}

// lossAlarms raises an alarm for each way in which events are being lost now. If there is none, it raises the notice of
// earlier losses.
func lossAlarms(o *observation) {
	before := len(o.raised)
	deadTimeAlarm(o)
	incompleteAlarm(o)
	prescaledAlarm(o)
	if !slices.ContainsFunc(o.raised[before:], func(a model.Alarm) bool { return a.Losing }) {
		lostNotice(o)
	} else if runs := o.account.Runs; len(runs) > 0 && runs[len(runs)-1].Noted {
		runs[len(runs)-1].Noted = false
		o.logbook.Keep(accountRecord, o.account)
	}
}

func deadTimeAlarm(o *observation) {
	// The two rates are taken over different windows, and a node counts such an event before it is named as dead time.
	const margin = 3
	oversize := o.causes.oversize.hold(o.sum(site.Readout, "oversize_events")+o.sum(site.Farm, "oversize_events"), o.Time)
	senders := o.causes.oversizeFrom.blame(o.partiesOf(eventTooLarge), o.Time, 2*justBefore)
	perS := o.Rates.DeadTime
	if perS == 0 {
		return
	}
	parties, action := o.holdingUpBuilding, o.relief(o.holdingUpBuilding)
	message := fmt.Sprintf("Dead time takes %s of events, at %s", view.Percent(share(perS, o.Rates.Input)), view.Rate(perS))
	if perS <= margin*oversize {
		parties, message, action = senders, message+", because events are too large", findLargeEvents
	}
	o.raise(model.Alarm{
		Name: string(account.DeadTime), Severity: model.Critical, Losing: true, EventsPerS: perS, Parties: parties,
		Message: message, Action: action + " `kestrel blocks` shows the damaged blocks.",
	})
}

func incompleteAlarm(o *observation) {
	part, perS, margin := o.incompleteShare(), o.Rates.Incomplete, 1.0
	if raised, _ := o.logbook.Raised(string(account.Incomplete)); raised {
		margin = 4 // so that a share near the limit gives one alarm and not many
	}
	if part > 0.5 || part*margin >= incompleteWarning && perS*margin >= leastIncompletePerS {
		action := "Mend the source, or take its boards out with `kestrel board mask`."
		if len(o.spoilers.proven) > 0 {
			action = "Only part of the farm finds them so. Take the farm nodes at fault out with `kestrel node retire`."
		} else if o.spoilers.suspected != nil {
			action = "So far only part of the farm finds them so. Mask no board until an alarm names the board or the farm node at fault."
		}
		parties, message := first(nodeParties(o.spoilers.proven), o.lackingFragments()), view.Percent(part)+" of events are incomplete"
		if wentOn := o.wentPastStop(); len(wentOn) > 0 {
			parties, message = nodeParties(wentOn), message+", because they came after the stop, and only "+someOf(wentOn)+" took them"
			action = fmt.Sprintf("They are in run %d, the fill's tail. Find out why the stop came late there, and mask no board.", o.ledger.LateRun.Number)
		}
		o.raise(model.Alarm{
			Name: string(account.Incomplete), Severity: criticalIf(part >= incompleteCritical), Losing: true, Size: part, EventsPerS: perS,
			Parties: parties, Message: message, Action: action + " Events that the menu selects are kept in quarantine.",
		})
	}
}

func prescaledAlarm(o *observation) {
	// A level may rise and fall between two heartbeats, so the drops alone are enough.
	early := o.rates(site.Farm, "stream_prescaled_early")
	perS := view.Total(o.Rates.Prescaled) + view.Total(early)
	if o.Level == 0 && !o.EarlyPrescales && perS == 0 && !o.justDropped {
		return
	}
	// Once a raised level has dropped events it counts as losing them, even through a second in which it drops none.
	dropping := o.running() && len(o.PrescaledEvents)+len(o.UnexaminedEvents) > 0
	alarm := model.Alarm{
		Name: string(account.Prescaled), Severity: model.Warning, Losing: perS > 0 || o.justDropped || dropping, Parties: o.holdingUpStageTwo,
		Size: float64(o.Level), EventsPerS: perS,
		Message: fmt.Sprintf("Prescales are at level %d of %d", o.Level, o.MaxLevel),
	}
	if o.Level == 0 {
		alarm.Message = "Prescales were raised a moment ago"
	}
	if len(o.Rates.Prescaled) > 0 {
		alarm.Message += "; they drop " + view.ByStream(o.Rates.Prescaled, view.Rate)
	}
	if len(early) > 0 {
		alarm.Message += "; they leave unexamined " + view.ByStream(early, view.Rate)
	}
	if o.EarlyPrescales || len(early) > 0 {
		alarm.Parties = o.holdingUpBuilding
	}
	alarm.Action = o.relief(alarm.Parties) + " Prescales fall by themselves, and `kestrel blocks` counts every drop."
	o.raise(alarm)
}

// lostNotice is raised for the rest of a run that has lost events, and after the run until someone acknowledges it.
func lostNotice(o *observation) {
	var runs []string
	for i, r := range slices.Backward(o.account.Runs) {
		lost, newest := r.Losses(), i == len(o.account.Runs)-1
		if !r.HasLost() || r.Noted && !newest {
			continue
		}
		if !r.Noted {
			o.logbook.Unacknowledge(eventsLost)
		}
		text := fmt.Sprintf("Run %d has lost events: %s", r.Number, view.Losses(lost))
		if at := slices.IndexFunc(o.ledger.Runs, func(run model.RunInfo) bool { return run.Number == r.Number }); at >= 0 {
			text += view.CutShort(o.ledger.FillRuns, o.ledger.Runs[at]) + view.NotKnown(o.ledger.Runs[at])
		}
		if board := mostLacked(o.lacked); newest && board != "" && lost.Incomplete > 0 {
			text += ". Most of the incomplete ones lack board " + board
		}
		runs = append(runs, text)
	}
	o.raiseIf(len(runs) > 0, model.Warning, eventsLost, strings.Join(runs[:min(len(runs), 4)], ". "),
		"`kestrel history` has the alarms of the time, and `kestrel blocks` the blocks. Acknowledge this once it is noted.")
}

// mostLacked is the board that accounts for over half of the missing fragments, if one does.
func mostLacked(lacked map[string]int64) string {
	var all int64
	for _, events := range lacked {
		all += events
	}
	boards := slices.SortedFunc(maps.Keys(lacked), func(a, b string) int { return cmp.Compare(lacked[b], lacked[a]) })
	if len(boards) == 0 || 2*lacked[boards[0]] <= all {
		return ""
	}
	return boards[0]
}
