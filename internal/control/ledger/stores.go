package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// SilentAfter is how long a store may go unheard before its copies are made
// again elsewhere. Silence alone never writes data off.
const SilentAfter = 5 * time.Second

type store struct {
	*member
	held  map[*seg]struct{}
	filed int // archives that it holds besides
	heard time.Time
	live  bool
	room  api.Room
	session
}

// session is what the ledger has said to one start of a store's process.
type session struct {
	begun bool
	seq   uint64
	// fresh means that the store has answered this leader. Until then a request
	// may be an old one that was long on its way, and is not believed.
	fresh bool

	inventory   uint64 // the newest asked for
	nextPage    int
	listedTo    segment.ID // how far its pages have reached
	inventoried bool
	recheck     bool   // ask for another when this one is done
	began       uint64 // serial of the session's start

	round, offered uint64    // the full offer last asked for, and last finished
	asked          time.Time // when that was asked for

	doomed  map[segment.ID]struct{} // ordered deleted, and not yet confirmed
	deletes []segment.ID            // doomed in order, among some that no longer are
	copying []*seg
}

// newStore counts a store as live at first, so that a new leader repairs nothing
// before the stores have had time to find it.
func newStore(m *member, now time.Time) *store {
	return &store{member: m, held: map[*seg]struct{}{}, heard: now, live: m.Standing != api.Absent}
}

// takesWrites reports whether the store is a lasting home for data.
func (st *store) takesWrites() bool { return st.live && st.Standing == api.Present }

func (st *store) segments() int { return len(st.held) + st.filed }

func (st *store) isDoomed(id segment.ID) bool {
	_, doomed := st.doomed[id]
	return doomed
}

func (st *store) orderDelete(id segment.ID) {
	if st.begun && !st.isDoomed(id) { // otherwise its inventory will bring the segment up
		st.doomed[id] = struct{}{}
		st.deletes = append(st.deletes, id)
	}
}

// nextDeletes returns the oldest deletions that are still owed.
func (st *store) nextDeletes() []segment.ID {
	for len(st.deletes) > 0 && !st.isDoomed(st.deletes[0]) {
		st.deletes = st.deletes[1:]
	}
	var next []segment.ID
	for _, id := range st.deletes {
		if len(next) == api.MaxOffers {
			break
		}
		if st.isDoomed(id) {
			next = append(next, id)
		}
	}
	return next
}

func (l *Ledger) askInventory(st *store) {
	st.inventory, st.nextPage, st.inventoried, st.recheck = l.next(), 0, false, false
	st.listedTo = segment.ID{}
}

// endSession forgets what was said to a store's process, and what it offered.
func (l *Ledger) endSession(st *store) {
	l.cancelCopies(st)
	for _, s := range l.sortedOffers() {
		if s.replicaOn(st) != nil {
			l.forgetCopy(s, st)
		}
	}
	st.session = session{}
}

func (l *Ledger) sortedOffers() []*seg {
	offers := make([]*seg, 0, len(l.offers))
	for s := range l.offers {
		offers = append(offers, s)
	}
	slices.SortFunc(offers, byOrder)
	return offers
}

func (l *Ledger) noticeSilence() {
	for _, st := range l.stores {
		if st.live && l.now.Sub(st.heard) > SilentAfter {
			st.live = false
			l.cancelCopies(st)
			l.reviewAll(st)
		}
	}
}

// restand follows a change of a store's standing.
func (l *Ledger) restand(st *store) {
	l.unsettle(st)
	l.cancelCopies(st)
	if st.Standing == api.Absent {
		st.live = false
		l.endSession(st)
		for s := range st.held {
			l.forgetCopy(s, st)
		}
	}
	l.reviewAll(st)
}
