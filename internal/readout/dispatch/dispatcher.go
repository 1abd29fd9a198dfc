// Package dispatch cuts a run's IDs into slices, gives them to the builders that
// are expected to finish them first, gives them out again when they are late, and
// gathers what is durable into the set that readouts may release. When the site
// cannot keep up it climbs the overload ladder, as far as naming dead time.
//
// It is a state machine with no I/O and no clock: times are passed in, counted
// from the run's start and negative before it. It keeps nothing durable, and a slice given out twice
// costs only time, since the ledger lets one result win.
//
// Invariant: every marked ID is released, or is in a queue, or is in an attempt
// that has not been taken back.
package dispatch

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// TickEvery is how often Tick must be called.
const TickEvery = 10 * time.Millisecond

// Config describes the site to a dispatcher.
type Config struct {
	Timing   Timing
	Readouts int
	// EventBytes is a first guess, which results correct.
	EventBytes int
	// SpillBytes is what the readouts' disks hold together when the first of them is full.
	SpillBytes int64
	// Stamp says how the IDs of a block are to be judged, from first on.
	Stamp func(block, first uint64) Stamp
}

// Stamp is what holds for a range of IDs, whatever the load.
type Stamp struct {
	Menu string
	// Levels is how many prescale levels the menu has: 0 if it has no lines.
	Levels int
	Masked parcel.Set
	// Skip lists the readouts that are not to be asked. If that is all of them, the IDs are dead time.
	Skip []int
	// Until is the ID at which the stamp ends. If that is not past first, those IDs must wait.
	Until uint64
}

// Order is a message for a builder: an assignment, or the cancelling of one.
type Order struct {
	To *Builder
	wire.Assign
	Cancel bool
}

// Dispatcher dispatches one run. It is not safe for concurrent use.
type Dispatcher struct {
	config   Config
	timing   Timing
	sizer    sizer
	beam     beam
	builders farm
	hedges   hedges
	memory   memory
	ladder   ladder
	ticked   time.Duration

	released ids.Set
	givenUp  ids.Set // named as dead time, and not yet released
	// The queues: IDs that were never given out, those that were, and dead time that is still to be recorded.
	fresh, again, dead ids.Set

	attempts   map[uint64]*attempt
	order      []*attempt // by number, with ended ones until the next Tick
	numbered   uint64
	flow       flow
	congestion congestion

	release   wire.Release
	releaseAt time.Duration // when release was encoded
	newsSince time.Duration // when the sets first grew past release
	news      bool
	urgent    bool // dead time has been named since the readouts were last called

	// DeferBacklog leaves spilled events where they are for now.
	DeferBacklog bool
	// NextRun has the highest fills of the run that waits in the readouts for this one to drain. It is nil if there is none.
	NextRun *Load
	// Counts rises until the caller resets it.
	Counts
}

// Counts is what has happened to events.
type Counts struct {
	// Retried were given out again.
	Retried uint64
	// Incomplete and DeadTime are so in their first result, which a hedge's does not add to.
	Incomplete, DeadTime uint64
}

// New makes a dispatcher.
func New(c Config) *Dispatcher {
	if c.Stamp == nil {
		c.Stamp = func(_, _ uint64) Stamp { return Stamp{Until: math.MaxUint64} }
	}
	return &Dispatcher{
		config: c, timing: c.Timing,
		sizer:    sizer{sliceBytes: SliceBytes(c.Readouts), eventBytes: float64(c.EventBytes)},
		hedges:   hedges{budget: hedgeBurst},
		memory:   memory{readouts: make([]readoutLoad, c.Readouts), stuckFrom: math.MaxUint64, gaveUpUntil: math.MinInt64},
		attempts: map[uint64]*attempt{},
	}
}

// Tick runs the timers: it takes back late slices, moves on the ladder, and appends
// to orders the cancelling of attempts whose slices are durable already.
func (d *Dispatcher) Tick(now time.Duration, orders []Order) []Order {
	elapsed := max(0, now-d.ticked)
	d.ticked = now
	d.order = slices.DeleteFunc(d.order, func(a *attempt) bool { return a.ended })
	d.beam.forget(now - marksKept*d.timing.Buffer)
	d.builders.wake(now)
	d.flow.decay(elapsed, d.timing)
	d.flow.spend(d.order, now, elapsed, d.timing)
	// A dispatcher that was held up itself has reports waiting, and blames nobody.
	if elapsed > d.timing.Patience/2 {
		for _, a := range d.order {
			a.builder.heard, a.advanced, a.excused = now, now, min(now-a.given, a.excused+elapsed)
		}
	}
	orders = d.watch(now, orders)
	d.memory.survey(now, d.timing)
	d.giveUpOldest(now)
	d.ladder.climb(now, elapsed, d.timing, d.pressure(now))
	return orders
}
