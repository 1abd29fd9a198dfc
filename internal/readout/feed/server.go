// Package feed takes the boards' fragments into a readout's buffers: from rings in
// shared memory, and over TCP.
package feed

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const tickPeriod = 50 * time.Millisecond

// Config describes a readout to its feeders.
type Config struct {
	FirstBoard, Boards int
	// MemoryBytes is the room for what comes over TCP. It is taken when first needed.
	MemoryBytes int64
	Metrics     *telemetry.Set
}

// Server speaks the board protocol, for all the runs that a readout takes.
type Server struct {
	Config
	began time.Time
	clock clock
	// frozen keeps the rings' contents for the next process.
	frozen atomic.Bool
	// attached counts the feeders of version 2 that could take a run.
	attached atomic.Int32
	accepted atomic.Uint64
	// inbox is the ring into which TCP feeders' packets are read.
	inbox     func() (*ring.Reader, error)
	populated chan struct{}

	mu      sync.Mutex
	runs    []*run // oldest first
	changed chan struct{}
	rings   map[fileID]*sharedRing
}

// NewServer returns a server with no run.
func NewServer(c Config) *Server {
	s := &Server{Config: c, began: time.Now(), changed: make(chan struct{}), populated: make(chan struct{}), rings: map[fileID]*sharedRing{}}
	s.clock.timers = map[*timer]struct{}{}
	s.inbox = sync.OnceValues(func() (*ring.Reader, error) {
		memory, err := ring.Private(c.MemoryBytes)
		if err != nil {
			return nil, err
		}
		go func() {
			defer close(s.populated)
			if err := memory.Populate(); err != nil {
				slog.Error("cannot take the memory for feeders on TCP", "error", err)
			}
		}()
		return ring.NewReader(memory, new(atomic.Bool)), nil
	})
	return s
}

// Attached reports whether a feeder of version 2 is connected, and has its memory.
func (s *Server) Attached() bool { return s.attached.Load() > 0 }

// Take makes these the runs that feeders write to, oldest first, each with its
// buffer. When it returns, nothing writes to any other. A run ends at its StopBlock, if
// set. An external run never goes back: if it is past that block, it ends at the next.
func (s *Server) Take(orders []api.Run, buffers []*buffer.Buffer) {
	was, _ := s.current()
	var runs []*run
	for i, o := range orders {
		r := s.newRun(o, buffers[i])
		if at := slices.IndexFunc(was, func(r *run) bool { return r.buffer == buffers[i] }); at >= 0 {
			r = was[at]
		}
		r.mu.Lock()
		r.stopBlock = o.StopBlock
		r.mu.Unlock()
		runs = append(runs, r)
	}
	for _, r := range was {
		if !slices.Contains(runs, r) {
			r.mu.Lock()
			r.close()
			if slices.ContainsFunc(orders, func(o api.Run) bool { return o.Number == r.Number && o.Start.Equal(r.Start) }) {
				r.refuseFeeders()
			} else {
				r.over = !s.frozen.Load()
			}
			r.mu.Unlock()
		}
	}
	s.mu.Lock()
	s.runs = runs
	s.mu.Unlock()
	s.announce()
}

func (s *Server) newRun(o api.Run, h *buffer.Buffer) *run {
	head, _ := h.Head()
	resumed, _ := h.Resumed()
	r := &run{Run: o, buffer: h, onEnd: s.announce, feeders: map[*lane]*session{}, moved: max(time.Until(o.Start), 0)}
	r.merger = merger{boards: s.Boards, patience: h.Depth() / 2, restarted: resumed || s.began.After(o.Start), head: head}
	return r
}

// Freeze leaves all that is in the rings there, whatever the buffers give back from
// now on. A readout calls it before it closes buffers of runs that are not over.
func (s *Server) Freeze() { s.frozen.Store(true) }

// current returns the runs, and a channel that closes when feeders have news to hear.
func (s *Server) current() ([]*run, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.runs, s.changed
}

func (s *Server) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
}

// Serve takes feeders until ctx ends, and then closes the listeners.
// One on TCP must admit only peers that have proved the board key, as link.Listen does.
func (s *Server) Serve(ctx context.Context, listeners ...net.Listener) {
	var all sync.WaitGroup
	defer all.Wait()
	serving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	for _, l := range listeners {
		context.AfterFunc(serving, func() { _ = l.Close() })
		all.Go(func() {
			// Accept fails while the process is out of descriptors, and once l is closed.
			pace.Repeat(serving, tickPeriod, func(context.Context) {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					serial := s.accepted.Add(1)
					all.Go(func() { s.serve(serving, conn, serial) })
				}
			})
		})
	}
	for pace.Sleep(ctx, pace.UntilBeat(tickPeriod)) {
		s.tick(tickPeriod)
	}
	s.Freeze()
	cancel()
}

func (s *Server) tick(elapsed time.Duration) {
	s.clock.tick(elapsed)
	s.sweepRings()
	var longest time.Duration
	var boards int
	runs, _ := s.current()
	for _, r := range runs {
		still, silent := r.tick(elapsed)
		longest, boards = max(longest, still), max(boards, silent)
	}
	s.Metrics.Gauge("unmarked_s").Set(longest.Seconds())
	s.Metrics.Gauge("unfed_boards").Set(float64(boards))
}

// reserve finds room in the inbox, or none. It waits for the spill to make some: a
// feeder that catches up can send faster than any disk writes, and meanwhile keeps the rest itself.
func (s *Server) reserve(ctx context.Context, n int) ([]byte, *ring.Lease, error) {
	inbox, err := s.inbox()
	if err != nil {
		return nil, nil, err
	}
	lapEnd := inbox.Head() + uint64(s.MemoryBytes) // by then every packet has had its turn to make way
	for hopeful := true; ; {
		if room, lease := inbox.Reserve(n); lease != nil || !hopeful {
			return room, lease, nil
		}
		runs, _ := s.current()
		if inbox.Head() < lapEnd && slices.ContainsFunc(runs, (*run).makeWay) {
			continue
		}
		hopeful = slices.ContainsFunc(runs, func(r *run) bool { return r.buffer.Spill() })
		if hopeful && !pace.Sleep(ctx, time.Millisecond) {
			return nil, nil, ctx.Err()
		}
	}
}
