package feed

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// Once a stop has been requested, a run ends at its last mark if no new mark comes for this long: absentPatience if no
// feeder is connected all that time, and otherwise silentPatience.
const (
	absentPatience = 5 * time.Second
	silentPatience = 30 * time.Second
)

// fill carries one fill's data from its feeders to its buffer.
type fill struct {
	model.Fill
	buffer *buffer.Buffer
	// onEnd tells the feeders that the fill has ended, or is confirmed.
	onEnd  func()
	stopOf func(fill ids.Fill, headNs int64) (stopBlock uint64, mayMark bool) // or nil
	// heedMasks tells the merger which lanes are masked. It may be nil.
	heedMasks func(*merger)

	mu        sync.Mutex
	merger    merger
	feeders   map[*lane]*session
	stopBlock uint64
	standing  standing
	// now is how long the process has had this fill, by the server's clock.
	now       time.Duration
	moved     time.Duration // when the head last moved
	fed       time.Duration // when a feeder was last connected
	stopping  time.Duration // for how long the fill has been due to end
	confirmed bool          // it has been allowed to take a mark
	closed    bool          // the fill takes no more packets or marks
	over      bool          // it is closed, and no feeder will be asked to resend any of it
}

// join makes a session the feeder of its lane. It returns the marks from which the feeder is to continue, and whether
// earlier events may have been sent while nobody was listening.
func (r *fill) join(f *session) (l *lane, marks eventindex.Marks, gap bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	marks.Block, marks.Boundaries = r.Block, r.buffer.Boundaries(0)
	marks.Head, _ = r.buffer.Head()
	for _, other := range r.feeders { // connections that waited for the run join it in any order
		if other.serial > f.serial && (other.hello == f.hello || splitsOtherwise(other.hello, f.hello)) {
			f.yieldTo(other)
			return &lane{}, marks, false
		}
	}
	rejoins := f.hello.Lanes > 1 && slices.ContainsFunc(r.merger.lanes, func(l *lane) bool { return l.Hello == f.hello && l.last != nil })
	l, displaced := r.merger.join(f.hello)
	for _, old := range append(displaced, l) {
		if other := r.feeders[old]; other != nil {
			other.yieldTo(f)
		}
		delete(r.feeders, old)
	}
	backFirst := l.awaitedUntil <= r.now
	for _, sibling := range r.merger.lanes {
		if !rejoins || sibling.FirstBoard != l.FirstBoard {
			continue
		}
		if r.feeders[sibling] == nil {
			r.merger.unmark(sibling)
		}
		if backFirst && sibling.awaitedUntil <= r.now {
			sibling.awaitedUntil = r.now + doubtPeriod
		}
	}
	r.feeders[l], l.awaitedUntil = f, 0
	return l, marks, r.merger.restarted || marks.Head.Started
}

func (f *session) yieldTo(newer *session) {
	f.cancel(board.Refuse(board.CodeReplaced, "a newer connection, from %v, feeds these boards now", newer.conn.RemoteAddr()))
}

// sentTo is the ID after the highest that any lane of the same boards has sent.
func (r *fill) sentTo(l *lane) (id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, sibling := range r.merger.lanes {
		if sibling.FirstBoard == l.FirstBoard {
			id = max(id, sibling.nextID)
		}
	}
	return id
}

// reached is the ID after the newest packet of a lane.
func (r *fill) reached(l *lane) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.nextID
}

func (r *fill) leave(l *lane, f *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.feeders[l] == f {
		delete(r.feeders, l)
	}
}

// add gives a packet to its lane, and takes over the packet's pin.
func (r *fill) add(l *lane, f *session, packet *eventindex.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || r.feeders[l] != f {
		packet.Unpin()
		return
	}
	l.add(packet)
	r.imply(l)
}

func (r *fill) imply(l *lane) {
	if m, due := l.impliedMark(r.Block); due {
		r.take(l, m)
	}
}

// markBefore marks what a lane has, given the mark that is about to cover it and more.
func (r *fill) markBefore(l *lane, f *session, next mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m, due := l.markBefore(next); due && !r.closed && r.feeders[l] == f {
		r.take(l, m)
	}
}

// clogged reports whether packets for which no mark can be implied hold half of an inbox of this size, or may leave no room
// for one of so many bytes. A packet can need twice its size, since it never crosses the inbox's end. Packets that wait for
// other lanes may hold the other half, so both kinds together must leave a third for the packets that they wait for.
func (r *fill) clogged(bytes, inbox int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var held int64
	return slices.ContainsFunc(r.merger.lanes, func(l *lane) bool {
		r.imply(l)
		unmarked := l.unmarked()
		held += l.held
		return held > inbox/3*2 || len(unmarked) > 0 && l.fill(unmarked[0]) > min(0.5, 1-2*float64(bytes)/float64(inbox))
	})
}

func (r *fill) drop(l *lane, f *session, events ids.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed && r.feeders[l] == f {
		l.drop(events)
	}
}

func (r *fill) mark(l *lane, f *session, m mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed && r.feeders[l] == f {
		r.take(l, m)
	}
}

func (r *fill) take(l *lane, m mark) {
	m.arrived, m.backlog = r.now, r.buffer.Lag(m.beamNs) > r.buffer.Depth()/8
	r.merger.mark(l, m)
	r.advance(r.pressed())
}

// ahead reports whether a lane is to take no more until the others have caught up.
func (r *fill) ahead(l *lane) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(l.marks) > 0 && slices.ContainsFunc(r.merger.lanes, (*lane).ahead)
}

// makeWay drops or moves packets that are in the way of one lane's next. That lane's own are not, unless they wait for other lanes.
func (r *fill) makeWay(needy *lane) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.merger.lanes, func(l *lane) bool { return l.dropEarlierDeal() || (l != needy || len(l.marks) > 0) && l.makeWay() })
}

// cramp notes that a lane has found no room. It reports whether some will come when the wait for the other lanes ends.
func (r *fill) cramp(l *lane) (hopeful bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if hopeful = len(l.marks) > 0 && len(l.packets) > 0; hopeful {
		l.crampedTo = max(l.crampedTo, l.packets[0].End)
	}
	return hopeful
}

// pressed reports whether waiting longer for a late lane would lose events, in other readouts or in other lanes. A
// board that writes a ring cannot be held back. A feeder on TCP can while another catches up, and for longer if it is
// sending a backlog itself.
func (r *fill) pressed() bool {
	return r.standing.Hurried || slices.ContainsFunc(r.merger.lanes, func(l *lane) bool {
		return l.ahead() && (!l.packets[0].Parts[0].Lease.Reserved || !l.marks[0].backlog && r.now-r.moved >= r.merger.patience)
	})
}

func (r *fill) advance(pressed bool) {
	if !r.heedStop() || !pressed && slices.ContainsFunc(r.merger.lanes, func(l *lane) bool { return l.awaitedUntil > r.now }) {
		return
	}
	if r.merger.cutOff = !r.standing.Reached; r.heedMasks != nil {
		r.heedMasks(&r.merger)
	}
	r.merger.advance(r.now, pressed, func(s step) bool {
		r.moved = r.now
		r.giveUp(s)
		// The marks have been checked, so the buffer refuses one only once it has ended.
		_ = r.buffer.Mark(s.beamNs, s.id, s.batches, s.overflow)
		return r.heedStop()
	})
	if r.merger.ended() {
		r.buffer.End()
	}
	if head, _ := r.buffer.Head(); head.Ended && !r.closed {
		r.close()
		r.onEnd()
	}
}

// heedStop reports whether the run may take another mark. If the newest mark is the boundary of the stop's block, or of
// a later block, it ends the fill there. It never goes back to a stop that it hears of late, since every marked event
// must be decided.
func (r *fill) heedStop() (mayMark bool) {
	at := r.merger.head.BeamNs
	if r.stopOf != nil {
		stopBlock, mayMark := r.stopOf(r.Number, at)
		if r.stopBlock = max(r.stopBlock, stopBlock); !mayMark {
			return false
		}
	}
	if !r.confirmed {
		r.confirmed = true
		r.onEnd()
	}
	if r.stopBlock != 0 && at%int64(r.Block) == 0 && uint64(at/int64(r.Block)) >= r.stopBlock {
		r.buffer.End()
	}
	return true
}

func (r *fill) close() {
	r.closed = true
	for _, l := range r.merger.lanes {
		l.dropBelow(board.MaxID)
		l.marks = nil
	}
}

// refuseFeeders disconnects the run's feeders, so that they connect again to the run's new buffer.
func (r *fill) refuseFeeders() {
	for _, f := range r.feeders {
		f.cancel(board.Refuse(board.CodeOrder, "the marks ran ahead of the other readouts', so this one takes the run afresh"))
	}
}

// tick stops waiting for late feeders, and completes a stop that the feeders will never reach. It returns how long the
// head has stood still, and the number of boards that are not waited for.
func (r *fill) tick(elapsed time.Duration) (still time.Duration, silentBoards int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return 0, 0
	}
	r.now += elapsed
	if _, hadEnded := r.buffer.Resumed(); hadEnded || r.stopBlock != 0 {
		r.stopping += elapsed
	}
	if len(r.feeders) > 0 {
		r.fed = r.now
	}
	abandoned := func() bool {
		still := min(r.stopping, r.now-r.moved)
		return still >= silentPatience || min(still, r.now-r.fed) >= absentPatience
	}
	r.advance(abandoned() || r.pressed()) // what the other lanes have sent is part of the run
	if abandoned() {
		r.buffer.End()
		r.advance(true)
	}
	for l, f := range r.feeders {
		if l.stuck && !l.told {
			l.told = true
			f.passOver(board.Refuse(board.CodeOrder, "the marks stand still at ID %d while other boards have events, so the run goes on without these", l.last.id))
		}
	}
	return r.now - r.moved, r.merger.silentBoards()
}

func (r *fill) status() board.Status {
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

// isConfirmed reports whether feeders may be welcomed. A restarted readout first listens for newer orders, since its
// disk may name a run that is long over, and a feeder could take that for the next.
func (r *fill) isConfirmed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.confirmed || !r.closed && r.heedStop()
}

func (r *fill) isClosed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.closed
}
