package feed

import (
	"context"
	"net"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Once a stop has been requested, a run ends at its last mark after this long
// without a new one: the shorter if no feeder is connected.
const (
	absentPatience = 5 * time.Second
	silentPatience = 30 * time.Second
)

// Server takes a run's fragments over the board protocol. One feeder at a time
// serves all of the readout's boards, and a new connection replaces the last,
// which may be dead without anyone knowing yet.
type Server struct {
	firstBoard, boards int
	metrics            *telemetry.Set

	// turn is held while the run or the feeder is changed, which waits for the old
	// feeder to stop writing.
	turn   sync.Mutex
	run    *attached
	feeder *session
}

// attached is a run that takes its fragments from outside.
type attached struct {
	hold      *hold.Hold
	run       api.Run
	stopBlock func() uint64
	// The head, and since when it has stood still under a request to stop.
	seen       hold.Head
	quietSince time.Time
}

// NewServer returns a server with no run.
func NewServer(firstBoard, boards int, m *telemetry.Set) *Server {
	return &Server{firstBoard: firstBoard, boards: boards, metrics: m}
}

// Attach makes h the hold that feeders write to, or with nil leaves none. When it
// returns, nothing writes to the previous one. stopBlock is as for Generate, but
// a fed run never goes back: if it is past that block, it ends at the next.
// stopBlock must not wait for a caller of Attach.
func (s *Server) Attach(h *hold.Hold, run api.Run, stopBlock func() uint64) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if s.run != nil && s.run.hold == h {
		return
	}
	s.dismiss(refuse(codeNoRun, "this readout has finished with the run"))
	s.run = nil
	if h != nil {
		s.run = &attached{hold: h, run: run, stopBlock: stopBlock}
	}
}

// dismiss ends the present feeder's connection, telling it why.
func (s *Server) dismiss(why error) {
	if s.feeder != nil {
		s.feeder.cancel(why)
		<-s.feeder.done
		s.feeder = nil
	}
}

// Serve takes feeders from l until ctx ends, and then closes l and returns nil.
// l must admit only peers that have proved the board key, as link.Listen does.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var all sync.WaitGroup
	defer all.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() }) // Accept reports it
	all.Go(func() {
		for pace.Sleep(ctx, absentPatience/10) {
			s.endIfAbandoned(time.Now())
		}
	})
	for {
		conn, err := l.Accept()
		if ctx.Err() != nil && err != nil {
			return nil
		}
		if err != nil {
			return err
		}
		all.Go(func() { s.serve(ctx, conn) })
	}
}

// admit makes a session the feeder of the attached run.
func (s *Server) admit(feeder *session) (*attached, error) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if s.run == nil {
		return nil, refuse(codeNoRun, "no run is taking fragments from outside")
	}
	s.dismiss(refuse(codeReplaced, "a newer connection, from %v, feeds this readout now", feeder.conn.RemoteAddr()))
	s.feeder = feeder
	return s.run, nil
}

// endIfAbandoned lets a stop complete when the feeder will never reach it.
func (s *Server) endIfAbandoned(now time.Time) {
	s.turn.Lock()
	defer s.turn.Unlock()
	a := s.run
	if a == nil {
		return
	}
	head, _ := a.hold.Head()
	if head.Ended || a.stopBlock() == 0 {
		return
	}
	if head != a.seen || a.quietSince.IsZero() {
		a.seen, a.quietSince = head, now
	}
	patience := absentPatience
	if s.feeder != nil && !s.feeder.over() {
		patience = silentPatience
	}
	if now.Sub(a.quietSince) >= patience {
		a.hold.End()
	}
}

func (a *attached) status() status {
	head, _ := a.hold.Head()
	st := status{TakenNs: head.BeamNs, TakenID: head.NextID, StopBlock: a.stopBlock()}
	if head.Ended {
		st.Ended = 1
	}
	if !head.Started {
		return st
	}
	st.NextBlock = uint64(head.BeamNs/int64(a.run.Block)) + 1
	st.ReleasedBelow = a.hold.FirstUnreleased()
	return st
}
