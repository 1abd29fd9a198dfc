// Package dispatch cuts a run's IDs into slices, gives them to the builders that
// are expected to finish them first, gives them out again when they are late, and
// gathers what is durable into the set that readouts may release. When the site
// cannot keep up it climbs the overload ladder, as far as naming dead time.
//
// This package keeps the queues, the attempts and the releases, on which safety rests:
//
//   - assign.go serves the earliest deadline that can still be met, and builders.go ranks the builders.
//   - hedge.go gives out a late slice again, and pays for such copies from what the beam leaves of the shared resources.
//     falter.go finds the builders that hang or limp, before their slices are late.
//   - kept.go takes over the attempts of an earlier dispatcher.
//   - release.go and deadtime.go tell the readouts what they may free.
//
// Package planner chooses the step of the ladder and the limits on work in flight, and can change none of that state.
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

	"valmont.example/kestrel/internal/dispatch/losses"
	"valmont.example/kestrel/internal/dispatch/planner"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// TickEvery is how often Tick must be called.
const TickEvery = 10 * time.Millisecond

// Config describes the site to a dispatcher.
type Config struct {
	Timing   timing.Timing
	Readouts int
	// EventBytes is a first guess, which results correct.
	EventBytes int
	// Rate is the events a second at which the readouts' memory lasts for Timing.Buffer. With 0, it is taken to be the beam's rate.
	Rate float64
	// SpillBytes is what the readouts' disks hold together when the first of them is full.
	SpillBytes int64
	// BufferBytes is how many bytes of parked events the stores hold together, counting one copy of each.
	// It is a first guess, which the builders' reports correct.
	BufferBytes int64
	// ProtectedReserve is the site's protected_reserve. With 0, prescales begin at ShedAbove however large the buffer is.
	ProtectedReserve time.Duration
	// Nodes tells which readouts share a machine, and with whom. Without it, each has its own.
	Nodes []site.Node
	// Stamp says how the IDs of a block are to be judged, from first on.
	Stamp func(block, first uint64) Stamp
}

// ConfigFor describes a site. The caller adds the Stamp.
func ConfigFor(s *site.Site) Config {
	readouts := s.Of(site.Readout)
	return Config{
		Timing: timing.For(len(readouts), s.ReadoutBuffer), Readouts: len(readouts), EventBytes: s.EventBytes(), Rate: s.Rate,
		SpillBytes: s.UsableSpillBytes(readouts), BufferBytes: s.TotalBuffer() / 2, Nodes: s.Nodes,
		ProtectedReserve: s.ProtectedReserve,
	}
}

// Stamp is what holds for a range of IDs, whatever the load.
type Stamp struct {
	Menu string
	// Masked is the boards that are out of the detector, and Cover is as in [wire.Assign].
	Masked, Cover parcel.Set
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
	timing   timing.Timing
	planner  *planner.Planner
	beam     beam
	builders farm
	copies   copies
	habits   habits
	losses   losses.Book
	menus    map[string]wire.MenuCosts // by version, as the builders describe them

	menuRanges menuRanges
	ticked     time.Duration

	released ids.Set
	givenUp  ids.Set // named as dead time, and not yet released
	// The queues: IDs that were never given out, those that were, and dead time that is still to be recorded.
	fresh, again, dead ids.Set
	// keptAhead has the IDs that adopted attempts hold beyond the marks. They join no queue when they are marked.
	keptAhead ids.Set

	attempts map[uint64]*attempt
	order    []*attempt // by number, with ended ones until the next Tick
	numbered uint64

	release   wire.Release
	releaseAt time.Duration // when release was encoded
	newsSince time.Duration // when the sets first grew past release
	news      bool
	urgent    bool // dead time has been named since the readouts were last called
	// pressing means that a successor has released old events since pressedAt. The next grants may be a whole mark away.
	pressing  bool
	pressedAt time.Duration

	awaitsRoomUntil time.Duration // see SpilledAwaitRoom

	// DeferBacklog leaves the spilled events from the ID DeferFrom on where they are for now.
	DeferBacklog bool
	DeferFrom    uint64
	// OnlySpilled means that the beam has stopped, and that the readouts' memories hold none of its events.
	OnlySpilled bool
	// Withheld is the IDs that are not given out for now, unless as dead time.
	Withheld ids.Set
	// LookAhead has a few of the newest events built out of turn, now and then. They show the present state of the boards.
	LookAhead bool
	lookAt    time.Duration // the earliest time for the next such slice
	// Counts rises until the caller resets it.
	Counts
}

// Counts is what has happened to events.
type Counts struct {
	// Retried were given out again.
	Retried uint64
	// Losses are those that have become certain.
	Losses []nodeapi.BlockLoss
}

// New makes a dispatcher.
func New(c Config) *Dispatcher {
	if c.Stamp == nil {
		c.Stamp = func(_, _ uint64) Stamp { return Stamp{Until: math.MaxUint64} }
	}
	d := &Dispatcher{
		config: c, timing: c.Timing, copies: copies{budget: copiesInHand}, habits: habits{gap: timing.PulseEvery},
		attempts: map[uint64]*attempt{}, menus: map[string]wire.MenuCosts{}, menuRanges: menuRanges{of: map[string]ids.Set{}},
	}
	d.planner = planner.New(planner.Config{
		Timing: c.Timing, Readouts: c.Readouts, EventBytes: c.EventBytes, Rate: c.Rate, SpillBytes: c.SpillBytes, BufferBytes: c.BufferBytes,
		ProtectedReserve: c.ProtectedReserve, Nodes: c.Nodes,
	}, view{d})
	return d
}

// Tick runs the timers: it takes back late slices, moves on the ladder, and appends
// to orders the cancelling of attempts whose slices are durable already.
func (d *Dispatcher) Tick(now time.Duration, orders []Order) []Order {
	elapsed := max(0, now-d.ticked)
	d.ticked = now
	d.order = slices.DeleteFunc(d.order, func(a *attempt) bool { return a.ended })
	d.beam.forget(now - marksKept*d.timing.Buffer)
	d.builders.wake(now)
	// A dispatcher that was held up itself has reports waiting, and blames nobody.
	if elapsed > d.timing.Patience/2 {
		for _, a := range d.order {
			a.builder.heard, a.advanced, a.excused = now, now, min(now-a.given, a.excused+elapsed)
		}
	}
	orders = d.watch(now, orders)
	d.giveUpOldest(now)
	d.Losses = d.losses.Take(d.Losses, d.givenUp.Within(d.beam.all()), d.released, func(id uint64) (uint64, ids.Range) {
		if !d.beam.all().Has(id) { // a kept attempt can end before any mark has come
			return 0, ids.Range{}
		}
		block, span, _ := d.beam.blockOf(id)
		return block, span
	})
	d.planner.Tick(now, elapsed, d.builders.survey(), len(d.attempts))
	return d.recallOutdated(d.recallFromSparedMachines(now, orders))
}
