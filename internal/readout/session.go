package readout

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/plan"
)

// session runs a dispatch.Dispatcher for one term and one run. It begins before
// the run, so that builders are connected in time. Its connections end with it,
// so no result can be taken for an attempt of another session.
type session struct {
	*readout
	ctx context.Context

	mu         sync.Mutex
	dispatcher *dispatch.Dispatcher
	plan       plan.Plan
	planFrame  []byte
	start      time.Time // of the run, on the monotonic clock
	outboxes   map[*dispatch.Builder]*wire.Outbox
	orders     []dispatch.Order
}

// hostDispatcher runs a session whenever this readout leads.
func (r *readout) hostDispatcher(ctx context.Context) {
	for ctx.Err() == nil {
		v := r.agreement.view()
		if v.leading {
			r.runSession(ctx, v)
			continue
		}
		select {
		case <-ctx.Done():
		case <-v.superseded:
		}
	}
}

func (r *readout) runSession(ctx context.Context, v *view) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &session{
		readout: r, ctx: ctx, start: time.Now(), outboxes: map[*dispatch.Builder]*wire.Outbox{},
		dispatcher: dispatch.New(dispatch.Config{Timing: r.timing, Readouts: len(r.readouts), EventBytes: r.Site.Scenario.Detector.EventBytes}),
	}
	s.adopt(v)
	r.session.Store(s)
	defer r.session.Store(nil)

	term, run := v.Promised, uint32(0)
	ticker := time.NewTicker(dispatch.TickEvery)
	defer ticker.Stop()
	for {
		if run == 0 && v.Plan.Active() {
			run = v.Plan.Run.Number
			go s.reportBlocks(ctx, run)
		}
		var marked <-chan struct{}
		r.intake.with(run, func(h *hold.Hold) { marked = s.mark(h, v) })
		select {
		case <-ctx.Done():
			return
		case <-marked:
		case <-ticker.C:
			r.intake.with(run, s.tick)
		case <-v.superseded:
			v = r.agreement.view()
			if !v.leading || v.Promised != term || run != 0 && (v.Plan.Finished || v.Plan.Run.Number != run) {
				return
			}
			s.adopt(v)
		}
	}
}

// act calls change on the dispatcher, then sends every order that has become due.
func (s *session) act(change func(d *dispatch.Dispatcher, now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.start)
	change(s.dispatcher, now)
	for _, o := range s.dispatcher.Assign(now, s.orders) {
		if o.Cancel {
			s.outboxes[o.To].Post(wire.JSON(wire.KindCancel, o.Attempt))
		} else {
			s.outboxes[o.To].Post(o.Append(nil))
		}
	}
	s.orders = s.orders[:0]
}

// adopt passes a new plan to the builders, ahead of any slice that depends on it.
func (s *session) adopt(v *view) {
	s.act(func(d *dispatch.Dispatcher, _ time.Duration) {
		d.Allow(s.agreement.blockLimit(v))
		if v.Plan.Stamp == s.plan.Stamp {
			return
		}
		if v.Plan.Active() && v.Plan.Run.Number != s.plan.Run.Number {
			s.start = v.Plan.Run.StartOn(time.Now())
		}
		for _, a := range v.Plan.Absent {
			if !s.plan.IsAbsent(a.Readout) {
				s.Log.Error("building events without a readout", "readout", a.Readout, "from_id", a.FromID)
				s.orders = d.Recall(s.orders)
			}
		}
		s.Metrics.Gauge("absent_readouts").Set(float64(len(v.Plan.Absent)))
		s.plan, s.planFrame = v.Plan, wire.JSON(wire.KindPlan, v.Plan)
		for _, out := range s.outboxes {
			out.Post(s.planFrame)
		}
	})
}

// mark tells the dispatcher how far the beam has got, and returns the signal of its next move.
func (s *session) mark(h *hold.Hold, v *view) <-chan struct{} {
	head, moved := h.Head()
	if head.Started && !s.agreement.overran(v.Plan.Run.Number, head) {
		s.act(func(d *dispatch.Dispatcher, now time.Duration) {
			if d.Blocks() == 0 {
				d.Release(now, h.Released())
			}
			d.Allow(s.agreement.blockLimit(v))
			d.Mark(min(now, time.Duration(head.BeamNs)), head.NextID, h.Boundaries(d.Blocks()), head.Ended)
		})
	}
	if head.Ended {
		return nil
	}
	return moved
}

// tick runs the dispatcher's timers, and trades releases with this readout's
// hold, through which they reach the other readouts' Syncs and come back from them.
func (s *session) tick(h *hold.Hold) {
	s.act(func(d *dispatch.Dispatcher, now time.Duration) {
		d.Release(now, h.Released())
		h.Release(d.Released())
		d.Load(now, s.Node.Index, dispatch.Load{Age: h.OldestAge(), SpillFill: h.SpillFill()})
		s.orders = d.Tick(now, s.orders)
		if d.ReleaseOverdue(now) {
			s.agreement.nudge()
		}
		s.Metrics.Counter("retried_events").Add(int64(d.Retried))
		d.Retried = 0
	})
}

// serve is the connection to one builder.
func (s *session) serve(conn net.Conn, in *wire.Reader, hello wire.Hello) error {
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	out := wire.NewOutbox(ctx, conn)
	var builder *dispatch.Builder
	s.act(func(d *dispatch.Dispatcher, _ time.Duration) {
		builder = d.Join(hello.From, hello.SliceBytes)
		s.outboxes[builder] = out
		out.Post(s.planFrame)
	})
	defer s.act(func(d *dispatch.Dispatcher, _ time.Duration) {
		d.Leave(builder)
		delete(s.outboxes, builder)
	})
	for {
		kind, body, err := in.Next()
		switch {
		case err != nil:
			return err
		case kind == wire.KindPing:
			out.Post(wire.JSON(wire.KindPing, 0))
		case kind == wire.KindReport:
			report, err := wire.DecodeReport(body)
			if err != nil {
				return err
			}
			s.act(func(d *dispatch.Dispatcher, now time.Duration) { d.Report(now, builder, report) })
		default:
			return fmt.Errorf("%w: kind %d from a builder", wire.ErrMalformed, kind)
		}
	}
}
