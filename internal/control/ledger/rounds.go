package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// A provisional verdict may win only once any released result on its IDs has been
// offered. That result was on two racks. So it has been if every rack has spoken,
// or if all but one have and none of those can have lost anything. No length of
// silence shows that: a rack that is gone looks like one that is paused, and a
// disk that was rolled back like one that was not.

// stalledAfter is how long a store may take over a round before the operator is told.
// One whose disk is full or failing cannot seal, and so cannot offer, its open segments.
const stalledAfter = 30 * time.Second

// noteBoot records which process of a store has called. A new one may have an empty or old disk.
func (l *Ledger) noteBoot(st *store, boot uint64) {
	if st.Boot != boot {
		if st.Boot != 0 || len(l.runs) > 0 {
			l.noteRisk(st)
		}
		st.Boot = boot
		st.Emptied = false
		l.saveMember(st.member)
		if st.Standing == api.Present { // otherwise it takes no parcels that it could lose
			l.unsettle(st)
		}
	}
}

// unsettle records that a store no longer answers for all that it was sent in the runs so far.
func (l *Ledger) unsettle(st *store) {
	if newest := uint32(len(l.runs)); st.Unsettled != newest {
		st.Unsettled = newest
		l.saveMember(st.member)
	}
}

// mayHold reports whether a store may have parcels of a run. Builders can learn late
// that it is retired, but never later than of the next run.
func (st *store) mayHold(run uint32) bool {
	return st.Standing == api.Present || st.Standing == api.Retired && !st.Emptied && st.Unsettled >= run
}

// askRound has every store offer all that it holds, and returns a serial that those rounds will be above.
func (l *Ledger) askRound() uint64 {
	l.asked = l.next()
	return l.asked
}

// answers reports whether a store can be expected to finish its round.
func (st *store) answers(now time.Time) bool {
	return st.live && (st.offered == st.round || now.Sub(st.asked) < stalledAfter)
}

// offeredUpTo gives a serial such that every result of the run that was on two racks
// before it has been offered. It is 0 if that needs a store which does not answer.
func (l *Ledger) offeredUpTo(run uint32) uint64 {
	offered := map[int]uint64{} // by rack: the least of its stores
	for _, st := range l.stores {
		if !st.mayHold(run) {
			continue
		}
		own := max(st.offered, 1)
		if !st.answers(l.now) {
			own = 0 // its offers are not waited for, so they must not count as made
		}
		if least, ok := offered[st.Node.Rack]; !ok || own < least {
			offered[st.Node.Rack] = own
		}
	}
	if len(offered) < 2 {
		return math.MaxUint64 // nothing is on two racks, so nothing can win anyway
	}
	racks := slices.SortedFunc(maps.Keys(offered), func(a, b int) int { return cmp.Or(cmp.Compare(offered[a], offered[b]), cmp.Compare(a, b)) })
	last := racks[0]
	if slices.ContainsFunc(l.stores, func(st *store) bool { return st.Node.Rack != last && st.Unsettled >= run }) {
		return offered[last]
	}
	return offered[racks[1]]
}

// awaited names the silent or stalled stores without which a provisional verdict cannot win,
// a run or a block cannot end, no all-clear can come, or a new leader cannot begin.
func (l *Ledger) awaited() (names []string) {
	if !l.mirror.current() {
		return l.unchecked()
	}
	oldest := uint32(math.MaxUint32)
	if at := slices.IndexFunc(l.runs, (*run).needsHearing); at >= 0 {
		oldest = l.runs[at].Number
	}
	for s := range l.offers {
		if s.offer.provisional {
			oldest = min(oldest, s.offer.firstRun)
		}
	}
	if oldest == math.MaxUint32 || l.offeredUpTo(oldest) > 0 {
		return namesOf(l.sweepAwaits())
	}
	for _, st := range l.stores {
		if !st.answers(l.now) && st.mayHold(oldest) {
			names = append(names, st.Node.Name())
		}
	}
	return names
}
