package sitemodel

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// This file has the protocol between builders and hosts, as package builder and host.Server carry it out.

// handshake is the time that it takes to open a connection.
const handshake = 2 * time.Millisecond

// connection joins a builder to a host.
type connection struct {
	*farmNode
	at       *hostNode
	next     site.Node // the node to try afterwards
	up, down stream
	record   *dispatch.Builder // the host's, once it has accepted the builder
	setup    *wire.Setup
}

func (w *world) hostAt(node site.Node) *hostNode {
	if node.Role == site.Farm {
		return w.farm[node.Index].host
	}
	return w.readouts[node.Index].host
}

// workFor leaves the present dispatcher, dials a node, and works for it if it dispatches.
func (f *farmNode) workFor(h *hostNode) {
	if f.current != nil {
		f.current.hangUp()
	}
	following := f.readoutNodes[(h.node.Index+1)%f.Readouts]
	if h.node.Role == site.Farm {
		following = f.readoutNodes[f.random.IntN(f.Readouts)]
	}
	c := &connection{farmNode: f, at: h, next: following, up: stream{to: h.process, last: f.now + handshake}, down: stream{to: f.process}}
	f.current = c
	link := builder.Link{
		Able: func() bool { return c.setup != nil }, BufferFill: func() float64 { return 0 }, Obstacles: func() wire.Obstacles { return wire.Obstacles{} },
		Laggards: f.laggards, Last: &f.last, Builders: f.Builders,
		Close:  func() { c.next = following; c.leave() },
		Send:   func(r wire.Report) { c.tell(func(now time.Time) { h.duty.Report(now, c.record, r) }) },
		Hinder: func(o wire.Obstacles) { c.tell(func(time.Time) { h.duty.Hinder(c.record, o) }) },
		Ping: func() {
			c.tell(func(now time.Time) {
				h.duty.Ping(now, c.record)
				c.answer(func() {})
			})
		},
		HandOver: func(work wire.Handover) { c.tell(func(now time.Time) { h.duty.TakeOver(now, c.record, work) }) },
	}
	if f.session == nil {
		f.session = builder.NewSession(f.now, f.config.Timing, link)
	} else {
		f.session.Connect(f.now, link)
	}
	if h.dead {
		c.down.send(c.leave)
	}
	c.up.send(func() { h.handle(c.accept) })
}

// accept is the host's answer to a builder that has come.
func (c *connection) accept(now time.Time) {
	h := c.at
	if h.local != nil && !h.duty.Dispatching() { // it may not have asked who dispatches for seconds
		if call, _, due := h.duty.CallFor(now, h.node.Index); due {
			h.duty.Hear(now, h.node.Index, new(h.local.Answer(now, &call)))
		}
	}
	if c.record = h.duty.Join(now, c.node.Name(), c.SliceBytes); c.record != nil {
		h.links[c.record] = c
		return
	}
	instead := h.duty.Dispatcher(now)
	c.answer(func() { c.next = instead; c.leave() })
}

// tell sends the host a message.
func (c *connection) tell(take func(now time.Time)) {
	if c.current == c {
		c.up.send(func() {
			c.at.handle(func(now time.Time) {
				if c.record != nil {
					take(now)
				}
			})
		})
	}
}

// answer sends the builder a message.
func (c *connection) answer(take func()) {
	c.down.send(func() {
		if c.current == c {
			c.session.Heard(c.now)
			take()
		}
	})
}

// post sends the builder what the host's Output has for it.
func (c *connection) post(m host.Message) {
	c.answer(func() {
		switch {
		case m.Close:
			c.leave()
		case m.Setup != nil:
			c.setup, c.next = m.Setup, c.at.node
			c.session.Follow(c.now, m.Setup)
			c.session.Describe(c.now, []wire.MenuCosts{c.costs})
		case m.Cancel:
			c.session.Cancel(m.Attempt)
		default:
			c.begin(m.Assign)
		}
	})
}

// hangUp ends the connection. The builder's attempts go on.
func (c *connection) hangUp() {
	c.tell(func(now time.Time) {
		c.at.duty.Leave(now, c.record)
		delete(c.at.links, c.record)
	})
	c.current = nil
	c.session.Disconnect(c.now)
}

// leave hangs up, and soon tries the next node. A builder of a large farm that has been idle waits for longer.
func (c *connection) leave() {
	if c.current != c {
		return
	}
	c.hangUp()
	spread := min(time.Duration(max(c.Builders-100, 0))*time.Millisecond, c.now-c.givenAt)
	c.seekWork(c.config.Timing.Gather+c.upTo(spread), c.next)
}

// seekWork tries a node after a wait, unless a summons has come meanwhile.
func (f *farmNode) seekWork(wait time.Duration, at site.Node) {
	f.after(wait, func() {
		if f.current == nil {
			f.workFor(f.hostAt(at))
		}
	})
}

// summonses is the farm nodes that a new dispatcher has still to call, a few at a time.
type summonses struct {
	waiting  []site.Node
	underWay int
}

func (h *hostNode) summon(farm []site.Node) {
	const atOnce, longest = 16, 20 * time.Millisecond
	s := &h.summonses
	if slices.Contains(h.control.ledger.Orders().Watchers(h.readoutNodes), h.node) { // the builders stand by for it
		for i, node := range farm {
			f := h.farm[node.Index]
			h.after(time.Duration(i)*messageCost, func() { (&stream{to: f.process}).send(func() { f.workFor(h) }) })
		}
		return
	}
	if len(farm) > 0 {
		s.waiting = slices.Clone(farm)
		h.random.Shuffle(len(farm), func(i, j int) { s.waiting[i], s.waiting[j] = s.waiting[j], s.waiting[i] })
	}
	for s.underWay < atOnce && len(s.waiting) > 0 && h.duty.Dispatching() {
		f, takes := h.farm[s.waiting[0].Index], handshake
		if s.waiting = s.waiting[1:]; f.current != nil && f.current.at == h && f.current.record != nil {
			continue
		} else if f.pausedUntil > h.now {
			takes = longest
		}
		s.underWay++
		h.after(takes, func() { s.underWay--; h.summon(nil) })
		sent := h.now
		(&stream{to: f.process}).send(func() {
			if f.now-sent < host.AnswerWithin {
				f.workFor(h)
			}
		})
	}
}
