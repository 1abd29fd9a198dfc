package merge

import (
	"slices"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// Stream is one connection's part in one fill. Its exported fields never change, and its methods are safe for
// concurrent use.
type Stream struct {
	Fill *Fill
	// Welcome is the status from which the feeder is to go on.
	Welcome board.Status
	// AfterGap means that events before the stream's first may have been sent while nobody was listening.
	AfterGap bool

	feeder  *Feeder
	lane    *lane   // guarded by the fill's lock
	invited bool    // it was welcomed to a fill that it may resume, and has sent no end; guarded likewise
	checker checker // only the Feeder's methods use it
}

// Cover is called just before a fill takes a stream's mark, with the mark before it. It must Add any packets below the
// mark that the caller has kept back. If it fails, the mark is not taken.
type Cover func(from eventindex.Head, m Mark) error

// Join makes the connection the feeder of its lane in a fill. cover may be nil.
func (f *Feeder) Join(fill *Fill, cover Cover) *Stream {
	st := &Stream{Fill: fill, feeder: f}
	c := &st.checker
	st.lane, c.marks, st.AfterGap = fill.join(st)
	st.Welcome, c.resumed = st.Status(), c.marks.Head
	if f.hello.Lanes > 1 {
		c.shared = st.siblingsReached
	}
	if st.Welcome.Ended == 0 { // the welcome must say where the checker starts, whatever other feeders have done since
		st.Welcome.TakenNs, st.Welcome.TakenID, st.Welcome.NextBlock = c.resumed.BeamNs, c.resumed.NextID, uint64(len(c.marks.Boundaries))
	}
	c.leapNs = int64(fill.Buffer.Depth() / 8)
	c.onWrongMark = func() { f.feed.config.Metrics.Counter("wrong_marks").Add(1) }
	c.accept = func(from eventindex.Head, m mark) error {
		if cover != nil {
			if err := cover(from, Mark{BeamNs: m.beamNs, ID: m.id, End: m.end}); err != nil {
				return err
			}
		}
		st.mark(m)
		return nil
	}
	f.streams = append(f.streams, st)
	f.readRing(st, 0, 0) // free what is left of earlier fills in the ring
	return st
}

// join gives a feeder its lane. It returns the marks from which the feeder is to continue, and whether earlier events
// may have been sent while nobody was listening.
func (f *Fill) join(st *Stream) (l *lane, marks eventindex.Marks, gap bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	marks.Block, marks.Boundaries = f.Order.Block, f.Buffer.Boundaries(0)
	marks.Head = f.Buffer.Newest()
	if st.invited = f.resumable; st.invited {
		marks.Reopen()
	}
	feeder, hello := st.feeder, st.feeder.hello
	for _, other := range f.merger.lanes { // connections that waited for the fill join it in any order
		if other.feeder != nil && other.feeder.serial > feeder.serial && (other.Hello == hello || splitsOtherwise(other.Hello, hello)) {
			feeder.yieldTo(other.feeder)
			return &lane{}, marks, false
		}
	}
	rejoins := hello.Lanes > 1 && slices.ContainsFunc(f.merger.lanes, func(l *lane) bool { return l.Hello == hello && l.last != nil })
	l, displaced := f.merger.join(hello)
	for _, old := range append(displaced, l) {
		if old.feeder != nil {
			old.feeder.yieldTo(feeder)
		}
		old.feeder = nil
	}
	if rejoins {
		f.awaitSiblings(l)
	}
	f.hadRing = f.hadRing || feeder.ring != nil
	l.feeder, l.awaitedUntil, l.joinedAfterEnd = feeder, 0, marks.Head.Ended
	return l, marks, f.merger.restarted || marks.Head.Started
}

// awaitSiblings gives the other lanes of the same boards time to connect again, as this lane just has.
func (f *Fill) awaitSiblings(l *lane) {
	backFirst := l.awaitedUntil <= f.now
	for _, sibling := range f.merger.lanes {
		if sibling.FirstBoard != l.FirstBoard {
			continue
		}
		if sibling.feeder == nil {
			f.merger.unmark(sibling)
		}
		if backFirst && sibling.awaitedUntil <= f.now {
			sibling.awaitedUntil = f.now + DoubtPeriod
		}
	}
}

func (f *Feeder) yieldTo(newer *Feeder) {
	f.link.Disconnect(board.Refuse(board.CodeReplaced, "a newer connection, from %v, feeds these boards now", newer.link.Peer()))
}

func (st *Stream) leave() {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	if st.lane.feeder == st.feeder {
		st.lane.feeder = nil
	}
}

// feeds reports whether the fill still takes what this stream brings. The fill's lock must be held.
func (st *Stream) feeds() bool { return !st.Fill.closed && st.lane.feeder == st.feeder }

// Add gives the fill a packet that has passed Feeder.Check. The fill takes over the lease on the packet's data.
func (st *Stream) Add(p board.Packet, lease *ring.Lease) {
	packet := eventindex.NewBatch(p.Range, p.FirstNs, p.LastNs, eventindex.Part{Offsets: p.Offsets, Data: p.Data, Lease: lease})
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	if !st.feeds() {
		packet.Unpin()
		return
	}
	st.lane.add(packet)
	st.Fill.implyMark(st.lane)
}

// Drop makes dead time of events that the feeder sent, and that found no room.
func (st *Stream) Drop(events ids.Range) {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	if st.feeds() {
		st.lane.drop(events)
	}
}

// Oversize makes dead time of an event that is too large to be kept.
func (st *Stream) Oversize(id uint64, bytes int) {
	st.feeder.tooLarge(id, bytes)
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	st.lane.oversize.Add(ids.One(id))
}

func (st *Stream) mark(m mark) {
	if !m.end && m.beamNs > st.checker.resumed.BeamNs || !st.checker.resumed.Started {
		st.resume()
	}
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	if st.invited = st.invited && !m.end; st.feeds() {
		st.Fill.take(st.lane, m)
	}
}

// Reached is the ID after the newest packet of the stream's lane.
func (st *Stream) Reached() uint64 {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	return st.lane.nextID
}

// siblingsReached is the ID after the highest that any lane of the same boards has sent.
func (st *Stream) siblingsReached() (id uint64) {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	for _, sibling := range st.Fill.merger.lanes {
		if sibling.FirstBoard == st.lane.FirstBoard {
			id = max(id, sibling.nextID)
		}
	}
	return id
}
