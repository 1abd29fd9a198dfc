package planner

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// leastSlices is how many slices a measurement covers at least, however rare they are.
	leastSlices = 4
	// lateWrite is how long a write may take without showing that the stores are at their limit.
	lateWrite = 210 * time.Millisecond
	// A measurement that differs from a limit by over this factor is a change, and replaces it. Others are averaged into it over Timing.Buffer.
	abrupt = 1.5
	// A smaller difference of over this share is a drift, which the limit follows eight times as fast.
	drift = 0.15
	// forgetting is how fast a limit that is no longer being met is taken to rise, as a share of it each second. The
	// speed grows by as much with every second for which the limit stays unmet, up to mostForgetting times.
	forgetting, mostForgetting = 0.05, 6
)

// resource is one thing that can be short. machine matters only for a readout.
type resource struct {
	kind    model.Resource
	machine int
}

var (
	theFarm   = resource{kind: model.FarmResource}
	theStores = resource{kind: model.StoresResource}
)

// limit is what a resource delivered each second while it was the bottleneck and work was waiting.
// It is in the units of capacity.cost. The farm's is for one builder, so that it falls as soon as builders go.
type limit struct {
	resource
	perS float64
	// measured is the seconds over which it is averaged, and unmet is the seconds since it last held work up.
	// age is the seconds for which results have come since it was first met.
	measured, unmet, age float64
}

// sums describes a stretch of time and the attempts that ended in it. Times are in seconds.
type sums struct {
	// elapsed is the stretch's length. staffed is that times the number of builders that were
	// present, and pressed is the part of staffed in which work was waiting for the site.
	elapsed, staffed, pressed float64

	slices float64
	done   work
	// busy is the time for which the builders were fetching or judging, added up.
	busy float64
	// building and writing add up the attempts' stages, and waited is the part of building that they spent waiting for one readout.
	building, writing, waited float64
	// took adds up the attempts' whole times, and unseen is the part that their builders did not see, having stopped or fallen behind.
	took, unseen float64
}

// fold fades s, and adds a newer stretch to it.
func (s *sums) fold(kept float64, n sums) {
	*s = sums{
		kept*s.elapsed + n.elapsed, kept*s.staffed + n.staffed, kept*s.pressed + n.pressed, kept*s.slices + n.slices, n.done.plus(kept, s.done),
		kept*s.busy + n.busy, kept*s.building + n.building, kept*s.writing + n.writing, kept*s.waited + n.waited,
		kept*s.took + n.took, kept*s.unseen + n.unseen,
	}
}

// ratio is a/b, or 0 if nothing has been measured.
func ratio(a, b float64) float64 {
	if b <= 0 {
		return 0
	}
	return a / b
}

// capacity measures how much each resource can deliver.
//
// While work waits, whatever the site delivers is the limit of the resource at which its attempts spend their time.
// That limit is remembered for as long as the overload lasts, since a prescale that relieves the resource also hides it.
// The builders report their busy time, so the farm's capacity is known before it is reached.
type capacity struct {
	timing   timing.Timing
	machines machines
	prices   prices

	recent sums
	fresh  sums // since recent was last brought up to date
	limits []limit
	// measured means that recent has covered its full time at least once.
	measured bool
	// builders is the number of builders that are present.
	builders float64
	// overloaded means that the ladder is in use.
	overloaded bool
	// delay is the part of an attempt's wait for a readout that is proven to be no queue.
	delay time.Duration

	// blocked is how long there has been work and no result.
	blocked time.Duration
	// flowed is how long ago that last passed Timing.Patience, and paused is the length that it then reached.
	flowed, paused time.Duration
	// Attempts that were given before resumed lived through an outage, and are not measured during its aftermath.
	resumed time.Duration
	// The next result begins a measurement if resuming, and that is not used until it has its full length if settling.
	resuming, settling bool
	measuredSince      time.Duration
	limpsUntil         time.Duration // until then, a second outage counts as slowness

	// These are as given to Misjudge.
	misjudged   model.Resource
	misjudgedBy float64
}

func newCapacity(c Config) capacity {
	return capacity{
		timing: c.Timing, machines: newMachines(c), prices: prices{fetchShare: 0.5, eventBytes: float64(c.EventBytes)},
		resumed: math.MinInt64, resuming: true, limpsUntil: math.MinInt64,
	}
}

// note takes an attempt that has ended, with the work that it made durable.
func (c *capacity) note(now time.Duration, a *Attempt, r wire.Result, done work) {
	if r.Ending == wire.Durable {
		if c.blocked > c.timing.Park {
			if now >= c.limpsUntil {
				c.resumed, c.resuming = now, true
			}
			c.limpsUntil = now + c.timing.Buffer
		}
		c.blocked = 0
	}
	if a.Given < c.resumed && now < c.resumed+c.aftermath() {
		return
	}
	if c.resuming {
		c.fresh, c.resuming, c.settling, c.measuredSince = sums{}, false, true, now
		c.machines.forgetFresh()
		return
	}
	f, took := &c.fresh, min(now-a.Given, c.timing.Buffer/2).Seconds()
	f.slices, f.done, f.took = f.slices+1, f.done.plus(1, done), f.took+took
	c.machines.noteLast(a.FetchedLast, done.last)
	if a.Silenced {
		f.unseen += took
		return
	}
	f.unseen += max(took-(r.Fetching+r.Judging+r.Packing+r.Writing).Seconds(), 0)
	f.building, f.writing, f.waited = f.building+(r.Fetching+r.Judging).Seconds(), f.writing+r.Writing.Seconds(), f.waited+r.Waited.Seconds()
	c.machines.note(r, a.step.rounds() == 1)
}

// aftermath is how long the results that an outage has held up may take to come in. They come in a burst, which says nothing
// of the site's speed. Any that come later have waited in a queue, which may take seconds to drain, and do show that speed.
func (c *capacity) aftermath() time.Duration { return c.timing.Park / 2 }

// unmeasuredSinceOutage reports whether an outage and its aftermath are over, and no new measurement is ready yet.
func (c *capacity) unmeasuredSinceOutage(now time.Duration) bool {
	return (c.resuming || c.settling) && c.resumed > 0 && now > c.resumed+c.aftermath()
}

// tick takes the time that has passed. working means that there is unfinished work, pressed
// that some of the live beam is waiting for the site, and overloaded that the ladder is in use.
// Results come in bursts as far apart as a typical attempt lasts, so a measurement covers that time.
func (c *capacity) tick(elapsed, typical time.Duration, builders float64, working, pressed, overloaded bool) {
	f, memory := &c.fresh, min(max(typical, c.timing.Buffer/8), c.timing.Park).Seconds()
	if c.builders, c.overloaded = builders, overloaded; working {
		c.blocked += elapsed
	}
	if c.flowed += elapsed; c.blocked > c.timing.Patience {
		c.flowed, c.paused = 0, c.blocked
	}
	if working || f.elapsed < memory {
		f.elapsed, f.staffed = f.elapsed+elapsed.Seconds(), f.staffed+elapsed.Seconds()*builders
	}
	if pressed {
		f.pressed += elapsed.Seconds() * builders
		c.followLinks(elapsed.Seconds())
	}
	// Measuring from one result to another keeps the gaps between rare slices from showing as changes of speed.
	if f.slices == 0 || c.settling && f.elapsed < memory {
		return
	}
	c.settling, c.measured = false, true
	kept := max(1-f.elapsed/memory, 1-f.slices/leastSlices, 0)
	c.recent.fold(kept, *f)
	c.machines.fold(kept)
	c.revise(f.elapsed, overloaded || pressed && c.machines.onLinks())
	*f = sums{}
}

// followLinks moves the limits of the machines whose speed the builders are measuring.
func (c *capacity) followLinks(elapsed float64) {
	for i := range c.machines.all {
		if r, sending := (resource{model.ReadoutResource, i}), c.machines.all[i].sending; sending > 0 {
			if c.limitOf(r) == nil {
				c.limits = append(c.limits, limit{resource: r})
			}
			c.limitOf(r).follow(c.delivered(r), elapsed, c.timing.Buffer.Seconds())
		}
	}
}

// revise moves the limits on by so many seconds. Limits that are not met are forgotten, unless they are still needed.
func (c *capacity) revise(elapsed float64, needed bool) {
	bottleneck := c.bottleneck()
	met := c.pressed() && c.recent.done.events > 0 && c.queuesAt(bottleneck)
	if !met && !needed {
		c.limits = slices.DeleteFunc(c.limits, func(l limit) bool {
			return l.kind != model.ReadoutResource || c.machines.all[l.machine].last == 0
		})
	}
	if met && c.limitOf(bottleneck) == nil {
		// The first results of a shortage are those that got past it, and may blame anything.
		c.limits = slices.DeleteFunc(c.limits, c.tentative)
		c.limits = append(c.limits, limit{resource: bottleneck})
	}
	for i := range c.limits {
		c.limits[i].age += min(elapsed, c.timing.Park.Seconds()/8)
		switch l := &c.limits[i]; {
		case l.kind == model.ReadoutResource && c.machines.all[l.machine].sending > 0: // followLinks moves it
		case met && l.resource == bottleneck:
			l.follow(c.delivered(bottleneck), elapsed, c.timing.Buffer.Seconds())
		case l.kind == model.ReadoutResource && c.machines.all[l.machine].spared > c.recent.done.events/8:
			l.perS = max(l.perS, c.shown(l.resource)) // a probe will show when it has recovered
		default:
			l.unmet += elapsed
			l.perS = max(l.perS*(1+forgetting*min(1+l.unmet, mostForgetting)*elapsed), c.shown(l.resource))
		}
	}
}

// tentative reports whether a limit is new, and nothing but a few results speaks for it.
func (c *capacity) tentative(l limit) bool {
	m := &c.machines.all[l.machine]
	return l.age < c.timing.Park.Seconds() && (l.kind != model.ReadoutResource || m.last == 0 && !m.standsOut && !m.holdsUp)
}

// queuesAt reports whether work is seen to wait at the bottleneck itself. Otherwise the site may deliver little only because the
// beam is rising, or because the window is small, and that says nothing of any limit.
func (c *capacity) queuesAt(r resource) bool {
	const leastStoresBusy, leastShareOfWaits = 0.25, 0.25
	switch m := &c.machines.all[r.machine]; r {
	case theFarm: // it is blamed only for its builders' busy time
		return true
	case theStores:
		return c.storesBusy() > leastStoresBusy
	default:
		return m.standsOut || m.holdsUp || m.waited > leastShareOfWaits*c.machines.waited || len(c.machines.all) <= fewMachines
	}
}

// follow moves a limit towards what its resource has delivered while work waited. It averages over longest seconds at most.
func (l *limit) follow(delivered, elapsed, longest float64) {
	if l.unmet = 0; delivered > l.perS*abrupt || delivered < l.perS/abrupt {
		l.perS, l.measured = delivered, 0
		return
	}
	if math.Abs(delivered-l.perS) > drift*l.perS {
		longest /= 8
	}
	// A new limit follows the measurements closely, since the first of them may be from the middle of a change.
	l.measured = min(l.measured+elapsed/4, longest)
	l.perS += (delivered - l.perS) * min(ratio(elapsed, l.measured), 1)
}

// shown is the least that a resource has lately shown that it can deliver, in the units of a limit.
// Builders that were idle for half of the time could deliver twice what they did.
func (c *capacity) shown(r resource) float64 {
	if s := &c.recent; r == theFarm && s.busy > 0 {
		return c.delivered(r) / min(s.busy/s.staffed+ratio(s.unseen, s.took), 1)
	}
	return c.delivered(r)
}

// pressed reports whether work has lately been waiting for the site most of the time.
func (c *capacity) pressed() bool { return c.recent.pressed > c.recent.staffed/2 }

// flowing reports whether the recent results have come without a pause. A delay begins with one, and a queue does not.
func (c *capacity) flowing() bool { return c.flowed > c.timing.Buffer/2 && !c.settling }

// workingFor is how long the site has been seen to work without an outage.
func (c *capacity) workingFor(now time.Duration) time.Duration {
	if c.resuming || c.blocked > c.timing.Park {
		return 0
	}
	return now - c.measuredSince
}

// limitOf is nil if the resource has met no limit.
func (c *capacity) limitOf(r resource) *limit {
	if i := slices.IndexFunc(c.limits, func(l limit) bool { return l.resource == r }); i >= 0 {
		return &c.limits[i]
	}
	return nil
}

// cost is what some work costs a resource.
func (c *capacity) cost(r resource, w work) float64 {
	switch r.kind {
	case model.FarmResource:
		return c.prices.farm(w)
	case model.StoresResource:
		return c.prices.stores(w)
	}
	m := &c.machines.all[r.machine]
	return w.fetching(m.firstStep()) - w.last*m.last*c.prices.savedByLast(m)
}

// delivered is the cost that a resource has lately met each second, in the units of a limit.
func (c *capacity) delivered(r resource) float64 {
	switch r {
	case theFarm:
		return ratio(c.cost(r, c.recent.done), c.recent.staffed)
	case theStores:
		return ratio(c.cost(r, c.recent.done), c.recent.elapsed)
	}
	// The recent attempts may have fetched other machines last than the next will.
	m := &c.machines.all[r.machine]
	done := c.recent.done.fetching(m.firstStep()) - m.spared*c.prices.savedByLast(m)
	// The links count only bytes. Those are the whole cost of whole events, but other steps spend more on messages.
	if m.sending > 0 && done >= (1-tolerance)*c.recent.done.events {
		return m.sending
	}
	return max(ratio(done, c.recent.elapsed), m.sending)
}

// eventsPerS is the rate at which events have lately become durable.
func (c *capacity) eventsPerS() float64 { return ratio(c.recent.done.events, c.recent.elapsed) }

// waiting is the share of the attempts' time in their builders that goes to waiting for a readout.
func (c *capacity) waiting() float64 {
	waited, _ := c.machines.blame(c.recent.waited)
	return ratio(waited-c.machines.chance(c.each(waited)).Seconds()*c.recent.slices, c.recent.building)
}

// each is the mean of a sum of seconds over the recent attempts.
func (c *capacity) each(sum float64) time.Duration {
	return time.Duration(ratio(sum, c.recent.slices) * float64(time.Second))
}

// readoutsKeepUp reports whether the recent attempts have met no queue at any readout.
func (c *capacity) readoutsKeepUp() bool {
	waited := c.each(c.recent.waited)
	return c.recent.slices > 0 && waited-c.machines.chance(waited) < timing.LagAfter
}

// farmBusy is the share of their time in which the builders work, and do not just wait for a readout.
func (c *capacity) farmBusy() float64 {
	return min(ratio(c.recent.busy, c.recent.staffed)*(1-c.waiting()), 1)
}

// storesBusy compares the mean write with one at stores that are at their limit. That is nearly so slow that its builder stops.
// With many readouts, HasRoom keeps the stores' queue shorter than that. A write that is not even late never counts as the limit.
func (c *capacity) storesBusy() float64 {
	atLimit := min(c.timing.SlowWrite()*3/4, max(c.timing.Park/2, lateWrite))
	return min(ratio(c.recent.writing, c.recent.slices)/atLimit.Seconds(), 1)
}

// readoutBusy estimates the share of its time in which the slowest readout machine works. A server
// with a mean queue of n is busy for n/(n+1) of the time, and the queue is the attempts that wait for that machine.
func (c *capacity) readoutBusy() float64 {
	_, waited := c.machines.blame(c.recent.waited)
	queue := ratio(waited, c.recent.elapsed)
	return queue / (queue + 1)
}

func (c *capacity) slowestReadout() resource {
	return resource{model.ReadoutResource, c.machines.slowest}
}

// bottleneck is the resource that holds the attempts up. It is meaningful while work is waiting. Builders see only a part of the
// wait for a machine that queues, since several may be slow, and a full window holds up the grants to others. So its own word counts too.
func (c *capacity) bottleneck() resource {
	if i := slices.IndexFunc(c.machines.all, func(m machine) bool { return m.standsOut }); i >= 0 && !c.machines.all[c.machines.slowest].standsOut {
		return resource{model.ReadoutResource, i} // the attempts that wait for it have not ended yet
	}
	if i := c.machines.holdingUp(); i >= 0 {
		return resource{model.ReadoutResource, i}
	}
	farm, stores, readout := max(c.farmBusy(), ratio(c.recent.unseen, c.recent.took)), c.storesBusy(), c.waiting()
	readout = max(readout-ratio(c.delay.Seconds()*c.recent.slices, c.recent.building), 0)
	if m := &c.machines.all[c.machines.slowest]; m.dedicated && m.queues() {
		readout = max(2*readout, m.processor)
	}
	switch {
	case farm >= max(stores, readout):
		return theFarm
	case stores >= readout:
		return theStores
	}
	return c.slowestReadout()
}

// seconds is how long some work keeps a resource busy, by its limit.
func (c *capacity) seconds(l limit, w work) float64 {
	if c.misjudgedBy > 0 && l.kind == c.misjudged {
		l.perS *= c.misjudgedBy
	}
	if l.resource == theFarm {
		return c.cost(theFarm, w) / max(l.perS*c.builders, math.SmallestNonzeroFloat32)
	}
	return ratio(c.cost(l.resource, w), l.perS)
}

// Misjudge multiplies every estimate of a resource's speed by a factor. Tests use it to show that no beam depends on the estimates.
func (pl *Planner) Misjudge(kind model.Resource, factor float64) {
	pl.capacity.misjudged, pl.capacity.misjudgedBy = kind, factor
}

// time is how many seconds some work keeps the scarcest resource busy.
func (c *capacity) time(w work) float64 {
	var longest float64
	// Builders that wait for a readout seem busy until those attempts have ended. That is no reason to climb, but nor is the wait one to come down.
	if c.overloaded || c.machines.holdingUp() < 0 {
		longest = c.load(theFarm, c.farmBusy(), w)
	}
	for _, l := range c.limits {
		longest = max(longest, c.seconds(l, w))
	}
	return longest
}

// load is how many seconds some work keeps a resource busy. If the resource has met
// no limit, that follows from the share of its time in which it has been busy.
func (c *capacity) load(r resource, busy float64, w work) float64 {
	switch l := c.limitOf(r); {
	case l != nil:
		return c.seconds(*l, w)
	case r == theFarm && c.builders == 0 && w.events > 0:
		return math.MaxFloat32
	case busy == 0 || c.recent.done.events == 0:
		return 0
	}
	return c.seconds(limit{resource: r, perS: c.delivered(r) / busy}, w)
}

// sharedBusy is how busy the resources are that every attempt needs, whichever builder has it.
func (c *capacity) sharedBusy() float64 {
	if c.pressed() && c.bottleneck() != theFarm {
		return 1
	}
	return max(c.readoutBusy(), c.storesBusy())
}

// Carrying reports whether a fair part of the live beam is getting through, so that every readout which is asked must be at work.
func (pl *Planner) Carrying(now time.Duration) bool {
	return now < pl.flow.liveUntil && pl.capacity.eventsPerS() > fairShare*pl.rate
}
