// Package planner controls a site's load. It measures what the site delivers, and tells the dispatcher which step of the overload
// ladder to take and how much work to have in flight. It can only read the run, so a poor plan may cost time or beam, but never a
// wrong answer (journal/the-control-of-load.md).
//
// It works by five rules:
//
//  1. Measure (capacity.go, laggards.go). While work waits, what the site delivers is the limit of the resource at which attempts
//     are seen to queue. costs.go converts that limit into what each step would carry.
//  2. Keep queues short (window.go). The work in flight is bounded by the time that it takes at that limit. It may always be what
//     the beam needs, unless a readout is seen to send from a long queue. delay.go allows for a readout that only answers late
//     and for stray late packets, and catchup.go paces a successor's backlog.
//  3. Climb late (ladder.go). The readouts' memory absorbs a shortage first, and then their spills (spill.go). The ladder is climbed
//     when the backlog is well past its calm size, and would outgrow about half of the memory before a step could act. A slow
//     readout is first fetched last (last.go).
//  4. Take the lowest step that carries the beam and brings the backlog down to a quarter of the memory, or that loses nothing
//     and has a tenth to spare. A filling buffer can raise the level (buffer.go) and limits parking (parking.go). Dead time comes
//     only when a memory is nearly full (memory.go).
//  5. Believe a trial over an estimate. The lowest step is tried when its estimate is in doubt (retry.go), whole slices show
//     whether a readout has recovered (probe.go), and prescales are tried when parking falls behind (parkedspeed.go).
//
// It is a state machine with no I/O and no clock: times are passed in, counted from the run's start.
package planner

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
)

// tickEvery is how often Tick is called.
const tickEvery = 10 * time.Millisecond

// Config describes the site. Its fields are as in the dispatcher's.
type Config struct {
	Timing                  timing.Timing
	Readouts, EventBytes    int
	Rate                    float64
	SpillBytes, BufferBytes int64
	ProtectedReserve        time.Duration
	Nodes                   []site.Node
}

// Run is all that the planner can see of the beam and of the dispatcher's queues.
type Run interface {
	// All is the IDs so far, and Ended means that no more will come.
	All() ids.Range
	Ended() bool
	// IDAt is the first event that came at or after a time, erring early.
	IDAt(at time.Duration) uint64
	// Rate is the events a second in the last window of time.
	Rate(now, window time.Duration) float64
	// Durable reports whether all of r is. Unfinished is the part that is neither durable nor given up, and Queued counts
	// the IDs of that part which no builder has.
	Durable(r ids.Range) bool
	Unfinished(r ids.Range) ids.Set
	Queued(r ids.Range) uint64
}

// Planner plans one run. It is not safe for concurrent use.
type Planner struct {
	config Config
	timing timing.Timing
	run    Run

	// These are as of the last Tick. rate is the beam's, in events a second.
	ticked           time.Duration
	rate, sharedBusy float64
	// tookOver means that the beam had begun long before the first Tick.
	tookOver bool
	xnext time.Duration //X

	// This is what it has measured.
	capacity  capacity
	farmSpeed farmSpeed
	flow      flow
	waits     waits
	trend     trend
	sizer     sizer
	sliceSize sliceSize
	writePace writePace
	memory    memory
	lags      []lag // by readout
	// sweeping counts the recent reports that named many readouts as laggards.
	sweeping float64

	// This is what it has decided.
	floor       floor
	ladder      ladder
	spills      spills
	buffer      buffer
	parkingRoom parkingRoom
	catchUp     catchUp

	// inFlight is the work of the attempts on which IDs depend. flying counts those attempts, and backlogs those of them that have spilled events.
	inFlight         work
	flying, backlogs int
	// writingEvents is the part of inFlight that is known to be waiting for the stores.
	writingEvents float64
}

// New makes a planner.
func New(c Config, run Run) *Planner {
	pl := &Planner{
		config: c, timing: c.Timing, run: run, capacity: newCapacity(c), lags: make([]lag, c.Readouts),
		parkingRoom: newParkingRoom(c.Nodes),
		sizer:       sizer{sliceBytes: timing.SliceBytes(c.Readouts), eventBytes: float64(c.EventBytes)},
		memory:      memory{readouts: make([]readoutLoad, c.Readouts), losingUntil: math.MinInt64 / 2},
		buffer:      buffer{bytes: float64(max(c.BufferBytes, 1)), protected: protectedInflow{reserve: c.ProtectedReserve}},
		ladder:      ladder{steps: stepsOf(nil)},
	}
	pl.survey(0)
	return pl
}

// Tick brings the measurements up to date, and computes the ladder's step from them. So many builders are present, and so many attempts are open.
func (pl *Planner) Tick(now, elapsed time.Duration, builders float64, open int) {
	t, c := pl.timing, &pl.capacity
	pl.tookOver = pl.tookOver || elapsed > t.Park && !c.measured
	pl.rate = pl.run.Rate(now, t.Park)
	b := pl.backlog(now)
	pl.followCatchUp(now, b)
	pressed := pl.pressed(elapsed, b)
	c.prices.fetchShare, c.prices.eventBytes = pl.sizer.fetchShare(), pl.sizer.eventBytes
	pl.sweeping *= faded(t, elapsed)
	pl.surveyLaggards(now)
	c.delay = pl.waits.provenDelay()
	c.tick(elapsed, pl.flow.typical, builders, b.unfinished > 0 || open > 0, pressed, pl.ladder.overloaded)
	if X("stale") { pl.dropStale() } //X
	pl.farmSpeed.follow(c, elapsed)
	pl.sharedBusy = c.sharedBusy()
	pl.sliceSize.follow(pl.flow.pace, elapsed, !pressed && !pl.ladder.short)
	pl.followCalm(elapsed, !pressed && !pl.ladder.short && !pl.ladder.overloaded)
	pl.steerBuffer(now, open)
	pl.floor.follow(t, now, elapsed, pl.gauges(), len(pl.ladder.levels))
	if X("nofloor") { pl.floor = floor{} } //X
	defer pl.xtrace(now) //X
	if X("noladder") { return } //X
	if c.builders > 0 { // no step would help a site that has no builder
		pl.climb(now, elapsed, b)
	}
}
