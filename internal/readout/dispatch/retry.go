package dispatch

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// TickEvery is how often Tick must be called.
const TickEvery = 10 * time.Millisecond

const (
	// retryShare is the second attempts that one success pays for, up to retryBurst in hand.
	retryShare = 0.1
	retryBurst = 32
	// leastStall is how long a slice may take, however quick the others are.
	leastStall = 210 * time.Millisecond
	// lastResort is when a slice is tried elsewhere although nothing else gets through either.
	lastResort = 2 * time.Second
	// longestSample keeps one stall from spoiling an average of attempts' times.
	longestSample = lastResort / 4
)

// retryState is the evidence by which a slow builder is told from a slow source or slow stores.
type retryState struct {
	ticked    time.Duration
	typical   time.Duration // from assignment to durable
	newest    time.Duration // when the youngest successful attempt was given
	lastGiven time.Duration // when the youngest attempt of all was given
	budget    float64
	lastTried time.Duration // the last retry with no evidence for it
}

func (s *retryState) succeeded(now time.Duration, a *attempt) {
	took := min(now-a.given, longestSample)
	s.typical = smooth(cmp.Or(s.typical, took), took)
	s.newest = max(s.newest, a.given)
	s.budget = min(s.budget+retryShare, retryBurst)
}

// worthwhile reports whether a live builder's slow attempt should get a twin, and pays for it.
// Only when a later attempt has overtaken it is the builder to blame. Otherwise
// all wait for the same source or stores, and retries would only add load.
// If no later attempt was given and none is due, as when the beam stops, one twin serves as that test.
func (s *retryState) worthwhile(now time.Duration, a *attempt, patience time.Duration, moreDue bool) bool {
	stalled, allowed, overtakenBy := now-a.progress, max(leastStall, 2*s.typical), patience/2
	if a.again { // it is half a slice, with the quickest builder, and late already
		allowed, overtakenBy = allowed/2, 0
	}
	overtaken := s.newest > a.given+overtakenBy
	last := !a.again && !moreDue && s.lastGiven <= a.given+overtakenBy
	if stalled > allowed && (overtaken || last) && s.budget >= 1 {
		s.budget--
		return true
	}
	if stalled > lastResort && now-s.lastTried > patience {
		s.lastTried = now
		return true
	}
	return false
}

// Tick takes back slices that show no progress, and appends to orders the
// cancelling of attempts whose slices are durable already.
func (d *Dispatcher) Tick(now time.Duration, orders []Order) []Order {
	d.order = slices.DeleteFunc(d.order, func(a *attempt) bool { return a.ended })
	d.unbench(now)
	// A dispatcher that was held up itself has reports waiting, and blames nobody.
	heldUp := now-d.retry.ticked > d.timing.Patience/2
	d.retry.ticked = now
	for _, a := range d.order {
		b := a.builder
		switch {
		case heldUp:
			b.heard, a.progress = now, now
		case a.cancelled:
		case d.released.Covers(a.slice):
			orders = append(orders, d.cancel(a))
		case now-b.heard > d.timing.Patience:
			b.silent, a.silenced = true, true
			d.reorder(b)
			d.takeBack(a)
		case !a.takenBack && d.retry.worthwhile(now, a, d.timing.Patience, len(d.todo) > 0):
			b.silent = true // until its next word, so that the twin goes elsewhere
			d.reorder(b)
			d.takeBack(a)
		}
	}
	return orders
}

// Recall cancels every attempt and takes its slice back. It is for when a
// readout that they wait for has been recorded as absent.
func (d *Dispatcher) Recall(orders []Order) []Order {
	for _, a := range d.order {
		if !a.ended && !a.cancelled {
			orders = append(orders, d.cancel(a))
		}
	}
	return orders
}

func (d *Dispatcher) cancel(a *attempt) Order {
	a.cancelled = true
	d.takeBack(a)
	return Order{To: a.builder, Assign: wire.Assign{Attempt: a.number}, Cancel: true}
}
