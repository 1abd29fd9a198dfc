package control

import (
	"slices"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
)

// This file finds the party behind a symptom. It follows the data's path and
// stops at the first fault, since all that lies behind it only suffers.

// aftermath is how long the backlog of a fault that has ended is still laid on it.
const aftermath = 30 * time.Second

// late reports whether a node has missed heartbeats. Symptoms come sooner than
// the alarm for a silent node, and must not be laid on another meanwhile.
func (o *observation) late(n api.NodeStatus) bool { return n.SilentS > o.lateAfter.Seconds() }

func nodeParties(names []string) []api.Party { return api.Parties(api.PartyNode, names...) }

// named returns the parties of a kind in the alarms raised so far.
func (o *observation) named(kind api.PartyKind) (parties []api.Party) {
	seen := map[api.Party]bool{}
	for _, alarm := range o.raised {
		for _, party := range alarm.Parties {
			if party.Kind == kind && !seen[party] {
				parties, seen[party] = append(parties, party), true
			}
		}
	}
	return parties
}

// faultySources is the readouts and feeders that give nothing.
func (o *observation) faultySources() []api.Party {
	var awaited []api.Party
	if at := slices.IndexFunc(o.raised, func(a api.Alarm) bool { return a.Name == "readout_awaited" }); at >= 0 {
		awaited = o.raised[at].Parties
	}
	return first(nodeParties(o.nodes(site.Readout, o.late)), awaited, o.named(api.PartyFeeder))
}

// faultyStores is those that take no writes, if the rest do not span two racks.
func (o *observation) faultyStores() []api.Party {
	works := func(n api.NodeStatus) bool { return !o.late(n) && (n.Ready || !n.Alive) } // a new leader has not heard all
	if o.racks(works) >= 2 {
		return nil
	}
	return nodeParties(o.nodes(site.Store, func(n api.NodeStatus) bool { return !works(n) }))
}

// faultyFarm is the farm nodes that are down, if they are enough to matter.
func (o *observation) faultyFarm() []api.Party {
	late, all := o.nodes(site.Farm, o.late), o.nodes(site.Farm, func(api.NodeStatus) bool { return true })
	if 10*len(late) < len(all) {
		return nil
	}
	return nodeParties(late)
}

// causes is who holds events up at each of the two places where they wait.
type causes struct{ building, stageTwo cause }

// cause is the last fault that was found.
type cause struct {
	parties []api.Party
	seen    time.Time
}

// blame keeps a fault's parties for the aftermath in which the site catches up.
// Only a symptom with no such fault behind it is laid on the fallback.
func (c *cause) blame(found, fallback []api.Party, now time.Time) []api.Party {
	if len(found) > 0 {
		*c = cause{found, now}
	}
	if now.Sub(c.seen) < aftermath {
		return c.parties
	}
	return fallback
}

// find returns why events stay in the readouts, and why in the buffer.
func (c *causes) find(o *observation) (building, stageTwo []api.Party) {
	if o.Run == nil || o.Run.Drained {
		*c = causes{} // with no events there is no aftermath
	}
	var hold []api.Party
	if o.Backlog.Held {
		hold = api.Parties(api.PartyOperator, "the hold on stage two")
	}
	sources, stores, farm, slow := o.faultySources(), o.faultyStores(), o.faultyFarm(), api.Parties(api.PartyRole, site.Farm)
	stageTwo = c.stageTwo.blame(first(hold, stores, farm), slow, o.Time)

	var buffer []api.Party
	if o.Buffer.Fill > bufferCritical {
		buffer = stageTwo
	}
	switch dispatch.Cause(o.Metrics.Gauges["overload_cause"]) {
	case dispatch.BufferFull:
		slow = api.Parties(api.PartyRole, site.Store)
	case dispatch.ReadoutSlow:
		slow = nil
	}
	return c.building.blame(first(sources, stores, buffer, farm), slow, o.Time), stageTwo
}

func first(lists ...[]api.Party) []api.Party {
	for _, parties := range lists {
		if len(parties) > 0 {
			return parties
		}
	}
	return nil
}

// blameFeeders clears the name of a readout that gives nothing because it is given nothing.
func (o *observation) blameFeeders() {
	feeders := o.named(api.PartyFeeder)
	for _, alarm := range o.raised {
		for i, party := range alarm.Parties {
			feeder := api.Party{Kind: api.PartyFeeder, Name: party.Name}
			if (alarm.Name == "readout_awaited" || alarm.Name == "readout_absent") && slices.Contains(feeders, feeder) {
				alarm.Parties[i] = feeder
			}
		}
	}
}

// lackingFragments is the boards that incomplete events lack. Where that is all
// the boards of a readout, it is the readout or its feeder.
func (o *observation) lackingFragments() (parties []api.Party) {
	feeders := o.named(api.PartyFeeder)
	for _, n := range o.Nodes {
		var boards []int
		for board := n.FirstBoard; board < n.FirstBoard+n.Boards; board++ {
			if o.Rates.Boards[strconv.Itoa(board)] > 0 {
				boards = append(boards, board)
			}
		}
		switch feeder := (api.Party{Kind: api.PartyFeeder, Name: n.Name}); {
		case len(boards) == 0:
		case slices.Contains(feeders, feeder):
			parties = append(parties, feeder)
		case o.late(n) || n.Standing != api.Present || len(boards) == n.Boards && n.Boards > 1:
			parties = append(parties, api.Party{Kind: api.PartyNode, Name: n.Name})
		default:
			parties = append(parties, api.Parties(api.PartyBoard, boards...)...)
		}
	}
	return parties
}
