package placement

// A store seals a segment at the end of its life, so that the parcels in it reach the ledger whatever becomes of the
// writer. It waits longer only for a first parcel that is still arriving. The rules here see to it that every parcel is
// confirmed however slow the stores are, and that none stays with a pair that is much slower than the rest.

import (
	"slices"
	"time"
)

// mostDoublings keeps the time that a parcel is allowed from overflowing.
const mostDoublings = 20

// Life is how long after its first byte the stores are to seal a segment that this writer has not ended.
func (m *Machine) Life() time.Duration { return m.sealAfter*3/2 + MaxPatience }

// mayOutlast reports whether a parcel could still be on its way at the end of a segment's life. It must then be the first in its segment.
func (m *Machine) mayOutlast(p *parcel) bool {
	return p.outlasted > 0 || p.parks && m.usual > m.Life()/2
}

// Sealed reports that a leg's store has ended its copy in good order. The parcels that it has acknowledged are safe
// there, so the other leg is left to finish them.
func (m *Machine) Sealed(now time.Duration, id Leg) {
	l, g := m.find(id)
	if g == nil {
		return
	}
	if len(l.waiting) == 0 || l.waiting[0].end > g.acked {
		m.Broke(now, id)
		return
	}
	if cut := slices.IndexFunc(l.waiting, func(s sending) bool { return s.end > g.acked }); cut >= 0 {
		m.evictOutlasting(l, l.waiting[cut:])
		l.waiting = l.waiting[:cut]
	}
	if g.sealed = true; m.current == l {
		m.current = nil
	}
	m.Tick(now)
}

// abandon ends a pair that may not have confirmed all its parcels.
func (m *Machine) abandon(now time.Duration, l *pair) {
	if now-l.began >= m.Life() {
		m.evictOutlasting(l, l.waiting)
	}
	m.end(l)
}

func (m *Machine) evictOutlasting(l *pair, sendings []sending) {
	for _, s := range sendings {
		if p := m.unconfirmed(s.parcel); p != nil && p.home == l {
			p.outlasted++
			m.evict(p)
		}
	}
}

// reviewOldPairs looks at each pair once in every Life, and ends it if another is likely to be done sooner.
func (m *Machine) reviewOldPairs(now time.Duration) {
	for i := len(m.pairs) - 1; i >= 0; i-- {
		l := m.pairs[i]
		if len(l.waiting) == 0 || now-l.reviewedAt < m.Life() {
			continue
		}
		if !m.tooSlow(now, l) {
			l.reviewedAt, l.reviewed = now, l.synced()
			continue
		}
		for _, g := range l.legs {
			if g.acked == l.synced() {
				m.leave(now, g.store)
			}
		}
		m.abandon(now, l)
	}
}

// leave keeps further parcels from a slow store, which may be in the current pair too.
func (m *Machine) leave(now time.Duration, slow Store) {
	m.stores.avoid(now, slow)
	if m.current != nil && slices.ContainsFunc(m.current.legs, func(g *leg) bool { return g.store == slow }) {
		m.current = nil
	}
}

// tooSlow reports whether a pair's oldest parcel is confirmed already, or at its present pace needs much longer than a
// fresh start would. All stores may be as slow, so each fresh start doubles the time that the parcel is allowed.
func (m *Machine) tooSlow(now time.Duration, l *pair) bool {
	oldest := l.waiting[0]
	p := m.unconfirmed(oldest.parcel)
	if p == nil {
		return l.homes == 0
	}
	if l.silence(now) >= m.patience.limit(now) { // Tick moves its parcels as soon as other stores answer
		return false
	}
	allowed := max(2*m.usual, m.Life()).Seconds() * float64(int(1)<<min(p.outlasted, mostDoublings))
	bytesPerS := float64(l.synced()-l.reviewed) / (now - l.reviewedAt).Seconds()
	return float64(oldest.end-l.synced()) > bytesPerS*allowed
}
