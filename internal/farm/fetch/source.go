package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

// source is the link to one readout.
type source struct {
	site.Node
	machine   int  // the same for readouts that the site file has on one host
	exercised bool // so that a link that broke is back in use at once

	sending sync.Mutex // keeps grants in order on the socket, and guards spare
	spare   []byte

	// The fetcher's lock guards the rest.
	address    site.Node    // Node, or the spare that stands in for it
	conn       *link.Socket // nil while there is none
	granted    []Request    // in the order of their answers
	owingSince time.Time    // when it began to owe an answer, or last made headway with one
	owingFrom  int64        // the bytes that had been received by then
	stalled    bool         // its last connection was closed for that, and none has carried padding since
	inFlight   int          // the most bytes that conn can have on their way, or 0 if it is not throttled
	unsent     []byte
	eventBytes float64        // the mean record
	saved      float64        // the share of the records' bytes that packing can be expected to save
	told       wire.ReleaseID // the last release sent on conn
	lag        linkLag
	// renew dials a link to replace conn. It is nil while that is under way. successor is that link, until conn has ended.
	renew     func()
	successor *link.Socket
}

func (s *source) grant(r Request, maxBytes int, pack bool) {
	g := r.Grant()
	id := wire.ReleaseID{Fill: g.Fill, Term: g.Term, Serial: g.Release.Serial}
	if id == s.told {
		g.Release = wire.Release{}
	}
	g.MaxBytes, g.Pack, s.told = maxBytes, pack, id
	if len(s.granted) == 0 {
		s.oweFrom(time.Now())
	}
	s.granted = append(s.granted, r)
	s.unsent = g.Append(s.unsent)
}

func (s *source) oweFrom(now time.Time) { s.owingSince, s.owingFrom = now, s.lag.received.Load() }

// hasStalled reports whether the connection should be made anew. A piece that keeps arriving is waited for however
// long it takes, since the readout has the only copy. That holds only while some job still needs the link.
func (s *source) hasStalled(now time.Time) bool {
	needed := func(r Request) bool { return !r.job.step.over }
	if s.lag.received.Load()-s.owingFrom >= leastPackets*ethernetSegment && slices.ContainsFunc(s.granted, needed) {
		s.oweFrom(now)
	}
	return len(s.granted) > 0 && now.Sub(s.owingSince) > stallTimeout
}

// bytesOf is the mean size of what a request asks for of each event.
func (s *source) bytesOf(r *Request) float64 {
	return s.eventBytes * float64(r.boards) / float64(r.job.Readouts[r.Readout].Boards)
}

// sentShareOf is the share of a request's bytes that is expected to cross the port. A piece with a hash is never packed.
func (s *source) sentShareOf(r *Request) float64 {
	if r.wantHash {
		return 1
	}
	return 1 - s.saved
}

// notePacking learns what packing saves. It expects less as soon as one piece saves less, and more only by degrees, so
// that the window stays within the port when a readout runs out of time for packing.
func (s *source) notePacking(p *wire.Piece) {
	const mostSaved = 1.0 / 3 // which bounds the bytes that come beyond the window if the next piece is not packed
	saved := min(max(1-float64(p.SentBytes())/float64(p.Bytes), 0), mostSaved)
	s.saved = min(saved, (s.saved+saved)/2)
}

// weigh moves the mean record towards a piece's, further the more events it has.
func (s *source) weigh(events uint64, bytes int) {
	const memoryEvents = 512
	s.eventBytes = (s.eventBytes*memoryEvents + float64(bytes)) / float64(memoryEvents+events)
}

// flush writes the grants that are queued for s. The window keeps them too few to fill a socket.
func (f *Fetcher) flush(s *source) {
	s.sending.Lock()
	defer s.sending.Unlock()
	f.mu.Lock()
	conn := s.conn
	s.unsent, s.spare = s.spare[:0], s.unsent
	f.mu.Unlock()
	if conn != nil && len(s.spare) > 0 {
		if _, err := conn.Write(s.spare); err != nil {
			_ = conn.Close()
		}
	}
}

// Address is where a readout is now.
func (f *Fetcher) Address(readout int) site.Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sources[readout].address
}

// Move takes the list of the readouts that are not where the site file has them.
func (f *Fetcher) Move(moved []site.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.sources {
		address := s.Node
		if i := slices.IndexFunc(moved, func(n site.Node) bool { return n.Index == s.Index }); i >= 0 {
			address = moved[i]
		}
		if address.DataAddr() != s.address.DataAddr() && s.conn != nil {
			_ = s.conn.Close()
		}
		s.address = address
	}
}

// keepConnected dials s again whenever its connection fails, less often the more readouts are away.
func (f *Fetcher) keepConnected(ctx context.Context, s *source) {
	const least, most, mostForEach = 20 * time.Millisecond, 80 * time.Millisecond, 4 * time.Millisecond
	for pause := least; ; pause = min(2*pause, most+time.Duration(len(f.Unreached()))*mostForEach) {
		if f.connect(ctx, s) {
			pause = least
		}
		if !pace.Sleep(ctx, pause/2+rand.N(pause)) {
			return
		}
	}
}

// connect serves one connection until it fails, and reports whether there was one.
func (f *Fetcher) connect(ctx context.Context, s *source) bool {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	opened := func() {}
	if !s.exercised {
		opened = f.firstLinks.await(ctx.Done())
		defer opened()
	}
	address := f.Address(s.Index)
	conn, err := f.dial(ctx, address)
	if err != nil {
		return false
	}
	r, stalled := f.receiverFor(s, conn)
	if !s.exercised {
		// It is tried only once. A readout that is too busy to answer a whole farm in time would otherwise be asked by all of it again.
		if s.exercised = true; r.exercise(ctx) != nil {
			return false
		}
	} else if stalled && r.retry(conn.Path().SegmentBytes) != nil { // it may pass small packets and no others
		return false
	}
	opened()
	for r.serve(ctx, address) {
		r, _ = f.receiverFor(s, r.socket)
	}
	return true
}

func (f *Fetcher) dial(ctx context.Context, address site.Node) (*link.Socket, error) {
	f.dialing <- struct{}{}
	conn, err := f.env.Dial(ctx, address, wire.Hello{Purpose: wire.ForGrants})
	<-f.dialing
	if err != nil {
		return nil, err
	}
	conn.ProbeAmong(f.builders)
	_ = conn.SetLinger(0) // a link then ends with one packet in place of four, and a rack has hundreds of thousands
	return conn, nil
}

// receiverFor prepares a new link, and reports whether the last one had stalled.
func (f *Fetcher) receiverFor(s *source, conn *link.Socket) (_ *receiver, stalled bool) {
	r := &receiver{Fetcher: f, source: s, in: wire.NewReader(countedReader{conn, &s.lag.received}), socket: conn, throttle: throttle{socket: conn}}
	segmentBytes := conn.Path().SegmentBytes
	f.change(func() { f.window.linked(segmentBytes); stalled, r.linkBytes = s.stalled, f.window.linkBytes() })
	r.throttle.adjust(r.linkBytes, conn.Path())
	return r, stalled
}

// serve takes a link's answers until it ends. If it was ended for a successor, that is the receiver's socket from then on.
func (r *receiver) serve(ctx context.Context, address site.Node) (renewed bool) {
	s, conn := r.source, r.socket
	inFlight := r.throttle.adjust(r.linkBytes, conn.Path())
	r.change(func() {
		s.inFlight, s.renew = inFlight, r.renewer(ctx, s, conn, address)
		if s.conn, s.told, s.stalled = conn, (wire.ReleaseID{}), false; s.address != address {
			_ = conn.Close()
		}
	})
	var err error
	for err == nil {
		err = r.receive()
	}
	if errors.Is(err, wire.ErrMalformed) {
		r.env.Log.Warn("dropped a connection", "to", s.Name(), "error", err)
	}
	r.change(func() {
		for i, asked := range s.granted {
			if r.free(&asked); s.successor != nil && i > 0 { // only the first can have been answered in part
				asked.job.askAgain(asked)
			} else {
				asked.job.Finish(ErrSourceLost)
			}
		}
		r.socket = s.successor
		s.conn, s.successor, s.renew, s.granted, s.unsent, s.told = s.successor, nil, nil, nil, nil, wire.ReleaseID{}
	})
	return r.socket != nil
}
