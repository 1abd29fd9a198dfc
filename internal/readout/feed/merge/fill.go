package merge

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
)

// Fill carries one fill's data from its feeders to its buffer. It is safe for concurrent use.
type Fill struct {
	// Order and Buffer never change.
	Order  model.Fill
	Buffer *buffer.Buffer
	feed   *Feed
	// takenNs is the beam time at which this process took the fill up.
	takenNs int64

	mu       sync.Mutex
	merger   merger
	standing standing
	stop     stop
	liveNs   int64 // the beam time of the newest event that the boards kept while no feeder was watching
	// These two times are sums of ticks.
	now   time.Duration // how long the process has had this fill
	moved time.Duration // when the head last moved

	// unsavedOutage means that a restart may forget an outage which no lost ID shows.
	unsavedOutage bool

	hadRing   bool // a feeder with a ring has joined
	confirmed bool // the fill has been allowed to take a mark
	closed    bool // the fill takes no more packets or marks
	resumable bool // the fill is closed, and a new feeder may open it again
	retired   bool // the fill is closed, and the readout has given up its buffer
	over      bool // the fill is closed, and no feeder will be asked to send any of it again
}

func (feed *Feed) newFill(order model.Fill, buf *buffer.Buffer) *Fill {
	head := buf.Newest()
	resumed, _ := buf.Resumed()
	// A start that seems to be far ahead means that the wall clock has been set back.
	untilStart := min(max(order.Start.Sub(feed.config.Readout.Now()), 0), 2*model.StartLead)
	return &Fill{
		Order: order, Buffer: buf, feed: feed, takenNs: int64(buf.Lag(0)), moved: untilStart,
		merger: merger{boards: feed.config.Boards, patience: buf.Depth() / 2, restarted: resumed || feed.config.Readout.Now().After(order.Start), head: head},
	}
}

func (f *Fill) readout() Readout { return f.feed.config.Readout }

// take queues a lane's mark, and moves the head as far as that allows.
func (f *Fill) take(l *lane, m mark) {
	lag := f.Buffer.Lag(m.beamNs)
	m.arrived, m.lead, m.backlog = f.now, max(-lag, 0), lag > f.Buffer.Depth()/8
	f.merger.mark(l, m)
	f.advance(false)
}

// pressed reports whether waiting longer for a late lane would lose events that other lanes have marked. The loss may
// be in other readouts, which the dispatcher tells by hurrying this one, or in a lane's own ring.
func (f *Fill) pressed() bool {
	return slices.ContainsFunc(f.merger.lanes, func(l *lane) bool {
		return len(l.marks) > 0 && !l.awaitsUnmask && (f.standing.Hurried || f.runsOutOfRoom(l))
	})
}

// runsOutOfRoom reports whether a lane will lose events if it goes on waiting for the others. A board that writes a ring
// cannot be held back. A feeder on TCP can while another catches up, and for longer if it is sending a backlog itself.
// What a lane loses is no event of the fill if the lane is masked, or is past the stop.
func (f *Fill) runsOutOfRoom(l *lane) bool {
	return !l.masked && l.ahead() && !f.reachedStop(l) && (!l.packets[0].Parts[0].Lease.Reserved || !l.marks[0].backlog && f.now-f.moved >= f.merger.patience)
}

// advance gives the buffer every mark that the lanes have reached, and closes the fill if it has ended. If the fill is
// ending, late lanes get only the short patience, even if waiting for them would lose nothing.
func (f *Fill) advance(ending bool) {
	pressed := func() bool { return ending || f.pressed() }
	if !f.heedStop() || !pressed() && slices.ContainsFunc(f.merger.lanes, func(l *lane) bool { return l.awaitedUntil > f.now }) {
		return
	}
	f.merger.cutOff, f.merger.stopping = !f.standing.Reached, f.waitsForFeeders()
	f.applyMasks()
	f.merger.advance(f.now, pressed, func(s step) bool {
		f.moved = f.now
		f.giveUp(s)
		f.noteOutage(s)
		f.saveOutages(s)
		// The marks have been checked, so the buffer refuses one only once it has ended.
		_ = f.Buffer.Mark(s.beamNs, s.id, s.batches, s.overflow)
		return f.heedStop()
	})
	if f.merger.ended() {
		f.Buffer.End()
	}
	if head := f.Buffer.Newest(); head.Ended && !f.closed {
		f.close()
		f.readout().Announce()
	}
}

func (f *Fill) close() {
	f.closed = true
	for _, l := range f.merger.lanes {
		l.dropBelow(board.MaxID)
		l.marks = nil
	}
}

// retire closes a fill whose buffer the readout has given up. If the readout takes the fill afresh with a new buffer,
// the feeders are disconnected, so that they connect to that one.
func (f *Fill) retire(takenAfresh bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.close()
	if f.retired = true; !takenAfresh {
		f.over = !f.feed.frozen.Load()
		return
	}
	f.disconnect("the marks ran ahead of the other readouts', so this one takes the run afresh")
}

// disconnect has the fill's feeders connect again, for a new welcome.
func (f *Fill) disconnect(why string) {
	for _, l := range f.merger.lanes {
		if l.feeder != nil {
			l.feeder.link.Disconnect(board.Refuse(board.CodeOrder, "%s", why))
		}
	}
}

// tick stops waiting for late feeders, and ends a fill that is to do without its feeders. It returns how long the
// head has stood still, and the number of unmasked boards that are not waited for.
func (f *Fill) tick(elapsed time.Duration) (still time.Duration, silentBoards int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followResumable()
	f.followReadout()
	if f.Buffer.SetHeldBack(f.Order.External && f.closed || f.holdsFeedersBack()); f.closed {
		return 0, 0
	}
	f.now += elapsed
	f.tickStop(elapsed)
	f.Buffer.EndIfWhole()
	f.advance(f.givesUpOnFeeders()) // what the other lanes have sent is part of the fill
	if f.givesUpOnFeeders() {
		f.Buffer.End()
		f.advance(true)
	}
	for _, l := range f.merger.lanes {
		if l.feeder != nil && l.stuck && !l.told {
			l.told = true
			l.feeder.passOver(board.Refuse(board.CodeOrder, "the marks stand still at ID %d while other boards have events, so the run goes on without these", l.last.id))
		}
	}
	if f.merger.awaitsOnlyMasked() { // that wait ends by itself before it loses anything
		return 0, f.merger.silentBoards()
	}
	return f.now - f.moved, f.merger.silentBoards()
}

// Status is what feeders are told of the fill.
func (f *Fill) Status() board.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.status()
}

func (f *Fill) status() board.Status {
	head := f.Buffer.Newest()
	st := board.Status{TakenNs: head.BeamNs, TakenID: head.NextID, StopBlock: f.stop.block}
	if f.over {
		st.Ended = board.Over
	} else if head.Ended {
		st.Ended = board.Ended
	}
	if head.Started {
		st.NextBlock, st.ReleasedBelow = uint64(head.BeamNs/int64(f.Order.Block))+1, f.Buffer.ReleasedBelow()
	}
	return st
}

// Confirmed reports whether feeders may be welcomed. A restarted readout first listens for newer orders, since its
// disk may name a fill that is long over, and a feeder could take that for the next.
func (f *Fill) Confirmed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followReadout()
	return !f.stop.awaitsReopening && (f.confirmed || !f.closed && f.heedStop())
}

// Closed reports whether the fill takes no more packets or marks.
func (f *Fill) Closed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.closed
}

// Fed reports whether any feeder has joined the fill and is still connected.
func (f *Fill) Fed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hasFeeder()
}

func (f *Fill) hasFeeder() bool {
	return slices.ContainsFunc(f.merger.lanes, func(l *lane) bool { return l.feeder != nil })
}
