package monitor

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// unmarkedAfterS is how long a readout may have no mark.
const unmarkedAfterS = 2

// feederSilentS is how long a readout's feeder is known to have sent no mark. A readout that is kept from running cannot
// know, since the marks may be waiting for it to take them.
func (p pulse) feederSilentS() float64 {
	if p.gauge(model.HeldUp) > 0 {
		return 0
	}
	return p.gauge("unmarked_s")
}

// feederAlarms names the readouts that are up, but whose boards have stopped feeding them. Masked boards hold up no
// event, so they raise no alarm.
func feederAlarms(o *observation) {
	var names []string
	var boards, rate float64
	for n, p := range o.live(site.Readout) {
		rate = max(rate, p.gauge("beam_rate"))
		if unfed := p.gauge("unfed_boards"); n.Standing == model.Present && !o.allMasked(n) && (unfed > 0 || p.feederSilentS() >= unmarkedAfterS) {
			names, boards = append(names, n.Name), boards+unfed
		}
	}
	if len(names) == 0 || !o.running() {
		return
	}
	message := "No marks come from the feeder of " + someOf(names)
	if boards > 0 {
		message = view.Counted(int(boards), "board is", "boards are") + " not fed to " + someOf(names)
	}
	alarm := model.Alarm{
		Name: "feeder_stalled", Severity: model.Critical, Losing: true, Parties: model.Parties(model.PartyFeeder, names...),
		Message: fmt.Sprintf("%s, which holds up or spoils %.0f events a second", message, max(rate, o.Rates.Built)),
		Action: "Restart the feeder or driver; it is taken back by itself. The readout's log, and boards.log in its folder, say why it was refused or ended. " +
			"To save events without its boards, use `kestrel board mask`.",
	}
	// Only the feeder knows whether it keeps its events. The synthetic detector keeps no more than its ring holds.
	if o.Run.External && o.Rates.Incomplete+o.Rates.DeadTime == 0 {
		alarm.Losing = false
		alarm.Message += ". They are lost unless the feeder still holds them"
	}
	if o.Run.Stop {
		alarm.Message = message + ". A feeder may still hold events from before the stop"
		alarm.Action += " The stop waits for a feeder whose boards are not masked. If it is gone for good, `kestrel run stop --force` ends the run without the events that it holds."
	}
	o.raise(alarm)
}

// feedersAwaitedAlarm tells of a run whose stop has returned without its feeders.
func feedersAwaitedAlarm(o *observation) {
	if o.Run == nil || !o.Run.AwaitsFeeders || o.Run.Forced || o.Run.AwaitsRoom {
		heldForFeedersAlarm(o)
		return
	}
	var names, moved []string
	for n, p := range o.live(site.Readout) {
		if p.gauge("backlog_elsewhere") > 0 {
			moved = append(moved, n.Name)
		} else if n.Standing == model.Present && !o.allMasked(n) && p.feederSilentS() >= unmarkedAfterS {
			names = append(names, n.Name)
		}
	}
	message := fmt.Sprintf("The last blocks of run %d stay open until its feeders have reached the stop, and their events are built", o.Run.Number)
	action := "No feeder of a running readout is silent, so wait. If a readout is gone for good, mask its boards or give `kestrel run stop --force`."
	if len(names) > 0 {
		message += ". Nothing comes from those of " + someOf(names)
		action = "Start the feeders, and they send what they hold. If they are gone for good, mask their boards, give `kestrel run stop --force` or start the next fill."
	}
	if len(moved) > 0 && len(names) == 0 {
		message = fmt.Sprintf("The last blocks of run %d stay open for the machine that last had the place of %s", o.Run.Number, someOf(moved))
		action = "Start the readout on that machine, which `kestrel history` names. If it is gone for good, give `kestrel run stop --force` or start the next fill."
	}
	o.raise(model.Alarm{
		Name: "feeders_awaited", Severity: model.Warning, Message: message, Parties: model.Parties(model.PartyFeeder, names...), Action: action,
	})
}

// heldForFeedersAlarm tells of the events that an earlier program has made dead time for now, since feeders may yet bring them whole.
func heldForFeedersAlarm(o *observation) {
	held := o.Backlog.HeldForFeeders
	if len(held) == 0 {
		return
	}
	var runs []ids.Run
	var events uint64
	for _, h := range held {
		runs, events = append(runs, h.Run), events+h.Events
	}
	action := "Start the feeders, and they send those events again. If they are gone for good, give `kestrel run stop --force` or start the next fill, and the events count as incomplete."
	if o.Run == nil || !o.Run.Ended || !slices.Contains(runs, o.Run.Number) { // a forced stop would be for another run
		action = "Whatever the feeders had sent again is built once no fill is open, and the wait then ends by itself. To end it now, give `kestrel block close` for the damaged blocks."
	}
	o.raise(model.Alarm{
		Name: "feeders_awaited", Severity: model.Warning, Action: action,
		Message: fmt.Sprintf("At the end of %s, %s dead time until the feeders return", runsText(runs), view.Counted(int(events), "event that lacks boards is", "events that lack boards are")),
	})
}

const (
	eventTooLarge   = "event_too_large"
	findLargeEvents = "Look for a noisy board. The logs of the readouts and the farm name the events."
)

// feedingAlarms names the readouts whose boards cannot take a run, or send what cannot be taken.
func feedingAlarms(o *observation) {
	var refusing, oversize, mistaken []string
	var cause string
	for n, p := range o.live(site.Readout) {
		if n.Obstacle != nil && n.Obstacle.Lasting && n.Standing == model.Present &&
			!slices.Contains(o.ledger.Misfits, Misfit{n.Name, n.Obstacle.Cause}) {
			refusing, cause = append(refusing, n.Name), n.Obstacle.Cause
		}
		if p.rate("oversize_events") > 0 {
			oversize = append(oversize, n.Name)
		}
		if p.rate("feeder_mistakes") > 0 {
			mistaken = append(mistaken, n.Name)
		}
	}
	if len(oversize) > 0 || o.sum(site.Farm, "oversize_events") > 0 {
		o.raise(model.Alarm{
			Name: eventTooLarge, Severity: model.Warning, Losing: true, Parties: model.Parties(model.PartyFeeder, oversize...),
			Message: fmt.Sprintf("Events are dead time for their size: the limit is %d MiB, or half of buffer_bytes if that is less", event.MaxEventBytes>>20),
			Action:  findLargeEvents,
		})
	}
	raise := func(name string, readouts []string, format, action string, more ...any) {
		if len(readouts) > 0 {
			message := fmt.Sprintf(format, append([]any{someOf(readouts)}, more...)...)
			o.raise(model.Alarm{Name: name, Severity: model.Warning, Parties: model.Parties(model.PartyFeeder, readouts...), Message: message, Action: action})
		}
	}
	raise("board_program", refusing, "%s cannot take a run: %s", "Correct the board program or the site file. The program's output is in boards.log, in the readout's folder.", cause)
	raise("feeder_mistakes", mistaken, "Bad packets or marks come to %s, and are passed over", "Check the feeder or driver. The readout's log says what was wrong.")
}
