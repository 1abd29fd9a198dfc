package monitor

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// shortAbove is the load at which under a tenth of a resource is left.
const shortAbove = 0.9

// hover is how much lower that limit is while the alarm is raised, so that a load near it gives one alarm and not many.
const hover = 0.05

var roleOf = map[model.Resource]site.Role{model.FarmResource: site.Farm, model.ReadoutResource: site.Readout, model.StoresResource: site.Store}

// scarcest returns the index of the scarcest resource's load, or -1 if the dispatcher finds none short. A spill or a
// buffer fills only because something else is short, so those two are skipped.
func (o *observation) scarcest() int {
	return slices.IndexFunc(o.Loads, func(l model.Load) bool { return l.Load > shortAbove && roleOf[l.Resource] != "" })
}

// shortFarm is shortOf, if it is the farm that is short.
func (o *observation) shortFarm() []model.Party {
	if at := o.scarcest(); at < 0 || o.Loads[at].Resource != model.FarmResource {
		return nil
	}
	return o.shortOf()
}

// shortOf names the machines of the scarcest resource, if the dispatcher finds that resource short and nothing casts doubt on that.
func (o *observation) shortOf() []model.Party {
	at := o.scarcest()
	if at < 0 {
		return nil
	}
	load := o.Loads[at]
	machines := first(nodeParties(load.Nodes), model.Parties(model.PartyRole, roleOf[load.Resource]))
	switch {
	case load.Unexplained:
		return o.crashingAlgorithms()
	case load.Resource == model.FarmResource:
		return first(o.crashingAlgorithms(), machines)
	case o.lately(o.causes.farm.heldUp):
		// Builders measure the other resources, and cannot while they are kept from running. A readout's own word still counts.
		starved, _ := o.flagged(model.HeldUp, site.Readout)
		return nodeParties(slices.DeleteFunc(starved, func(name string) bool { return !slices.Contains(load.Nodes, name) }))
	}
	return machines
}

// crashingAlgorithms names the algorithms that keep killing or hanging their processes. The farm then spends its time
// on waiting for processes and starting new ones, so a shortage of that time is their fault.
func (o *observation) crashingAlgorithms() []model.Party {
	var names []string
	for _, f := range o.ledger.Failing {
		if !f.Panics && !f.Unconfirmed && !slices.Contains(names, f.Algorithm) {
			names = append(names, f.Algorithm)
		}
	}
	return model.Parties(model.PartyAlgorithm, names...)
}

// headroomAlarms warns before anything is lost.
func headroomAlarms(o *observation) {
	headroomAlarm(o)
	if slow := nodeParties(o.FetchedLast); len(slow) > 0 {
		o.raise(model.Alarm{
			Name: "fetching_last", Severity: model.Warning, Size: float64(len(slow)), Parties: slow,
			Message: fmt.Sprintf("The boards of %s are fetched only for the events that need them, because they cannot be sent fast enough", view.SomeOf(o.FetchedLast)),
			Action:  "No event is lost, but faults on those boards go unseen in most rejected events. Check that machine's network link and processor.",
		})
	}
	if perS := o.Rates.Unjudged; perS > 0 {
		alarm := model.Alarm{
			Name: "parking_unjudged", Severity: model.Warning, Size: perS, Parties: o.holdingUpBuilding,
			Message: fmt.Sprintf("Stage one does not keep up, and %s of events are parked unjudged, at %s", view.Percent(share(perS, o.Rates.Built)), view.Rate(perS)),
			Action:  "Nothing is lost yet, but they fill the buffer far sooner than judged events. ",
		}
		if at := o.scarcest(); at >= 0 && (o.Loads[at].Unexplained || o.Loads[at].Resource != model.FarmResource) { // the events reach it too late
			alarm.Action += o.relief(alarm.Parties)
		} else {
			alarm.Message, alarm.Action = alarm.Message+view.Dearest(o.Costs), alarm.Action+"Add farm nodes, switch to a cheaper menu, or lower the rate."
		}
		o.raise(alarm)
	}
}

func headroomAlarm(o *observation) {
	b, limit := o.Bottleneck, shortAbove
	if raised, _ := o.logbook.Raised("headroom_low"); raised {
		limit -= hover
	}
	if b == nil || b.Load <= limit {
		return
	}
	parties := o.holdingUpBuilding
	if b.Resource == model.BufferResource {
		parties = o.holdingUpStageTwo
	}
	message := view.Need(*b)
	if b.Resource == model.FarmResource && !b.Unexplained {
		message += view.Dearest(o.Costs)
	}
	o.raise(model.Alarm{
		Name: "headroom_low", Severity: model.Warning, Size: b.Need(), Parties: parties,
		Message: message,
		Action:  o.relief(parties) + " Beyond 100%, events are parked or spilled, and then shed.",
	})
}
