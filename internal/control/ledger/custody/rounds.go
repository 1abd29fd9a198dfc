package custody

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// In a *round*, a store seals and offers everything that it holds. A provisional verdict may win only after every
// released result on the same IDs has been offered. Such a result was on two racks. So it has been offered once every
// rack has finished a round, or once all racks but one have, provided that none of those can have lost data. A timeout
// cannot replace this rule, because a destroyed rack looks like a paused one, and a rolled-back disk looks like a sound
// one.

// Rounds has the stores offer all that they hold, and knows how far they have.
type Rounds struct {
	*persist.Txn
	members *roster.Members

	Asked uint64 // serial after which every store is to begin a round
}

func NewRounds(tx *persist.Txn, members *roster.Members) *Rounds {
	return &Rounds{Txn: tx, members: members}
}

// Ask requests a round from every store, and returns a serial that is lower than the serials of those rounds.
func (ro *Rounds) Ask() uint64 {
	ro.askAfter(ro.Next())
	return ro.Asked
}

func (ro *Rounds) askAfter(serial uint64) { ro.Asked = serial }

// OfferedUpTo returns a serial such that every result of the fill that was on two racks before that serial has been
// offered. It returns 0 while a store that is needed does not answer.
func (ro *Rounds) OfferedUpTo(fillNumber ids.Fill) uint64 {
	offered := map[int]uint64{} // by rack: the oldest round that one of its stores has finished last
	for _, st := range ro.members.Stores {
		if !ro.members.MayHold(st, fillNumber) {
			continue
		}
		own := max(st.Offered, 1)
		if !st.Answers(ro.Now) {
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
	if slices.ContainsFunc(ro.members.Stores, func(st *tracker.Store) bool { return st.Node.Rack != last && st.Unsettled >= fillNumber && !st.Settled }) {
		return offered[last]
	}
	return offered[racks[1]]
}

// SettleStores is called when a sweep has ended, whose rounds were asked for at a serial. If no store was left out, the
// other copy of whatever a store had lost has been found and copied, so that loss makes no verdict wait any more.
func (ro *Rounds) SettleStores(asked uint64) {
	leftOut := func(st *tracker.Store) bool { return ro.members.MayHold(st, 0) && st.Offered <= asked }
	if slices.ContainsFunc(ro.members.Stores, leftOut) {
		return
	}
	for _, st := range ro.members.Stores {
		switch {
		case st.Unsettled == 0 || st.Settled:
			continue
		case st.Standing != model.Retired:
			st.Unsettled = 0
		default:
			st.Settled = ro.SiteVersion() >= siteversion.Fourth
		}
		ro.members.Save(st.NodeEntry)
	}
}
