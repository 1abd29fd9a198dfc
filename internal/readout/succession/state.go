package succession

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// State is what a readout keeps on disk, so that it can go on with control down.
// It is never changed in place.
type State struct {
	Orders api.Orders `json:"orders"`
	// Runs is those of Orders.Open, oldest first.
	Runs []Run `json:"runs"`
}

// Run is a run that a readout takes.
type Run struct {
	// Run's StopBlock is the latest that any dispatcher is known to have chosen, or 0.
	api.Run
	// End is set once the run has ended here. No ID from it on is served.
	End *uint64 `json:"end,omitempty"`
}

func (s *State) run(number uint32) *Run {
	if i := slices.IndexFunc(s.Runs, func(r Run) bool { return r.Number == number }); i >= 0 {
		return &s.Runs[i]
	}
	return nil
}

// over reports whether a run is known to have ended in the ledger.
func (s *State) over(run uint32) bool { return run <= s.Orders.Epoch().Ended }

// State is what must be written to disk, and a number that rises when it changes.
func (n *Node) State() (state State, edit uint64) { return n.state, n.edits }

// Saved takes the outcome of writing a State. A failed write must be tried again.
func (n *Node) Saved(state State, err error) {
	if n.unsaved = err != nil; err == nil {
		n.synced = state
	}
}

// adopt takes orders, from control or a readout, if they are newer than those known.
func (n *Node) adopt(now time.Time, orders *api.Orders) {
	if orders != nil && orders.Epoch().After(n.state.Orders.Epoch()) {
		n.takeOrders(*orders)
		n.edits++
		if n.out.CallAll = true; n.lead != nil {
			n.lead.track(now)
		}
	}
}

func (n *Node) takeOrders(orders api.Orders) {
	runs := make([]Run, len(orders.Open))
	for i, open := range orders.Open {
		runs[i] = Run{Run: open.Run}
		runs[i].StopBlock = 0 // control's is only a request
		if old := n.state.run(open.Number); old != nil && old.Start.Equal(open.Start) {
			runs[i].StopBlock, runs[i].End = old.StopBlock, old.End
		}
	}
	n.state = State{Orders: orders, Runs: runs}
	n.line = slices.DeleteFunc(slices.Clone(orders.Succession), func(i int) bool { return i < 0 || i >= len(n.Readouts) })
	if len(n.line) == 0 {
		for i := range n.Readouts {
			n.line = append(n.line, i)
		}
	}
	if n.Address(n.Self).DataAddr() != n.Addr { // a spare that has yet to take over, or the machine that it replaced
		n.line = slices.DeleteFunc(n.line, func(i int) bool { return i == n.Self })
	}
}

func (n *Node) edit(run uint32, change func(*Run)) {
	n.state.Runs = slices.Clone(n.state.Runs)
	change(n.state.run(run))
	n.edits++
}

// stopAt raises the block at whose start a run is to end. A readout that is past
// it will go back, so it is put off if some later event has a result already.
func (n *Node) stopAt(run uint32, block uint64) {
	r := n.state.run(run)
	if r == nil || block <= r.StopBlock {
		return
	}
	own := n.Buffers.Progress(run, block, 1)
	if first, passed := own.boundary(block); passed && !own.Ended && own.Released.Span().End > first {
		block = uint64(own.BeamNs+int64(stopNotice))/uint64(r.Block) + 1
	}
	n.edit(run, func(r *Run) { r.StopBlock = block })
	n.out.CallAll = true
}

// noteEnds records where runs have ended here.
func (n *Node) noteEnds() {
	for _, r := range n.state.Runs {
		if own := n.Buffers.Progress(r.Number, 0, 0); own.Ended && (r.End == nil || *r.End != own.NextID) {
			n.edit(r.Number, func(r *Run) { r.End = &own.NextID })
		}
	}
}
