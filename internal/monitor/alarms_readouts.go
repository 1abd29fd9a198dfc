package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const (
	// uncalledAfterS is how long a readout may go without a dispatcher's call.
	uncalledAfterS = 4
	// staleAfter is the age at which a heartbeat no longer counts as the dispatcher's, so that its successor's is used.
	staleAfter = 2500 * time.Millisecond
)

// heldUpAlarms names the readouts that events wait for, or are built without.
func heldUpAlarms(o *observation) {
	if names, rate := o.dispatcherSays("readout_awaited"); len(names) > 0 {
		rate = min(rate, cmp.Or(o.Rates.Input, rate)) // the dispatcher's estimate jumps when it first notices
		waiting := fmt.Sprintf("%.0f events a second", rate)
		if rate < 1 { // the beam has ended
			waiting = "Events"
		}
		o.raise(model.Alarm{
			Name: "readout_awaited", Severity: model.Critical, Size: rate, Parties: model.Parties(model.PartyNode, names...),
			Message: fmt.Sprintf("%s are waiting for %s, whose marks do not come", waiting, someOf(names)),
			Action: "Restart it or its feeder, or start a spare. Events are lost once its ring or the other readouts' spills are full. " +
				"To go on without its boards, use `kestrel board mask`.",
		})
	}
	names, rate := o.dispatcherSays("readout_skipped")
	losing, action := len(names) > 0, "Restart it or its feeder, or start a spare; it is taken back by itself."
	message := fmt.Sprintf("%.0f events a second are incomplete, since they are built without %s", rate, someOf(names))
	if !losing && !o.running() {
		for _, n := range o.Nodes {
			if n.Role == site.Readout && n.Standing != model.Present {
				names = append(names, n.Name)
			}
		}
		message = "Recorded as absent, so events will be built without it: " + someOf(names)
	}
	if slices.ContainsFunc(o.Nodes, func(n model.NodeStatus) bool { return n.Standing != model.Present && slices.Contains(names, n.Name) }) {
		action = "Once it is repaired, take it back with `kestrel node present`."
	}
	if len(names) > 0 {
		o.raise(model.Alarm{
			Name: "readout_absent", Severity: model.Critical, Losing: losing, EventsPerS: rate, Parties: model.Parties(model.PartyNode, names...),
			Message: message, Action: action + " To save events without its boards, use `kestrel board mask`.",
		})
	}
	outvotedAlarm(o)
}

// outvotedAlarm names the readouts whose event counters disagree with the majority's. But if only those readouts get
// events, it names the majority, whose counters stand still.
func outvotedAlarm(o *observation) {
	outvoted, _ := o.dispatcherSays("readout_out_of_step")
	if len(outvoted) == 0 {
		return
	}
	var majority []string
	var majorityPerS, outvotedPerS float64
	for n, p := range o.live(site.Readout) {
		if slices.Contains(outvoted, n.Name) {
			outvotedPerS += p.rate("events_in")
		} else if p.measured && n.Standing == model.Present {
			majority, majorityPerS = append(majority, n.Name), majorityPerS+p.rate("events_in")
		}
	}
	alarm := model.Alarm{
		Name: "marks_outvoted", Severity: model.Critical, Parties: model.Parties(model.PartyFeeder, outvoted...),
		Message: "Blocks begin at other IDs than on the other readouts: " + someOf(outvoted),
		Action:  "Its marks do not count. Resynchronise its boards' event counter, and let its feeder connect again; it is then taken back by itself.",
	}
	if len(majority) > 0 && majorityPerS == 0 && outvotedPerS > 0 {
		alarm.Parties = model.Parties(model.PartyFeeder, majority...)
		alarm.Message = fmt.Sprintf("The event counters of %s stand still, although events come to %s", someOf(majority), someOf(outvoted))
		alarm.Action = "No event is built. If there is beam, restore the triggers of the boards that stand still, and resynchronise their counters. " +
			"If there is none, the other boards are triggering on noise."
	}
	o.raise(alarm)
}

func successionAlarms(o *observation) {
	raise := func(name, gauge string, least float64, severity model.Severity, message, action string) {
		var names []string
		for n, p := range o.live(site.Readout) {
			if n.Standing == model.Present && p.gauge(gauge) >= least {
				names = append(names, n.Name)
			}
		}
		o.raiseIf(len(names) > 0, severity, name, message+someOf(names), action, model.Parties(model.PartyNode, names...)...)
	}
	if o.running() {
		raise("readout_unreached", "uncalled_s", uncalledAfterS, model.Critical, "Running, but not reached by a dispatcher: ",
			"Events may wait for it, or be built without it. Check the network between the readouts.")
	}
	raise("backlog_elsewhere", "backlog_elsewhere", 1, model.Warning, "Events wait for the machine that last had the place of: ",
		"Start the readout on that machine, which `kestrel history` names. If it will not be back, give `kestrel node move` with the present holder's address.")
	raise("readout_disk", "state_unsaved", 1, model.Warning, "Cannot write its state file: ",
		"Make room on its disk, or replace it. The beam goes on, but a run ends only once some readout can write.")
	raise("orders_refused", "orders_refused", 1, model.Critical, "Control does not know of a run that these readouts have taken: ",
		"The ledger is older than the site: run `kestrel recover`. Only if control and the stores were emptied on purpose, empty the readouts' folders too.")
}

// cablingAlarm is raised when a run cannot be built, because the site file has gained or lost readouts since the run
// began.
func cablingAlarm(o *observation) {
	if !o.running() || len(o.Run.Detector.Cabling) == 0 {
		return
	}
	had, has := len(o.Run.Detector.Cabling), 0
	for _, n := range o.Nodes {
		if n.Role == site.Readout {
			has++
		}
	}
	if had != has {
		o.raise(model.Alarm{
			Name: "readouts_changed", Severity: model.Critical, Losing: true, Parties: model.Parties(model.PartyOperator, "the site file"),
			Message: fmt.Sprintf("Nothing is built: run %d has %d readouts, and the site file %d", o.Run.Number, had, has),
			Action:  "Restart all nodes with the old site file, and change it once the run has ended. Record a readout that is gone with `kestrel node absent`.",
		})
	}
}
