package sitemodel

import (
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/siteversion"
)

// messageCost is the time that a host takes for one message. It handles them one at a time, which limits it to the
// 70,000 slices a second that the real one has been seen to give out.
const messageCost = 4 * time.Microsecond

// hostNode puts a host.Node on the modelled clock and network, as host.Server does on real ones.
type hostNode struct {
	*process
	duty    *host.Node
	local   *follower.Follower // nil on a farm node
	obeyed  uint64             // the version of control's last orders
	callers []*caller          // by readout; nil for one that it does not call
	links   map[*dispatch.Builder]*connection

	stepAt    time.Duration
	freeAt    time.Duration // when it will have handled the messages that it has
	reportAt  time.Duration
	leading   bool
	summonses summonses
}

func (p *process) startHost(local *follower.Follower) {
	h := &hostNode{process: p, local: local, links: map[*dispatch.Builder]*connection{}, stepAt: never}
	h.duty = host.New(p.wallClock(), host.Config{Self: p.node, Readouts: p.readoutNodes, Farm: p.farmNodes, Boot: p.random.Uint64(), Dispatch: p.config})
	h.duty.SetSiteVersion(siteversion.Third)
	p.host = h
	h.stepIn(h.upTo(dispatch.TickEvery))
}

func (w *world) hosts() []*hostNode {
	hosts := make([]*hostNode, 0, len(w.readouts)+len(w.farm))
	for _, r := range w.readouts {
		hosts = append(hosts, r.host)
	}
	for _, f := range w.farm {
		hosts = append(hosts, f.host)
	}
	return hosts
}

func (h *hostNode) obey(orders model.Orders) {
	if h.obeyed = orders.Version; h.local != nil {
		h.local.Obey(orders)
	}
	h.act(func(now time.Time) { h.duty.Obey(now, orders) })
	h.stepIn(0)
}

// stepIn has the next step come after a wait, unless one is due sooner.
func (h *hostNode) stepIn(wait time.Duration) {
	if at := h.now + wait; at < h.stepAt {
		h.stepAt = at
		h.after(wait+h.cores.wakeUp(), func() {
			if h.stepAt == at {
				h.step()
			}
		})
	}
}

func (h *hostNode) step() {
	h.stepAt = never
	h.act(func(now time.Time) { h.stepIn(h.duty.Step(now)) })
	for readout, end := h.duty.Callees(h.wallClock()); readout < end; readout++ {
		h.keepCalling(readout)
	}
	was := h.leading
	if h.leading = h.duty.Dispatching() && h.duty.Health(h.wallClock()).Dispatching; h.leading && !was {
		h.outcome.tookOffice(h)
	}
	if h.leading && h.now >= h.reportAt {
		h.reportAt = h.now + host.ReportEvery
		if report, due := h.duty.BlockReport(h.wallClock()); due {
			h.duty.Reported(report.Fill, must(h.control.ledger.ReportBlocks(report, h.wallClock())))
		}
	}
}

// act calls change, and then does all that has become due.
func (h *hostNode) act(change func(now time.Time)) host.Output {
	change(h.wallClock())
	out := h.duty.Output()
	for _, m := range out.Messages {
		if c := h.links[m.To]; c != nil {
			c.post(m)
		}
	}
	for _, c := range h.callers {
		if !out.CallAll {
			break
		} else if c != nil {
			c.callIn(0)
		}
	}
	if out.StepNow {
		h.stepIn(0)
	}
	if len(out.Summon) > 0 {
		h.summon(out.Summon)
	}
	h.outcome.Retried += out.Retried
	return out
}

// handle acts on a builder's message, once those before it are done.
func (h *hostNode) handle(change func(now time.Time)) {
	waited := max(h.freeAt-h.now, 0)
	h.freeAt = h.now + waited + messageCost
	h.after(waited, func() {
		h.duty.Queued(waited)
		h.act(change)
	})
}
