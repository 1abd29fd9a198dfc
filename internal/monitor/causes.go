package monitor

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// This file finds the cause of a symptom. It follows the data's path and
// stops at the first fault, since everything downstream only shows its effects.

const (
	// aftermath is how long a backlog is still blamed on a fault that has ended.
	aftermath = 30 * time.Second
	// justBefore is how long a fault that has left no backlog is remembered, since its symptoms take that long to show.
	justBefore = 3 * time.Second
	// leastLacking is the share of the incomplete events that must lack a board before that board is named. Otherwise
	// stray bad fragments would name every board in turn.
	leastLacking = 0.1
)

// late reports whether a node has missed heartbeats. This is sooner than silent, because symptoms appear before the
// alarm for a silent node does, and must not be blamed on another party meanwhile.
func (o *observation) late(n model.NodeStatus) bool {
	return n.SilentS > o.listener.LateAfter.Seconds()
}

func nodeParties(names []string) []model.Party { return model.Parties(model.PartyNode, names...) }

// named returns the parties of a kind in the alarms raised so far. A feeder that sends an event which is too large holds up
// no other event, so that alarm is passed over.
func (o *observation) named(kind model.PartyKind) (parties []model.Party) {
	seen := map[model.Party]bool{}
	for _, alarm := range o.raised {
		for _, party := range alarm.Parties {
			if party.Kind == kind && !seen[party] && alarm.Name != eventTooLarge {
				parties, seen[party] = append(parties, party), true
			}
		}
	}
	return parties
}

// partiesOf returns the parties of an alarm that has been raised so far.
func (o *observation) partiesOf(alarm string) []model.Party {
	if at := slices.IndexFunc(o.raised, func(a model.Alarm) bool { return a.Name == alarm }); at >= 0 {
		return o.raised[at].Parties
	}
	return nil
}

// lateReadouts names the readouts that have missed heartbeats and have a board that is not masked.
func (o *observation) lateReadouts() []string {
	return o.nodes(site.Readout, func(n model.NodeStatus) bool { return o.late(n) && !o.allMasked(n) })
}

// faultySources is the readouts and feeders that deliver no data.
func (o *observation) faultySources() []model.Party {
	return first(nodeParties(o.lateReadouts()), o.partiesOf("readout_awaited"), o.named(model.PartyFeeder))
}

// faultyStores names the stores that take no writes, but only if the working stores do not span two racks.
func (o *observation) faultyStores() []model.Party {
	works := func(n model.NodeStatus) bool { return !o.late(n) && o.works(n).Excusing(health.Unheard) == 0 } // a store that a new leader has yet to hear counts as working
	if o.racks(works) >= 2 {
		return nil
	}
	return nodeParties(o.nodes(site.Store, func(n model.NodeStatus) bool { return !works(n) }))
}

// faultyFarm is the farm nodes that are down, if they are enough to matter.
func (o *observation) faultyFarm() []model.Party {
	late, all := o.nodes(site.Farm, o.late), o.nodes(site.Farm, anyNode)
	if len(all) == 0 {
		return model.Parties(model.PartyRole, site.Farm)
	}
	if 10*len(late) < len(all) {
		return nil
	}
	return nodeParties(late)
}

// stallingStageTwo names the parties that keep stage two from working now. A fault that has ended, such as a hold, may
// be the cause of a backlog, but never of a stall.
func (o *observation) stallingStageTwo() []model.Party {
	var holders []model.Party
	if o.Storage.Unreachable > 0 || len(o.Backlog.Awaited) > 0 {
		holders = first(nodeParties(o.Backlog.Awaited), nodeParties(o.nodes(site.Store, o.late)))
	}
	return first(o.faultyStores(), holders, o.faultyFarm(), o.busyFarm())
}

// causes remembers which parties have lately held events up.
type causes struct {
	building, stageTwo           suspects // for each of the two places where events wait
	buildingSigns, stageTwoSigns evidence
	unwritableAt                 time.Time // when writes last waited for faulty stores or a full buffer
	spillFill                    peak
	oversize                     peak // the events a second that are too large
	oversizeFrom                 suspects
	farm                         farmStrain
	slow                         map[string]slowness // by farm node
}

// suspects is when each party was last found at fault.
type suspects map[model.Party]time.Time

// blame records the parties that are at fault now, and returns all that were within the remembered time. A node that
// limps is found only now and then, so parties of the same kind that were found just before stay on the list.
func (s *suspects) blame(found []model.Party, now time.Time, remembered time.Duration) []model.Party {
	if len(found) > 0 {
		maps.DeleteFunc(*s, func(p model.Party, seen time.Time) bool { return now.Sub(seen) > justBefore || p.Kind != found[0].Kind })
	}
	maps.DeleteFunc(*s, func(_ model.Party, seen time.Time) bool { return now.Sub(seen) > remembered })
	if *s == nil {
		*s = suspects{}
	}
	for _, party := range found {
		(*s)[party] = now
	}
	return slices.SortedFunc(maps.Keys(*s), func(a, b model.Party) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
}

// find returns the parties that keep events waiting in the readouts, and those that keep them waiting in the buffer.
func (c *causes) find(o *observation) (building, stageTwo []model.Party) {
	if o.Run == nil || o.Run.Drained {
		*c = causes{} // with no events there is no aftermath
	}
	var hold, buffer []model.Party
	if o.howToResume() != "" {
		hold = model.Parties(model.PartyOperator, "the hold on stage two")
	}
	sources, stores, farm := o.faultySources(), o.faultyStores(), o.faultyFarm()
	stageTwo = c.stageTwoSigns.proven(o, first(hold, o.awaitedJob(), stores, farm), c.stageTwo)
	stageTwo = first(c.stageTwo.blame(stageTwo, o.Time, aftermath), o.busyFarm())
	if o.Buffer.Fill > o.bufferMark(bufferCritical) {
		buffer = stageTwo
	}
	remembered := justBefore
	if o.buildingLags() {
		remembered = aftermath
	}
	found := first(sources, stores, buffer, farm)
	if len(found) == 0 && o.Time.Sub(c.unwritableAt) > justBefore { // until then, most samples of the loads show only that wait
		found = o.shortOf()
	}
	if short := o.shortOf(); len(sources) == 0 && len(stores) > 0 && len(short) > 0 && o.roleOfParty(short[0]) == site.Store {
		c.buildingSigns.note(short[0], o.Time) // stores that limp in turn are a sign against them all
	}
	found = c.buildingSigns.proven(o, first(found, o.builtWithout()), c.building)
	if len(found) > 0 { // only one role is blamed at a time
		role := o.roleOfParty(found[0])
		maps.DeleteFunc(c.building, func(p model.Party, _ time.Time) bool { return o.roleOfParty(p) != role })
	}
	if len(stores)+len(buffer) > 0 && len(found) > 0 { // an unproven sign must not hide the loads, or nobody is ever named
		c.unwritableAt = o.Time
	}
	// A cause that has ended is blamed for the backlog that it left.
	return c.building.blame(found, o.Time, remembered), stageTwo
}

// builtWithout names the readouts that events have lately been built without. With a small spill, the dispatcher can
// wait for a limping readout, give it up and take it back between two heartbeats. Only the incomplete events then tell.
func (o *observation) builtWithout() []model.Party {
	skipped, _ := o.dispatcherSays("readout_skipped")
	lacking := slices.DeleteFunc(o.lackingFragments(), func(p model.Party) bool { return p.Kind == model.PartyBoard })
	return first(nodeParties(skipped), lacking)
}

// buildingLags reports whether events are spilled, shed for the farm's sake or given up.
func (o *observation) buildingLags() bool {
	return o.Metrics.Gauges["spill_fill"]+o.causes.spillFill.value+o.Rates.Spilled+o.Rates.DeadTime > 0 || o.EarlyPrescales
}

// stretch is a period during which a condition held, with only short breaks.
type stretch struct{ from, to time.Time }

// slowness is the signs that a farm node is slow.
type slowness struct {
	stretch
	compared bool // a dispatcher has found its slices slower than the others'
}

// slowFarm names the farm nodes that the dispatcher has found slow for long enough to prove it. A node that limps is quick
// now and then, so a short break does not clear it.
//
// A dispatcher that limps can time no builder, and says only that it is slow itself. That names nobody, since it may just
// be busy. But it counts towards the proof once a successor finds the same node slow.
func (c *causes) slowFarm(o *observation) (names []string) {
	maps.DeleteFunc(c.slow, func(_ string, s slowness) bool { return o.Time.Sub(s.to) > longBreak })
	if c.slow == nil {
		c.slow = map[string]slowness{}
	}
	flagged, _ := o.dispatcherSays("builder_slow")
	// Builders that wait for a readout or the stores are slow through no fault of their own.
	if len(o.faultySources())+len(o.faultyStores()) > 0 || 2*len(flagged) > len(o.nodes(site.Farm, anyNode)) {
		clear(c.slow)
		return nil
	}
	delaying, _ := o.dispatcherSays("readout_slow") // readouts, or else its own node
	for _, name := range slices.Concat(flagged, delaying) {
		s := c.slow[name]
		c.slow[name] = slowness{stretch{cmp.Or(s.from, o.Time), o.Time}, s.compared || slices.Contains(flagged, name)}
	}
	for _, name := range slices.Sorted(maps.Keys(c.slow)) {
		if s := c.slow[name]; s.compared && s.to.Sub(s.from) >= provenAfter {
			names = append(names, name)
		}
	}
	return names
}

func first(lists ...[]model.Party) []model.Party {
	for _, parties := range lists {
		if len(parties) > 0 {
			return parties
		}
	}
	return nil
}

// blameFeeders blames the feeder in place of a readout that is up but gets no input.
func (o *observation) blameFeeders() {
	feeders := o.named(model.PartyFeeder)
	for n, p := range o.live(site.Readout) {
		if !o.late(n) && p.feederSilentS() >= unmarkedAfterS/2 { // the dispatcher may notice before the feeder's own alarm
			feeders = append(feeders, model.Party{Kind: model.PartyFeeder, Name: n.Name})
		}
	}
	for _, alarm := range o.raised {
		for i, party := range alarm.Parties {
			feeder := model.Party{Kind: model.PartyFeeder, Name: party.Name}
			if (alarm.Name == "readout_awaited" || alarm.Name == "readout_absent") && slices.Contains(feeders, feeder) {
				alarm.Parties[i] = feeder
			}
		}
	}
}

// lackingFragments names the boards that incomplete events lack. If those are all the boards of a readout, it names the
// readout or its feeder instead.
func (o *observation) lackingFragments() (parties []model.Party) {
	feeders := o.named(model.PartyFeeder)
	for _, n := range o.Nodes {
		var boards []int
		for board := n.FirstBoard; board < n.FirstBoard+n.Boards; board++ {
			if perS := o.Rates.Boards[strconv.Itoa(board)]; perS > 0 && perS >= min(max(leastLacking*o.Rates.Incomplete, leastIncompletePerS), o.Rates.Incomplete/2) {
				boards = append(boards, board)
			}
		}
		switch feeder := (model.Party{Kind: model.PartyFeeder, Name: n.Name}); {
		case len(boards) == 0:
		case slices.Contains(feeders, feeder):
			parties = append(parties, feeder)
		case o.late(n) || n.Standing != model.Present || len(boards) == n.Boards && n.Boards > 1:
			parties = append(parties, model.Party{Kind: model.PartyNode, Name: n.Name})
		default:
			parties = append(parties, model.Parties(model.PartyBoard, boards...)...)
		}
	}
	return parties
}

// wentPastStop names the readouts that alone have the incomplete events, if those belong to the tail of the stopped fill.
// The readouts that such events lack have done nothing wrong. It returns nil if any of those shows a fault of its own.
func (o *observation) wentPastStop() (names []string) {
	if tail := o.ledger.LateRun; tail == nil || o.Run == nil || !o.Run.Stop || tail.Fill != o.Run.Fill {
		return nil
	}
	feeders := o.named(model.PartyFeeder)
	skipped, _ := o.dispatcherSays("readout_skipped")
	stoppedOnTime := false
	for _, n := range o.Nodes {
		var unmasked, lacked int
		for board := n.FirstBoard; board < n.FirstBoard+n.Boards; board++ {
			if o.Masked.Has(board) {
				continue
			}
			if unmasked++; o.Rates.Boards[strconv.Itoa(board)] > o.Rates.Incomplete/2 {
				lacked++
			}
		}
		faulty := o.late(n) || slices.Contains(skipped, n.Name) || slices.Contains(feeders, model.Party{Kind: model.PartyFeeder, Name: n.Name})
		switch {
		case unmasked == 0:
		case lacked == 0:
			names = append(names, n.Name)
		case lacked < unmasked || faulty:
			return nil
		default:
			stoppedOnTime = true
		}
	}
	if !stoppedOnTime {
		return nil
	}
	return names
}
