package sim

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/transport/link"
)

// readoutNode puts a follower.Follower on the simulated clock, disk and network.
type readoutNode struct {
	*process
	duty     *follower.Follower
	state    atomic.Pointer[follower.State]
	edit     uint64
	saving   bool
	releases follower.Releases
	buffers  watchedBuffers
	fills    []*boards // of state.Fills
}

func startReadout(p *process) {
	r := &readoutNode{process: p}
	r.state.Store(new(p.savedState()))
	r.buffers = watchedBuffers{r.bufferOf, p.checker}
	r.duty = follower.New(p.wallClock(), follower.Config{
		Self: p.node, Calls: timing.CallsFor(len(p.readouts), readoutBuffer), Buffer: readoutBuffer, Buffers: r.buffers,
	}, *r.state.Load())
	p.readout = r
	startHost(p)
	p.host.duty.Adopt(p.wallClock(), &r.state.Load().Orders)
	r.soon(r.takeFills)
	r.every(follower.StepEvery, func() bool { r.duty.Step(r.wallClock()); r.follow(); return true })
	r.heartbeat(0, func(orders *model.Orders) { r.duty.Obey(*orders); r.follow(); p.host.obey(orders) })
}

func (r *readoutNode) answerCall(call *wire.Call) wire.Status {
	defer r.follow()
	return r.duty.Answer(r.wallClock(), call)
}

// follow does what a change of the follower's state has made due.
func (r *readoutNode) follow() {
	if state, edit := r.duty.State(); edit != r.edit {
		r.edit = edit
		r.state.Store(new(state))
		for _, run := range state.Fills {
			r.logf("takes run %d, to block %d; ended: %v; orders %+v", run.Number, run.StopBlock, run.End != nil, state.Orders.Epoch())
		}
		if len(state.Orders.Late) > 0 && len(state.Leftovers()) > 0 {
			r.seen["fill held past its end"]++
		}
		r.soon(r.takeFills)
		r.save()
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

func (m *machine) savedState() follower.State {
	state, err := readout.DecodeState(m.stateFile)
	if err != nil && m.stateFile != nil {
		m.failf("%s: %v", m.node.Name(), err)
	}
	return state
}

// takeFills holds the fills that are open, and no others.
func (r *readoutNode) takeFills() {
	was, runs := r.fills, r.state.Load().Fills
	r.fills = nil
	for _, run := range runs {
		i := slices.IndexFunc(was, func(b *boards) bool { return b.fill.Number == run.Number && b.fill.Start.Equal(run.Start) })
		if i < 0 {
			i, was = len(was), append(was, r.openFill(run.Fill))
		}
		was[i].fill.StopBlock, r.fills = run.StopBlock, append(r.fills, was[i])
	}
	for _, b := range was {
		if !slices.Contains(r.fills, b) {
			r.spawn(func() { _ = b.buffer.Close() }) // its journal is of no more use
			if r.bufferOf(b.fill.Number) == nil {
				delete(r.readoutDisks, b.fill.Number)
				delete(r.rings, b.fill.Number)
			}
		}
	}
}

func (r *readoutNode) bufferOf(fill ids.Fill) *buffer.Buffer {
	for _, b := range r.fills {
		if b.fill.Number == fill {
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

func (w watchedBuffers) Free(fill ids.Fill, released, givenUp ids.Set) {
	w.show(fill, released)
	w.Buffers.Free(fill, released, givenUp)
}

func (w watchedBuffers) show(fill ids.Fill, released ids.Set) {
	if h := w.Buffers(fill); h != nil {
		w.checker.released(fill, released.Minus(h.Released()))
	}
}

// answer gives a grant to the product's Sender, and passes on what that sends.
func (r *readoutNode) answer(g wire.Grant, reply func(piece)) {
	if released, _, err := g.Release.Decode(); err == nil {
		r.buffers.show(g.Fill, released)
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
		for _, b := range r.fills {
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
