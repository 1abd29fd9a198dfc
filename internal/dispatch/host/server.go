package host

import (
	"context"
	"sync"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

// Server runs a Node on the clock and the network. It costs a node that is not in line next to nothing.
type Server struct {
	node.Env
	// local answers the calls to this process's own readout. It is nil on a farm node.
	local     func(*wire.Call) wire.Status
	reporting sync.Once // starts the reports to control
	stepDue   pace.WakeUp
	heard     chan word // from builders, in order

	mu         sync.Mutex
	node       *Node
	callDue    []*time.Timer // by readout; nil while no goroutine calls it
	outboxes   map[*dispatch.Builder]*wire.Outbox
	standing   map[string]*link.Socket // the connections of the builders that wait for a summons, by name
	setup      *wire.Setup
	setupFrame []byte
	resumed    chan struct{} // is closed when the node dispatches again; nil while no report waits for that
}

// NewServer returns the host of a farm node or a readout. A readout passes the function that answers its calls.
func NewServer(env node.Env, local func(*wire.Call) wire.Status) *Server {
	readouts := env.Site.Of(site.Readout)
	return &Server{
		Env: env, local: local, stepDue: pace.NewWakeUp(), callDue: make([]*time.Timer, len(readouts)), outboxes: map[*dispatch.Builder]*wire.Outbox{},
		heard: make(chan word, heardQueue), standing: map[string]*link.Socket{},
		node: New(time.Now(), Config{
			Self: env.Node, Readouts: readouts, Farm: env.Site.Of(site.Farm), Boot: env.Boot,
			Dispatch: dispatch.ConfigFor(env.Site), WriteOffAfter: env.Site.WriteOffAfter,
		}),
	}
}

// Obey takes orders from control.
func (s *Server) Obey(orders model.Orders) {
	s.act(func(n *Node, now time.Time) { n.Obey(now, orders) })
	s.stepDue.Ask()
}

// Adopt takes orders that the node has kept on its disk.
func (s *Server) Adopt(orders model.Orders) {
	s.act(func(n *Node, now time.Time) { n.Adopt(now, &orders) })
}

// Amend adds the dispatcher's estimate of each resource's load to a heartbeat, its builders, and the epoch of the node's orders.
func (s *Server) Amend(beat *nodeapi.Heartbeat) {
	s.act(func(n *Node, now time.Time) {
		beat.Loads, beat.Knows = n.Loads(), n.Epoch()
		beat.Builders, beat.NoBuilders = n.Builders(now)
	})
}

// act calls change on the node, and then does all that has become due.
func (s *Server) act(change func(n *Node, now time.Time)) Output {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s.node, time.Now())
	out := s.node.Output()
	for i := range out.Messages {
		s.post(&out.Messages[i])
	}
	if out.CallAll {
		for _, due := range s.callDue {
			if due != nil {
				due.Reset(0)
			}
		}
	}
	if s.resumed != nil && s.node.Dispatching() {
		close(s.resumed)
		s.resumed = nil
	}
	if out.StepNow {
		s.stepDue.Ask()
	}
	if out.Retried > 0 {
		s.Metrics.Counter("retried_events").Add(int64(out.Retried))
	}
	for _, loss := range out.Losses {
		loss.Report(s.Metrics, out.Fill)
	}
	return out
}

// Run keeps the node's time, and makes its calls, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.hear(ctx) })
	var gauges healthGauges
	for next := time.Duration(0); pace.System.Wait(ctx, next, s.stepDue); {
		out := s.act(func(n *Node, now time.Time) {
			n.ControlSilent(s.Control.Silence())
			n.SetSiteVersion(s.SiteVersion())
			if next = n.Step(now); n.Dispatching() {
				s.reporting.Do(func() {
					running.Go(func() { s.reportBlocks(ctx) })
					running.Go(func() { s.reportBoards(ctx) })
				})
			}
			gauges.update(s.Env, n, now)
			if !n.turn.Watches() {
				s.dismissStanding()
			}
			for readout, end := n.Callees(now); readout < end; readout++ {
				if s.callDue[readout] == nil && n.MayBeginCalling(now, readout) {
					due := time.NewTimer(0)
					s.callDue[readout] = due
					running.Go(func() { s.keepCalling(ctx, readout, due) })
				}
			}
		})
		if len(out.Summon) > 0 {
			running.Go(func() { s.summonAll(ctx, s.summonStanding(out.Summon)) })
		}
	}
}

// awaitReport waits until a report may be due, and reports whether ctx is still alive. Many readouts dispatch for a moment
// while a site starts, and must not go on waking for that.
func (s *Server) awaitReport(ctx context.Context) bool {
	s.mu.Lock()
	if !s.node.Dispatching() && s.resumed == nil {
		s.resumed = make(chan struct{})
	}
	resumed := s.resumed
	s.mu.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return pace.Sleep(ctx, pace.UntilBeat(ReportEvery))
}

// reportBlocks tells the ledger of the fills' blocks and ends, whenever this node dispatches and control can be reached.
func (s *Server) reportBlocks(ctx context.Context) {
	for failing := false; s.awaitReport(ctx); {
		var report nodeapi.BlockReport
		var due bool
		if s.act(func(n *Node, now time.Time) { report, due = n.BlockReport(now) }); !due {
			continue
		}
		lacking, err := s.Control.ReportBlocks(ctx, report)
		if err == nil {
			s.act(func(n *Node, _ time.Time) { n.Reported(report.Fill, lacking) })
		} else if !failing && ctx.Err() == nil {
			s.Log.Warn("cannot report blocks", "fill", report.Fill, "error", err)
		}
		failing = err != nil
	}
}
