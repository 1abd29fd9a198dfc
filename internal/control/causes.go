package control

import (
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// This file finds the party behind a symptom. Each function follows the data's
// path and stops at the first fault, since all that lies behind it only suffers.

// The dispatcher's reasons for overload, in its gauge overload_cause.
const (
	causeFarm = iota + 1
	causeStores
	causeReadout
)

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
	if late := o.nodes(site.Readout, o.late); len(late) > 0 {
		return nodeParties(late)
	}
	return o.named(api.PartyFeeder)
}

// faultyStores is those that take no writes, if the rest do not span two racks.
func (o *observation) faultyStores() []api.Party {
	works := func(n api.NodeStatus) bool { return n.Ready && !o.late(n) }
	if o.racks(works) >= 2 {
		return nil
	}
	return nodeParties(o.nodes(site.Store, func(n api.NodeStatus) bool { return !works(n) }))
}

// faultyFarm is the farm nodes that are down, or else the farm as a whole.
func (o *observation) faultyFarm() []api.Party {
	if late := o.nodes(site.Farm, o.late); len(late) > 0 {
		return nodeParties(late)
	}
	return api.Parties(api.PartyRole, site.Farm)
}

// holdingUpBuilding is why events stay in the readouts.
func (o *observation) holdingUpBuilding() []api.Party {
	cause := o.Metrics.Gauges["overload_cause"]
	if sources := o.faultySources(); len(sources) > 0 || cause == causeReadout {
		return sources
	}
	if stores := o.faultyStores(); len(stores) > 0 {
		return stores
	}
	switch {
	case o.Buffer.Fill > bufferCritical:
		return o.holdingUpStageTwo()
	case cause == causeStores:
		return api.Parties(api.PartyRole, site.Store)
	}
	return o.faultyFarm()
}

// holdingUpStageTwo is why events stay in the buffer.
func (o *observation) holdingUpStageTwo() []api.Party {
	if o.Backlog.Held {
		return api.Parties(api.PartyOperator, "the hold on stage two")
	}
	if stores := o.faultyStores(); len(stores) > 0 {
		return stores
	}
	return o.faultyFarm()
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
