package sitemodel

import (
	"time"

	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/proto/wire"
)

// caller makes a host's calls to one readout, one at a time.
type caller struct {
	*hostNode
	to          *readout
	there, back stream
	connected   bool
	// waiting counts the calls, and is odd while one is under way.
	waiting int
	dueAt   time.Duration
}

func (h *hostNode) keepCalling(readout int) {
	if h.callers == nil {
		h.callers = make([]*caller, h.Readouts)
	}
	if h.callers[readout] == nil {
		h.callers[readout] = &caller{hostNode: h, to: h.readouts[readout]}
		h.callers[readout].callIn(0)
	}
}

// callIn sets the time of the next call.
func (c *caller) callIn(wait time.Duration) {
	at := c.now + wait
	c.dueAt = at
	c.after(wait, func() {
		if c.dueAt == at && c.waiting%2 == 0 {
			c.call()
		}
	})
}

func (c *caller) call() {
	index := c.to.node.Index
	call, next, wanted := c.duty.CallFor(c.wallClock(), index)
	if !wanted {
		c.hangUp()
		c.callers[index], c.dueAt = nil, never
		return
	}
	c.callIn(next)
	var status wire.Status
	answer := func() { status = c.to.duty.Answer(c.wallClock(), &call) }
	hear := func() {
		if c.act(func(now time.Time) { c.duty.Hear(now, index, &status) }).CallAgain {
			c.callIn(0)
		}
	}
	switch {
	case c.to.process == c.process:
		answer()
		hear()
	case c.connected:
		c.exchange(answer, hear, c.hangUp)
	default:
		c.there, c.back = stream{to: c.to.process}, stream{to: c.process}
		c.exchange(func() {}, func() {
			c.connected = true
			c.duty.Reconnected(index)
			c.callIn(0)
		}, func() { c.duty.Unanswered(index, true) })
	}
}

// exchange has the readout serve a request. It then calls answered, or failed if no answer comes in time.
func (c *caller) exchange(serve, answered, failed func()) {
	c.waiting++
	this := c.waiting
	end := func(then func()) {
		if c.waiting != this {
			return
		}
		c.waiting++
		if then(); c.dueAt <= c.now {
			c.callIn(0)
		}
	}
	c.there.send(func() {
		serve()
		c.back.send(func() { end(answered) })
	})
	c.after(host.AnswerWithin, func() { end(failed) })
}

func (c *caller) hangUp() {
	if c.connected {
		c.connected = false
		c.there.send(func() { c.to.duty.HungUp(wire.CandidateOf(c.node)) })
	}
}
