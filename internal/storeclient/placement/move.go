package placement

import (
	"slices"
	"time"
)

// TickPeriod is how often Tick should be called, unless the machine is Idle.
const TickPeriod = 10 * time.Millisecond

// Idle reports whether Tick would do nothing until some other event: the only pair is an empty one, and no parcel waits.
func (m *Machine) Idle() bool {
	return len(m.parcels) == 0 && m.next == nil && m.current != nil && len(m.pairs) == 1 && m.current.sent == 0 && !m.expired(0)
}

// Tick acts on the passing of time. Every other event ends with it.
func (m *Machine) Tick(now time.Duration) {
	m.reviewOldPairs(now)
	m.send(now)
	patience := m.patience.limit(now)
	silence := m.suspect(now, patience/2)
	expired := m.current == nil || m.expired(now)
	// The search for a new pair starts at half the patience, so that a pair is ready when the patience runs out.
	if !expired && m.held == 0 && silence < patience/2 {
		m.stopOpening()
	} else if len(m.parcels) > 0 || now >= m.openAt {
		need := m.held
		if expired || silence >= patience/2 {
			need = 0 // any pair will do: parcels without events must keep flowing
		}
		a, b := m.open(now, need)
		planned := (expired || m.held > 0) && len(m.pairs) <= maxPairs
		stalled := silence >= patience
		if a != nil && (planned || m.current == nil || stalled) && (!stalled || !m.next.justResumed(now)) {
			m.move(now, a, b, patience)
			m.send(now)
		}
	}
	m.retire(now)
	m.resurvey(now)
	m.timeHold(now)
}

// putOffOpening lets a writer that has no parcel wait before it replaces a broken pair. When a rack of stores is lost, most
// of the farm needs a new pair, and the writers that do have a parcel would queue behind all the others. Only a large farm
// waits, which is known by its segments staying open for over a second.
func (m *Machine) putOffOpening(now time.Duration) {
	if spread := (m.sealAfter - time.Second) / 2; spread > 0 {
		m.openAt = now + time.Duration(m.random.Int64N(int64(spread)))
	}
}

// timeHold measures for how long a parcel has been waiting for room. A short wait means only that one store is full.
func (m *Machine) timeHold(now time.Duration) {
	if m.held == 0 || !m.wasHeld {
		m.heldSince = now
	}
	m.wasHeld, m.heldFor = m.held > 0, now-m.heldSince
}

// expired reports whether the current pair is due to be replaced.
func (m *Machine) expired(now time.Duration) bool {
	l := m.current
	return m.needsEmpty || l.sent >= SegmentBytes(m.sealAfter) || l.sent > 0 && now-l.began >= m.sealAfter ||
		!m.stores.wanted(l.legs[0]) || !m.stores.wanted(l.legs[1])
}

// suspect avoids each store that has kept a parcel waiting for limit, and returns the longest silence.
func (m *Machine) suspect(now, limit time.Duration) (longest time.Duration) {
	for _, l := range m.pairs {
		if l.homes == 0 {
			continue
		}
		longest = max(longest, l.silence(now))
		for _, g := range l.legs {
			if l.owes(g) && now-g.since >= limit {
				m.stores.avoid(now, g.store)
			}
		}
	}
	return longest
}

// move makes two ready legs the current pair, and takes parcels away from silent ones.
func (m *Machine) move(now time.Duration, a, b *leg, patience time.Duration) {
	for _, l := range m.pairs {
		if l.homes > 0 && l.silence(now) >= patience {
			m.evictAll(l)
			m.patience.rewrites++
		}
	}
	m.current, m.next = &m.next.pair, nil
	m.dropLegs(m.current, func(g *leg) bool {
		if !g.ready {
			m.stores.avoid(now, g.store)
		}
		return g != a && g != b
	})
	m.pairs = append(m.pairs, m.current)
	m.inUse = [2]*leg{a, b}
	m.surveyNewGroup(now)
}

// send gives unplaced parcels to the current pair. Those with events go in order
// and wait for room; those without pass them.
func (m *Machine) send(now time.Duration) {
	m.held, m.needsEmpty = 0, false
	l := m.current
	if l == nil {
		return
	}
	for i := 0; m.unplaced > 0 && i < len(m.parcels) && l.sent < SegmentBytes(m.sealAfter); i++ {
		switch p := &m.parcels[i]; {
		case p.confirmed || p.home != nil || p.parks && (m.held > 0 || m.needsEmpty):
		case p.parks && p.bytes > l.room():
			m.held = p.bytes
		case l.sent > 0 && m.mayOutlast(p):
			m.needsEmpty = true
		default:
			m.sendOne(now, l, p, m.first+uint64(i))
		}
	}
}

func (m *Machine) sendOne(now time.Duration, l *pair, p *parcel, number uint64) {
	if l.sent == 0 {
		l.began, l.reviewedAt = now, now
	}
	for _, g := range l.legs {
		if g.acked == l.sent {
			g.since = now
		}
		m.actions = append(m.actions, Action{Verb: Send, Leg: g.id, Parcel: number})
	}
	if p.sent {
		m.RewrittenBytes += p.bytes
	}
	l.sent += p.bytes
	l.waiting = append(l.waiting, sending{number, l.sent})
	l.homes++
	m.unplaced--
	p.home, p.sent, p.sentAt = l, true, now
}

// retire closes old pairs that are done, or of no more use. One that is done is
// closed with all its bytes acknowledged, so both copies get the same ID.
func (m *Machine) retire(now time.Duration) {
	for {
		i := slices.IndexFunc(m.pairs, func(l *pair) bool {
			return l != m.current && l.homes == 0 &&
				(len(l.waiting) == 0 || l.silence(now) >= linger || len(m.pairs) > maxPairs)
		})
		if i < 0 {
			return
		}
		m.end(m.pairs[i])
	}
}

// Limits on how long a store may be silent before its parcels go elsewhere.
const (
	MinPatience = 150 * time.Millisecond
	MaxPatience = 800 * time.Millisecond
)

// patience follows the slowest recent acknowledgement, so that busy disks are
// not given everything twice, and doubles with each rewrite that brought no confirmation.
type patience struct {
	slowest  time.Duration
	at       time.Duration // when slowest was seen
	rewrites int
}

// recent is the delay of the slowest acknowledgement, which fades by a fifth of the time that has passed since.
func (p *patience) recent(now time.Duration) time.Duration { return p.slowest - (now-p.at)/5 }

func (p *patience) limit(now time.Duration) time.Duration {
	return min(MaxPatience, max(MinPatience<<min(p.rewrites, 3), p.recent(now)*3/2))
}

// observe takes the time between two signs of progress. One long pause counts
// for little, so that it does not blunt the answer to the next failure.
func (p *patience) observe(now, gap time.Duration) {
	if gap = min(gap, p.limit(now)*3/2); gap > p.recent(now) {
		p.slowest, p.at = gap, now
	}
}
