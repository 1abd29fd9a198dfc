package planner

// This file has the floor under the ladder. It reads only how full the readouts' memories and spills are, whether work moves, and
// whether dead time is named. The estimates choose only above it, so a wrong one costs low-priority events and not beam
// (journal/a-floor-under-the-ladder.md).

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
)

// These are shares of the fullest memory.
const (
	// The floor rises once unfinished events take more than floorRisesAbove, and falls while they take less than floorFallsBelow.
	floorRisesAbove, floorFallsBelow = 0.65, 0.5
	// A memory that a noisy board has shortened leaves less time to act, so its mark is lower, down to lowestMark. That holds only
	// while the backlog grows, or once the floor has had to rise. A steady backlog is the site's latency, which no level lessens.
	lowestMark = 0.3
	// An outage may leave more than the mark behind. The floor then rises only if the backlog grows by regrowth.
	regrowth = 0.08
)

// mostRises bounds how often the floor's descent is made twice as long.
const mostRises = 3

// gauges is all that the floor reads. Its counts are of events.
type gauges struct {
	// The fullest memory has room for so many, and so many of those in it are unfinished. room is infinite if all are nearly empty.
	room, inMemory float64
	// reach is those from the oldest unfinished one to the head.
	reach float64
	// unfinished includes those in the spills.
	unfinished float64
	// spillEnds means that a spill which has been taking events is nearly full.
	spillEnds bool
	rate      float64
	// moved is when an attempt last ended, or a readout was last seen to send from its queue. lost is when dead time was last named.
	moved, lost time.Duration
}

// floor is the least that is shed, whatever the estimates say.
type floor struct {
	// height is 0 if any step may be taken. Otherwise prescales act early, at level height-1 or above.
	height int
	// pressed means that beam is being lost, or is about to be.
	pressed bool
	// rose means that it has risen in this tick.
	rose bool
	// rises counts how often it has lately had to rise, and eased is the time with beam and ample memory since the height last changed.
	rises int
	eased time.Duration

	read gauges // at the last tick
	// least is the least share of the memory that has been taken since work last stood still.
	least float64
	// earlier follows the unfinished events with a lag of Timing.Park.
	earlier float64
	// resumed is when work first moved in the present spell of dead time, if hasResumed.
	resumed    time.Duration
	hasResumed bool
}

// follow moves the floor on by one tick, under a menu with so many levels.
func (f *floor) follow(t timing.Timing, now, elapsed time.Duration, g gauges, levels int) {
	f.read = g
	taken, moving := g.inMemory/g.room, now-g.moved <= t.Buffer/8
	if f.pressed = f.fillsUp(t, elapsed, g, moving); f.goesOnLosing(t, now, elapsed, g) {
		f.pressed = true
	}
	switch f.rose = f.pressed && f.height < levels; {
	case f.pressed:
		if f.rose {
			f.rises = min(f.rises+1, mostRises)
		}
		f.height, f.eased = levels, 0
	case f.rises == 1 && f.height > 0 && g.reach < (floorRisesAbove-regrowth/2)*g.room && moving:
		f.height = 0 // the shortage may be over, so the estimates get one more chance
	case g.rate > 0 && (taken < floorFallsBelow || !moving && taken < floorRisesAbove):
		f.eased += elapsed
	}
	switch descent := t.Buffer / 8 << f.rises; {
	case f.height > 0 && f.eased*time.Duration(levels) >= descent:
		f.height, f.eased = f.height-1, 0
	case f.height == 0 && f.eased >= 2*(t.Buffer+descent):
		f.rises = 0
	}
}

// fillsUp reports whether the memory is about to run out. No level helps a site that stands still, so only what the backlog
// gains while work moves counts.
func (f *floor) fillsUp(t timing.Timing, elapsed time.Duration, g gauges, moving bool) bool {
	taken := g.inMemory / g.room
	f.least, f.earlier = min(f.least, taken), f.earlier+(g.unfinished-f.earlier)*min(float64(elapsed)/float64(t.Park), 1)
	if !moving {
		f.least, f.earlier = taken, g.unfinished
	}
	if g.spillEnds { // what the backlog gains in the next half of Timing.Buffer will stay in memory
		taken += 2 * max(g.unfinished-f.earlier, 0) / g.room
	}
	mark := floorRisesAbove
	if f.rises > 0 || f.fallsBehind(t) {
		mark = min(max(giveUpAbove-g.rate*t.Park.Seconds()/g.room, lowestMark), mark)
	}
	return taken > max(mark, f.least+regrowth)
}

// fallsBehind reports whether the backlog is growing by over a quarter of the beam, although work moves.
func (f *floor) fallsBehind(t timing.Timing) bool {
	return f.finishing(t) < f.read.rate*3/4
}

// finishing is the events a second that are being finished, going by the backlog's growth.
func (f *floor) finishing(t timing.Timing) float64 {
	return max(f.read.rate-(f.read.unfinished-f.earlier)/t.Park.Seconds(), 0)
}

// goesOnLosing reports whether dead time is still being named well after work has begun to move.
func (f *floor) goesOnLosing(t timing.Timing, now, elapsed time.Duration, g gauges) bool {
	if losing := now < g.lost+t.Buffer/2; !losing || !f.hasResumed {
		f.resumed, f.hasResumed = now, losing && g.moved >= now-elapsed
	}
	return g.lost > f.resumed+t.Park
}

// gauges reads the memories as of the last survey.
func (pl *Planner) gauges() gauges {
	m, all := &pl.memory, pl.run.All()
	g := gauges{room: m.fullest.room, rate: pl.rate, moved: pl.flow.moved, lost: m.losingUntil - pl.timing.Buffer/2}
	if !pl.run.Ended() {
		held := ids.Range{First: min(max(m.fullest.oldest, m.unspilledFrom), all.End), End: all.End}
		if unfinished := pl.run.Unfinished(held); len(unfinished) > 0 {
			g.inMemory, g.reach = float64(unfinished.Len()), float64(all.End-unfinished[0].First)
		}
		g.unfinished = float64(pl.run.Unfinished(all).Len())
		g.spillEnds = pl.spillLoad() >= 1 && !pl.spills.held
	}
	return g
}

// onFloor is the index of the lowest step that the floor allows. With no beam nothing has a deadline, and spilled events
// are built only at the lowest step. So the floor then waits for the beam's return. A successor may not know the rate yet.
func (pl *Planner) onFloor() int {
	if height := min(pl.floor.height, len(pl.ladder.levels)); height > 0 && (pl.rate > 0 || pl.ladder.inherited.Early) {
		return firstEarlyStep + height - 1
	}
	return 0
}

// onOrAboveFloor raises a step to the floor. Parking every event is left alone, since it costs the same at any level.
func (pl *Planner) onOrAboveFloor(at int) int {
	if at == parksAllStep {
		return at
	}
	return max(at, pl.onFloor())
}
