package placement

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

const (
	// hedge is how long an opening waits before it asks one more store.
	hedge = 40 * time.Millisecond
	// eagerLegs may be asked without that wait, so that a few refusals cost nothing.
	eagerLegs = 5
	// maxOpeningLegs bounds the stores that are being asked at once.
	maxOpeningLegs = 6
	// openTimeout frees the place of a leg that got no answer.
	openTimeout = 3 * time.Second
	// resumeGrace is the head start that old pairs get when stores answer after a long search.
	resumeGrace = 100 * time.Millisecond
)

// opening is the search for the next pair. It asks two stores for a file, then
// one more after each hedge, and the first two in different racks to answer win.
type opening struct {
	pair
	plan    []Store // the two that are asked first, if the last survey found such
	asked   int
	askedAt time.Duration
	startAt time.Duration
	emptyAt time.Duration // the last time at which it had no two ready legs
}

// justResumed reports whether two stores have just answered after a long time in which none did.
// All stores were then paused or cut off, so the old pair is probably about to acknowledge too.
func (o *opening) justResumed(now time.Duration) bool {
	return o.emptyAt-o.startAt >= 3*MinPatience && now-o.emptyAt < resumeGrace
}

// open carries the search on, and returns two ready legs once there are such.
func (m *Machine) open(now time.Duration, need int64) (a, b *leg) {
	if m.next == nil {
		m.next = &opening{pair: pair{name: m.random.Uint64()}, startAt: now, plan: m.plan(now, need)}
	}
	o := m.next
	m.dropLegs(&o.pair, func(g *leg) bool {
		late := !g.ready && now-g.since >= openTimeout
		if late {
			m.stores.avoid(now, g.store)
		}
		return late || !m.stores.wanted(g)
	})
	if a, b = o.ready(); a != nil {
		return a, b
	}
	o.emptyAt = now
	for len(o.legs) < maxOpeningLegs && (len(o.legs) < 2 && o.asked < eagerLegs || now-o.askedAt >= hedge) {
		store, ok := m.choose(now, o, need)
		if !ok {
			break
		}
		if o.asked == 0 { // Only one store is the standby, so any pair has a copy in memory.
			o.name = segment.WithStandby(o.name, store.Index)
		}
		m.lastLeg++
		o.legs = append(o.legs, &leg{id: m.lastLeg, store: store, since: now, lastResort: m.stores.byIndex[store.Index].drained})
		o.asked, o.askedAt = o.asked+1, now
		m.actions = append(m.actions, Action{Verb: Open, Leg: m.lastLeg, Store: store.Index, Name: o.name, Need: need})
	}
	return nil, nil
}

// plan draws the next pair. It prefers stores that have room for a segment like the last, and not only for need.
func (m *Machine) plan(now time.Duration, need int64) []Store {
	m.stores.forgive(now)
	if m.current != nil {
		if pair := m.planPair(max(m.current.sent, need)); pair != nil {
			return pair
		}
	}
	return m.planPair(need)
}

func (o *opening) ready() (a, b *leg) {
	for _, g := range o.legs {
		switch {
		case !g.ready:
		case a == nil:
			a = g
		case g.store.Rack != a.store.Rack:
			return a, g
		}
	}
	return nil, nil
}

func (m *Machine) stopOpening() {
	if m.next != nil {
		m.dropLegs(&m.next.pair, every)
		m.next = nil
	}
}

// fit rates how well a store would pair with the legs of an opening. A cost of 0 is best, and ok is false if the store
// could not complete a pair.
func fit(store Store, legs []*leg) (cost float64, ok bool) {
	sameRack := func(g *leg) bool { return g.store.Rack == store.Rack }
	if slices.ContainsFunc(legs, func(g *leg) bool { return g.store == store || g.ready && sameRack(g) }) {
		return 0, false
	}
	if slices.ContainsFunc(legs, sameRack) {
		return sameRackCost, true
	}
	return 0, true
}
