package succession

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
)

// Progress is how far one readout has got in a run.
type Progress struct {
	// The events before BeamNs are those below NextID. Those from Filled on have no fragment here.
	NextID uint64 `json:"next_id"`
	BeamNs int64  `json:"beam_ns"`
	Filled uint64 `json:"filled"`
	Ended  bool   `json:"ended,omitempty"`
	// Boundaries is the first IDs of some blocks, from FromBlock on.
	FromBlock  uint64        `json:"from_block"`
	Boundaries []uint64      `json:"boundaries,omitempty"`
	Released   ids.Set       `json:"released,omitempty"`
	Load       dispatch.Load `json:"load"`
}

func (p *Progress) boundary(block uint64) (first uint64, known bool) {
	if block < p.FromBlock || block-p.FromBlock >= uint64(len(p.Boundaries)) {
		return 0, false
	}
	return p.Boundaries[block-p.FromBlock], true
}

// RunID tells a run from one that got its number from another ledger.
type RunID struct {
	Number  uint32 `json:"run"`
	StartNs int64  `json:"start_ns"`
}

func (r *Run) id() RunID { return RunID{r.Number, r.Start.UnixNano()} }

// Call is a dispatcher's message to a readout, sent on a timer and on any news.
type Call struct {
	From  int       `json:"from"`
	Epoch api.Epoch `json:"epoch"`
	// Orders is attached if the readout is known to have older ones.
	Orders *api.Orders `json:"orders,omitempty"`
	Runs   []RunCall   `json:"runs"`
	// Brief means that only marks are wanted: neither side sends what is released.
	Brief bool `json:"brief,omitempty"`
	// Idle means that events wait, and that no builder has come to this dispatcher for them.
	Idle bool `json:"idle,omitempty"`
	Regard
}

// RunCall is the part of a Call that is about one run.
type RunCall struct {
	RunID
	StopBlock uint64  `json:"stop_block,omitempty"`
	Released  ids.Set `json:"released,omitempty"`
	GivenUp   ids.Set `json:"given_up,omitempty"`
	// WrongHead, unless 0, is the ID at which the readout's marks have stopped after running ahead.
	WrongHead uint64 `json:"wrong_head,omitempty"`
	// The answer is to have at most Count boundaries, from that of FromBlock.
	FromBlock uint64 `json:"from_block"`
	Count     int    `json:"count"`
}

// Status answers a Call.
type Status struct {
	Epoch api.Epoch `json:"epoch"`
	// Orders is attached if the caller has older ones.
	Orders *api.Orders `json:"orders,omitempty"`
	// Dispatcher is the one that this readout follows, which last called it Quiet ago.
	Dispatcher int           `json:"dispatcher"`
	Quiet      time.Duration `json:"quiet_ns"`
	Runs       []RunStatus   `json:"runs"`
}

// RunStatus is the part of a Status that is about one run.
type RunStatus struct {
	RunID
	Progress
	StopBlock uint64 `json:"stop_block,omitempty"`
	// Synced means that the run's end is on the readout's disk, and Unsaved that it has ended but its disk takes no writes.
	Synced  bool `json:"synced,omitempty"`
	Unsaved bool `json:"unsaved,omitempty"`
}

// Answer takes a dispatcher's call.
func (n *Node) Answer(now time.Time, call Call) Status {
	n.adopt(now, call.Orders)
	busyCaller := n.Dispatcher(now) == n.caller && !n.callerIdle
	if n.place(call.From) >= 0 && (!busyCaller || call.From == n.caller || !call.Idle && n.before(call.From, n.caller)) {
		n.caller, n.calledAt, n.callerIdle, n.regard = call.From, now, call.Idle, call.Regard
	}
	if n.before(call.From, n.Self) && (!call.Idle || n.place(n.Self) >= nextInLine) {
		n.ledAt = now
		n.takeTurn(now)
	}
	status := Status{Epoch: n.state.Orders.Epoch(), Dispatcher: n.caller, Quiet: now.Sub(n.calledAt)}
	if n.callerIdle {
		status.Dispatcher = -1
	}
	if status.Epoch.After(call.Epoch) {
		status.Orders = new(n.state.Orders)
	}
	for _, r := range n.state.Runs { // a caller with older orders must hear of a stop together with its run
		about := RunCall{Count: fewBoundaries}
		if i := slices.IndexFunc(call.Runs, func(c RunCall) bool { return c.RunID == r.id() }); i >= 0 {
			about = call.Runs[i]
			n.Buffers.Free(r.Number, about.Released, about.GivenUp)
			n.stopAt(r.Number, about.StopBlock)
			n.reopenAt(r.Number, about.WrongHead)
		}
		s := n.statusOf(r.Number, about.FromBlock, about.Count)
		if call.Brief {
			s.Released = nil
		}
		status.Runs = append(status.Runs, s)
	}
	return status
}

// reopenAt takes a dispatcher's word on this readout's head.
func (n *Node) reopenAt(run uint32, wrongHead uint64) {
	if wrongHead != 0 {
		n.out.Reopen = &WrongHead{Run: run, NextID: wrongHead}
	}
}

func (n *Node) statusOf(run uint32, fromBlock uint64, count int) RunStatus {
	r, synced := n.state.run(run), n.synced.run(run)
	s := RunStatus{RunID: r.id(), Progress: n.Buffers.Progress(run, fromBlock, count), StopBlock: r.StopBlock}
	s.Synced = s.Ended && synced != nil && synced.End != nil && *synced.End == s.NextID
	s.Unsaved = s.Ended && n.unsaved && r.End != nil && *r.End == s.NextID
	return s
}

// CallFor is the call to make to another readout now, and how long to wait before
// the next, unless Output says otherwise. There is none unless this readout dispatches.
func (n *Node) CallFor(now time.Time, readout int) (call Call, next time.Duration, due bool) {
	l := n.lead
	if l == nil {
		return call, 0, false
	}
	p := &l.peers[readout]
	l.endCall(now, p) // one that had no answer
	call = Call{From: n.Self, Epoch: n.state.Orders.Epoch(), Idle: now.Sub(l.staffed) > l.stuckAfter(), Regard: p.regard}
	if p.called = now; !p.answered.IsZero() && call.Epoch.After(p.epoch) {
		call.Orders = new(n.state.Orders)
	}
	count, next := fewBoundaries, n.slowPeriod()
	switch {
	case readout == l.witness(now):
		count, next, call.Brief = manyBoundaries, min(n.Dispatch.Timing.Gather/2, dispatch.TickEvery), now.Sub(p.told) < callEvery && p.news == l.news
	case n.place(readout) < nextInLine || p.regard.Hurried && !l.skipped(readout):
		count, next = manyBoundaries, callEvery
	}
	if !call.Brief {
		p.told, p.news = now, l.news
	}
	for _, t := range l.runs {
		about := RunCall{RunID: t.id, StopBlock: cmp.Or(t.run().StopBlock, t.proposed), FromBlock: t.vote.wanted(), Count: count}
		if !call.Brief {
			about.Released, about.GivenUp = t.released, l.session.givenUp(t)
			about.WrongHead = l.wrongHead(now, t, readout)
		}
		call.Runs = append(call.Runs, about)
	}
	return call, next, true
}

// Hear takes a readout's answer to a call.
func (n *Node) Hear(now time.Time, readout int, status Status) {
	n.adopt(now, status.Orders)
	if led := now.Add(-status.Quiet); n.before(status.Dispatcher, n.Self) && led.After(n.ledAt) {
		n.ledAt, n.caller, n.calledAt, n.callerIdle = led, status.Dispatcher, led, false
	}
	if n.takeTurn(now); n.lead != nil {
		n.lead.hear(now, readout, status)
	}
}
