package dispatch

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Step 2: parking unjudged.
const (
	// leastJudging is what stage one gets for a slice that is late already, but for no lack of farm.
	leastJudging = 150 * time.Millisecond
	// Parking takes 30 times the room, and only stage two frees any. So a farm that is short
	// parks its excess up to ParkAllBelow of the buffer, and only stragglers up to parkStragglersBelow.
	ParkAllBelow        = 0.5
	parkStragglersBelow = 0.85
	// The top level parks busy events, and then what is older than lastParkAge of Timing.Buffer, up to lastParkBelow.
	// The rest is for the protected streams: a buffer that blocks stops the builders for seconds.
	lastParkAge, lastParkBelow = 0.75, 0.78
)

// Step 3: prescales for the buffer's sake.
const (
	// ShedAbove is the buffer's fill at and below which it raises no prescale.
	ShedAbove = 0.60
	// bufferBand is the stretch of fill over which the levels are spread. A narrower one swings between levels.
	// A wider one takes room from the protected streams, and nobody knows how long stage two will stay behind.
	bufferBand = 0.20
	// bufferSlack keeps a buffer that hovers at a level's threshold from flipping it.
	bufferSlack = 0.03
	// Builders' reports of the fill are averaged over fillSmoothing, and a level shows in it after fillDelay.
	fillSmoothing = 400 * time.Millisecond
	fillDelay     = 1500 * time.Millisecond
	// bufferBlocked is the fill at which writers wait, so that it cannot be seen to rise.
	bufferBlocked = 0.93
)

// Step 4: prescales for the farm's sake. Backlogs are in units of Timing.Buffer.
const (
	// The lossless steps are running out when the backlog has passed backlogHigh and the spill
	// is past spillHigh or has less room than spillLow, or when a memory is fuller than memoryHigh.
	// Age would not do for that: below its peak rate a memory lasts longer.
	backlogHigh, memoryHigh = 0.45, 0.65
	spillHigh, spillLow     = 0.75, 0.5
	// Both count what the slices that builders already have will add, up to mostComing.
	mostComing = 0.15
	// leastGrowth of the backlog, while slices get through, tells a short farm from one that was away.
	leastGrowth = 0.05
	// queueBand is the stretch of queue over which the levels are spread.
	queueBand = 0.15
	// The band moves down by drainRate of the beam, by mostDrain and as far as leastQueue,
	// which wins back room for the next fault and keeps the builders busy.
	drainRate, mostDrain, leastQueue = 0.1, 0.35, 0.05
)

// Cause is why the site does not keep up. The numbers are those of the gauge overload_cause.
type Cause uint8

// The causes of overload.
const (
	NoOverload Cause = iota
	FarmShort
	BufferFull
	ReadoutSlow
	StoresSlow
)

// Rung is where the dispatcher stands on the ladder.
type Rung struct {
	Level int
	Early bool
	Cause Cause
}

// ladder chooses the prescale setting. Both of its parts make the level proportional to a
// backlog, so each stops at the first level that lets the site keep up, with no model of what a level saves.
type ladder struct {
	levels int    // of the menu of the last slice
	lost   uint64 // the events given up so far
	buffer bufferControl
	farm   farmControl
}

// pressure is what the ladder sees. Its amounts are in events.
type pressure struct {
	// beam is what comes in Timing.Buffer, backlog what is neither durable nor given up, and queue what no builder has.
	beam, backlog, queue float64
	// behind is the backlog as it would be with nothing given up. It goes on growing when memory is full.
	behind float64
	// coming is what the backlog will gain while the builders finish the slices that they have.
	coming               float64
	spillRoom, spillFill float64
	memoryFill           float64
	stalled              bool // nothing gets through
	// crowdsNext means that the run has ended, and that its backlog is using up the next run's room.
	crowdsNext bool
}

func (d *Dispatcher) pressure(now time.Duration) pressure {
	p := pressure{
		beam: 4 * float64(d.beam.since(now-d.timing.Buffer/4)), queue: float64(d.fresh.Len() + d.again.Len()),
		spillFill: d.memory.spillFill, memoryFill: d.memory.fill, stalled: d.stalled(now),
		spillRoom: (1 - d.memory.spillFill) * float64(d.config.SpillBytes) / max(d.sizer.eventBytes, 1),
	}
	if d.DeferBacklog { // no prescale would shorten that part of the queue
		spilled := ids.Range{End: d.inMemoryFrom(now)}
		p.queue -= float64(d.fresh.Within(spilled).Len() + d.again.Within(spilled).Len())
	}
	p.backlog = float64(d.released.Missing(d.beam.all()).Len()) - float64(d.givenUp.Len())
	p.behind = p.backlog + float64(d.ladder.lost)
	if next := d.NextRun; next != nil && d.beam.ended {
		p.crowdsNext = max(p.memoryFill, next.MemoryFill) > memoryHigh || next.SpillFill > 0 && p.spillFill+next.SpillFill > spillHigh
	}
	if !d.parkingSaves() || d.ladder.buffer.fill >= ParkAllBelow { // else parking will cut those slices short
		withBuilders := max(0, p.backlog-float64(d.fresh.Len()+d.again.Len()))
		excess := float64(d.beam.since(now-d.timing.Park))/max(d.flow.done, 1) - 1
		p.coming = min(withBuilders*max(excess, 0), mostComing*p.beam)
	}
	return p
}

func (d *Dispatcher) stalled(now time.Duration) bool {
	return now-d.flow.last > max(2*d.timing.Patience, d.flow.typical)
}

func (l *ladder) climb(now, elapsed time.Duration, t Timing, p pressure) {
	l.buffer.adjust(now)
	l.farm.adjust(now, elapsed, t, p)
}

// setting is the level and whether prescales act early. The farm's first rung builds in two steps and drops nothing.
func (l *ladder) setting() (level int, early bool) {
	rung := int(math.Ceil(l.farm.share * float64(l.levels)))
	return max(int(math.Ceil(l.buffer.share*float64(l.levels-1))), rung-1, 0), rung > 0
}

// Ladder is the setting that the next slice would get, and why.
func (d *Dispatcher) Ladder() Rung {
	var r Rung
	r.Level, r.Early = d.ladder.setting()
	switch short := r.Early || d.ticked < d.memory.gaveUpUntil; {
	case !short && r.Level == 0:
	case !short || d.ladder.buffer.fill >= bufferBlocked:
		r.Cause = BufferFull
	case d.flow.unheard > 0.25*d.flow.spent: // to a builder that limps, readouts and stores seem slow
		r.Cause = FarmShort
	case d.builders.first() != nil && d.readoutsBusy(d.ticked):
		r.Cause = ReadoutSlow
	case d.flow.writing > 0.75*d.flow.spent:
		r.Cause = StoresSlow
	default:
		r.Cause = FarmShort
	}
	return r
}

// parkAfter is how long stage one may take for a slice, or 0 if nothing of it may be parked unjudged.
func (d *Dispatcher) parkAfter(from queue, a wire.Assign) time.Duration {
	left, fill := d.timing.Park-a.Age-d.sizer.fetching, d.ladder.buffer.fill
	switch {
	case fill >= parkStragglersBelow, a.Age >= d.timing.Live && a.Range.First < d.memory.stuckFrom:
		return 0
	case d.ladder.farm.share == 1 && d.memory.fill > memoryHigh && d.lastParking(): // the next step is dead time
		return max(time.Duration(lastParkAge*float64(d.timing.Buffer))-a.Age, time.Millisecond)
	case d.ladder.farm.active:
		return 2 * d.timing.Park
	case d.ladder.buffer.coming() < ParkAllBelow && from == fromFresh && d.parkingSaves():
		return max(left, time.Millisecond) // it has queued for lack of stage one
	}
	return max(left, leastJudging)
}

// parkingSaves reports whether stage one, which is all that parking spares, is most of a slice's cost.
func (d *Dispatcher) parkingSaves() bool { return d.sizer.judging > 2*d.sizer.fetching }

// lastParking reports whether parking can put off the dead time that lies past the top level.
func (d *Dispatcher) lastParking() bool {
	return d.parkingSaves() && d.ladder.buffer.fill < lastParkBelow
}

// bufferControl is step 3.
type bufferControl struct {
	fill  float64
	heard time.Duration
	known bool
	trend trend
	share float64 // of the way to the top level
}

func (c *bufferControl) observe(now time.Duration, fill float64) {
	weight := min(1, float64(now-c.heard)/float64(fillSmoothing))
	if !c.known {
		weight = 1
	}
	c.fill, c.heard, c.known = c.fill+max(weight, 0)*(fill-c.fill), now, true
}

// coming is the fill by the time that what is decided now shows in it.
func (c *bufferControl) coming() float64 {
	return c.fill + max(c.trend.perSecond(), 0)*fillDelay.Seconds()
}

func (c *bufferControl) adjust(now time.Duration) {
	if !c.known {
		return
	}
	c.trend.observe(now, c.fill)
	coming := (c.coming() - ShedAbove) / bufferBand
	if c.fill > ShedAbove && c.trend.perSecond() > 0 || c.fill >= bufferBlocked {
		c.share = max(c.share, unit(coming))
	} else {
		c.share = min(c.share, unit(coming+bufferSlack/bufferBand))
	}
}

func unit(x float64) float64 { return min(max(x, 0), 1) }

// farmControl is step 4.
type farmControl struct {
	least  float64 // the least that it was behind since slices last began to get through
	active bool
	// The band begins at a queue of from events, which falls to floor.
	from, floor float64
	needed      time.Duration // when share was last above 0
	share       float64       // of the way to the top level
}

func (c *farmControl) adjust(now, elapsed time.Duration, t Timing, p pressure) {
	if c.least = min(c.least, p.behind); p.stalled {
		c.least = p.behind
	}
	if p.crowdsNext { // this run has no beam by which to measure its queue
		c.active, c.needed, c.from, c.floor, c.share = true, now, p.queue, p.queue, 1
		return
	}
	full := p.memoryFill > memoryHigh
	if !c.active {
		runningOut := full || p.backlog+p.coming > backlogHigh*p.beam && (p.spillFill > spillHigh || p.spillRoom-p.coming < spillLow*p.beam)
		if !runningOut || p.beam == 0 || p.queue <= leastQueue*p.beam || p.behind-c.least <= leastGrowth*p.beam {
			return
		}
		c.active, c.needed, c.from, c.floor = true, now, p.queue, p.queue-mostDrain*p.beam
	}
	c.from = max(c.floor, leastQueue*p.beam, c.from-drainRate*p.beam*float64(elapsed)/float64(t.Buffer))
	if c.share = unit((p.queue - c.from) / max(queueBand*p.beam, 1)); full && p.queue > leastQueue*p.beam {
		c.share = 1
	}
	switch {
	case c.share > 0:
		c.needed = now
	case now-c.needed < t.Buffer/8: // whole events cost so much more that a dip in the queue is no reason for them
		c.share = math.SmallestNonzeroFloat64
	case now-c.needed > t.Buffer:
		c.active, c.least = false, p.behind
	}
}
