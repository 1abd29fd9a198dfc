package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/plan"
)

// This file mirrors readout/session.go and blocks.go.

// session runs a dispatcher for one term and one run.
type session struct {
	*readout
	adopted    view
	run        uint32 // 0 until it starts
	start      time.Time
	dispatcher *dispatch.Dispatcher
	links      []*link
	orders     []dispatch.Order
}

// link is the dispatcher's end of a builder's connection.
type link struct {
	session *session
	socket  *socket
	builder *dispatch.Builder
	shift   *shift // the other end, to which messages are addressed
}

// hostDispatcher follows a new view: it ends, begins or informs the session.
func (r *readout) hostDispatcher() {
	v := r.view
	if s := r.session; s != nil && (!v.leading || v.Promised != s.adopted.Promised || s.run != 0 && (v.Plan.Finished || v.Plan.Run.Number != s.run)) {
		r.session = nil
		for _, l := range s.links {
			l.socket.hangUp()
		}
	}
	if !v.leading {
		return
	}
	if r.session == nil {
		r.session = &session{readout: r, start: r.wallClock(), dispatcher: dispatch.New(dispatch.Config{
			Timing: r.timing, Readouts: len(r.readouts), EventBytes: fragmentBytes * len(r.readouts),
		})}
		// Ticks are rarer than in the product, but not so rare that the dispatcher feels held up.
		r.every(3*dispatch.TickEvery, r.session.tick)
		if r.node.Index != 0 {
			r.seen["dispatch by another readout"]++
		}
	}
	r.session.adopt(v)
}

func (s *session) over() bool { return s.session != s }

// act calls change on the dispatcher, then sends every order that has become due.
func (s *session) act(change func(d *dispatch.Dispatcher, now time.Duration)) {
	now := s.wallClock().Sub(s.start)
	change(s.dispatcher, now)
	for _, o := range s.dispatcher.Assign(now, s.orders) {
		l := s.links[slices.IndexFunc(s.links, func(l *link) bool { return l.builder == o.To })]
		l.socket.send(func() { l.shift.obey(o.Assign, o.Cancel) })
	}
	s.orders = s.orders[:0]
}

func (s *session) adopt(v view) {
	old := s.adopted.Plan
	s.adopted = v
	s.act(func(d *dispatch.Dispatcher, _ time.Duration) {
		d.Allow(s.blockLimit(&v))
		if v.Plan.Stamp == old.Stamp {
			return
		}
		if slices.ContainsFunc(v.Plan.Absent, func(a plan.Absence) bool { return !old.IsAbsent(a.Readout) }) {
			s.orders = d.Recall(s.orders)
		}
		for _, l := range s.links {
			l.sendPlan()
		}
	})
	if s.run == 0 && v.Plan.Active() {
		s.run, s.start = v.Plan.Run.Number, v.Plan.Run.Start
		s.reportBlocks(0)
	}
	s.mark()
}

func (s *session) mark() {
	h := s.holdingOf(s.run)
	if s.over() || h == nil || !h.book.Head.Started || !h.book.Head.Ended && s.edited.Overran(s.run, h.book.Head.BeamNs) {
		return
	}
	s.act(func(d *dispatch.Dispatcher, now time.Duration) {
		if d.Blocks() == 0 {
			d.Release(now, h.book.Released)
		}
		d.Allow(s.blockLimit(&s.adopted))
		head := h.book.Head
		d.Mark(min(now, time.Duration(head.BeamNs)), head.NextID, h.boundaries(d.Blocks()), head.Ended)
	})
}

func (s *session) tick() bool {
	if h := s.holdingOf(s.run); h != nil && !s.over() {
		s.act(func(d *dispatch.Dispatcher, now time.Duration) {
			d.Release(now, h.book.Released)
			h.release(d.Released())
			if s.orders = d.Tick(now, s.orders); d.ReleaseOverdue(now) {
				s.soon(func() { s.callAll(true) })
			}
			if d.Retried > 0 {
				s.seen["retry"]++
				d.Retried = 0
			}
		})
		s.mark()
	}
	return !s.over()
}

// accept takes a builder's connection, or sends it to the dispatcher.
func (r *readout) accept(far *socket, shift *shift) {
	s := r.session
	if s == nil {
		holder := r.view.Promised.Readout()
		far.send(func() { shift.next = holder })
		far.close()
		return
	}
	l := &link{session: s, socket: far, shift: shift, builder: s.dispatcher.Join(shift.node.Name(), shift.sliceBytes)}
	s.links, shift.link = append(s.links, l), l
	l.sendPlan()
	far.onClosed = func() {
		s.act(func(d *dispatch.Dispatcher, _ time.Duration) { d.Leave(l.builder) })
		s.links = slices.DeleteFunc(s.links, func(other *link) bool { return other == l })
	}
}

func (l *link) sendPlan() {
	p := l.session.adopted.Plan
	l.socket.send(func() { l.shift.adopt(&p) })
}

func (l *link) report(r wire.Report) {
	l.session.act(func(d *dispatch.Dispatcher, now time.Duration) { d.Report(now, l.builder, r) })
}

func (s *session) reportBlocks(next uint64) {
	s.after(50*time.Millisecond, func() {
		if s.over() {
			return
		}
		if s.syncing { // the limit is read under the keeper's lock
			s.reportBlocks(next)
			return
		}
		report := s.blocksFrom(next)
		if len(report.Blocks) == 0 && !report.Ended {
			s.reportBlocks(next)
			return
		}
		s.logf("reports %+v", report)
		tell := func(l *ledger.Ledger, now time.Time) (uint64, error) { return l.ReportBlocks(report, now) }
		askWhile(s.process, func() bool { return !s.over() }, tell, func(lacking uint64, err error) {
			switch {
			case err != nil:
				s.failf("the ledger refuses blocks: %v", err)
			case report.Ended && lacking >= report.Total:
				s.update(func(k *plan.Keeper, _ time.Time) { k.Finish(s.run) }, func() {})
			default:
				s.reportBlocks(lacking)
			}
		})
	})
}

func (s *session) blocksFrom(from uint64) api.BlockReport {
	report := api.BlockReport{Run: s.run, Total: max(s.dispatcher.Blocks(), 1) - 1}
	v, h := &s.view, s.holdingOf(s.run)
	if h == nil || v.Plan.Run.Number != s.run {
		return report
	}
	boundaries, limit := h.boundaries(from), s.keeper.ReportLimit()
	for i := 0; i+1 < len(boundaries) && from+uint64(i) < limit; i++ {
		block := from + uint64(i)
		setting := v.Plan.SettingOf(block)
		report.Blocks = append(report.Blocks, api.BlockCut{
			Block: block, First: boundaries[i], End: boundaries[i+1], Menu: setting.Menu, Level: setting.Level,
		})
	}
	report.Ended = s.dispatcher.Drained() && s.keeper.EndAgreed() && from+uint64(len(report.Blocks)) >= report.Total
	return report
}
