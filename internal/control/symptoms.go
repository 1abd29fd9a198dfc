package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/view"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
)

const (
	bufferHigh, bufferCritical = dispatch.ShedAbove, 0.85
	spillCritical              = 0.5
	// incompleteCritical is the share of events above which a few damaged fragments have become a fault.
	incompleteCritical = 0.01
	// The debug stream floods at this share of events, if that is floodPerS or more.
	floodShare, floodPerS = 0.001, 5
	stageTwoPatience      = 6 * time.Second
	// stalledAfterS is how long a block may stay open with no work waiting for it.
	stalledAfterS = 30
	// beamPatience is how long the first collisions of a run take to show in the rates.
	beamPatience = 3 * time.Second
)

// symptoms raises the alarms that many faults can cause. It runs after the rules,
// whose alarms tell it whom to name.
func symptoms(o *observation) {
	o.blameFeeders()
	o.holdingUpBuilding, o.holdingUpStageTwo = o.causes.find(o)
	lossAlarms(o)
	readoutBufferAlarms(o)
	backlogAlarms(o)
	menuAlarms(o)
	o.blame(o.causes.slowFarm(o), api.Alarm{
		Name: "farm_slow", Severity: api.Warning, Message: "Four times slower than the rest of the farm",
		Action: "It gets little work, and is tried again by itself. Look at that machine's load and its network.",
	})
}

func lossAlarms(o *observation) {
	r := o.Rates
	if r.DeadTime > 0 {
		o.raise(api.Alarm{
			Name: "dead_time", Severity: api.Critical, Losing: true, Parties: o.holdingUpBuilding,
			Message: fmt.Sprintf("Dead time takes %s of events, and has taken %s in this run", view.Percent(share(r.DeadTime, r.Input)), view.Count(o.DeadTimeEvents)),
			Action:  "Bring back the nodes that are down, add to those that are too slow, or lower the rate. `kestrel blocks` shows the damaged blocks.",
		})
	}
	if part := share(r.Incomplete, r.Built); part > 0 {
		o.raise(api.Alarm{
			Name: "incomplete", Severity: criticalIf(part >= incompleteCritical), Losing: true, Parties: o.lackingFragments(),
			Message: fmt.Sprintf("%s of events are incomplete, and %s have been in this run", view.Percent(part), view.Count(o.IncompleteEvents)),
			Action:  "Mend the source, or take its boards out with `kestrel board mask`. Events that the menu selects are kept in quarantine.",
		})
	}
	o.raiseIf(o.DeadTimeEvents+o.IncompleteEvents > 0 && r.DeadTime+r.Incomplete == 0, api.Warning, "events_lost",
		fmt.Sprintf("This run has lost %s events to dead time, and %s were incomplete", view.Count(o.DeadTimeEvents), view.Count(o.IncompleteEvents)),
		"`kestrel history` has the alarms of the time, and `kestrel blocks` the blocks. Acknowledge this once it is noted.")

	// A level may rise and fall between two heartbeats, so the drops alone are enough.
	dropped, unexamined := byStream(r.Prescaled), byStream(o.rates(site.Farm, "stream_prescaled_early"))
	if o.Level > 0 || o.EarlyPrescales || dropped+unexamined != "" {
		alarm := api.Alarm{
			Name: "prescaled", Severity: api.Warning, Losing: dropped+unexamined != "", Parties: o.holdingUpStageTwo,
			Message: fmt.Sprintf("Prescales are at level %d of %d", o.Level, o.MaxLevel),
			Action:  "They fall by themselves once the farm and stage two keep up. Every drop is counted in `kestrel blocks`.",
		}
		if dropped != "" {
			alarm.Message += "; they drop " + dropped
		}
		if unexamined != "" {
			alarm.Message += "; they leave unexamined " + unexamined
		}
		if o.EarlyPrescales || unexamined != "" {
			alarm.Parties = o.holdingUpBuilding
		}
		o.raise(alarm)
	}
}

func byStream(rates map[string]float64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		parts = append(parts, view.Rate(rates[name])+" of "+name)
	}
	return someOf(parts)
}

// peak is the highest recent value of a gauge.
type peak struct {
	value float64
	at    time.Time
}

// hold keeps a value for long enough that the crew can read it. A small spill fills and empties within a second.
func (p *peak) hold(value float64, now time.Time) float64 {
	const legible = 4 * time.Second
	if value >= p.value || now.Sub(p.at) > legible {
		p.value, p.at = value, now
	}
	return p.value
}

func readoutBufferAlarms(o *observation) {
	const relief = "Bring back the nodes that are down, add to those that are too slow, or lower the rate."
	spill, cause := o.causes.spillFill.hold(o.Metrics.Gauges["spill_fill"], o.Time), o.holdingUpBuilding
	o.raiseIf(spill > spillCritical, api.Critical, "spill_full",
		fmt.Sprintf("A readout's spill has reached %s of its room; beyond it is dead time", view.Percent(spill)), relief, cause...)
	o.raiseIf(o.Rates.Spilled > 0, api.Warning, "spilling",
		fmt.Sprintf("Events wait too long, and the readouts spill them to disk at %s", view.Rate(o.Rates.Spilled)), relief, cause...)
	o.raiseIf(o.running() && !o.Run.Stop && o.Time.Sub(o.Run.Start) > beamPatience && o.Rates.Known && o.Rates.Input+o.Rates.DeadTime == 0 && len(o.faultySources()) == 0,
		api.Warning, "no_collisions", "The readouts answer, and see no collisions", "If there should be beam, look at the boards and their feeders.")
}

func backlogAlarms(o *observation) {
	const relief = "Resume stage two if it is held, add farm nodes or stores, or switch to a tighter menu."
	cause := o.holdingUpStageTwo
	fill := "The buffer is " + view.Percent(o.Buffer.Fill) + " full"
	if o.Buffer.FullInS > 0 {
		fill += ", and at this pace fills in " + view.Span(o.Buffer.FullInS)
	}
	critical := o.Buffer.Fill > bufferCritical
	o.raiseIf(critical, api.Critical, "buffer_full", fill, relief, cause...)
	o.raiseIf(!critical && o.Buffer.Fill > bufferHigh, api.Warning, "buffer_high", fill, relief, cause...)
	o.raiseIf(o.Backlog.Held, api.Warning, "stage2_held", "Nothing leaves the buffer during the hold on stage two", "Resume it with `kestrel stage2 resume`.", cause...)
	o.raiseIf(o.stageTwoIdle > stageTwoPatience, api.Warning, "stage2_stalled",
		fmt.Sprintf("Stage two has judged nothing for %s, with %s segments waiting", view.Span(o.stageTwoIdle.Seconds()), view.Count(o.Backlog.Segments)),
		"Bring back the nodes that are down. If none is, read a farm node's log.", cause...)
	o.raiseIf(o.Backlog.OldestOpenS > stalledAfterS && o.Backlog.Segments == 0 && o.Backlog.Leases == 0, api.Warning, "block_stalled",
		fmt.Sprintf("A block has been open for %s, and stage two has nothing to do", view.Span(o.Backlog.OldestOpenS)),
		"Some of its events are still in the readouts, or on stores that do not answer. Bring the silent nodes back.", o.holdingUpBuilding...)
}

func menuAlarms(o *observation) {
	if part := share(o.Rates.Debug, o.Rates.Built); part > floodShare && o.Rates.Debug >= floodPerS {
		lines := api.Parties(api.PartyLine, slices.Sorted(maps.Keys(o.rates(site.Farm, "line_failed")))...)
		parties := first(lines, o.named(api.PartyAlgorithm), api.Parties(api.PartyMenu, o.Menu))
		o.raise(api.Alarm{
			Name: "debug_flood", Severity: api.Warning, Losing: true, Parties: parties,
			Message: fmt.Sprintf("Algorithms fail on %s of events, which go to the debug stream at %s", view.Percent(part), view.Rate(o.Rates.Debug)),
			Action:  "Switch to a menu without those lines, and give their authors `kestrel export --stream debug --format raw`.",
		})
	}
	stage, events := "one has passed", int64(0)
	if one, two := o.lines.Barren(); one > 0 {
		events = one
	} else {
		stage, events = "two has saved", two
	}
	if events > 0 && o.running() && share(o.Rates.Incomplete, o.Rates.Built) < incompleteCritical { // a menu cannot select what a board does not send
		o.raise(api.Alarm{
			Name: "menu_saves_nothing", Severity: api.Warning, Losing: true, Parties: api.Parties(api.PartyMenu, o.Menu),
			Message: fmt.Sprintf("Under menu %s, stage %s none of its last %s events", o.MenuName, stage, view.Count(uint64(events))),
			Action:  "Check it with `kestrel menu try`, or go back to an earlier one with `kestrel menu switch`.",
		})
	}
}
