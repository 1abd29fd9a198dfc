package feed

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// Once a stop has been requested, a run ends at its last mark after this long
// without a new one: the shorter if no feeder is connected.
const (
	absentPatience = 5 * time.Second
	silentPatience = 30 * time.Second
)

// run is one run's way from its feeders to its buffer.
type run struct {
	api.Run
	buffer *buffer.Buffer
	// onEnd tells the feeders that the run has ended.
	onEnd func()

	mu        sync.Mutex
	merger    merger
	feeders   map[*lane]*session
	stopBlock uint64
	standing  standing
	// now is how long the process has had this run, by the server's clock.
	now      time.Duration
	moved    time.Duration // when the head last did
	stopping time.Duration // for how long the run has been due to end
	closed   bool          // it takes no more
	over     bool          // and nothing of it will be asked for
}

// join makes a session the feeder of its lane, and returns the marks that it is to go on from,
// and whether events may have been sent to nobody.
func (r *run) join(f *session) (l *lane, marks eventindex.Marks, gap bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, displaced := r.merger.join(f.hello)
	for _, old := range append(displaced, l) {
		if other := r.feeders[old]; other != nil {
			other.cancel(board.Refuse(board.CodeReplaced, "a newer connection, from %v, feeds these boards now", f.conn.RemoteAddr()))
		}
		delete(r.feeders, old)
	}
	r.feeders[l] = f
	marks.Block, marks.Boundaries = r.Block, r.buffer.Boundaries(0)
	marks.Head, _ = r.buffer.Head()
	return l, marks, r.merger.restarted || marks.Head.Started
}

func (r *run) leave(l *lane, f *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.feeders[l] == f {
		delete(r.feeders, l)
	}
}

// add takes over a packet's pin.
func (r *run) add(l *lane, f *session, packet *eventindex.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || r.feeders[l] != f {
		packet.Unpin()
		return
	}
	l.add(packet)
}

func (r *run) drop(l *lane, f *session, events ids.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed && r.feeders[l] == f {
		l.drop(events)
	}
}

func (r *run) mark(l *lane, f *session, m mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed && r.feeders[l] == f {
		m.arrived = r.now
		r.merger.mark(l, m)
		r.advance(r.pressed())
	}
}

// ahead reports whether a lane is to take no more until the others have caught up.
func (r *run) ahead(l *lane) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(l.marks) > 0 && slices.ContainsFunc(r.merger.lanes, (*lane).ahead)
}

func (r *run) makeWay() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.merger.lanes, (*lane).makeWay)
}

// pressed reports whether to wait on for a late lane would lose events, in the other readouts or in the other lanes.
// A feeder on TCP can be held back for one that is catching up. A board that writes a ring cannot.
func (r *run) pressed() bool {
	return r.standing.Hurried || slices.ContainsFunc(r.merger.lanes, func(l *lane) bool {
		return l.ahead() && (!l.packets[0].Parts[0].Lease.Reserved || r.now-r.moved >= r.merger.patience)
	})
}

func (r *run) advance(pressed bool) {
	r.merger.advance(r.now, pressed, func(s step) {
		r.moved = r.now
		r.giveUp(s)
		// The marks have been checked, so the buffer refuses one only once it has ended.
		_ = r.buffer.Mark(s.beamNs, s.id, s.batches, s.overflow)
		r.stop(s.beamNs%int64(r.Block) == 0)
	})
	if r.merger.ended() {
		r.buffer.End()
	}
	if head, _ := r.buffer.Head(); head.Ended && !r.closed {
		r.close()
		r.onEnd()
	}
}

// stop ends the run if it has reached its stop. The synthetic detector's goes back
// to a stop that it hears of too late, so that all readouts end at the same ID.
func (r *run) stop(onBoundary bool) {
	switch reached := r.stopBlock != 0 && uint64(r.merger.head.BeamNs/int64(r.Block)) >= r.stopBlock; {
	case reached && !r.External:
		r.buffer.EndAt(r.stopBlock)
	case reached && onBoundary:
		r.buffer.EndAt(uint64(r.merger.head.BeamNs / int64(r.Block)))
	}
}

func (r *run) close() {
	r.closed = true
	for _, l := range r.merger.lanes {
		l.dropBelow(board.MaxID)
		l.marks = nil
	}
}

// refuseFeeders has them connect again, to a run that has a new buffer.
func (r *run) refuseFeeders() {
	for _, f := range r.feeders {
		f.cancel(board.Refuse(board.CodeOrder, "the marks ran ahead of the other readouts', so this one takes the run afresh"))
	}
}

// tick goes on without late feeders, and lets a stop complete when the feeders will
// never reach it. It returns how long the head has stood still, and the boards that are not waited for.
func (r *run) tick(elapsed time.Duration) (still time.Duration, silentBoards int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return 0, 0
	}
	r.now += elapsed
	if _, hadEnded := r.buffer.Resumed(); hadEnded || r.stopBlock != 0 {
		r.stopping += elapsed
	}
	patience := absentPatience
	if len(r.feeders) > 0 {
		patience = silentPatience
	}
	abandoned := func() bool { return min(r.stopping, r.now-r.moved) >= patience }
	r.stop(false)
	r.advance(abandoned() || r.pressed()) // what the other lanes have sent is part of the run
	if abandoned() {
		r.buffer.End()
		r.advance(true)
	}
	return r.now - r.moved, r.merger.silentBoards()
}

func (r *run) status() board.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	head, _ := r.buffer.Head()
	st := board.Status{TakenNs: head.BeamNs, TakenID: head.NextID, StopBlock: r.stopBlock}
	if r.over {
		st.Ended = board.Over
	} else if head.Ended {
		st.Ended = board.Ended
	}
	if head.Started {
		st.NextBlock, st.ReleasedBelow = uint64(head.BeamNs/int64(r.Block))+1, r.buffer.FirstUnreleased()
	}
	return st
}

func (r *run) isClosed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.closed
}
