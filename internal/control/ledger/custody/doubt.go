package custody

// A released result is on two racks, so the ledger can miss one only if stores in two racks have both lost it, or are
// written off. Those stores may come back with it, or their real disks may. The blocks that they could have taken are
// then *in doubt*. There, an ID with no whole result ends as dead time, and not under a verdict that lacks
// boards, which is a decision and could not yield (deferred.go). Nor is a block with such dead time freed, since it could then not be reopened.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
)

// DoubtMargin is added to the time of a loss, for the beam's position is only estimated.
const DoubtMargin = time.Second

// WithLack adds to a list that has one entry for each store.
func WithLack(list []persist.Lack, more persist.Lack) []persist.Lack {
	at := slices.IndexFunc(list, func(l persist.Lack) bool { return l.Store == more.Store })
	if at < 0 {
		return append(list, more)
	}
	list[at].Spared = slices.DeleteFunc(slices.Clone(list[at].Spared), func(index int) bool { return !slices.Contains(more.Spared, index) })
	if list[at].Away = list[at].Away && more.Away; more.Until.After(list[at].Until) {
		list[at].Until = more.Until
	}
	return list
}

// EndReturns records that returning stores have offered all that they hold.
func (cl *Claims) EndReturns() {
	for _, st := range cl.members.Stores {
		switch {
		case !st.Returning():
		case st.Offered != 0:
			st.Returned, st.LostFrom = 0, 0
			cl.members.Save(st.NodeEntry)
			cl.orders.Revise()
		case cl.rounds.Asked == 0: // a new session begins a round if any was ever asked for
			cl.rounds.Ask()
		}
	}
}

// EndDoubts ends a fill's doubt once its stores are back, and all that they brought has been decided. A new leader would
// not know of an offer that was still undecided, and would let deferred verdicts win its IDs.
func (cl *Claims) EndDoubts() {
	for _, f := range cl.fills.List {
		if len(f.Lacks) > 0 && !cl.members.StillLacking(f) && !cl.bringsResults(f) {
			f.Doubt = timeline.Doubt{}
			cl.fills.Save(f)
		}
	}
}

// bringsResults reports whether a store that a fill is in doubt for has an offer that could win IDs in a block in doubt.
func (cl *Claims) bringsResults(f *timeline.Fill) bool {
	couldWin := func(p model.Part) bool {
		return p.Fill == f.Number && f.InDoubt.Has(p.Block) && len(cl.winnable(p)) > 0
	}
	for s := range cl.Segments.Offers {
		if slices.ContainsFunc(s.Holders(), f.Concerns) && slices.ContainsFunc(s.Offer.Parts, couldWin) {
			return true
		}
	}
	return false
}
