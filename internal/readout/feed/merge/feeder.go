package merge

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/board"
)

// DoubtPeriod is how long a mark beyond the events sent waits for another message to confirm it.
const DoubtPeriod = 250 * time.Millisecond

// Link is a feeder's connection. Its methods may be called from any goroutine, and must neither block nor call the Feed.
type Link interface {
	// Peer names the other end, for messages.
	Peer() string
	// Disconnect ends the connection, and tells the feeder why.
	Disconnect(why error)
	// Err is not nil once the connection is ending.
	Err() error
	// Notify tells the feeder of something that was passed over. The connection goes on.
	Notify(why *board.Refusal)
}

// Mark is a feeder's statement that the events before BeamNs are those with IDs below ID. End means that the fill ends there.
type Mark struct {
	BeamNs int64
	ID     uint64
	End    bool
}

// Feeder is the state of one connection. Apart from Excuses, its methods must be called one at a time.
type Feeder struct {
	feed    *Feed
	link    Link
	hello   board.Hello
	serial  uint64
	ring    *Window   // nil on TCP
	streams []*Stream // of the fills that the feeder has joined
}

// Connect returns the state of a new connection, given its checked hello and its ring, which is nil on TCP. If two
// connections feed the same boards, the one with the higher serial replaces the other.
func (feed *Feed) Connect(link Link, serial uint64, hello board.Hello, ring *Window) *Feeder {
	return &Feeder{feed: feed, link: link, hello: hello, serial: serial, ring: ring}
}

// Leave ends the feeder's part in all its fills, once its connection has ended.
func (f *Feeder) Leave() {
	for _, st := range f.streams {
		_ = st.checker.breakOff() // the connection is ending anyway
		st.leave()
	}
	f.streams = nil
}

// Forget drops the stream of a fill that is over.
func (f *Feeder) Forget(over *Stream) {
	f.streams = slices.DeleteFunc(f.streams, func(st *Stream) bool { return st == over })
}

// streamOf returns the feeder's stream for a fill, or nil if that fill takes no more. A status will tell the feeder so.
func (f *Feeder) streamOf(fill uint64) *Stream {
	for _, st := range f.streams {
		if uint64(st.Fill.Order.Number) == fill && st.open() {
			return st
		}
	}
	return nil
}

func (f *Feeder) streamOfPacket(h *board.PacketHead) *Stream {
	if st := f.streamOf(uint64(h.Fill)); st != nil && st.Fill.Order.Start.UnixNano() == h.StartUnixNs {
		return st
	}
	return nil
}

// Check checks a packet's place in its fill, and reports whether the packet has any new event. If it has, the caller
// gives the packet to the stream.
func (f *Feeder) Check(h *board.PacketHead) (st *Stream, fresh bool, err error) {
	st = f.streamOfPacket(h)
	if st != nil {
		fresh, err = st.checker.events(h.First, h.End, h.LastNs)
	}
	if fresh {
		st.resume()
	}
	return st, fresh, err
}

// Doubt is a mark that waits for the next message to confirm or correct it. If Wait is not 0, the caller must pass the
// Doubt to Believe once the process has run for that long.
type Doubt struct {
	Wait   time.Duration
	stream *Stream
	mark   *mark
}

// Mark takes a feeder's mark, with the packets in its ring that the mark covers.
func (f *Feeder) Mark(fill uint64, m Mark) (Doubt, error) {
	st := f.streamOf(fill)
	if st == nil {
		return Doubt{}, nil
	}
	if st.checker.marks.Head.Started { // before that, this mark may yet be refused
		f.readRing(st, m.BeamNs, m.ID)
	}
	if err := f.link.Err(); err != nil {
		return Doubt{}, err
	}
	lead := -st.Fill.Buffer.Lag(m.BeamNs)
	err := st.checker.mark(mark{beamNs: m.BeamNs, id: m.ID, end: m.End, early: int64(lead) > st.checker.leapNs})
	if st.checker.doubted == nil {
		return Doubt{}, err
	}
	doubt := Doubt{Wait: DoubtPeriod, stream: st, mark: st.checker.doubted}
	if doubt.mark.early { // a feeder whose ring lasts marks more often than this
		doubt.Wait = max(doubt.Wait, min(lead, st.Fill.Buffer.Depth()/2))
	}
	return doubt, err
}

// Believe takes a doubted mark as it is, unless a later message has settled it.
func (f *Feeder) Believe(d Doubt) error {
	if d.stream.checker.doubted != d.mark {
		return nil
	}
	return d.stream.checker.settle(board.MaxID)
}

// readRing takes from the ring the packets that a mark covers, and any packets of earlier fills that lie before them.
// The packets of an earlier fill that is still open wait for that fill's own marks, unless the feeder has gone past the
// start of this fill.
func (f *Feeder) readRing(st *Stream, beamNs int64, below uint64) {
	if f.ring == nil {
		return
	}
	number, start := st.Fill.Order.Number, st.Fill.Order.Start.UnixNano()
	covered := func(h *board.PacketHead) bool {
		if h.StartUnixNs == start {
			return h.First < below
		} else if f.streamOfPacket(h) != nil { // starts are out of order if the clocks have been set back
			return h.Fill < number && beamNs > 0
		}
		return h.StartUnixNs < start || h.Fill < number
	}
	for f.link.Err() == nil {
		p := f.ring.next(covered, f.passOver)
		if p.lease == nil {
			break
		}
		of, fresh, err := f.Check(&p.PacketHead)
		if beamNs > 0 && (p.Fill == number) != (p.StartUnixNs == start) {
			err = board.Refuse(board.CodeMalformed, "the packet of the events %v is of run %d with the start %d, but run %d has the start %d", p.Range, p.Fill, p.StartUnixNs, number, start)
		}
		f.passOver(err)
		if fresh {
			f.ring.taken(p.lease, f.passOver)
			of.Add(p.Packet, p.lease)
		} else {
			p.lease.Unpin()
		}
	}
	if st.checker.filled.id < below {
		f.ring.starve(f.feed.config.Readout.Now(), beamNs, st.Fill.Buffer.Lag(beamNs), st.Fill.Buffer.Depth()/2)
	}
}
