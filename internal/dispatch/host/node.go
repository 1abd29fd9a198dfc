// Package host runs a dispatcher inside another node's process: a farm node's, or else a readout's.
//
// Invariant: a host keeps nothing that must last. A slice's menu and mask follow from control's orders, its
// block from the boards' marks, and what is released from the readouts. A host that starts with nothing learns all
// three from the readouts, so it needs no disk and no control node.
//
// Node is the protocol, as a state machine with no I/O and no clock. It asks package succession when to
// dispatch, package marks which IDs exist, and package dispatch who builds them. Server puts a Node on the network.
package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/succession"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	// AnswerWithin is how long to wait for a call, or its connection. It is short, so that a readout is heard again soon after a silent cut.
	AnswerWithin = 750 * time.Millisecond
	// The times between steps of a node that watches all readouts, of one that is further down the line, and of one that is not in it.
	watcherStepEvery, standbyStepEvery, idleStepEvery = 20 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond
	// The first promptPlaces nodes in line must each be able to take over within half of the buffer's time. Later ones
	// take steps that are up to longestStandbyStep apart.
	promptPlaces, longestStandbyStep = 8, 4 * time.Second
)

// Config describes a node and its site.
type Config struct {
	// Self has this process's own address, which on a spare is not the one in Readouts.
	Self site.Node
	// Readouts and Farm are the nodes that the site file lists.
	Readouts, Farm []site.Node
	// Boot differs for each start of the process.
	Boot     uint64
	Dispatch dispatch.Config
	// WriteOffAfter is the site's write_off_after.
	WriteOffAfter time.Duration
}

// Node is one node's part in dispatching. It is not safe for concurrent use.
type Node struct {
	Config
	calls      timing.Calls
	stuckAfter time.Duration
	turn       *succession.Turn
	began      time.Time
	stepped    time.Time

	orders   model.Orders
	open     []model.OpenFill // in control's last orders, which may be older
	readouts []int            // in the order of succession
	peers    []contact        // by readout
	// lostReadouts counts the peers that are lost.
	lostReadouts int
	lacksControl bool
	obeyed       bool // control has given this process orders
	keeps        bool // as in wire.Setup

	lead     *lead // nil unless this node dispatches
	sessions uint64
	out      Output
}

// New returns a node that has no orders.
func New(now time.Time, c Config) *Node {
	n := &Node{Config: c, calls: timing.CallsFor(len(c.Readouts), c.Dispatch.Timing.Buffer), began: now, stepped: now, peers: make([]contact, len(c.Readouts))}
	n.stuckAfter = min(c.Dispatch.Timing.Buffer/2, mostUnnoticed)
	n.turn = succession.New(now, wire.CandidateOf(c.Self), len(c.Readouts), n.calls, c.Dispatch.Timing.Patience)
	n.takePlace(now)
	return n
}

// Dispatching reports whether this node calls the readouts as a dispatcher, and takes builders.
func (n *Node) Dispatching() bool { return n.lead != nil }

// Epoch returns the epoch of the node's orders.
func (n *Node) Epoch() model.Epoch { return n.orders.Epoch() }

// Obey takes orders from control.
func (n *Node) Obey(now time.Time, orders model.Orders) {
	n.Adopt(now, &orders)
	n.open, n.obeyed = orders.Open, true
}

// Adopt takes orders from any node, if they are newer than those known.
func (n *Node) Adopt(now time.Time, orders *model.Orders) {
	if orders == nil || !orders.Epoch().After(n.orders.Epoch()) {
		return
	}
	n.orders = *orders
	// This node's site file may be out of date, and a mask would then leave out the wrong readout.
	if open := orders.Open; len(open) > 0 && len(open[0].Detector.Cabling) == len(n.Readouts) {
		n.Readouts = open[0].Detector.Cable(n.Readouts)
	}
	period := n.standbyPeriod()
	if n.takePlace(now); n.lead != nil {
		n.lead.track(now)
		n.out.CallAll = true
	} else if n.standbyPeriod() < period/2 { // it has moved far up the line, where news as old as its own would mean a takeover
		n.turn.WatchAnew(now)
		n.out.CallAll, n.out.StepNow = true, true
	}
}

// takePlace finds the node's place in the line of succession that its orders give. A spare that has not yet taken over
// has no place, and nor has the machine that a spare replaced.
func (n *Node) takePlace(now time.Time) {
	n.readouts = n.orders.ReadoutsInLine(len(n.Readouts))
	n.turn.SetPlace(now, slices.IndexFunc(n.orders.Line(n.Readouts), func(in site.Node) bool {
		return in.Role == n.Self.Role && in.Index == n.Self.Index && in.DataAddr() == n.Self.DataAddr()
	}))
}

// forgotten returns the number of a fill that has ended, although control's last orders still show it as open. It
// returns 0 if there is none.
func (n *Node) forgotten() ids.Fill {
	if len(n.open) > 0 && n.orders.Epoch().Over(n.open[0].Number) && !n.open[0].Start.After(n.orders.Fill.Start) {
		return n.open[0].Number
	}
	return 0
}

// Step does all that depends on time, and returns how long to wait before the next step.
// A step is also due as soon as Output says so.
func (n *Node) Step(now time.Time) (next time.Duration) {
	period := idleStepEvery
	switch {
	case n.lead != nil:
		period = dispatch.TickEvery
	case n.turn.Watches():
		period = watcherStepEvery
	case n.turn.Place() >= 0:
		period = n.standbyPeriod()
	}
	next = n.untilBeat(now, period, 0)
	if !n.obeyed {
		n.turn.ControlUnproven(now)
	}
	n.turn.SetLacks(n.lackedReadouts(), n.lacksControl, n.watchRound())
	if heldUp := n.turn.Step(now, next); heldUp > 0 && n.lead != nil { // the others' silence was its own
		n.lead.watchAnew(now)
		n.lead.delay.add(now, heldUp)
	}
	n.stepped = now
	if n.followTurn(now); n.lead != nil {
		n.lead.step(now)
	}
	return next
}

// standbyPeriod is how often a node that is in line, but is no watcher, asks its own readout about the dispatcher. Each
// place in line adds to the time that a node waits before it takes over. So one that is far down the line can ask
// seldom, and still asks four times within that wait.
func (n *Node) standbyPeriod() time.Duration {
	return min(max(time.Duration(n.turn.Place()-promptPlaces)*n.calls.Stagger/4, standbyStepEvery), longestStandbyStep)
}

// untilBeat returns the time until a readout's next beat. The beats are a period apart and fall on the dispatcher's
// ticks, so that calls share its wake-ups. Different readouts' beats are spread evenly over the ticks.
func (n *Node) untilBeat(now time.Time, period time.Duration, readout int) time.Duration {
	const scatter = 37 // a prime, so that the readouts of one rack are not called in a row
	if period > dispatch.TickEvery {
		period = period.Truncate(dispatch.TickEvery)
	}
	return period - (now.Sub(n.began)+time.Duration(readout)*scatter*dispatch.TickEvery)%period
}

// followTurn begins or ends dispatching, as the succession has decided.
func (n *Node) followTurn(now time.Time) {
	switch due := n.turn.Dispatching(); {
	case due && n.lead == nil:
		n.lead = newLead(n, now)
		n.out.CallAll, n.out.StepNow = true, true
	case !due && n.lead != nil:
		n.lead.session.end()
		n.lead = nil
	}
}

// Dispatcher is the node that a builder should try when this one does not dispatch. A readout
// that is in line names itself while it waits to see who takes over.
func (n *Node) Dispatcher(now time.Time) site.Node {
	rival, lives := n.turn.Rival(now)
	host := slices.IndexFunc(n.orders.Hosts, func(h site.Node) bool { return wire.CandidateOf(h) == rival })
	switch {
	case lives && host >= 0:
		return n.orders.Hosts[host]
	case lives && !rival.Farm && rival.Index < len(n.Readouts):
		return n.Address(rival.Index)
	case n.Self.Role == site.Readout && n.turn.Place() >= 0:
		return n.Self
	}
	return n.Address((n.Self.Index + 1) % len(n.Readouts))
}

// Address is where a readout is now.
func (n *Node) Address(readout int) site.Node { return n.orders.Address(n.Readouts[readout]) }
