package ledger

// A fill waits only for the stores on its *list*, since builders write to no others. The list has every store that is
// present, except those that were silent or faulty when the fill began. Such a store is *left out* of the orders until it
// works again. Orders go to the nodes only once their commit is safe, so a store is on the list before its first write.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func (st *store) leftOut() bool { return st.LeftOutFrom != 0 }

// onListOf reports whether builders may have been told to write a fill's results to the store.
func (st *store) onListOf(fill ids.Fill) bool { return !st.leftOut() || fill < st.LeftOutFrom }

// lastListed is the last fill, up to the newest, whose list has the store.
func (st *store) lastListed(newest ids.Fill) ids.Fill {
	if st.leftOut() {
		return min(newest, st.LeftOutFrom-1)
	}
	return newest
}

// beginList leaves the stores that are out of order off the list of a new fill. A store stays on the list if a sweep has
// yet to find the other copies of its parcels, which includes one that builders still reach and control does not.
func (ms *members) beginList(fill ids.Fill) {
	for _, st := range ms.stores {
		swept := !slices.Contains(ms.head.Unswept, st.Node.Index)
		if st.Standing == model.Present && !st.keepsCopies() && swept && !st.leftOut() {
			st.LeftOutFrom = fill
			ms.save(st.member)
		}
	}
}

// leaveOutUntilItCalls keeps a store that is being taken back out of the orders, if the site has done without it. It can
// lack only what it may have been sent, so a new disk in its place then counts as no loss.
func (pr *presence) leaveOutUntilItCalls(st *store) {
	inDoubt := slices.ContainsFunc(pr.fills.list, func(f *fill) bool { return f.concerns(st) })
	if pr.allClear.dispensable(st) && !inDoubt && !st.leftOut() && !st.mayBringLostRuns() && pr.commits.Current() {
		st.LeftOutFrom = pr.fills.newestNumber() + 1
	}
}

// putOnLists makes every fill wait for the store again. The caller must revise the orders.
func (ms *members) putOnLists(st *store) {
	if st.leftOut() {
		st.LeftOutFrom = 0
		ms.save(st.member)
	}
}

// rejoinLists gives a store writes again if it was left out, and has now called with a disk that works.
func (pr *presence) rejoinLists(st *store) {
	if st.leftOut() && !st.faulty {
		pr.members.putOnLists(st)
		pr.orders.storesChanged()
	}
}
