package monitor

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func failingAlarm(o *observation) {
	alarm := model.Alarm{
		Name: "algorithm_failing", Severity: model.Warning,
		Action: "Its events go to debug, and other lines judge them as usual. Low-priority and switchable lines go off by themselves; " +
			"switch off a protected one with `kestrel menu off LINE`, or switch to a menu with a mended version.",
	}
	var messages, slow, sick, sickIn []string
	for _, f := range o.ledger.Failing {
		if f.Node != "" {
			sick, sickIn = append(sick, f.Node), append(sickIn, f.Algorithm)
			continue
		} else if f.Unconfirmed {
			if !f.Crashes { // workers_dying tells of those
				slow = append(slow, f.Algorithm)
			}
			continue
		}
		how, when := "killing or hanging its process", ""
		if f.Panics {
			how = "panicking"
		}
		if alarm.Size += float64(f.Events); f.InForce {
			alarm.Severity, alarm.Losing = model.Critical, true
		} else {
			when = ", under the earlier menu " + f.Menu
		}
		messages = append(messages, fmt.Sprintf("Algorithm %s keeps %s: lines %s could not judge some %d recent events%s", f.Algorithm, how, someOf(f.Lines), f.Events, when))
		for _, party := range append(model.Parties(model.PartyAlgorithm, f.Algorithm), model.Parties(model.PartyLine, f.Lines...)...) {
			if !slices.Contains(alarm.Parties, party) {
				alarm.Parties = append(alarm.Parties, party)
			}
		}
	}
	if alarm.Message = strings.Join(messages, ". "); len(messages) > 0 {
		o.raise(alarm)
	}
	slow, sick = slices.Compact(slow), slices.Compact(slices.Sorted(slices.Values(sick)))
	o.raiseIf(len(sick) > 0, model.Warning, "node_fails_alone", fmt.Sprintf("Algorithm %s keeps failing on %s, and on no other node", someOf(slices.Compact(sickIn)), someOf(sick)),
		"No line is switched off for that. Stop the node, and look in its log for what its machine lacks.", model.Parties(model.PartyNode, sick...)...)
	o.raiseIf(len(slow) > 0, model.Warning, "algorithm_slow", "Events take too long for stage one, and wait to be judged alone, in "+someOf(slow),
		"They get the same decision later, but cost the farm far more. Measure the menu with `kestrel menu try`.", model.Parties(model.PartyAlgorithm, slow...)...)
}

// leastExhausted is the rate of events that run out of steps, per second, from which an alarm is raised.
const leastExhausted = 1

func exhaustedAlarm(o *observation) {
	rates, total := map[string]float64{}, 0.0
	for label, perS := range o.rates(site.Farm, model.AlgorithmExhausted) {
		_, algorithm := model.SplitAlgorithmLabel(label)
		rates[algorithm], total = rates[algorithm]+perS, total+perS
	}
	// Such events are slow, so they are often set aside and counted late and in bursts. Any rate will therefore do
	// while the alarm is raised, or while their algorithm is known to hold events up.
	raised, _ := o.logbook.Raised("algorithm_exhausted")
	setAside := slices.ContainsFunc(o.ledger.Failing, func(f Failing) bool { return f.Unconfirmed && rates[f.Algorithm] > 0 })
	if names := slices.Sorted(maps.Keys(rates)); total >= leastExhausted || total > 0 && (raised || setAside) {
		o.raise(model.Alarm{
			Name: "algorithm_exhausted", Severity: model.Warning, EventsPerS: total, Parties: model.Parties(model.PartyAlgorithm, names...),
			Message: fmt.Sprintf("Out of steps or candidates on %.0f events a second: %s", math.Ceil(total), someOf(names)),
			Action:  "Those events go to debug, and no line is switched off. Look in them for a noisy board, and mask it.",
		})
	}
}

func linesOffAlarm(o *observation) {
	m := o.ledger.InForce
	if len(m.Off) == 0 || !o.running() {
		return
	}
	alarm := model.Alarm{
		Name: "lines_off", Severity: model.Warning, Losing: len(m.Failing) > 0,
		Parties: append(model.Parties(model.PartyAlgorithm, m.Failing...), model.Parties(model.PartyLine, m.Off...)...),
		Message: "Switched off, and missing every event: " + someOf(m.Off),
		Action:  "Their misses count as unexamined. Switch to a mended menu, or try them again with `kestrel menu on LINE`.",
	}
	if alarm.Losing {
		alarm.Message += ", since " + someOf(m.Failing) + " kept crashing or hanging"
	}
	o.raise(alarm)
}

func unrunnableAlarm(o *observation) {
	var nodes []string
	needed, refused, able := append(o.Backlog.RefusedMenus, o.ledger.InForce.Version), map[string]int{}, 0
	for n, p := range o.live(site.Farm) {
		if n.Standing != model.Present {
			continue
		}
		var lacking []string
		for version, flag := range telemetry.Family(p.last.Metrics.Gauges, model.MenuUnbuildable) {
			if flag > 0 {
				lacking = append(lacking, version)
			}
		}
		cannot := func(version string) bool { return p.gauge(telemetry.Labelled(model.MenuRefused, version)) > 0 }
		lacking = append(lacking, slices.DeleteFunc(slices.Clone(needed), func(version string) bool { return !cannot(version) })...)
		for _, version := range slices.Compact(slices.Sorted(slices.Values(lacking))) {
			refused[version]++
		}
		if len(lacking) > 0 {
			nodes = append(nodes, n.Name)
		} else {
			able++
		}
	}
	if len(nodes) == 0 {
		return
	}
	alarm := model.Alarm{
		Name: "menu_unrunnable", Severity: model.Warning, Parties: model.Parties(model.PartyNode, nodes...),
		Message: fmt.Sprintf("The program of %s cannot run menu %s", someOf(nodes), someOf(slices.Sorted(maps.Keys(refused)))),
		Action:  "They get no such work. Their logs name the algorithm that they lack, or that has changed without a new version. Restart them with the right program and model files.",
	}
	// If no node can run a menu, its events only wait, and dead_time tells if the spill runs out.
	if slices.Contains(slices.Collect(maps.Values(refused)), len(nodes)+able) {
		alarm.Severity, alarm.Message = model.Critical, alarm.Message+", and its events must wait, since no other farm node can either"
	} else {
		alarm.Message += ", so other farm nodes take its events"
	}
	o.raise(alarm)
}

func stalledLeaseAlarm(o *observation) {
	var frozen, starved []string
	for n, p := range o.live(site.Farm) {
		switch step, stalled := o.Backlog.Stalled[n.Name]; {
		case step == model.Judging || p.rate(model.FrozenChildren) > 0:
			frozen = append(frozen, n.Name)
		case stalled && step != model.Committing && !o.waking:
			starved = append(starved, n.Name)
		}
	}
	if len(frozen) > 0 {
		o.raise(model.Alarm{
			Name: "judging_frozen", Severity: model.Warning, Parties: model.Parties(model.PartyNode, frozen...),
			Message: "Judging stood still, and its work was taken over, on " + someOf(frozen),
			Action:  "Nothing is lost. If it goes on, look there for stopped or starved processes, or restart the node.",
		})
	}
	if len(starved) > 0 {
		// A farm node with no time to spare is slow to read and write too, however sound the stores are.
		guilty := first(nodeParties(o.nodes(site.Store, o.late)), o.justBack(site.Store), o.shortFarm())
		if at := o.scarcest(); (at < 0 || !o.Loads[at].Unexplained) && !o.lately(o.causes.farm.heldUp) {
			guilty = first(guilty, model.Parties(model.PartyRole, site.Store))
		}
		o.raise(model.Alarm{
			Name: "lease_stalled", Severity: model.Warning, Parties: guilty,
			Message: "Stage two's tasks took too long to read or write, and were taken back from " + someOf(starved),
			Action:  "They are given out again. Look for full, slow or silent stores, at those nodes' load, and at the network between the two.",
		})
	}
}

// justBack names the nodes whose absence may still have its aftermath.
func (o *observation) justBack(role site.Role) (parties []model.Party) {
	for n, p := range o.live(role) {
		if !p.backAt.IsZero() && o.Time.Sub(p.backAt) < aftermath {
			parties = append(parties, model.Party{Kind: model.PartyNode, Name: n.Name})
		}
	}
	return parties
}
