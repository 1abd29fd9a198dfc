package sitemodel

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file models package fetch and the readouts' senders. A piece takes the readout's processor, then both nodes'
// ports at once, and then the builder's processor.

// source is a builder's connection to a readout, which answers its grants in order.
type source struct {
	*farmNode
	port           *port
	grants, pieces stream
	// unanswered has the pieces that the builder waits for, and unsent those of them whose grants the readout has.
	unanswered, unsent []*piece
	// longest and records are the longest wait that has ended, and the events that have come, since the builder's last report.
	longest time.Duration
	records float64
	warm    bool // it has carried a piece
}

// piece is a readout's part of one round of a slice.
type piece struct {
	*attempt
	number    int  // of its port
	slow      bool // as fetch.Queue.Next said
	events    float64
	grantedAt time.Duration // by process.ran
	sending   job           // at the readout's port
	counted   float64       // the events that source.records has had
	// uses is what sending it takes of cores and ports. withdrawn means that its link has been replaced meanwhile.
	uses      []job
	withdrawn bool
}

// fetch begins a round.
func (a *attempt) fetch() {
	a.enter(wire.Fetching)
	var asked []int
	for number, p := range a.ports {
		if a.rounds[0].fetches(p) > 0 && !slices.Contains(a.Assign.Skip, p.node.Index) {
			asked = append(asked, number)
		}
	}
	a.toGrant = fetch.Arrange(&a.order, a.Assign.Attempt, asked, func(port int) int { return port })
	if a.awaited = len(asked); a.awaited == 0 {
		a.judge()
	}
	a.fillWindow()
}

// fillWindow sends as many grants as the window allows, for the oldest attempt first.
func (f *farmNode) fillWindow() {
	for _, a := range f.attempts {
		for a.toGrant.Len() > 0 && f.granted < f.Window {
			number, slow := a.toGrant.Next(float64(f.grantedSlow) / float64(f.Window))
			l := &f.links[number]
			p := &piece{attempt: a, number: number, slow: slow, events: a.events() * a.rounds[0].fetches(l.port), grantedAt: f.ran()}
			a.toGrant.Granted(p.grantedAt, slow)
			if f.granted++; slow {
				f.grantedSlow++
			}
			l.unanswered = append(l.unanswered, p)
			l.grants.send(func() { l.takeGrant(p) })
		}
	}
}

func (l *source) takeGrant(p *piece) {
	must(0, l.port.releases.Take(&wire.Grant{Fill: p.Job.Fill, Term: p.Job.Term, Release: p.Job.Release}, l.port.Free))
	if l.unsent = append(l.unsent, p); len(l.unsent) == 1 {
		l.sendNext()
	}
}

func (l *source) sendNext() {
	p, from := l.unsent[0], l.port
	next := func() {
		if l.unsent = l.unsent[1:]; len(l.unsent) > 0 && !l.dead {
			from.after(0, l.sendNext)
		}
	}
	if from.freed.Overlaps(p.Range) {
		released := from.released.Within(p.Range)
		givenUp := from.freed.Within(p.Range).Minus(released)
		l.pieces.send(func() {
			p.refused(released, givenUp)
			l.land(p, 0)
		})
		next()
		return
	}
	each, group := p.events*from.share, float64(from.readouts) // in whole events
	bytes := each * group * float64(l.EventBytes)
	sending := l.Costs.Message + scaled(l.Costs.Send, each)
	if p.events < p.attempt.events() {
		sending += scaled(l.Costs.Pick, p.attempt.events()*from.share)
	}
	if !l.warm {
		sending, l.warm = sending+scaled(l.ColdLink, from.coldness), true
	}
	portsToPass := 2
	passed := func() {
		if portsToPass--; portsToPass == 0 {
			l.pieces.send(func() {
				l.work(scaled(l.Costs.Message+scaled(l.Costs.Receive, each), group), func() { l.land(p, bytes) })
			})
		}
	}
	p.uses = append(p.uses, from.cores.use(sending.Seconds(), from.process, func() {
		if p.withdrawn {
			return
		}
		receiving := l.wire.use(bytes, nil, passed)
		p.sending = from.wire.use(bytes/group, nil, func() {
			if p.withdrawn {
				return
			}
			from.lent(p.Range.First)
			p.fetched += bytes
			l.outcome.sent(p.attempt, bytes)
			passed()
			next()
		})
		p.uses = append(p.uses[:0], receiving, p.sending)
	}))
}

// countArrived adds the events of a piece that have come since the last call.
func (l *source) countArrived(p *piece) {
	arrived := p.events * p.sending.done()
	l.records, p.counted = l.records+arrived-p.counted, arrived
}

func (l *source) land(p *piece, bytes float64) {
	waited := l.ran() - p.grantedAt
	l.unanswered = slices.DeleteFunc(l.unanswered, func(other *piece) bool { return other == p })
	l.granted, l.longest = l.granted-1, max(l.longest, waited)
	l.countArrived(p)
	if l.order.Note(p.number, waited); p.slow {
		l.grantedSlow--
	}
	if p.stage == wire.Fetching {
		p.Job.Progress.Add(uint64(bytes))
		p.waits[p.number] += p.toGrant.Waited(l.ran(), waited, p.slow)
		if p.awaited--; p.awaited == 0 {
			p.judge()
		}
	}
	l.fillWindow()
}

// chargeUnanswered counts the grants that are still waiting as an attempt is cut short.
func (a *attempt) chargeUnanswered() {
	for i := range a.links {
		for _, p := range a.links[i].unanswered {
			if p.attempt == a {
				a.waits[i] += a.toGrant.Waited(a.ran(), a.ran()-p.grantedAt, p.slow)
			}
		}
	}
	a.after(0, func() { // by when the attempt has ended
		for i := range a.links {
			a.links[i].renewIfClogged()
		}
	})
}

// slowest is as fetch.Job.Slowest.
func (a *attempt) slowest() (readout int, waited time.Duration) {
	var sum, asked time.Duration
	for _, wait := range a.waits {
		sum, asked = sum+wait, asked+min(wait, 1)
	}
	longest := slices.Max(a.waits)
	if p := a.ports[slices.Index(a.waits, longest)]; p.readouts == 1 || a.Grouped { // one of many machines does not stand out
		return p.node.Index, min(longest-(sum-longest)/max(asked-1, 1), a.Result.Fetching)
	}
	return 0, 0
}

// laggards is as fetch.Fetcher.Laggards.
func (f *farmNode) laggards() (laggards []wire.Laggard) {
	for range f.links {
		if len(laggards) == wire.MostLaggards {
			break
		}
		l := &f.links[f.laggardTurn]
		f.laggardTurn = (f.laggardTurn + 1) % len(f.links)
		if len(l.unanswered) > 0 {
			l.longest = max(l.longest, f.ran()-l.unanswered[0].grantedAt)
			l.countArrived(l.unanswered[0])
		}
		for i := 0; l.longest > timing.LagAfter && i < l.port.readouts && len(laggards) < wire.MostLaggards; i++ {
			laggards = append(laggards, wire.Laggard{Readout: l.port.node.Index + i, Waited: l.longest, Records: l.records})
		}
		l.longest, l.records = 0, 0
	}
	return laggards
}
