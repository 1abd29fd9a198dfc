// Package feed takes the boards' fragments into a readout's buffers, from rings in shared memory and over TCP. It is the
// shell around package merge, which makes the decisions and defines the terms. This package has the sockets, the
// encoding of messages, the memory and files that hold packets, and the clock.
package feed

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// acceptAgainAfter is the pause after a listener has failed.
	acceptAgainAfter = 50 * time.Millisecond
	// refusalStands is how long a refusal is reported. It is longer than a feeder waits before it connects again.
	refusalStands = 2 * time.Second
	// vanishedAfter is the silence of a feeder's machine, which is probed each second, after which its connection counts as half open.
	vanishedAfter = 3 * time.Second
)

// Config describes a readout to its feeders.
type Config struct {
	FirstBoard, Boards int
	// MemoryBytes is the room for what comes over TCP. It is taken when first needed.
	MemoryBytes int64
	// MarkEvery is how often feeders are asked to mark, or 0.
	MarkEvery time.Duration
	// Dir is a folder on the spill's disk, for packets that must wait long for their marks.
	Dir     string
	Metrics *telemetry.Set
	// BeforeMark is called when a mark has come, with no lock held. It may call Tick, and it may be nil.
	BeforeMark func()
	// StopOf is called before each mark. It returns the block at which the fill stops, and whether a mark may follow
	// the one at headNs. It may be nil.
	StopOf func(fill ids.Fill, headNs int64) (stopBlock uint64, mayMark bool)
	// MasksOf returns a fill's changes of mask, oldest first. It may be nil.
	MasksOf func(fill ids.Fill) []model.MaskChange
	// BeamTime returns what a welcome says of a fill's present beam time. It may be nil.
	BeamTime func(fill ids.Fill) time.Duration
	// Finished reports whether nothing of a fill will be asked for again, and the ID below which the readout is known to have
	// taken it. It may be nil.
	Finished func(fill ids.Fill) (end uint64, finished bool)
	// SaveOutages is as in merge.Config.
	SaveOutages func()
	// These are as in merge.Readout. They may be nil.
	NoteOutage        func(fill ids.Fill, block uint64, lostIDs bool)
	Barred            func(fill ids.Fill) bool
	Resumable, Resume func(fill ids.Fill) bool
	MayDrop           func(fill ids.Fill, knownMasks int, below uint64) bool
}

// Server speaks the board protocol, for all the fills that a readout takes.
type Server struct {
	Config
	feed     *merge.Feed
	clock    clock
	accepted atomic.Uint64
	shelved  atomic.Int64 // the bytes on their shelves
	arriving atomic.Int64 // the packets that have room in the inbox, and are not in a lane yet
	// inbox is the ring into which TCP feeders' packets are read.
	inbox     func() (*ring.Reader, error)
	populated chan struct{}

	mu      sync.Mutex
	changed chan struct{}
	rings   []*sharedRing
	// knocked is when a feeder of version 1 last said hello.
	knocked time.Time
	// remote has the connections of the feeders on TCP. A pipe in a test is nil.
	remote []*link.Socket
	// attached lists the feeders of version 2 that could take a fill.
	attached []*session
	// refusal is why a feeder's boards or ring were last refused.
	refusal   error
	refusedAt time.Time
}

// NewServer returns a server with no run.
func NewServer(c Config) *Server {
	s := &Server{Config: c, changed: make(chan struct{}), populated: make(chan struct{})}
	s.feed = merge.New(merge.Config{FirstBoard: c.FirstBoard, Boards: c.Boards, Readout: surroundings{s}, Metrics: c.Metrics, SaveOutages: surroundings{s}.saveOutages})
	s.clock.timers = map[*timer]struct{}{}
	s.inbox = sync.OnceValues(func() (*ring.Reader, error) {
		memory, err := ring.Private(c.MemoryBytes)
		if err != nil {
			return nil, err
		}
		go func() {
			defer close(s.populated)
			memory.Populate()
		}()
		return ring.NewReader(memory, new(atomic.Bool)), nil
	})
	return s
}

// Fed returns the boards whose feeder of version 2 is connected and has its memory. If a feeder has just been refused
// because of its boards or its ring, Fed also returns the reason.
func (s *Server) Fed() (boards ids.Set, refusal error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.attached {
		boards.Add(ids.Range{First: uint64(f.hello.FirstBoard), End: uint64(f.hello.FirstBoard) + uint64(f.hello.Boards)})
	}
	if time.Since(s.refusedAt) < refusalStands {
		refusal = s.refusal
	}
	return boards, refusal
}

// KnockedSince reports whether a feeder of version 1 has said hello since then. Such a feeder serves all boards, and is
// turned away until there is a run, so that is the only sign that it is ready.
func (s *Server) KnockedSince(then time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.knocked.After(then)
}

func (s *Server) noteKnock() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.knocked = time.Now()
}

// FedOverTCP reports whether a feeder has been pointed at this readout. It is connected, or is of version 1 and keeps trying.
func (s *Server) FedOverTCP() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	heard := func(conn *link.Socket) bool { return conn == nil || conn.Unheard() < vanishedAfter }
	return slices.ContainsFunc(s.remote, heard) || time.Since(s.knocked) < refusalStands
}

// noteRemote counts a feeder as connected over TCP, until gone is called.
func (s *Server) noteRemote(conn net.Conn) (gone func()) {
	var socket *link.Socket
	if tcp, is := conn.(*net.TCPConn); is {
		socket = link.NewSocket(tcp)
		socket.ProbeOften()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remote = append(s.remote, socket)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		at := slices.Index(s.remote, socket)
		s.remote = slices.Delete(s.remote, at, at+1)
	}
}

// HangUp ends the connections of the feeders that wait for a run over TCP, so that they try their addresses again.
func (s *Server) HangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.attached {
		if f.ring == nil {
			f.cancel(nil)
		}
	}
}

// unfit records why a feeder that does not fit this readout was refused.
func (s *Server) unfit(refusal error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusal, s.refusedAt = refusal, time.Now()
	return refusal
}

// Take makes these the fills that feeders write to. See [merge.Feed.Take].
func (s *Server) Take(orders []model.Fill, buffers []*buffer.Buffer) { s.feed.Take(orders, buffers) }

// Heed takes the dispatcher's view of this readout. See [merge.Feed.Heed].
func (s *Server) Heed(regard merge.Regard) { s.feed.Heed(regard) }

// Freeze leaves the rings' contents for the next process. See [merge.Feed.Freeze].
func (s *Server) Freeze() { s.feed.Freeze() }

// nextNews returns a channel that closes when feeders have news to hear.
func (s *Server) nextNews() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// surroundings is the server as a merge.Readout.
type surroundings struct{ server *Server }

func (surroundings) Now() time.Time { return time.Now() }

func (s surroundings) StopOf(fill ids.Fill, headNs int64) (stopBlock uint64, mayMark bool) {
	if s.server.StopOf == nil {
		return 0, true
	}
	return s.server.StopOf(fill, headNs)
}

func (s surroundings) MasksOf(fill ids.Fill) []model.MaskChange {
	if s.server.MasksOf == nil {
		return nil
	}
	return s.server.MasksOf(fill)
}

func (s surroundings) MayDrop(fill ids.Fill, knownMasks int, below uint64) bool {
	return s.server.MayDrop == nil || s.server.MayDrop(fill, knownMasks, below)
}

func (s surroundings) Barred(fill ids.Fill) bool {
	return s.server.Barred != nil && s.server.Barred(fill)
}

func (s surroundings) Resumable(fill ids.Fill) bool {
	return s.server.Resumable != nil && s.server.Resumable(fill)
}

func (s surroundings) Resume(fill ids.Fill) bool { return s.server.Resume(fill) }

func (s surroundings) NoteOutage(fill ids.Fill, block uint64, lostIDs bool) {
	if s.server.NoteOutage != nil {
		s.server.NoteOutage(fill, block, lostIDs)
	}
}

func (s surroundings) saveOutages() {
	if s.server.SaveOutages != nil {
		s.server.SaveOutages()
	}
}

func (s surroundings) Announce() {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	close(s.server.changed)
	s.server.changed = make(chan struct{})
}

// Serve takes feeders until ctx ends, and then closes the listeners. A TCP listener must admit only peers that have
// proved the board key, as link.Listen does. The caller must call Tick meanwhile.
func (s *Server) Serve(ctx context.Context, listeners ...net.Listener) {
	var all sync.WaitGroup
	defer all.Wait()
	serving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	for _, l := range listeners {
		context.AfterFunc(serving, func() { _ = l.Close() })
		all.Go(func() {
			// Accept fails while the process is out of descriptors, and once l is closed.
			pace.Repeat(serving, acceptAgainAfter, func(context.Context) {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					serial := s.accepted.Add(1)
					all.Go(func() { s.serve(serving, conn, serial) })
				}
			})
		})
	}
	<-ctx.Done()
	s.Freeze()
	cancel()
}

// Tick tells the server for how long the process has run since the last Tick. See [merge.Feed.Tick].
func (s *Server) Tick(elapsed time.Duration) {
	s.clock.tick(elapsed)
	s.sweepRings()
	s.feed.Tick(elapsed)
}

// reserve finds room in the inbox for a lane, and returns no lease if there is none. It waits while room can come,
// because a feeder that is catching up can send faster than any disk writes, and keeps the rest itself meanwhile.
func (s *Server) reserve(ctx context.Context, st *merge.Stream, n int) ([]byte, *ring.Lease, error) {
	inbox, err := s.inbox()
	if err != nil {
		return nil, nil, err
	}
	lapEnd := inbox.Head() + uint64(s.MemoryBytes) // by then every packet has had its turn to make way
	for waited := false; ; {
		tail, arriving := inbox.Tail(), s.arriving.Load() > 0 // a packet that is half read can neither be moved nor spilled
		if room, lease := inbox.Reserve(n); lease != nil {
			return room, lease, nil
		}
		fills := s.feed.Fills()
		spilling := func() bool { return slices.ContainsFunc(fills, func(r *merge.Fill) bool { return r.Buffer.Spill() }) }
		switch {
		case inbox.Head() < lapEnd && slices.ContainsFunc(fills, func(r *merge.Fill) bool { return r.MakeWay(st) }):
		case spilling() || st.FoundNoRoom() || spilling() || arriving: // packets may have passed from the lane to the buffer meanwhile
			if waited = true; !pace.Sleep(ctx, time.Millisecond) {
				return nil, nil, ctx.Err()
			}
		case waited:
			waited, lapEnd = false, inbox.Head()+uint64(s.MemoryBytes)
		case inbox.Tail() == tail:
			return nil, nil, nil
		}
	}
}
