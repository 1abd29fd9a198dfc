package feed

import (
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/pace"
)

// partBytes is the size to which packets from TCP are cut. It is a small share of any inbox.
const partBytes = 1 << 20

// stream moves the bytes of one connection's packets for one fill.
type stream struct {
	*merge.Stream
	session  *session
	told     board.Status
	packedTo uint64 // the ID after the last packet from the connection
	shelf    shelf  // guarded by the session's lock
}

func (f *session) newStream(fill *merge.Fill) *stream {
	st := &stream{session: f, shelf: shelf{dir: f.Dir, used: &f.shelved}}
	st.Stream = f.feeder.Join(fill, func(from eventindex.Head, m merge.Mark) error { return f.protocol.cover(st, from, m) })
	st.told = st.Welcome
	return st
}

func (f *session) takeMark(fill uint64, m merge.Mark) error {
	if f.BeforeMark != nil {
		f.BeforeMark()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watchSilence()
	return f.awaitDoubt(f.feeder.Mark(fill, m))
}

// postedAfter is how long a mark must be overdue before the readout looks for one that the feeder has posted in its ring.
const postedAfter = 50 * time.Millisecond

// watchSilence calls takePosted if no mark comes for a while. The session's lock must be held.
func (f *session) watchSilence() {
	if f.stopSilence != nil {
		f.stopSilence()
	}
	if f.ring != nil {
		f.stopSilence = f.clock.after(f.MarkEvery+postedAfter, f.takePosted)
	}
}

// takePosted takes the events that a feeder wrote into its ring before it died or fell silent.
func (f *session) takePosted() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.streams) == 0 { // the session may have ended, and its ring be unmapped
		return
	}
	f.watchSilence()
	if err := f.awaitDoubt(f.feeder.TakePosted()); !f.feeder.Excuses(err) {
		f.cancel(err)
	}
}

// awaitDoubt is given the outcome of a mark. It sets the timer for a mark that is in doubt, and returns err.
func (f *session) awaitDoubt(doubt merge.Doubt, err error) error {
	if doubt.Wait > 0 {
		f.clock.after(doubt.Wait, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if err := f.feeder.Believe(doubt); err != nil {
				f.cancel(err)
			}
		})
	}
	return err
}

// check returns the stream that is to take a packet, or nil if the packet has nothing new. The session's lock must be held.
func (f *session) check(h *board.PacketHead) (*stream, error) {
	of, fresh, err := f.feeder.Check(h)
	if !fresh {
		return nil, err
	}
	return f.streams[slices.IndexFunc(f.streams, func(st *stream) bool { return st.Stream == of })], nil
}

// readPacket reads a packet's data from the connection, straight to its place.
func (f *session) readPacket(p board.Packet) error {
	if f.ring != nil {
		return board.Refuse(board.CodeMalformed, "a feeder with a ring must put its packets there")
	}
	// The packet's head settles a doubted mark at once, however long its data must wait for room.
	f.mu.Lock()
	st, err := f.check(&p.PacketHead)
	f.mu.Unlock()
	for st != nil && err == nil && !p.Empty() {
		// A lane that catches up faster than the others must leave them room to catch up too.
		for f.ahead() && pace.Sleep(f.ctx, time.Millisecond) {
		}
		var part board.Packet
		part, p = cutPacket(p)
		bytes := int(part.Offsets[part.Len()])
		unread := f.in.unread - bytes
		if bytes > event.MaxEventBytes {
			err = st.readOversize(part)
		} else {
			err = st.readPart(part, f.in.readData)
		}
		if err != nil {
			return err
		}
		err = f.in.skipData(f.in.unread - unread)
	}
	return err
}

// readPart reads a packet's data into the inbox, or onto the shelf if only a mark could make room there.
func (st *stream) readPart(p board.Packet, source func(room []byte) error) error {
	f, bytes := st.session, int64(p.Offsets[p.Len()])
	f.mu.Lock()
	queued := len(st.shelf.packets) > 0
	f.mu.Unlock()
	read := func(room []byte) error { return st.readData(p, room, source) }
	if !queued && !st.Fill.Clogged(bytes, f.MemoryBytes) {
		if placed, err := st.place(p, read); placed || err != nil {
			return err
		}
		if !st.Fill.Clogged(bytes, f.MemoryBytes) { // other lanes may have filled the inbox since the first look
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
	case st.Fill.Closed() || st.shelf.put(p, st.Fill.Buffer.SpillRoom()):
	case len(st.shelf.packets) == 0:
		return st.pack(p, func(room []byte) error { copy(room, p.Data); return nil })
	default: // it may not overtake those
		st.Drop(p.Range)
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
func (st *stream) readData(p board.Packet, room []byte, source func(room []byte) error) error {
	f, limit := st.session, st.Fill.Buffer.Depth()/2
	defer f.clock.after(limit, func() { f.cancel(board.Refuse(board.CodeLimit, "a packet took more than %v to arrive", limit)) })()
	jumps := p.First != st.packedTo
	p.Data, st.packedTo = room, p.End
	if err := source(room); err != nil || !jumps {
		return err
	}
	return merge.CheckLabel(&p)
}

// ahead reports whether the feeder is to wait for other lanes, in any run.
func (f *session) ahead() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.streams, func(st *stream) bool { return st.Ahead() })
}

// pack puts a packet into the inbox, or drops it if there is no room.
func (st *stream) pack(p board.Packet, write func(data []byte) error) error {
	placed, err := st.place(p, write)
	if !placed && err == nil {
		st.Drop(p.Range)
	}
	return err
}

// place puts a packet into the inbox, if there is room.
func (st *stream) place(p board.Packet, write func(data []byte) error) (placed bool, err error) {
	bytes := int(p.Offsets[p.Len()])
	room, lease, err := st.session.reserve(st.session.ctx, st.Stream, board.PacketBytes(int(p.Len()), bytes))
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
	if stated := merge.StatedNs(p.Data[p.Offsets[p.Len()-1]:]); stated >= p.FirstNs {
		p.LastNs = min(p.LastNs, stated)
	}
	st.Add(p, lease)
	return true, nil
}

// covered takes packets that have waited outside the inbox for a mark. They may exceed the inbox, so each is marked before
// the next needs room, and can be spilled.
type covered struct {
	*stream
	by merge.Mark
}

func (c covered) pack(p board.Packet, write func(data []byte) error) error {
	c.MarkBefore(c.by)
	for c.Ahead() && pace.Sleep(c.session.ctx, time.Millisecond) {
	}
	return c.stream.pack(p, write)
}
