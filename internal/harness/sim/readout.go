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
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

// readoutNode puts a follower.Follower and a merge.Feed on the simulated clock, disk and network.
type readoutNode struct {
	*process
	duty     *follower.Follower
	state    atomic.Pointer[follower.State]
	edit     uint64
	saving   bool
	releases follower.Releases
	buffers  watchedBuffers
	fills    []*boards // of state.Fills

	feed        *merge.Feed
	connections uint64        // that feeders have made
	ticked      time.Duration // for how long the process has run, pauses aside
	timers      []feedTimer
}

type feedTimer struct {
	due time.Duration // by readoutNode.ticked
	do  func()
}

func startReadout(p *process) {
	r := &readoutNode{process: p}
	r.state.Store(new(p.savedState()))
	r.buffers = watchedBuffers{r.bufferOf, p.checker}
	r.duty = follower.New(p.wallClock(), follower.Config{
		Self: p.node, Calls: timing.CallsFor(len(p.readouts), readoutBuffer), Buffer: readoutBuffer, Buffers: r.buffers,
		Boot: p.kernelBoot(),
	}, *r.state.Load())
	r.feed = merge.New(merge.Config{FirstBoard: p.node.FirstBoard, Boards: p.node.Boards, Readout: r, Metrics: telemetry.NewSet()})
	p.readout = r
	startHost(p)
	p.host.duty.Adopt(p.wallClock(), &r.state.Load().Orders)
	r.soon(r.takeFills)
	r.every(follower.StepEvery, func() bool { r.duty.Step(r.wallClock()); r.follow(); r.tickFeed(follower.StepEvery); return true })
	r.heartbeat(0, func(orders *model.Orders) { r.duty.Obey(*orders); r.follow(); p.host.obey(orders) })
}

// tickFeed gives the feed the dispatcher's view of this readout, and the time that has passed.
func (r *readoutNode) tickFeed(elapsed time.Duration) {
	if len(r.fills) == 0 {
		return
	}
	regard, recent := r.duty.Regard(r.wallClock())
	r.feed.Heed(merge.RegardOf(regard, recent))
	r.ticked += elapsed
	r.timers = slices.DeleteFunc(r.timers, func(t feedTimer) bool {
		if r.ticked > t.due {
			t.do()
		}
		return r.ticked > t.due
	})
	r.feed.Tick(elapsed)
	for _, b := range r.fills {
		b.hurried = b.hurried || regard.Hurried
		b.observe()
	}
}

// afterRunning does something once the process has run for so long, pauses aside.
func (r *readoutNode) afterRunning(wait time.Duration, do func()) {
	r.timers = append(r.timers, feedTimer{r.ticked + wait, do})
}

// StopOf is part of merge.Readout.
func (r *readoutNode) StopOf(fill ids.Fill, headNs int64) (stopBlock uint64, mayMark bool) {
	stopBlock, mayMark = r.duty.StopOf(r.wallClock(), fill)
	for _, b := range r.fills {
		if head, _ := b.buffer.Head(); b.fill.Number == fill && !head.Ended {
			b.headNs, b.fill.StopBlock = headNs, max(b.fill.StopBlock, stopBlock)
		}
	}
	return stopBlock, mayMark
}

// MasksOf is part of merge.Readout.
func (r *readoutNode) MasksOf(fill ids.Fill) []model.MaskChange { return r.state.Load().MasksOf(fill) }

// MayDrop is part of merge.Readout.
func (r *readoutNode) MayDrop(fill ids.Fill, knownMasks int, below uint64) bool {
	return r.duty.MayDrop(fill, knownMasks, below)
}

// Barred is part of merge.Readout.
func (r *readoutNode) Barred(fill ids.Fill) bool { return r.duty.Barred(fill) }

// Resumable is part of merge.Readout.
func (r *readoutNode) Resumable(fill ids.Fill) bool { return r.duty.Resumable(fill) }

// Resume is part of merge.Readout.
func (r *readoutNode) Resume(fill ids.Fill) bool { return r.duty.Resume(fill) }

// NoteOutage is part of merge.Readout.
func (r *readoutNode) NoteOutage(fill ids.Fill, block uint64, lostIDs bool) {
	r.duty.NoteOutage(fill, block, lostIDs)
}

// Announce is part of merge.Readout. The simulated feeders look for news at each of their steps.
func (r *readoutNode) Announce() {}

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
		if r.saving = false; r.now < max(r.badDiskUntil, r.badStateUntil) {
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
		was[i].fill, r.fills = run.Fill, append(r.fills, was[i])
	}
	var orders []model.Fill
	var buffers []*buffer.Buffer
	for _, b := range r.fills {
		orders, buffers = append(orders, b.fill), append(buffers, b.buffer)
	}
	r.feed.Take(orders, buffers)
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
