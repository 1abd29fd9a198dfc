// Package succession is a readout's part in running the beam: it follows control's
// orders, takes over as dispatcher when its turn comes, and then gives out the
// run's slices and tells the ledger of its blocks.
//
// The readouts need no consensus. A slice's menu and mask follow from the orders, its
// block from the boards' marks, and the result that wins has the last word on it.
// So two dispatchers at once cost only work. Control publishes an order of succession,
// and a readout dispatches while it hears from none that is earlier in line.
//
// The package has no I/O and no clock.
package succession

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
)

const (
	// StepEvery is how often Step must be called on a readout that does not dispatch.
	// On one that does, it is dispatch.TickEvery.
	StepEvery = 50 * time.Millisecond
	// AnswerWithin is how long to wait for a call, or its connection. It is short, so that a readout is heard again soon after a silent cut.
	AnswerWithin = 750 * time.Millisecond
	// callEvery is the time between a dispatcher's calls to a readout, on all but large sites.
	callEvery = 100 * time.Millisecond
	// heldUpAfter is a time between steps that shows this process to have been stopped.
	heldUpAfter = 250 * time.Millisecond
	// nextInLine is how many readouts are called at callEvery however large the site is.
	// Only they take over from a dispatcher that has no builders, since the whole farm may be down.
	nextInLine = 3
)

// patience is how long the readout at a place in line waits for those before it.
// The later wait longer, so that one takes over and the rest hear of that.
func patience(place int) time.Duration {
	if place == 0 {
		return 0
	}
	return time.Duration(2+3*place) * callEvery
}

// Buffers is a readout's own fragments, by run.
type Buffers interface {
	// Progress tells how far the run has got here, with at most count boundaries from
	// that of a given block. It is the zero value if the run is not open here. With a count of 0, only the marks are needed.
	Progress(run uint32, fromBlock uint64, count int) Progress
	// Free takes the IDs that are released, and those that are given up as dead time.
	Free(run uint32, released, givenUp ids.Set)
}

// Config describes a readout and its site.
type Config struct {
	Self int
	// Addr is this process's own, which on a spare is not the one in Readouts.
	Addr     string
	Readouts []site.Node
	// Farm is how many farm nodes the site file lists.
	Farm int
	// Boot differs for each start of the process.
	Boot     uint64
	Dispatch dispatch.Config
	Buffers  Buffers
}

// Node is one readout's state. It is not safe for concurrent use.
type Node struct {
	Config
	state   State
	edits   uint64        // of state
	synced  State         // as last written
	unsaved bool          // the last write failed
	refused bool          // control's last orders were for an older run
	open    []api.OpenRun // in control's last orders
	line    []int         // the order of succession
	stepped time.Time

	// ledAt is the last sign of a dispatcher earlier in line.
	ledAt time.Time
	// caller is the dispatcher to which builders are sent, and calledAt its last call.
	caller     int
	callerIdle bool
	calledAt   time.Time
	regard     Regard

	lead     *lead // nil unless this readout dispatches
	sessions uint64
	out      Output
}

// New resumes a readout from the state on its disk, which may be old or empty.
func New(now time.Time, c Config, state State) *Node {
	n := &Node{Config: c, state: state, synced: state, stepped: now, ledAt: now, caller: -1, calledAt: now}
	n.takeOrders(state.Orders)
	return n
}

// place is a readout's place in line, or -1 if it is not in line.
func (n *Node) place(readout int) int { return slices.Index(n.line, readout) }

// before reports whether one readout comes before another in line.
func (n *Node) before(a, b int) bool {
	first, second := n.place(a), n.place(b)
	return first >= 0 && (first < second || second < 0)
}

// Dispatching reports whether this readout dispatches, and so must call the others.
func (n *Node) Dispatching() bool { return n.lead != nil }

// Ready reports whether a run could start: control knows of every run that this
// readout does, and there is a dispatcher.
func (n *Node) Ready(now time.Time) bool {
	return n.state.Orders.Version != 0 && !n.refused && (n.lead != nil || n.Dispatcher(now) == n.caller)
}

// Obey takes orders from control.
func (n *Node) Obey(now time.Time, orders api.Orders) {
	n.adopt(now, &orders)
	n.refused = orders.Epoch().Lacks(n.state.Orders.Epoch())
	n.open = orders.Open
}

// forgotten is a run that control's last orders have open, though it has ended; or 0.
func (n *Node) forgotten() uint32 {
	if len(n.open) > 0 && n.state.over(n.open[0].Number) && !n.open[0].Start.After(n.state.Orders.Run.Start) {
		return n.open[0].Number
	}
	return 0
}

// Step does all that depends on time, or on the readout's own progress.
func (n *Node) Step(now time.Time) {
	if gap := now.Sub(n.stepped); gap > heldUpAfter { // the others' silence was its own
		n.ledAt = n.ledAt.Add(min(gap, now.Sub(n.ledAt)))
		if n.lead != nil {
			n.lead.watchAnew(now)
			n.lead.peers[n.Self].delay.add(now, gap)
		}
	}
	n.stepped = now
	n.noteEnds()
	n.takeTurn(now)
	if n.lead != nil {
		n.lead.step(now)
	}
}

// takeTurn begins or ends dispatching.
func (n *Node) takeTurn(now time.Time) {
	place := n.place(n.Self)
	switch due := place >= 0 && now.Sub(n.ledAt) >= patience(place); {
	case due && n.lead == nil:
		n.lead = newLead(n, now)
	case !due && n.lead != nil:
		n.lead.session.end()
		n.lead = nil
	}
}

// Dispatcher is the readout that a builder should try. It is this one while it
// waits to see who takes over.
func (n *Node) Dispatcher(now time.Time) int {
	switch {
	case n.lead == nil && n.caller >= 0 && now.Sub(n.calledAt) < n.slowPeriod()+2*callEvery:
		return n.caller
	case n.place(n.Self) >= 0:
		return n.Self
	}
	return (n.Self + 1) % len(n.Readouts)
}

// Address is where a readout is now.
func (n *Node) Address(readout int) site.Node {
	for _, moved := range n.state.Orders.Moved {
		if moved.Index == readout {
			return moved
		}
	}
	return n.Readouts[readout]
}

// slowPeriod keeps the dispatcher's calls to a thousand a second.
func (n *Node) slowPeriod() time.Duration {
	return max(callEvery, time.Duration(len(n.Readouts))*time.Millisecond)
}
