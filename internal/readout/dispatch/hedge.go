package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// hedgeShare is the second attempts that one success pays for, up to hedgeBurst in hand.
	hedgeShare = 0.1
	hedgeBurst = 32
	// leastLate is how long a slice may take, however quick the others are.
	leastLate = 210 * time.Millisecond
	// probeEvery is how often one slice is hedged when nothing shows that its builder is to blame.
	probeEvery = 2 * time.Second
)

// hedges is the budget for second attempts at slices whose builders are alive.
type hedges struct {
	budget  float64
	probeAt time.Duration // the earliest time for the next probe
}

func (h *hedges) earn() { h.budget = min(h.budget+hedgeShare, hedgeBurst) }

// spare reports whether a trial would leave enough for the slices that need a hedge.
func (h *hedges) spare() bool { return h.budget > hedgeBurst/2 }

// watch applies the two rules for a slice that is held up. If its builder is
// silent it is given out again. If it is late it gets a hedge, within the budget.
func (d *Dispatcher) watch(now time.Duration, orders []Order) []Order {
	for _, a := range d.order {
		switch b := a.builder; {
		case a.cancelled:
		case d.released.Covers(a.slice) && (a.from != fromTrial || d.late(now, a)):
			orders = append(orders, d.cancel(a))
		case now-b.heard > d.timing.Patience:
			b.silent, a.silenced = true, true
			d.builders.doubt(b, now)
			d.takeBack(a)
		case !a.takenBack && d.late(now, a) && d.payForHedge(now, a):
			d.builders.suspend(b, now+d.timing.Patience) // so that the hedge goes elsewhere
			d.takeBack(a)
		}
	}
	return orders
}

// late reports whether an attempt has stopped moving, or has grown old.
func (d *Dispatcher) late(now time.Duration, a *attempt) bool {
	if a.seen.Stage == wire.Fetching && d.congested() && now-a.given < d.flow.typical+3*d.congestion.waited {
		return false
	}
	allowed := max(leastLate, 2*d.flow.typical)
	if a.from == fromAgain { // it is half a slice, with the quickest builder, and late already
		allowed /= 2
	}
	return now-a.advanced > max(leastLate, d.timing.Patience, d.flow.typical) || now-a.given-a.excused > allowed
}

// payForHedge takes from the budget if a later attempt has overtaken this one. Otherwise all may wait
// for the same readout or stores, and hedges would only add load. If no later slice can show that, one hedge does.
func (d *Dispatcher) payForHedge(now time.Duration, a *attempt) bool {
	h, elsewhere := &d.hedges, len(d.builders.ranking) > 1
	if elsewhere && d.flow.newest > a.given && h.budget >= 1 {
		h.budget--
		return true
	}
	quiet := len(d.fresh)+len(d.again) == 0 && now-d.flow.given > d.timing.Patience/2
	if now < h.probeAt || (!quiet || !elsewhere) && now-a.advanced < probeEvery {
		return false
	}
	h.probeAt = now + probeEvery
	return true
}
