package planner

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// These backlogs are shares of the events that the readouts' memory holds.
const (
	// The ladder is climbed when the backlog is expected to pass allowedBacklog, which is what a healthy site may use.
	// A shortage with no known cause may take it to absorbedBacklog.
	allowedBacklog, absorbedBacklog = 0.5, 0.575
	// The backlog must also reach back over leastBacklog, or over sureBacklog if a pause has made the measurements doubtful.
	leastBacklog, sureBacklog = 0.2, 0.45
	// From then on the backlog is steered towards heldBacklog. That keeps the bottleneck busy, and leaves room for the next fault.
	heldBacklog = 0.25
	// Past mostBacklog dead time is near, and the step that is estimated to be best is taken.
	mostBacklog = 0.65
)

const (
	// tolerance is the error that is allowed for in a measured capacity, so that noise does not move the ladder.
	tolerance = 0.05
	// No step is taken until the backlog is calmBacklogs times what the site has in flight when calm. It must also take
	// calmReaches times the memory that the site's highest rate would keep in flight.
	calmBacklogs, calmReaches = 2.5, 3
	// sameCapacity is the share by which two steps may differ and still count as carrying the same.
	sameCapacity = 0.005
)

// Rung is where the dispatcher stands on the overload ladder.
type Rung = wire.Rung

// ladder is the choice of how slices are built when the site cannot keep up.
type ladder struct {
	// declared is what the menu of the last slice says of its levels.
	declared wire.MenuCosts
	// undeclared is the share of the bytes that its lines are seen to fetch beyond that, and levels has the sum.
	undeclared float64
	levels     []wire.LevelCost
	steps      []step
	at         int // the step in use
	// last is the boards of the slow readouts, which the lowest step fetches last.
	// probes find out when their machines have recovered.
	last   parcel.Set
	probes []probe
	// usualRate is the beam's rate before any lull, and the lull counts as one until lullEnds.
	usualRate float64
	lullEnds  time.Duration
	retry     retry
	// carried is the events a second for each builder that the lowest step carried before the site became short, or 0.
	carried float64
	parked  parkedSpeed
	// short means that the site cannot carry the beam at the lowest step, which judges every event in full.
	short bool
	// shortSince is when that began, or else when the last outage ended.
	shortSince time.Duration
	// spent means that no step can carry the beam.
	spent bool
	// overloaded means that memory and spill have stopped absorbing the shortfall.
	overloaded bool
	// inherited is where the last dispatcher stood. The floor stays there until this one has measured the site, or from inheritedUntil on has no long backlog.
	inherited      Rung
	inheritedUntil time.Duration
}

// Follow takes the costs of the menu that the next slice has.
func (pl *Planner) Follow(costs wire.MenuCosts) {
	l := &pl.ladder
	if costs.Menu == l.declared.Menu && slices.Equal(costs.Levels, l.declared.Levels) {
		return
	}
	if len(l.declared.Levels) > 0 { // another menu asks for other boards
		pl.capacity.prices.lastShare, pl.capacity.prices.lastEvents = 0, 0
	}
	l.declared, l.undeclared, l.levels, l.steps = costs, 0, slices.Clone(costs.Levels), stepsOf(costs.Levels)
	l.at = min(l.at, len(l.steps)-1)
	pl.capacity.machines.startFrom(costs.Start)
}

// learnFetched takes the share of its events' bytes that an attempt in two steps fetched. One that did not fit its builder is believed at once.
func (l *ladder) learnFetched(s step, share float64, tooLarge bool) {
	if beyond := share - s.work(l.declared.Levels).fetched; tooLarge {
		l.undeclared = max(l.undeclared, beyond)
	} else {
		l.undeclared = smooth(l.undeclared, beyond)
	}
	for i, cost := range l.declared.Levels {
		l.levels[i].Fetched = min(cost.Fetched+max(l.undeclared, 0), 1)
	}
}

// losslessSteps is how many steps come before the first with early prescales.
const losslessSteps = 3

// stepsOf lists the steps that a menu's levels allow, from the one that loses least.
func stepsOf(levels []wire.LevelCost) []step {
	if len(levels) == 0 {
		return []step{{}}
	}
	steps, top := []step{{}, {parking: parkBusy}, {parking: parkAll}}, len(levels)-1
	for level := range levels {
		steps = append(steps, step{level: level, early: true})
	}
	return append(steps, step{level: top, early: true, parking: parkBusy}, step{level: top, early: true, parking: parkAll})
}

// adjusted is a step as it is taken now. It has the prescales that the buffer needs if those are higher, and a step
// that judges events in full fetches any slow readouts last.
func (pl *Planner) adjusted(s step) step {
	level, early := pl.buffer.floor(pl.ladder.levels)
	s.level, s.early = max(s.level, level), s.early || early
	s.last = !s.early && s.parking != parkAll && !pl.ladder.last.Empty() && !pl.ladder.declared.Start.Empty()
	return s
}

// step is how the next slice is to be built.
func (pl *Planner) step() step {
	l := &pl.ladder
	return pl.adjusted(l.steps[max(l.at, pl.onFloor())]) // a successor has a floor before it knows the menu
}

// inherit takes the rung of a builder's last slice. Under overload, a new dispatcher that began
// with whole events would use up the readouts' memory before it found that the site is short. A fill that has yet to begin inherits nothing.
func (pl *Planner) inherit(now time.Duration, recent Rung, lastShare float64) {
	l := &pl.ladder
	if pl.capacity.measured || now <= 0 {
		return
	}
	if recent.Early && recent.Level >= l.inherited.Level {
		l.inherited, l.inheritedUntil = recent, now+pl.timing.Buffer/2
		pl.floor.height = max(pl.floor.height, recent.Level+1)
	}
	if recent.FetchedLast.Len() > l.last.Len() {
		pl.setLast(recent.FetchedLast)
		pl.capacity.prices.lastShare = lastShare
	}
}

// Ladder is the setting that the next slice would get.
func (pl *Planner) Ladder() Rung {
	s := pl.step()
	if s.last {
		return Rung{Level: s.level, FetchedLast: pl.ladder.last}
	}
	return Rung{Level: s.level, Early: s.early}
}

// Short reports whether the site cannot carry the beam with every event judged in full.
func (pl *Planner) Short() bool { return pl.ladder.short }

// carries is the events a second that the site can take at a step. It is 0 if the step is not open now.
func (pl *Planner) carries(s step) float64 {
	if s.parking != parkNone && !pl.mayPark(s) {
		return 0
	}
	perS := 1 / max(pl.capacity.time(pl.adjusted(s).work(pl.ladder.levels)), math.SmallestNonzeroFloat32)
	if measured := pl.ladder.parked.failedAt; measured > 0 && s.parking == parkAll {
		return min(perS, measured*pl.capacity.builders)
	}
	return perS
}

// backlog is the live events that are neither durable nor given up.
type backlog struct {
	// unfinished counts them, and queued counts those that no builder has.
	unfinished, queued float64
	// reach is the events from the oldest of them to the head. A ring is free only up to that one.
	reach float64
	// room is the events that the readouts' memory holds, but no more than come in Timing.Buffer.
	room float64
}

// inWholeMemory is b with all the room that the memory has. Under a light beam that lasts longer than Timing.Buffer.
// A farm that is short because builders are missing seldom recovers within that time, so it gets no more room.
func (pl *Planner) inWholeMemory(b backlog) backlog {
	if c := &pl.capacity; c.builders < (1-2*tolerance)*float64(c.machines.farmNodes) && c.load(theFarm, c.farmBusy(), wholeEvent.times(pl.rate)) > 1 {
		return b
	}
	b.room = min(max(pl.rate, pl.config.Rate)*pl.timing.Buffer.Seconds(), pl.memory.room)
	return b
}

func (pl *Planner) backlog(now time.Duration) backlog {
	live := pl.run.All().Clip(ids.Range{First: pl.InMemoryFrom(now), End: math.MaxUint64})
	unfinished := pl.run.Unfinished(live)
	b := backlog{
		unfinished: float64(unfinished.Len()), queued: float64(pl.run.Queued(live)),
		room: min(pl.rate*pl.timing.Buffer.Seconds(), pl.memory.room),
	}
	if len(unfinished) > 0 {
		b.reach = float64(live.End - unfinished[0].First)
	}
	return b
}

// climb computes the step from the capacities and the backlog.
func (pl *Planner) climb(now, elapsed time.Duration, b backlog) {
	l, t := &pl.ladder, pl.timing
	if l.inherited != (Rung{}) && (pl.capacity.measured || now > l.inheritedUntil && b.reach <= heldBacklog*b.room) {
		l.inherited, l.overloaded = Rung{}, true
		if !pl.capacity.measured && pl.floor.rises == 0 { // there is nothing to build
			pl.floor.height = 0
		}
	} else if l.inherited.Early {
		pl.floor.eased = 0
	}
	pl.judgeProbe(now)
	pl.dropRecoveredReadouts()
	pl.assumeSlow()
	pl.weighParking(now, elapsed, b)
	whole, most := pl.carries(step{}), pl.mostOf(l.steps)
	l.short, l.spent = whole < pl.rate, most < pl.rate
	if c := &pl.capacity; c.measured && !l.short && !l.overloaded {
		l.carried += (pl.rate/c.builders - l.carried) * min(ratio(elapsed.Seconds(), t.Park.Seconds()), 1)
	}
	working := pl.capacity.workingFor(now)
	if !l.short || (working == 0 || pl.capacity.settling) && !pl.capacity.machines.onLinks() {
		l.shortSince = now
	}
	pl.weighSpill(now, b, whole)
	losing := now+t.Park < pl.memory.losingUntil
	switch {
	case pl.floor.pressed:
		l.overloaded = true
	case l.overloaded:
		l.overloaded = whole < pl.rate*(1+tolerance) || b.queued > heldBacklog*b.room
	case l.short && (losing || now-l.shortSince > t.Buffer/8) && !pl.spills.absorbs:
		l.overloaded = pl.outgrowsMemory(b, pl.rate-whole, now-l.shortSince)
	}
	if pl.addSlowReadouts(b) {
		l.overloaded = l.overloaded && pl.carries(step{}) < pl.rate
	}
	switch {
	case pl.retrying(now, b, whole), !l.overloaded, pl.ridesOut():
		l.at = 0
	case !losing && b.reach <= mostBacklog*b.room && whole > pl.rate*(1+2*tolerance): // nothing is shed only to make a backlog shrink faster
		l.at = 0
	case l.parked.trying:
		l.at = l.topJudging()
	case pl.floor.pressed:
		l.at = pl.lowestStep(math.Inf(1), most)
	default:
		l.at = pl.lowestStep(pl.needed(b), pl.mostOf(pl.openSteps(b)))
	}
	l.at = max(l.at, pl.onFloor())
	pl.holdSpill(b, most)
}

// coming is the backlog that will be left when the builders have finished the slices that they have. A step acts only on that.
func (pl *Planner) coming(b backlog) float64 {
	return b.queued + pl.rate*min(max(pl.capacity.time(pl.inFlight)-pl.delay().Seconds(), 0), pl.timing.Live.Seconds())
}

// safe is so much of the memory, in events, or less. Where slices are slow, the latest of them need more of the memory, and so does a retry.
func (pl *Planner) safe(b backlog, share float64) float64 {
	return min(share*b.room, giveUpAbove*b.room-pl.rate*1.5*pl.flow.typical.Seconds())
}

// outgrowsMemory reports whether a shortfall of so many events a second is expected to take the backlog past what is safe.
// A step takes effect only once the work in flight is done. A shortage with no known cause may end at any moment, so the memory
// is left to absorb it until then. One that has a cause, or has lasted for well over a second, is expected to go on for as long again.
func (pl *Planner) outgrowsMemory(b backlog, shortfall float64, lasted time.Duration) bool {
	least := leastBacklog
	if pl.needsCertainty(lasted) {
		least = sureBacklog
	}
	held := pl.inWholeMemory(b)
	ahead, allowed := max(pl.timing.Park.Seconds(), pl.capacity.time(pl.inFlight)), pl.safe(held, absorbedBacklog)
	// Parking loses nothing, so there is no reason to put it off.
	if parks := pl.carries(step{parking: parkAll}) > pl.carries(step{}); parks || pl.explained() || lasted > pl.timing.Buffer*5/8 {
		ahead, allowed = (lasted + pl.timing.Park).Seconds(), pl.safe(held, allowedBacklog)
	}
	expected := max(pl.coming(b), b.unfinished) + shortfall*ahead
	return pl.behind(b, least) && expected > allowed
}

// behind reports whether the backlog reaches back over a share of the memory, and is well beyond what the site has in flight when calm.
func (pl *Planner) behind(b backlog, share float64) bool {
	usual := max(calmBacklogs*pl.flow.calm.Seconds(), 1.5*pl.delay().Seconds())
	share = max(share, min(calmReaches*pl.flow.calm.Seconds()/pl.timing.Buffer.Seconds(), sureBacklog))
	return b.reach > share*pl.inWholeMemory(b).room && b.unfinished > min(pl.rate*usual, sureBacklog*b.room)
}

// needsCertainty reports whether a shortage that has lasted for so long must show in a long backlog before it counts.
func (pl *Planner) needsCertainty(lasted time.Duration) bool {
	c, s := &pl.capacity, &pl.spills
	switch {
	case pl.config.SpillBytes > 0 && s.competes && !s.lagged && s.fill < spillFull && !pl.readoutLacksProcessor():
		return true // the spill is held only for the farm's sake, and makes a longer wait safe
	case pl.catchUp.on() && !c.machines.onLinks():
		return true // the backlog is from the handover, and the first results are few
	case c.flowing() || c.machines.onLinks():
		return false
	}
	// A pause may be the start of a delay at a readout. On a small farm that has long been short, it is only a train of busy events.
	return c.bottleneck() != theFarm || lasted < pl.timing.Park
}

// needed is the events a second that a step must carry to bring the backlog to where it is held. It is infinite if the best step is called for.
func (pl *Planner) needed(b backlog) float64 {
	if b.reach > mostBacklog*b.room { // a few late slices do not raise the floor, but their hedges should be quick
		return math.Inf(1)
	}
	// Stage two frees the buffer in the time that stage one leaves, and the lowest step that carries the beam leaves none.
	if pl.buffer.fill > pl.buffer.marks().heldFill && pl.capacity.limitOf(theFarm) != nil {
		return math.Inf(1)
	}
	return pl.rate + (pl.coming(b)-pl.safe(b, heldBacklog))/(pl.timing.Buffer/2).Seconds()
}

// openSteps is the steps to choose from. The last one parks everything, and soon uses up the room on which parking only the busy
// events could go on for minutes. So it is left out unless the others would let the backlog come near to dead time within a few seconds.
func (pl *Planner) openSteps(b backlog) []step {
	steps := pl.ladder.steps
	last := len(steps) - 1
	if steps[last].parking != parkAll {
		return steps
	}
	shortfall := max(pl.rate*(1-tolerance)-pl.mostOf(steps[:last]), 0)
	near := mostBacklog
	if pl.ladder.at == last { // while it is in use, the others seem to carry more than they would
		near = allowedBacklog
	}
	if pl.coming(b)+shortfall*2*pl.timing.Buffer.Seconds() < near*b.room {
		return steps[:last]
	}
	return steps
}

// mostOf is the events a second that the best of some steps carries.
func (pl *Planner) mostOf(steps []step) (most float64) {
	for _, s := range steps {
		most = max(most, pl.carries(s))
	}
	return most
}

// lowestStep is the first step that carries the events a second that are needed, or else the most that any step does.
func (pl *Planner) lowestStep(needed, most float64) int {
	l := &pl.ladder
	for i, s := range l.steps {
		margin := 1 - tolerance
		if i < l.at {
			margin = 1 + tolerance
		}
		if carried := pl.carries(s); i >= pl.onFloor() && carried > 0 && carried >= min(needed*margin, most*(1-sameCapacity)) {
			return i
		}
	}
	return l.at
}
