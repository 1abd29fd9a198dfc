package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// leastPeriod spaces a host's steps and calls more widely than in the product, which
// keeps schedules short, but not so widely that the dispatcher feels held up.
const leastPeriod = 3 * dispatch.TickEvery

// hostNode puts a host.Node on the simulated clock and network, in a farm node's process or a readout's.
type hostNode struct {
	*process
	duty      *host.Node
	calls     []callState // by readout
	links     map[*dispatch.Builder]*builderLink
	stepAt    time.Duration
	leading   bool
	reporting bool
}

type callState struct {
	open, again bool
	due         time.Duration
	// presence carries no call. Its end tells the readout that the caller has hung up.
	presence *socket
}

// builderLink is the dispatcher's end of a builder's connection.
type builderLink struct {
	host    *hostNode
	socket  *socket
	builder *dispatch.Builder
	far     *connection // the other end, to which messages are addressed
}

func startHost(p *process) {
	n := len(p.readouts)
	h := &hostNode{process: p, calls: make([]callState, n), links: map[*dispatch.Builder]*builderLink{}}
	h.duty = host.New(p.wallClock(), host.Config{
		Self: p.node, Readouts: nodesOf(p.readouts), Farm: nodesOf(p.farm), Boot: p.id,
		Dispatch: dispatch.Config{Timing: p.timing, Readouts: n, EventBytes: fragmentBytes * n, SpillBytes: int64(p.spillEvents) * fragmentBytes * int64(n), BufferBytes: p.bufferBytes * int64(len(p.stores)) / 2},
	})
	h.duty.SetSiteVersion(p.siteVersion())
	p.host = h
	h.every(leastPeriod, func() bool { h.step(); return true })
}

func (w *world) machineOf(node site.Node) *machine {
	if node.Role == site.Farm {
		return w.farm[node.Index]
	}
	return w.readouts[node.Index]
}

func (h *hostNode) obey(orders *model.Orders) {
	h.act(func(n *host.Node, now time.Time) { n.Obey(now, *orders) })
	h.stepAt = 0
}

func (h *hostNode) step() {
	if h.now >= h.stepAt {
		h.act(func(n *host.Node, now time.Time) { h.stepAt = h.now + n.Step(now) })
	}
	was := h.leading
	if h.leading = h.duty.Dispatching() && h.duty.Health(h.wallClock()).Dispatching; h.leading != was {
		h.logf("leads: %v", h.leading)
	}
	if h.leading && !was && h.now > model.StartLead {
		h.seen["takeover by a "+string(h.node.Role)+" node"]++
	}
	if h.duty.Dispatching() && !h.reporting {
		h.reporting = true
		h.reportBlocks()
	}
	for readout, end := h.duty.Callees(h.wallClock()); readout < end; readout++ {
		if h.now >= h.calls[readout].due {
			h.call(readout)
		}
	}
}

// act calls change on the node, and then does all that has become due.
func (h *hostNode) act(change func(*host.Node, time.Time)) host.Output {
	change(h.duty, h.wallClock())
	out := h.duty.Output()
	for _, m := range out.Messages {
		switch l := h.links[m.To]; {
		case m.Close:
			l.socket.hangUp()
		case m.Setup != nil:
			l.socket.send(func() { l.far.adopt(m.Setup) })
		default:
			l.socket.send(func() { l.far.obey(m.Assign, m.Cancel) })
		}
	}
	if out.Retried > 0 {
		h.seen["retry"]++
	}
	h.checker.reportedLost(out.Fill, out.Losses)
	if out.StepNow {
		h.stepAt = 0
	}
	for _, node := range out.Summon {
		h.summon(h.machineOf(node))
	}
	for readout := 0; out.CallAll && readout < len(h.calls); readout++ {
		h.calls[readout].again = true
		h.soon(func() { h.call(readout) })
	}
	return out
}

func (h *hostNode) call(readout int) {
	c, to := &h.calls[readout], h.readouts[readout]
	if c.open {
		return
	}
	message, period, due := h.duty.CallFor(h.wallClock(), readout)
	if !due {
		return
	}
	h.checker.called(&message)
	if c.open, c.again, c.due = true, false, h.now+period; c.presence == nil || c.presence.closed {
		c.presence = h.connect(to, func(far *socket) { far.onClosed = func() { far.owner.readout.duty.HungUp(message.Candidate) } })
	}
	hear := func(status wire.Status, ok bool) {
		h.checker.answered(&message, &status)
		if c.open = false; !ok {
			h.duty.Unanswered(readout, h.findsHalted(to))
			h.duty.Reconnected(readout)
		} else if h.act(func(n *host.Node, now time.Time) { n.Hear(now, readout, &status) }).CallAgain || c.again {
			h.call(readout)
		}
	}
	if to == h.machine {
		h.after(0, func() { hear(h.readout.answerCall(&message), true) })
		return
	}
	call(h.process, to, host.AnswerWithin, func(p *process, reply func(wire.Status)) { reply(p.readout.answerCall(&message)) }, hear)
}

// findsHalted reports whether a new connection would reach a machine, and find its process dead or paused.
func (h *hostNode) findsHalted(to *machine) bool {
	reached := h.now >= max(to.darkUntil, to.cutUntil[h.number], h.cutUntil[to.number])
	return reached && (to.running == nil || h.now < to.running.pausedUntil)
}

// summon has a farm node come here, if it answers in time.
func (h *hostNode) summon(to *machine) {
	greet := func(p *process, reply func(*process)) { reply(p) }
	call(h.process, to, host.AnswerWithin, greet, func(p *process, ok bool) {
		if ok {
			h.schedule(h.arrival(to), p, func() { p.builder.summoned(h.machine) })
		}
	})
}

func (h *hostNode) reportBlocks() {
	h.after(host.ReportEvery, func() {
		report, due := h.duty.BlockReport(h.wallClock())
		if !due {
			if h.reporting = h.duty.Dispatching(); h.reporting {
				h.reportBlocks()
			}
			return
		}
		if len(report.Blocks) > 0 || report.Ended {
			h.logf("reports %+v", report)
		}
		if _, known := h.checker.stops[report.Fill]; report.Ended && !known {
			h.checker.stops[report.Fill] = report.Total
		}
		if len(report.Skipped) > 0 {
			h.seen["readout skipped"]++
		}
		askDurably(h.process, func(l *ledger.Ledger, now time.Time) (uint64, error) {
			return l.ReportBlocks(report, now)
		}, func(lacking uint64, err error) {
			if err == nil {
				h.duty.Reported(report.Fill, lacking)
			} else if !h.mayRefuse(err) {
				h.failf("the ledger refuses blocks: %v", err)
			}
			h.reportBlocks()
		})
	})
}

// accept takes a builder's connection, or sends it to the dispatcher.
func (h *hostNode) accept(far *socket, c *connection) {
	h.act(func(n *host.Node, now time.Time) {
		builder := n.Join(now, c.node.Name(), c.limits.SliceBytes)
		if builder == nil {
			instead := h.machineOf(n.Dispatcher(now))
			far.send(func() { c.next = instead })
			far.close()
			return
		}
		c.link = &builderLink{host: h, socket: far, builder: builder, far: c}
		h.links[builder] = c.link
		far.onClosed = func() { h.act(func(n *host.Node, now time.Time) { n.Leave(now, builder) }) }
	})
}

func (l *builderLink) report(report wire.Report) {
	l.host.act(func(n *host.Node, now time.Time) { n.Report(now, l.builder, report) })
}

func (l *builderLink) takeOver(h wire.Handover) {
	if len(h.Open) > 0 {
		l.host.seen["attempt handed over"]++
	}
	l.host.act(func(n *host.Node, now time.Time) { n.TakeOver(now, l.builder, h) })
}

func (l *builderLink) hinder(o wire.Obstacles) { l.host.duty.Hinder(l.builder, o) }

func (l *builderLink) ping() {
	l.host.duty.Ping(l.host.wallClock(), l.builder)
	l.socket.send(func() { l.far.session.Heard(l.far.now) })
}

func (l *builderLink) passOn(orders *model.Orders) {
	l.host.act(func(n *host.Node, now time.Time) { n.Adopt(now, orders) })
}

// skipsAReadout reports whether any dispatcher builds without a readout.
func (w *world) skipsAReadout() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.running != nil && m.running.host != nil && len(m.running.host.duty.Health(m.wallClock()).Skipped) > 0
	})
}
