package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	// watchSpacing is the time between a watcher's calls, which go round all the readouts.
	watchSpacing = 15 * time.Millisecond
	// askOrdersEvery is how often a farm node that has no orders asks a readout, since it may be a host.
	askOrdersEvery = time.Second
	// How many boundaries a readout is asked for at once.
	fewBoundaries, manyBoundaries = 8, 4096
)

// contact is what a node knows of its calls to one readout, whether it dispatches or not.
type contact struct {
	called time.Time
	// epoch is the epoch of the readout's orders, if the readout has answered.
	epoch    model.Epoch
	answered bool
	// lost means that the last attempt to connect to it failed.
	lost bool
}

// Callees returns the readouts that the node must call, as a range of indexes.
func (n *Node) Callees(now time.Time) (first, end int) {
	switch {
	case n.lead != nil || n.turn.Watches():
		return 0, len(n.Readouts)
	case n.Self.Role == site.Readout:
		return n.Self.Index, n.Self.Index + 1
	case n.orders.Version == 0 && now.Sub(n.began) >= idleStepEvery: // control has had its chance
		first = (n.Self.Index + int(now.Sub(n.began)/askOrdersEvery)) % len(n.Readouts)
		return first, first + 1
	}
	return 0, 0
}

// CallFor returns the call to make to a readout now, and how long to wait before the next call unless Output asks for
// one sooner. No call is due unless the readout is among the Callees.
func (n *Node) CallFor(now time.Time, readout int) (call wire.Call, next time.Duration, due bool) {
	first, end := n.Callees(now)
	if readout < first || readout >= end {
		return call, 0, false
	}
	c := &n.peers[readout]
	call = wire.Call{Claim: n.turn.Claim(now), Epoch: n.orders.Epoch()}
	if c.called = now; c.answered && call.Epoch.After(c.epoch) {
		call.Orders = new(n.orders)
	}
	switch {
	case n.lead != nil:
		next = n.lead.call(now, readout, &call)
	case n.turn.Watches():
		next = n.untilBeat(now, n.watchRound(), readout)
	case n.Self.Role == site.Readout:
		next = n.untilBeat(now, n.standbyPeriod(), 0)
	default:
		next = askOrdersEvery
	}
	if n.sentinel(readout) >= 0 && (n.lead != nil || n.watchesSentinels()) {
		next = min(next, n.untilBeat(now, timing.SentinelEvery, 0))
	}
	return call, next, true
}

// sentinel returns a readout's number among the sentinels, or -1.
func (n *Node) sentinel(readout int) int {
	return slices.Index(n.readouts[:min(len(n.readouts), timing.Sentinels)], readout)
}

// watchesSentinels reports whether this node is a host that may go by the sentinels' word. Before site version 3 a
// dispatcher may call them seldom, and a needless takeover costs all the work in flight.
func (n *Node) watchesSentinels() bool {
	return n.keeps && n.Self.Role == site.Farm && n.turn.Watches()
}

// call adds a dispatcher's part to a call, and returns the time to the next.
func (l *lead) call(now time.Time, readout int, call *wire.Call) (next time.Duration) {
	n, p := l.node, &l.peers[readout]
	l.endCall(now, p) // one that had no answer
	call.Regard, call.Brief = p.regard, p.news == l.news && now.Sub(p.told) < n.calls.FullEvery-dispatch.TickEvery
	call.Informed = l.informed && now.Sub(n.stepped) < n.calls.Silence
	call.HoldSpill = l.session.dispatcher.HoldsSpill()
	if p.called, p.brief = now, call.Brief; !call.Brief {
		p.told, p.news = now, l.news
	}
	count, next := fewBoundaries, n.untilBeat(now, n.calls.Every, readout)
	if slices.Contains(l.witnesses, readout) {
		count, next = manyBoundaries, n.untilBeat(now, min(n.Dispatch.Timing.Gather/2, dispatch.TickEvery), 0)
	} else if slices.Contains(n.readouts[:min(len(n.readouts), witnessCount+1)], readout) || p.regard.Hurried && !l.skipped(readout) {
		count = manyBoundaries
	}
	p.asked = p.asked[:0]
	for _, t := range l.fills {
		p.asked = append(p.asked, t.id)
		about := wire.FillCall{
			FillID: t.id, StopBlock: t.stop, Abandoned: t.abandoned, FromBlock: t.vote.Wanted(), Count: count,
			Tenure: l.tenure, KnownMasks: len(t.ordered.Masks), KnownMenus: t.ordered.MenuChanges(), Clock: t.at(now),
		}
		if !call.Brief {
			about.Released, about.GivenUp = t.released, l.session.givenUp(t)
			about.Begun = t.stamps.said(true)
			about.WrongHead = l.wrongHead(now, t, readout)
		}
		about.Held = t.stamps.said(false)
		t.noteCall(readout, &about, call.Brief)
		if l.awaitsWrite(now, t, readout) { // slices wait for its answer
			next = min(next, dispatch.TickEvery)
		}
		call.Fills = append(call.Fills, about)
	}
	return next
}

// Hear processes a readout's answer to the last call.
func (n *Node) Hear(now time.Time, readout int, status *wire.Status) {
	n.Adopt(now, status.Orders) // before any mark is counted, so that no slice is stamped under older orders
	c := &n.peers[readout]
	if n.lead != nil && n.orders.Epoch().After(status.Epoch) && (!c.answered || c.epoch != status.Epoch) {
		n.out.CallAgain = true // with the orders
	}
	c.epoch, c.answered = status.Epoch, true
	n.noteAnswer(readout, true)
	if n.turn.Hear(now, readout, status, now.Sub(c.called)) {
		n.out.CallAll = true
	}
	if i := n.sentinel(readout); i >= 0 && n.watchesSentinels() {
		n.turn.HearSentinel(now, i, c.called)
	}
	if n.followTurn(now); n.lead != nil {
		n.lead.hear(now, readout, status)
	}
}

// Unanswered records a failed attempt to connect to a readout. If its machine answered, only the readout's process is
// down.
func (n *Node) Unanswered(readout int, machineAnswered bool) {
	if n.noteAnswer(readout, false); n.lead != nil {
		n.lead.peers[readout].halted = machineAnswered
		n.lead.assumeDrops(readout)
	}
}

// Reconnected says that the last call to a readout was not sent, because there was no connection. The readout may have
// restarted, so the next call tells it everything that is released.
func (n *Node) Reconnected(readout int) {
	if n.lead != nil {
		n.lead.peers[readout].news = 0
		n.lead.assumeDrops(readout)
	}
}
