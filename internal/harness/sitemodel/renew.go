package sitemodel

import (
	"slices"

	"valmont.example/kestrel/internal/harness/agenda"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file models how a builder takes its grants back, by replacing a link that is clogged with answers that it no longer needs.

// handshakeMessages is what a new link costs a readout's processor.
const handshakeMessages = 4

func (p *piece) needed() bool { return p.stage == wire.Fetching }

// clogged is as in package fetch.
func (l *source) clogged() bool {
	if len(l.unanswered) == 0 || l.unanswered[0].needed() || l.ran()-l.unanswered[0].grantedAt < timing.CloggedAfter {
		return false
	}
	var surplus float64
	for _, p := range l.unanswered {
		if surplus += p.events; p.needed() {
			surplus -= 2 * p.events
		}
	}
	return surplus > 0
}

// renewIfClogged has the readout greet a new link, which then replaces this one.
func (l *source) renewIfClogged() {
	if !l.clogged() {
		return
	}
	l.port.compute(handshakeMessages*l.Costs.Message, func() {
		if l.dead || !l.clogged() || len(l.unsent) == 0 || l.unsent[0].needed() || len(l.unsent[0].uses) == 0 {
			return
		}
		for _, use := range l.unsent[0].uses {
			use.abort()
		}
		l.unsent[0].withdrawn = true
		unneeded := slices.DeleteFunc(slices.Clone(l.unsent), (*piece).needed)
		l.unsent = slices.DeleteFunc(l.unsent, func(p *piece) bool { return !p.needed() })
		for _, p := range unneeded {
			p.sending, p.counted = job{}, 0
			l.pieces.send(func() { l.land(p, 0) })
		}
		if len(l.unsent) > 0 {
			l.sendNext()
		}
	})
}

// abort ends a use of a resource, unless it is done already.
func (j job) abort() {
	r := j.on
	r.advance()
	var others agenda.Agenda[user]
	for r.users.Len() > 0 {
		if at, other := r.users.Take(); other.number != j.number {
			others.Add(at, other)
		}
	}
	r.users = others
	r.plan()
}
