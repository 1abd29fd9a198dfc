package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// In a *round*, a store seals and offers everything that it holds. A provisional verdict may win only after every
// released result on the same IDs has been offered. Such a result was on two racks. So it has been offered once every
// rack has finished a round, or once all racks but one have, provided that none of those can have lost data. A timeout
// cannot replace this rule, because a destroyed rack looks like a paused one, and a rolled-back disk looks like a sound
// one.

// stalledAfter is how long a store may take over a round before the operator is told.
// One whose disk is full or failing cannot seal, and so cannot offer, its open segments.
const stalledAfter = 30 * time.Second

// offers reports whether a store can be expected to seal and offer what it holds.
func (st *store) offers() bool { return st.live && !st.unsealable }

// answers reports whether a store is live, and is not overdue with its round.
func (st *store) answers(now time.Time) bool {
	return st.offers() && (st.offered == st.round || now.Sub(st.asked) < stalledAfter)
}

// rounds has the stores offer all that they hold, and knows how far they have.
type rounds struct {
	*txn
	members *members

	asked uint64 // serial after which every store is to begin a round
}

// ask requests a round from every store, and returns a serial that is lower than the serials of those rounds.
func (ro *rounds) ask() uint64 {
	ro.askAfter(ro.next())
	return ro.asked
}

func (ro *rounds) askAfter(serial uint64) { ro.asked = serial }

// offeredUpTo returns a serial such that every result of the fill that was on two racks before that serial has been
// offered. It returns 0 while a store that is needed does not answer.
func (ro *rounds) offeredUpTo(fillNumber ids.Fill) uint64 {
	offered := map[int]uint64{} // by rack: the oldest round that one of its stores has finished last
	for _, st := range ro.members.stores {
		if !ro.members.mayHold(st, fillNumber) {
			continue
		}
		own := max(st.offered, 1)
		if !st.answers(ro.now) {
			own = 0 // even if it finished an earlier round
		}
		if least, ok := offered[st.Node.Rack]; !ok || own < least {
			offered[st.Node.Rack] = own
		}
	}
	if len(offered) < 2 { // the other copies are written off, so no store that is left can be spared
		return slices.Min(append(slices.Collect(maps.Values(offered)), math.MaxUint64))
	}
	racks := slices.SortedFunc(maps.Keys(offered), func(a, b int) int { return cmp.Or(cmp.Compare(offered[a], offered[b]), cmp.Compare(a, b)) })
	last := racks[0]
	if slices.ContainsFunc(ro.members.stores, func(st *store) bool { return st.Node.Rack != last && st.Unsettled >= fillNumber }) {
		return offered[last]
	}
	return offered[racks[1]]
}

// settleStores is called when a sweep has ended, whose rounds were asked for at a serial. If no store was left out, the
// other copy of whatever a store had lost has been found and copied, so that loss makes no verdict wait any more.
func (ro *rounds) settleStores(asked uint64) {
	leftOut := func(st *store) bool { return ro.members.mayHold(st, 0) && st.offered <= asked }
	if slices.ContainsFunc(ro.members.stores, leftOut) {
		return
	}
	for _, st := range ro.members.stores {
		if st.Standing == model.Present && st.Unsettled != 0 {
			st.Unsettled = 0
			ro.members.save(st.member)
		}
	}
}
