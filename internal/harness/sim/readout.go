package sim

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/succession"
)

// leastPeriod spaces a readout's steps and calls more widely than in the product, which
// keeps schedules short, but not so widely that the dispatcher feels held up.
const leastPeriod = 3 * dispatch.TickEvery

// readoutNode puts a succession.Node on the simulated clock, disk and network.
type readoutNode struct {
	*process
	duty     *succession.Node
	state    atomic.Pointer[succession.State]
	edit     uint64
	saving   bool
	calls    []callState // by readout
	links    map[*dispatch.Builder]*builderLink
	releases succession.Releases
	buffers  watchedBuffers
	runs     []*boards // of state.Runs
}

type callState struct {
	open, again bool
	due         time.Duration
}

// builderLink is the dispatcher's end of a builder's connection.
type builderLink struct {
	readout *readoutNode
	socket  *socket
	builder *dispatch.Builder
	far     *connection // the other end, to which messages are addressed
}

func startReadout(p *process) {
	n := len(p.readouts)
	r := &readoutNode{process: p, calls: make([]callState, n), links: map[*dispatch.Builder]*builderLink{}}
	r.state.Store(new(p.savedState()))
	r.buffers = watchedBuffers{r.bufferOf, p.checker}
	r.duty = succession.New(p.wallClock(), succession.Config{
		Self: p.node.Index, Addr: p.node.DataAddr(), Readouts: nodesOf(p.readouts), Farm: len(p.farm), Boot: p.id, Buffers: r.buffers,
		Dispatch: dispatch.Config{Timing: p.timing, Readouts: n, EventBytes: fragmentBytes * n, SpillBytes: int64(p.spillEvents) * fragmentBytes * int64(n)},
	}, *r.state.Load())
	p.readout = r
	r.soon(r.takeRuns)
	r.every(leastPeriod, func() bool { r.step(); return true })
	r.heartbeat(0, func(orders *api.Orders) { r.act(func(n *succession.Node, now time.Time) { n.Obey(now, *orders) }) })
	r.reportBlocks()
}

func (r *readoutNode) step() {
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
func (r *readoutNode) act(change func(*succession.Node, time.Time)) {
	change(r.duty, r.wallClock())
	if state, edit := r.duty.State(); edit != r.edit {
		r.edit = edit
		r.state.Store(new(state))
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

func (r *readoutNode) save() {
	if r.saving {
		return
	}
	r.saving = true
	state, edit := *r.state.Load(), r.edit
	r.after(r.syncTime(), func() {
		if r.saving = false; r.now < r.badDiskUntil {
			r.seen["state file unsaved"]++
			r.duty.Saved(state, syscall.EIO)
			r.after(time.Second, r.save)
			return
		}
		var err error
		if r.stateFile, err = readout.EncodeState(state); err != nil {
			r.failf("the state does not encode: %v", err)
		}
		if r.duty.Saved(state, nil); edit != r.edit {
			r.save()
		}
	})
}

func (m *machine) savedState() succession.State {
	state, err := readout.DecodeState(m.stateFile)
	if err != nil && m.stateFile != nil {
		m.failf("%s: %v", m.node.Name(), err)
	}
	return state
}

func (r *readoutNode) call(peer int) {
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

func (r *readoutNode) reportBlocks() {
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
func (r *readoutNode) accept(far *socket, c *connection) {
	r.act(func(n *succession.Node, now time.Time) {
		builder := n.Join(now, c.node.Name(), c.limits.SliceBytes)
		if builder == nil {
			instead := n.Dispatcher(now)
			far.send(func() { c.next = instead })
			far.close()
			return
		}
		c.link = &builderLink{readout: r, socket: far, builder: builder, far: c}
		r.links[builder] = c.link
		far.onClosed = func() { r.act(func(n *succession.Node, now time.Time) { n.Leave(now, builder) }) }
	})
}

func (l *builderLink) report(report wire.Report) {
	l.readout.act(func(n *succession.Node, now time.Time) { n.Report(now, l.builder, report) })
}

// takeRuns holds the runs that are open, and no others.
func (r *readoutNode) takeRuns() {
	was, runs := r.runs, r.state.Load().Runs
	r.runs = nil
	for _, run := range runs {
		i := slices.IndexFunc(was, func(b *boards) bool { return b.run.Number == run.Number && b.run.Start.Equal(run.Start) })
		if i < 0 {
			i, was = len(was), append(was, r.openRun(run.Run))
		}
		was[i].run.StopBlock, r.runs = run.StopBlock, append(r.runs, was[i])
	}
	for _, b := range was {
		if !slices.Contains(r.runs, b) {
			r.spawn(func() { _ = b.buffer.Close() }) // its journal is of no more use
			if r.bufferOf(b.run.Number) == nil {
				delete(r.readoutDisks, b.run.Number)
				delete(r.rings, b.run.Number)
			}
		}
	}
}

func (r *readoutNode) bufferOf(run uint32) *buffer.Buffer {
	for _, b := range r.runs {
		if b.run.Number == run {
			return b.buffer
		}
	}
	return nil
}

// watchedBuffers shows the checker what a readout frees.
type watchedBuffers struct {
	readout.Buffers
	checker *checker
}

func (w watchedBuffers) Free(run uint32, released, givenUp ids.Set) {
	w.show(run, released)
	w.Buffers.Free(run, released, givenUp)
}

func (w watchedBuffers) show(run uint32, released ids.Set) {
	if h := w.Buffers(run); h != nil {
		w.checker.released(run, released.Minus(h.Released()))
	}
}

// answer gives a grant to the product's Sender, and passes on what that sends.
func (r *readoutNode) answer(g wire.Grant, reply func(piece)) {
	if released, _, err := g.Release.Decode(); err == nil {
		r.buffers.show(g.Run, released)
	}
	r.spawn(func() {
		var out pieceSocket
		sender := readout.Sender{Buffers: r.bufferOf, Releases: &r.releases, State: &r.state, Socket: &out, Clock: r.process}
		if err := errors.Join(sender.Answer(r.ctx, &g), out.err); err != nil {
			r.failf("%s cannot answer a grant: %v", r.node.Name(), err)
		}
		if r.dead {
			return
		}
		if path, rare := rareAnswers[out.Answer]; rare {
			r.seen[path]++
		}
		for _, b := range r.runs {
			b.checkLosses(&g, out.Index)
		}
		reply(out.piece)
	})
}

var rareAnswers = map[wire.Answer]string{wire.Deposed: "deposed grant", wire.GivenUp: "grant of events given up", wire.Released: "grant of released events"}

// piece is the answer to a grant, with its records.
type piece struct {
	wire.Piece
	data []byte
}

// pieceSocket is a readout.Socket that takes one piece.
type pieceSocket struct {
	piece
	err error
}

func (s *pieceSocket) Path() link.Path { return link.Path{} }

func (s *pieceSocket) Offer(parts [][]byte) (int, error) { return s.Lend(parts), nil }

func (s *pieceSocket) Lend(parts [][]byte) int {
	const headBytes, sumBytes = 5, 4 // of a frame
	s.data, s.err = slices.Concat(parts[1:]...), s.Decode(parts[0][headBytes:len(parts[0])-sumBytes])
	return len(parts[0]) + len(s.data)
}
