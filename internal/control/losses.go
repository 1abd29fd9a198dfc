package control

import (
	"strconv"
	"time"

	"valmont.example/kestrel/internal/control/logbook"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// countLosses fills in the newest run's losses and its live time.
//
// The ledger is exact, but learns of a loss only when its block closes. Until the
// blocks of the last loss have, the nodes' own counts for the run therefore stand in.
func (o *observation) countLosses(log *logbook.Logbook) {
	o.LiveTime = api.LiveTime{Now: 1, Run: 1}
	if o.Run == nil {
		return
	}
	lost := logbook.Losses{Run: o.Run.Number, DeadTime: o.Run.Totals.DeadTime, Incomplete: o.Run.Totals.Incomplete}
	events := o.Run.IDs.Len()
	if !o.Run.Drained {
		// Readouts give up the same events, so the highest count stands for all.
		// The farm records those later, along with any that no readout knows of, and each dispatcher counts its own results.
		givenUp, _ := o.inRun(site.Readout, "run_dead_time")
		_, recorded := o.inRun(site.Readout, "run_recorded_dead_time")
		_, incomplete := o.inRun(site.Readout, "run_incomplete")
		_, built := o.inRun(site.Farm, "run_built")
		if recorded > givenUp {
			o.Rates.DeadTime = max(o.Rates.DeadTime, o.sum(site.Farm, "events_dead"))
		}
		counted, rose := log.AtLeast(logbook.Losses{Run: lost.Run, DeadTime: max(givenUp, recorded), Incomplete: incomplete}, o.Time)
		if !o.closedUntil().After(rose) {
			lost.DeadTime, lost.Incomplete = max(lost.DeadTime, counted.DeadTime), max(lost.Incomplete, counted.Incomplete)
		}
		events = max(events, built+lost.DeadTime)
	}
	o.DeadTimeEvents, o.IncompleteEvents = lost.DeadTime, lost.Incomplete
	r := o.Rates
	o.LiveTime.Now = (1 - share(r.DeadTime, r.Input)) * (1 - share(r.Incomplete, r.Built))
	o.LiveTime.Run = 1 - share(float64(lost.DeadTime+lost.Incomplete), float64(events))
}

// closedUntil is the moment before which every collision of the newest run is in a closed block.
func (o *observation) closedUntil() time.Time {
	r := o.Run
	until := r.Start.Add(time.Duration(r.Complete+r.Damaged) * r.Block)
	if oldestOpen := o.Time.Add(-time.Duration(o.Backlog.OldestOpenS*float64(time.Second)) - r.Block); oldestOpen.Before(until) {
		return oldestOpen
	}
	return until
}

// inRun returns the highest and the sum of what a role's nodes have counted in the newest run.
func (o *observation) inRun(role site.Role, family string) (highest, sum uint64) {
	name := telemetry.Labelled(family, strconv.FormatUint(uint64(o.Run.Number), 10))
	for i, p := range o.pulses {
		if o.Nodes[i].Role == role && p.last.Heartbeat != nil {
			n := uint64(max(p.last.Metrics.Counters[name]+p.earlier[name], 0))
			highest, sum = max(highest, n), sum+n
		}
	}
	return highest, sum
}

// share is part over whole, and at most 1.
func share(part, whole float64) float64 {
	if part <= 0 {
		return 0
	}
	return part / max(whole, part)
}
