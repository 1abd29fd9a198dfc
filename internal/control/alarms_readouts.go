package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func init() { rules = append(rules, heldUpAlarms, successionAlarms, cablingAlarm) }

const (
	// uncalledAfterS is how long a readout may go without a dispatcher's call.
	uncalledAfterS = 4
	// staleAfter is the age at which a dispatcher's heartbeat gives way to its successor's.
	staleAfter = 2500 * time.Millisecond
)

// dispatcherSays is the readouts that a dispatcher flags in a family of gauges. One that
// is itself cut off from the rest flags them all, so of several dispatchers the one that flags fewest counts.
func (o *observation) dispatcherSays(family string) (names []string, rate float64) {
	first := true
	for _, p := range o.live(site.Readout) {
		if p.gauge("dispatching") == 0 || o.Time.Sub(p.last.at) > staleAfter {
			continue
		}
		flagged := maps.Collect(telemetry.Family(p.last.Metrics.Gauges, family))
		maps.DeleteFunc(flagged, func(_ string, is float64) bool { return is == 0 })
		if first || len(flagged) < len(names) {
			names, rate, first = slices.Sorted(maps.Keys(flagged)), p.gauge("beam_rate"), false
		}
	}
	return names, rate
}

// heldUpAlarms names the readouts that events wait for, or are built without.
func heldUpAlarms(o *observation) {
	if names, rate := o.dispatcherSays("readout_awaited"); len(names) > 0 {
		o.raise(api.Alarm{
			Name: "readout_awaited", Severity: api.Critical, Parties: api.Parties(api.PartyNode, names...),
			Message: fmt.Sprintf("%.0f events a second are waiting for %s, whose marks do not come", rate, someOf(names)),
			Action: "Restart it or its feeder, or start a spare. Nothing is lost until the other readouts run out of room. " +
				"To go on without its boards, use `kestrel board mask`.",
		})
	}
	names, rate := o.dispatcherSays("readout_skipped")
	losing, action := len(names) > 0, "Restart it or its feeder, or start a spare; it is taken back by itself."
	message := fmt.Sprintf("%.0f events a second are incomplete, since they are built without %s", rate, someOf(names))
	if !losing && !o.running() {
		for _, n := range o.Nodes {
			if n.Role == site.Readout && n.Standing != api.Present {
				names = append(names, n.Name)
			}
		}
		message = "Recorded as absent, so events will be built without it: " + someOf(names)
	}
	if slices.ContainsFunc(o.Nodes, func(n api.NodeStatus) bool { return n.Standing != api.Present && slices.Contains(names, n.Name) }) {
		action = "Once it is repaired, take it back with `kestrel node present`."
	}
	if len(names) > 0 {
		o.raise(api.Alarm{
			Name: "readout_absent", Severity: api.Critical, Losing: losing, Parties: api.Parties(api.PartyNode, names...),
			Message: message, Action: action + " To save events without its boards, use `kestrel board mask`.",
		})
	}
	names, _ = o.dispatcherSays("readout_out_of_step")
	o.raiseIf(len(names) > 0, api.Critical, "marks_outvoted", "Blocks begin at other IDs than on the other readouts: "+someOf(names),
		"Its marks do not count. Resynchronise its boards' event counter, and let its feeder connect again; it is then taken back by itself.", api.Parties(api.PartyFeeder, names...)...)
}

func successionAlarms(o *observation) {
	raise := func(gauge string, least float64, severity api.Severity, name, message, action string) {
		var names []string
		for n, p := range o.live(site.Readout) {
			if n.Standing == api.Present && p.gauge(gauge) >= least {
				names = append(names, n.Name)
			}
		}
		o.raiseIf(len(names) > 0, severity, name, message+someOf(names), action, api.Parties(api.PartyNode, names...)...)
	}
	if o.running() {
		raise("uncalled_s", uncalledAfterS, api.Critical, "readout_unreached", "Running, but not reached by a dispatcher: ",
			"Events may wait for it, or be built without it. Check the network between the readouts.")
	}
	raise("state_unsaved", 1, api.Warning, "readout_disk", "Cannot write its state file: ",
		"Make room on its disk, or replace it. The beam goes on, but a run ends only once some readout can write.")
	raise("orders_refused", 1, api.Critical, "orders_refused", "Control does not know of a run that these readouts have taken: ",
		"The ledger is older than the site: run `kestrel recover`. Only if control and the stores were emptied on purpose, empty the readouts' folders too.")
}

// cablingAlarm is for a run that cannot be built, since the site file has gained or lost readouts after its start.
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
		o.raise(api.Alarm{
			Name: "readouts_changed", Severity: api.Critical, Losing: true, Parties: api.Parties(api.PartyOperator, "the site file"),
			Message: fmt.Sprintf("Nothing is built: run %d has %d readouts, and the site file %d", o.Run.Number, had, has),
			Action:  "Restart all nodes with the old site file, and change it once the run has ended. Record a readout that is gone with `kestrel node absent`.",
		})
	}
}
