package control

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
)

// This file finds the cause of a symptom. It follows the data's path and
// stops at the first fault, since everything downstream only shows its effects.

const (
	// aftermath is how long a backlog is still blamed on a fault that has ended.
	aftermath = 30 * time.Second
	// justBefore is how long a fault that has left no backlog is remembered. Symptoms take that long to show.
	justBefore = 3 * time.Second
)

// late reports whether a node has missed heartbeats. Symptoms come sooner than
// the alarm for a silent node, and must not be blamed on another meanwhile.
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

// faultySources is the readouts and feeders that deliver no data.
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
	late, all := o.nodes(site.Farm, o.late), o.nodes(site.Farm, anyNode)
	if len(all) == 0 {
		return api.Parties(api.PartyRole, site.Farm)
	}
	if 10*len(late) < len(all) {
		return nil
	}
	return nodeParties(late)
}

// causes is who has lately held events up, and how far.
type causes struct {
	building, stageTwo suspects // for each of the two places where events wait
	slowReadouts       suspects
	overload           overload
	spillFill          peak
	slow               map[string]stretch // by farm node
}

// suspects is when each party was last found at fault.
type suspects map[api.Party]time.Time

// blame returns the parties that were found last, for as long as they are remembered.
// A node that limps is found only now and then, so those found just before count too.
func (s *suspects) blame(found []api.Party, now time.Time, remembered time.Duration) []api.Party {
	if len(found) > 0 {
		maps.DeleteFunc(*s, func(p api.Party, seen time.Time) bool { return now.Sub(seen) > justBefore || p.Kind != found[0].Kind })
	}
	maps.DeleteFunc(*s, func(_ api.Party, seen time.Time) bool { return now.Sub(seen) > remembered })
	if *s == nil {
		*s = suspects{}
	}
	for _, party := range found {
		(*s)[party] = now
	}
	return slices.SortedFunc(maps.Keys(*s), func(a, b api.Party) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
}

// overload is the role that the dispatcher finds too slow.
type overload struct {
	role         site.Role
	held         time.Duration // in all, since it was first found
	seen, looked time.Time
	named        suspects
}

var slowRoles = map[dispatch.Cause]site.Role{dispatch.FarmShort: site.Farm, dispatch.ReadoutSlow: site.Readout, dispatch.StoresSlow: site.Store}

// blame names the role once the dispatcher has reported it for as long as it takes to notice a failed node.
// A moment's report of another does not take the name away.
func (v *overload) blame(o *observation, remembered time.Duration) []api.Party {
	if o.Time.Sub(v.seen) > remembered {
		v.held = 0
	}
	if role, ok := slowRoles[dispatch.Cause(o.Metrics.Gauges["overload_cause"])]; ok {
		if role != v.role {
			v.role, v.held = role, 0
		} else if v.seen.Equal(v.looked) {
			v.held += o.Time.Sub(v.seen)
		}
		v.seen = o.Time
	}
	if v.looked = o.Time; v.held > o.lateAfter {
		v.named = suspects{api.Parties(api.PartyRole, v.role)[0]: v.seen}
		return v.named.blame(nil, o.Time, remembered)
	}
	return v.named.blame(nil, o.Time, justBefore)
}

// find returns why events stay in the readouts, and why in the buffer.
func (c *causes) find(o *observation) (building, stageTwo []api.Party) {
	if o.Run == nil || o.Run.Drained {
		*c = causes{} // with no events there is no aftermath
	}
	var hold, buffer []api.Party
	if o.Backlog.Held {
		hold = api.Parties(api.PartyOperator, "the hold on stage two")
	}
	sources, stores, farm := o.faultySources(), o.faultyStores(), o.faultyFarm()
	stageTwo = first(c.stageTwo.blame(first(hold, stores, farm), o.Time, aftermath), api.Parties(api.PartyRole, site.Farm))
	if o.Buffer.Fill > bufferCritical {
		buffer = stageTwo
	}
	remembered := justBefore
	if o.buildingLags() {
		remembered = aftermath
	}
	role := c.overload.blame(o, remembered)
	if slices.Equal(role, api.Parties(api.PartyRole, site.Farm)) { // it is still short, so nodes that are back are not the reason
		for _, node := range nodeParties(o.nodes(site.Farm, anyNode)) {
			if o.Time.Sub(c.building[node]) > o.lateAfter {
				delete(c.building, node)
			}
		}
	}
	slow, _ := o.dispatcherSays("readout_slow")
	return first(
		c.building.blame(first(sources, stores, buffer, farm), o.Time, remembered),
		c.slowReadouts.blame(nodeParties(slow), o.Time, remembered),
		role,
	), stageTwo
}

// buildingLags reports whether events are spilled, shed for the farm's sake or given up.
func (o *observation) buildingLags() bool {
	return o.Metrics.Gauges["spill_fill"]+o.causes.spillFill.value+o.Rates.Spilled+o.Rates.DeadTime > 0 || o.EarlyPrescales
}

// stretch is a time for which something was so, with no long break.
type stretch struct{ from, to time.Time }

// slowFarm is the farm nodes that the dispatcher has found slow for longer than a hiccup lasts.
// One that limps is quick now and then, which does not clear it.
func (c *causes) slowFarm(o *observation) (names []string) {
	const hiccup, longBreak = 3 * time.Second, 1500 * time.Millisecond
	maps.DeleteFunc(c.slow, func(_ string, s stretch) bool { return o.Time.Sub(s.to) > longBreak })
	if c.slow == nil {
		c.slow = map[string]stretch{}
	}
	flagged, _ := o.dispatcherSays("builder_slow")
	for _, name := range flagged {
		c.slow[name] = stretch{cmp.Or(c.slow[name].from, o.Time), o.Time}
	}
	for _, name := range slices.Sorted(maps.Keys(c.slow)) {
		if s := c.slow[name]; s.to.Sub(s.from) >= hiccup {
			names = append(names, name)
		}
	}
	return names
}

func first(lists ...[]api.Party) []api.Party {
	for _, parties := range lists {
		if len(parties) > 0 {
			return parties
		}
	}
	return nil
}

// blameFeeders blames the feeder in place of a readout that is up but gets no input.
func (o *observation) blameFeeders() {
	feeders := o.named(api.PartyFeeder)
	for n, p := range o.live(site.Readout) {
		if !o.late(n) && p.gauge("unmarked_s") >= unmarkedAfterS/2 { // the dispatcher may notice before the feeder's own alarm
			feeders = append(feeders, api.Party{Kind: api.PartyFeeder, Name: n.Name})
		}
	}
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
