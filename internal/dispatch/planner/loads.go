package planner

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// mostNeed bounds a load, which is infinite for a resource that delivers nothing.
const mostNeed = model.MostNeed

// farmSpeed is the mean of the whole events a second that the farm could carry, while it is at its limit.
//
// The ladder needs the speed of the builders that are present at this moment. On a struggling farm that swings widely, as
// builders fall silent and return. A load is the inverse of a speed, so a mean of such loads would be far too high.
type farmSpeed struct {
	eventsPerS float64
	// judgingPerS is the mean for one builder, over the time in which it judged most of its events.
	judgingPerS float64
	// covered is the time over which it is the mean. That grows slowly, since the first samples are from the middle of a change.
	covered time.Duration
}

func (s *farmSpeed) follow(c *capacity, elapsed time.Duration) {
	l := c.limitOf(theFarm)
	if l == nil {
		*s = farmSpeed{}
		return
	}
	s.covered = min(s.covered+elapsed/2, c.timing.Buffer)
	weight, perS := min(ratio(elapsed.Seconds(), s.covered.Seconds()), 1), l.perS
	if c.mostlyParking() { // parking can cost several times its price, and the limit then falls although judging is no slower
		perS = max(perS, s.judgingPerS)
	} else {
		s.judgingPerS += (perS - s.judgingPerS) * weight
	}
	s.eventsPerS += (perS*c.builders - s.eventsPerS) * weight
}

// farmLoad is the share of the farm that the beam needs with nothing shed.
func (pl *Planner) farmLoad() float64 {
	c := &pl.capacity
	if pl.farmSpeed.eventsPerS > 0 && c.blocked < pl.timing.Buffer/2 {
		return pl.rate / pl.farmSpeed.eventsPerS
	}
	return c.load(theFarm, c.farmBusy(), wholeEvent.times(pl.rate))
}

// readoutLoad is the share of the slowest readout machine that the beam needs with nothing shed. It names that machine's
// readouts only on their own evidence. Without any, waits that a short farm explains are no sign that a readout is short.
func (pl *Planner) readoutLoad() (names []string, load float64) {
	c, beam := &pl.capacity, wholeEvent.times(pl.rate)
	slowest := c.slowestReadout().machine
	load = c.load(c.slowestReadout(), c.readoutBusy(), beam)
	for _, l := range c.limits { // a machine that the prescales have relieved is still the cause of them
		if needed := c.seconds(l, beam); l.kind == model.ReadoutResource && needed > load {
			slowest, load = l.machine, needed
		}
	}
	switch m := &pl.memory; {
	case m.busy > load && c.machines.all[c.machines.of[m.busiest]].dedicated:
		return c.machines.namesOf(m.busiest), m.busy
	case c.machines.singledOut(slowest), c.machines.all[slowest].saturated():
		return c.machines.all[slowest].names, load
	case pl.farmLoad() >= 1:
		return nil, min(load, 0.99)
	}
	for _, l := range c.limits { // the lowest limit may be that of a machine which has recovered
		if needed := c.seconds(l, beam); l.kind == model.ReadoutResource && needed >= 1 && c.machines.singledOut(l.machine) {
			return c.machines.all[l.machine].names, needed
		}
	}
	return nil, load
}

// Loads gives the share of each resource that the beam needs with nothing shed, the scarcest first.
// mostlyWriting means that most attempts are waiting for their writes.
func (pl *Planner) Loads(mostlyWriting bool) []model.Load {
	c, beam := &pl.capacity, wholeEvent.times(pl.rate)
	readouts, readoutLoad := pl.readoutLoad()
	storesLoad := c.load(theStores, c.storesBusy(), beam)
	if mostlyWriting && c.blocked > pl.timing.Park {
		storesLoad = max(storesLoad, 1)
	}
	loads := []model.Load{
		{Resource: model.BufferResource, Load: pl.buffer.load()},
		{Resource: model.FarmResource, Load: pl.farmLoad()},
		{Resource: model.ReadoutResource, Nodes: readouts, Load: readoutLoad},
		{Resource: model.StoresResource, Load: storesLoad},
		{Resource: model.SpillResource, Nodes: c.machines.namesOf(pl.spills.fullest), Load: pl.spillLoad()},
	}
	// Under prescales the other loads are projections, which must not outrank the resource that is seen to hold the beam up.
	proven := c.pressed() && c.limitOf(c.bottleneck()) != nil && c.seconds(*c.limitOf(c.bottleneck()), beam) >= 1
	for i, l := range loads {
		if proven && l.Resource != c.bottleneck().kind && l.Resource != model.BufferResource && l.Resource != model.SpillResource {
			loads[i].Load = min(l.Load, 0.99)
		}
	}
	slices.SortStableFunc(loads, func(a, b model.Load) int { return cmp.Compare(b.Load, a.Load) })
	for i := range loads {
		need := min(loads[i].Load, mostNeed)
		loads[i].Load, loads[i].Overload = min(need, 1), max(need-1, 0)
	}
	return loads
}
