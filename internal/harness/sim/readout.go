package sim

import (
	"slices"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/succession"
)

// leastPeriod spaces a readout's steps and calls more widely than in the product, which
// keeps schedules short, but not so widely that the dispatcher feels held up.
const leastPeriod = 3 * dispatch.TickEvery

// readout puts a succession.Node on the simulated clock, disk and network.
type readout struct {
	*process
	started  time.Time
	duty     *succession.Node
	state    succession.State
	edit     uint64
	saving   bool
	calls    []callState // by readout
	links    map[*dispatch.Builder]*link
	releases succession.Releases
	buffers  []*eventBuffer // of state.Runs
}

type callState struct {
	open, again bool
	due         time.Duration
}

// link is the dispatcher's end of a builder's connection.
type link struct {
	readout *readout
	socket  *socket
	builder *dispatch.Builder
	far     *connection // the other end, to which messages are addressed
}

func startReadout(p *process) {
	n := len(p.readouts)
	r := &readout{process: p, started: p.wallClock(), state: p.readoutState, calls: make([]callState, n), links: map[*dispatch.Builder]*link{}}
	r.duty = succession.New(p.wallClock(), succession.Config{
		Self: p.node.Index, Addr: p.node.DataAddr(), Readouts: nodesOf(p.readouts), Farm: len(p.farm), Boot: p.id, Buffers: r,
		Dispatch: dispatch.Config{Timing: p.timing, Readouts: n, EventBytes: fragmentBytes * n, SpillBytes: int64(p.spillEvents) * fragmentBytes},
	}, r.state)
	p.readout = r
	r.soon(r.takeRuns)
	r.every(leastPeriod, func() bool { r.step(); return true })
	r.heartbeat(0)
	r.reportBlocks()
}

func (r *readout) step() {
	was := r.duty.Dispatching()
	if r.act((*succession.Node).Step); r.duty.Dispatching() && !was {
		if r.logf("dispatches"); r.node.Index != 0 {
			r.seen["dispatch by another readout"]++
		}
	}
	for peer := range r.calls {
		if r.now >= r.calls[peer].due {
			r.call(peer)
		}
	}
}

// act calls change on the node, and then does all that has become due.
func (r *readout) act(change func(*succession.Node, time.Time)) {
	change(r.duty, r.wallClock())
	if state, edit := r.duty.State(); edit != r.edit {
		r.state, r.edit = state, edit
		for _, run := range state.Runs {
			r.logf("takes run %d, to block %d; ended: %v; orders %+v", run.Number, run.StopBlock, run.End != nil, state.Orders.Epoch())
		}
		r.soon(r.takeRuns)
		r.save()
	}
	out := r.duty.Output()
	for _, m := range out.Messages {
		switch l := r.links[m.To]; {
		case m.Close:
			l.socket.hangUp()
		case m.Setup != nil:
			l.socket.send(func() { l.far.adopt(m.Setup) })
		default:
			l.socket.send(func() { l.far.obey(m.Assign, m.Cancel) })
		}
	}
	if out.Retried > 0 {
		r.seen["retry"]++
	}
	if out.CallAll {
		for peer := range r.calls {
			r.calls[peer].again = true
			r.soon(func() { r.call(peer) })
		}
	}
}

func (r *readout) save() {
	if r.saving {
		return
	}
	r.saving = true
	state, edit := r.state, r.edit
	r.after(r.syncTime(), func() {
		if r.saving = false; r.now < r.badDiskUntil {
			r.seen["state file unsaved"]++
			r.duty.Saved(state, syscall.EIO)
			r.after(time.Second, r.save)
			return
		}
		r.readoutState = state
		if r.duty.Saved(state, nil); edit != r.edit {
			r.save()
		}
	})
}

func (r *readout) heartbeat(seen uint64) {
	beat := func(l *ledger.Ledger, now time.Time) (*api.Orders, error) {
		if !l.MayOrder() {
			return nil, nil
		}
		if _, advancing := l.Mirrored(0, now); !advancing {
			r.checker.orderedUnmirrored = true
		}
		return l.Orders(), nil
	}
	ask(r.process, beat, func(orders *api.Orders, _ error) {
		if orders != nil && orders.Version != seen {
			seen = orders.Version
			r.act(func(n *succession.Node, now time.Time) { n.Obey(now, *orders) })
		}
		r.after(r.between(190*time.Millisecond, 250*time.Millisecond), func() { r.heartbeat(seen) })
	})
}

func (r *readout) call(peer int) {
	c := &r.calls[peer]
	if peer == r.node.Index || c.open {
		return
	}
	message, period, due := r.duty.CallFor(r.wallClock(), peer)
	if !due {
		return
	}
	*c = callState{open: true, due: r.now + period}
	serve := func(p *process, reply func(succession.Status)) {
		p.readout.act(func(n *succession.Node, now time.Time) { reply(n.Answer(now, message)) })
	}
	call(r.process, r.readouts[peer], succession.AnswerWithin, serve, func(status succession.Status, ok bool) {
		if c.open = false; ok {
			r.act(func(n *succession.Node, now time.Time) { n.Hear(now, peer, status) })
		}
		if ok && c.again {
			r.call(peer)
		}
	})
}

func (r *readout) reportBlocks() {
	r.after(succession.ReportEvery, func() {
		report, due := r.duty.BlockReport(r.wallClock())
		if !due {
			r.reportBlocks()
			return
		}
		if len(report.Blocks) > 0 || report.Ended {
			r.logf("reports %+v", report)
		}
		if _, known := r.checker.stops[report.Run]; report.Ended && !known {
			r.checker.stops[report.Run] = report.Total
		}
		if len(report.Skipped) > 0 {
			r.seen["readout skipped"]++
		}
		askDurably(r.process, func(l *ledger.Ledger, now time.Time) (uint64, error) { return l.ReportBlocks(report, now) }, func(lacking uint64, err error) {
			if err == nil {
				r.duty.Reported(report.Run, lacking)
			} else if !r.mayRefuse(err) {
				r.failf("the ledger refuses blocks: %v", err)
			}
			r.reportBlocks()
		})
	})
}

// accept takes a builder's connection, or sends it to the dispatcher.
func (r *readout) accept(far *socket, c *connection) {
	r.act(func(n *succession.Node, now time.Time) {
		builder := n.Join(now, c.node.Name(), c.limits.SliceBytes)
		if builder == nil {
			instead := n.Dispatcher(now)
			far.send(func() { c.next = instead })
			far.close()
			return
		}
		c.link = &link{readout: r, socket: far, builder: builder, far: c}
		r.links[builder] = c.link
		far.onClosed = func() { r.act(func(n *succession.Node, now time.Time) { n.Leave(now, builder) }) }
	})
}

func (l *link) report(report wire.Report) {
	l.readout.act(func(n *succession.Node, now time.Time) { n.Report(now, l.builder, report) })
}

// takeRuns holds the runs that are open, and no others.
func (r *readout) takeRuns() {
	var open []*eventBuffer
	for _, run := range r.state.Runs {
		h := r.bufferOf(run.Number)
		if h == nil {
			h = r.openBuffer(run.Run)
		}
		h.run.StopBlock, open = run.StopBlock, append(open, h)
	}
	r.buffers = open
}

// bufferOf is the run's eventBuffer, or nil.
func (r *readout) bufferOf(run uint32) *eventBuffer {
	if i := slices.IndexFunc(r.buffers, func(h *eventBuffer) bool { return h.run.Number == run }); i >= 0 {
		return r.buffers[i]
	}
	return nil
}

// Progress is part of succession.Buffers.
func (r *readout) Progress(run uint32, fromBlock uint64, count int) succession.Progress {
	h := r.bufferOf(run)
	if h == nil {
		return succession.Progress{}
	}
	head, boundaries := h.index.Head, h.boundaries(fromBlock)
	return succession.Progress{
		NextID: head.NextID, BeamNs: head.BeamNs, Filled: head.NextID, Ended: head.Ended,
		FromBlock: fromBlock, Boundaries: boundaries[:min(count, len(boundaries))], Released: h.index.Released.Clone(),
		Load: h.load(),
	}
}

// Free is part of succession.Buffers.
func (r *readout) Free(run uint32, released, givenUp ids.Set) {
	if h := r.bufferOf(run); h != nil {
		h.index.GiveUp(givenUp, h.nowNs())
		h.release(released)
	}
}

func (r *readout) answer(g wire.Grant) (piece wire.Piece) {
	if err := r.releases.Take(&g, r.Free); err != nil {
		r.failf("a release does not decode: %v", err)
	}
	h, span := r.bufferOf(g.Run), g.Events.Span()
	piece.Answer = r.state.Fence(g.Run, span, h != nil && h.index.Head.NextID >= span.End)
	for i := 0; i < len(g.Events) && piece.Answer == wire.Sent; i++ {
		if h.index.Refusal(g.Events[i]).Answer != wire.Sent {
			piece = h.index.Refusal(span)
		} else {
			piece.Index = append(piece.Index, h.lengths(g.Events[i])...)
		}
	}
	if path, rare := rareAnswers[piece.Answer]; rare {
		r.seen[path]++
	}
	return piece
}

var rareAnswers = map[wire.Answer]string{wire.Deposed: "deposed grant", wire.GivenUp: "grant of events given up", wire.Released: "grant of released events"}
