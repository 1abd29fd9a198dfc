package feed

import (
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// doubtPeriod is how long a mark beyond the events sent waits for another to confirm it.
	doubtPeriod = 250 * time.Millisecond
	// partBytes is the size to which packets from TCP are cut. It is a small share of any inbox.
	partBytes = 1 << 20
)

// stream is one connection's part in one fill.
type stream struct {
	session  *session
	fill     *fill
	lane     *lane
	checker  checker
	afterGap bool // events before its first may have been sent to nobody
	told     board.Status
	packedTo uint64 // the ID after the last packet from the connection
	shelf    shelf  // guarded by the session's lock
}

func (f *session) newStream(r *fill) *stream {
	st := &stream{session: f, fill: r, shelf: shelf{dir: f.Dir, used: &f.shelved}}
	st.lane, st.checker.marks, st.afterGap = r.join(f)
	if st.told, st.checker.resumed = r.status(), st.checker.marks.Head; f.hello.Lanes > 1 {
		st.checker.shared = func() uint64 { return r.sentTo(st.lane) }
	}
	// The welcome must say where the checker starts, whatever other feeders have done since.
	if head := st.checker.resumed; st.told.Ended == 0 {
		st.told.TakenNs, st.told.TakenID, st.told.NextBlock = head.BeamNs, head.NextID, uint64(len(st.checker.marks.Boundaries))
	}
	st.checker.leapNs = int64(r.buffer.Depth() / 8)
	st.checker.onWrongMark = func() { f.Metrics.Counter("wrong_marks").Add(1) }
	st.checker.accept = func(from eventindex.Head, m mark) error {
		if err := f.protocol.cover(st, from, m); err != nil {
			return err
		}
		r.mark(st.lane, f, m)
		return nil
	}
	return st
}

// streamOf returns the connection's stream for a run, or nil if that run takes no more. A status will tell the feeder
// so.
func (f *session) streamOf(run uint64) *stream {
	for _, st := range f.streams {
		if uint64(st.fill.Number) == run && !st.fill.isClosed() {
			return st
		}
	}
	return nil
}

func (f *session) streamOfPacket(h *board.PacketHead) *stream {
	if st := f.streamOf(uint64(h.Fill)); st != nil && st.fill.Start.UnixNano() == h.StartUnixNs {
		return st
	}
	return nil
}

func (f *session) takeMark(run uint64, m mark) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	st := f.streamOf(run)
	if st == nil {
		return nil
	}
	if st.checker.marks.Head.Started { // before that, this mark may yet be refused
		f.readRing(st, m.beamNs, m.id)
	}
	if err := f.ctx.Err(); err != nil {
		return err
	}
	lead := -st.fill.buffer.Lag(m.beamNs)
	m.early = int64(lead) > st.checker.leapNs
	err := st.checker.mark(m)
	if doubted := st.checker.doubted; doubted != nil {
		wait := doubtPeriod
		if doubted.early { // a feeder whose ring lasts marks more often than this
			wait = max(wait, min(lead, st.fill.buffer.Depth()/2))
		}
		f.clock.after(wait, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if st.checker.doubted != doubted {
				return
			}
			if err := st.checker.settle(board.MaxID); err != nil {
				f.cancel(err)
			}
		})
	}
	return err
}

// readRing takes from the ring the packets that a mark covers, and any packets of earlier runs that lie before them.
// The packets of an earlier run that is still open wait for that run's own marks, unless the feeder has gone past the
// start of this run.
func (f *session) readRing(st *stream, beamNs int64, below uint64) {
	if f.ring == nil {
		return
	}
	start := st.fill.Start.UnixNano()
	covered := func(h *board.PacketHead) bool {
		if h.StartUnixNs == start {
			return h.First < below
		} else if f.streamOfPacket(h) != nil { // starts are out of order if the clocks have been set back
			return h.Fill < st.fill.Number && beamNs > 0
		}
		return h.StartUnixNs < start || h.Fill < st.fill.Number
	}
	for f.ctx.Err() == nil {
		p := f.ring.next(covered, f.passOver)
		if p.lease == nil {
			break
		}
		of, fresh, err := f.check(&p.PacketHead)
		if beamNs > 0 && (p.Fill == st.fill.Number) != (p.StartUnixNs == start) {
			err = board.Refuse(board.CodeMalformed, "the packet of the events %v is of run %d with the start %d, but run %d has the start %d", p.Range, p.Fill, p.StartUnixNs, st.fill.Number, start)
		}
		if f.passOver(err); fresh {
			f.ring.taken(p.lease, f.passOver)
			of.add(p.Packet, p.lease)
		} else {
			p.lease.Unpin()
		}
	}
	if st.checker.filled.id < below {
		f.ring.starve(time.Now().Add(-st.fill.buffer.Lag(beamNs)), st.fill.buffer.Depth()/2)
	}
}

// check checks a packet's place in its run, and reports whether it has anything new.
func (f *session) check(h *board.PacketHead) (st *stream, fresh bool, err error) {
	if st = f.streamOfPacket(h); st != nil {
		fresh, err = st.checker.events(h.First, h.End, h.LastNs)
	}
	return st, fresh, err
}

// add gives a packet to the run, which takes over the lease.
func (st *stream) add(p board.Packet, lease *ring.Lease) {
	st.fill.add(st.lane, st.session, &eventindex.Batch{
		Range: p.Range, FirstNs: p.FirstNs, LastNs: p.LastNs, Parts: []eventindex.Part{{Offsets: p.Offsets, Data: p.Data, Lease: lease}},
	})
}

// readPacket reads a packet's data from the connection, straight to its place.
func (f *session) readPacket(p board.Packet) error {
	if f.ring != nil {
		return board.Refuse(board.CodeMalformed, "a feeder with a ring must put its packets there")
	}
	// The packet's head settles a doubted mark at once, however long its data must wait for room.
	f.mu.Lock()
	st, fresh, err := f.check(&p.PacketHead)
	f.mu.Unlock()
	for fresh && err == nil && !p.Empty() {
		// A lane that catches up faster than the others must leave them room to catch up too.
		for f.ahead() && pace.Sleep(f.ctx, time.Millisecond) {
		}
		var part board.Packet
		part, p = cutPacket(p)
		bytes := int(part.Offsets[part.Len()])
		unread := f.in.unread - bytes
		if bytes > event.MaxEventBytes {
			st.oversize(part.First, bytes)
		} else if err = st.readPart(part); err != nil {
			return err
		}
		err = f.in.skipData(f.in.unread - unread)
	}
	return err
}

// readPart reads a packet's data into the inbox, or onto the shelf if only a mark could make room there.
func (st *stream) readPart(p board.Packet) error {
	f, bytes := st.session, int64(p.Offsets[p.Len()])
	f.mu.Lock()
	queued := len(st.shelf.packets) > 0
	f.mu.Unlock()
	read := func(room []byte) error { return st.readData(p, room) }
	if !queued && !st.fill.clogged(bytes, f.MemoryBytes) {
		if placed, err := st.place(p, read); placed || err != nil {
			return err
		}
		if !st.fill.clogged(bytes, f.MemoryBytes) { // other lanes may have filled the inbox since the first look
			return st.pack(p, read)
		}
	}
	p.Data = make([]byte, bytes)
	if err := read(p.Data); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case st.fill.isClosed() || st.shelf.put(p, st.fill.buffer.SpillRoom()):
	case len(st.shelf.packets) == 0:
		return st.pack(p, func(room []byte) error { copy(room, p.Data); return nil })
	default: // it may not overtake those
		st.fill.drop(st.lane, f, p.Range)
	}
	return nil
}

// cutPacket splits off a packet's first events: as many as have partBytes together, or else one. It moves no data.
func cutPacket(p board.Packet) (first, rest board.Packet) {
	n, _ := slices.BinarySearch(p.Offsets, partBytes+1)
	if n < len(p.Offsets) { // end with an event that has a fragment, and so a time
		n, _ = slices.BinarySearch(p.Offsets, p.Offsets[n-1])
		n++
	}
	n = max(n-1, 1)
	first, rest = p, p
	first.End, first.Offsets = p.First+uint64(n), p.Offsets[:n+1]
	rest.First, rest.Offsets = first.End, nil
	for i := n; i < len(p.Offsets) && !rest.Empty(); i++ {
		rest.Offsets = append(rest.Offsets, p.Offsets[i]-p.Offsets[n])
	}
	return first, rest
}

// readData reads a packet's data into its room in the inbox. A half-read packet blocks the whole inbox, so the time is
// limited.
func (st *stream) readData(p board.Packet, room []byte) error {
	f, limit := st.session, st.fill.buffer.Depth()/2
	defer f.clock.after(limit, func() { f.cancel(board.Refuse(board.CodeLimit, "a packet took more than %v to arrive", limit)) })()
	jumps := p.First != st.packedTo
	p.Data, st.packedTo = room, p.End
	if err := f.in.readData(room); err != nil || !jumps {
		return err
	}
	return checkLabel(&p)
}

// ahead reports whether the feeder is to wait for other lanes, in any run.
func (f *session) ahead() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.streams, func(st *stream) bool { return st.fill.ahead(st.lane) })
}

// pack puts a packet into the inbox, or drops it if there is no room.
func (st *stream) pack(p board.Packet, write func(data []byte) error) error {
	placed, err := st.place(p, write)
	if !placed && err == nil {
		st.fill.drop(st.lane, st.session, p.Range)
	}
	return err
}

// place puts a packet into the inbox, if there is room.
func (st *stream) place(p board.Packet, write func(data []byte) error) (placed bool, err error) {
	bytes := int(p.Offsets[p.Len()])
	room, lease, err := st.session.reserve(st.session.ctx, st.fill, st.lane, board.PacketBytes(int(p.Len()), bytes))
	if lease == nil {
		return false, err
	}
	st.session.arriving.Add(1)
	defer st.session.arriving.Add(-1)
	p.Data = room[len(room)-bytes:]
	if err := write(p.Data); err != nil {
		lease.Unpin()
		return false, err
	}
	// A part of a packet ends sooner than its head says, and a mark that is implied after it must have the true time.
	if stated := statedNs(p.Data[p.Offsets[p.Len()-1]:]); stated >= p.FirstNs {
		p.LastNs = min(p.LastNs, stated)
	}
	st.add(p, lease)
	return true, nil
}

// statedNs is the beam time in the tail of the last of some fragments, unverified, or -1 if there is none.
func statedNs(fragments []byte) int64 {
	if len(fragments) < event.MinFragmentBytes {
		return -1
	}
	return int64(le.Uint64(fragments[len(fragments)-event.TailBytes+8:]))
}

// covered takes packets that have waited outside the inbox for a mark. They may exceed the inbox, so each is marked before
// the next needs room, and can be spilled.
type covered struct {
	*stream
	by mark
}

func (c covered) pack(p board.Packet, write func(data []byte) error) error {
	c.fill.markBefore(c.lane, c.session, c.by)
	for c.fill.ahead(c.lane) && pace.Sleep(c.session.ctx, time.Millisecond) {
	}
	return c.stream.pack(p, write)
}

// oversize makes dead time of an event that is too large to be kept.
func (st *stream) oversize(id uint64, bytes int) {
	st.session.tooLarge(id, bytes)
	st.fill.mu.Lock()
	defer st.fill.mu.Unlock()
	st.lane.oversize.Add(ids.One(id))
}
