package ledger

// A released result is on two racks, so the ledger can miss one only if stores in two racks have both lost it, or are
// written off. Those stores may come back with it, or their real disks may. The blocks that they could have taken are
// then *in doubt*. There, an ID with no whole result ends as dead time, and not under a verdict that lacks
// boards, which is a decision and could not yield (deferred.go). Nor is a block with such dead time freed, since it could then not be reopened.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// doubtMargin is added to the time of a loss, for the beam's position is only estimated.
const doubtMargin = time.Second

// lack says that a store cannot offer what it took until some time.
type lack struct {
	Store int       `json:"store"`
	Until time.Time `json:"until"`
	// Away means that it is only written off, so its return settles the matter. Nothing proves that a store which has
	// lost files has them all again.
	Away bool `json:"away,omitempty"`
	// Spared is the stores that were dispensable at the time, and so share none of what it lacks. A new leader could not tell.
	Spared []int `json:"spared,omitempty"`
}

func lackOf(list []lack, st *store) (_ lack, found bool) {
	if at := slices.IndexFunc(list, func(l lack) bool { return l.Store == st.Node.Index }); at >= 0 {
		return list[at], true
	}
	return lack{}, false
}

// withLack adds to a list that has one entry for each store.
func withLack(list []lack, more lack) []lack {
	at := slices.IndexFunc(list, func(l lack) bool { return l.Store == more.Store })
	if at < 0 {
		return append(list, more)
	}
	list[at].Spared = slices.DeleteFunc(slices.Clone(list[at].Spared), func(index int) bool { return !slices.Contains(more.Spared, index) })
	if list[at].Away = list[at].Away && more.Away; more.Until.After(list[at].Until) {
		list[at].Until = more.Until
	}
	return list
}

// doubt is the part of a fill's record that says which blocks are in doubt, and because of which stores.
type doubt struct {
	InDoubt packedSet `json:"in_doubt,omitzero"`
	Lacks   []lack    `json:"lacks,omitempty"`
}

func (d *doubt) concerns(st *store) bool {
	_, lacks := lackOf(d.Lacks, st)
	return lacks
}

// dispensable reports whether the other copies of all that a store took have been found since.
func (ac *allClear) dispensable(st *store) bool {
	return st.Emptied || !st.live && !slices.Contains(ac.head.Unswept, st.Node.Index)
}

// noteLoss records that a store has lost files, or is written off. The next sweep finds the other copies, unless a store
// in another rack is lacking too.
func (ac *allClear) noteLoss(st *store) {
	ac.advanceSweep() // one that has just finished settles the earlier losses
	dispensable := ac.dispensable(st)
	ac.noteRisk(st)
	own := lack{Store: st.Node.Index, Until: ac.now.UTC(), Away: st.Standing == model.Absent}
	if own.Away && !st.silentAt.IsZero() {
		own.Until = slices.MaxFunc([]time.Time{st.silentAt, st.writtenAt}, time.Time.Compare).UTC()
	}
	for _, other := range ac.members.stores {
		if other != st && other.Standing != model.Absent && ac.dispensable(other) {
			own.Spared = append(own.Spared, other.Node.Index)
		}
	}
	if !dispensable {
		ac.head.Lacking = withLack(ac.head.Lacking, own)
		own, _ = lackOf(ac.head.Lacking, st)
	}
	for _, f := range ac.fills.list {
		if f.concerns(st) {
			f.Lacks = withLack(f.Lacks, own)
			ac.fills.save(f)
		}
		if dispensable || f.allClaimed() {
			continue
		}
		for _, partner := range ac.members.stores {
			if other, lacks := lackOf(ac.head.Lacking, partner); lacks && partner.Node.Rack != st.Node.Rack && !slices.Contains(other.Spared, st.Node.Index) {
				ac.castDoubt(f, own, other)
			}
		}
	}
}

// castDoubt puts in doubt the open blocks of a fill that two stores could both have taken.
func (ac *allClear) castDoubt(f *fill, a, b lack) {
	reached := ac.fills.reached(f) - max(ac.now.Sub(a.Until), ac.now.Sub(b.Until), 0) + doubtMargin
	if reached <= 0 {
		return
	}
	blocks := ids.Range{First: f.firstOpen, End: uint64(reached/f.Block) + 1}
	if blocks.Empty() {
		return
	}
	if len(f.InDoubt.Set) == 0 {
		ac.history.record("ledger", "results in doubt", fmt.Sprintf("store-%d and store-%d may have had the only copies of some results in the fill of run %d; those IDs are dead time unless the results return",
			a.Store, b.Store, f.Number))
	}
	f.InDoubt.Add(blocks)
	f.Lacks = withLack(withLack(f.Lacks, a), b)
	ac.fills.save(f)
}

// stillLacking reports whether the stores that a fill is in doubt for, and that have not come back and offered all,
// still span two racks.
func (ms *members) stillLacking(f *fill) bool {
	return ms.racks(func(st *store) bool {
		l, lacks := lackOf(f.Lacks, st)
		return lacks && (!l.Away || st.Standing == model.Absent || st.offered == 0)
	}) >= 2
}

// returning reports whether a store that was written off, or that a recovery went on without, has yet to offer all the
// segments that it came back with.
func (st *store) returning() bool { return st.Returned > 0 || st.LostFrom > 0 }

// endReturns records that returning stores have offered all that they hold.
func (cl *claims) endReturns() {
	for _, st := range cl.members.stores {
		switch {
		case !st.returning():
		case st.offered != 0:
			st.Returned, st.LostFrom = 0, 0
			cl.members.save(st.member)
			cl.orders.revise()
		case cl.rounds.asked == 0: // a new session begins a round if any was ever asked for
			cl.rounds.ask()
		}
	}
}

// endDoubts ends a fill's doubt once its stores are back, and all that they brought has been decided. A new leader would
// not know of an offer that was still undecided, and would let deferred verdicts win its IDs.
func (cl *claims) endDoubts() {
	for _, f := range cl.fills.list {
		if len(f.Lacks) > 0 && !cl.members.stillLacking(f) && !cl.bringsResults(f) {
			f.doubt = doubt{}
			cl.fills.save(f)
		}
	}
}

// bringsResults reports whether a store that a fill is in doubt for has an offer that could win IDs in a block in doubt.
func (cl *claims) bringsResults(f *fill) bool {
	couldWin := func(p model.Part) bool {
		return p.Fill == f.Number && f.InDoubt.Has(p.Block) && len(cl.winnable(p)) > 0
	}
	for s := range cl.segments.offers {
		if slices.ContainsFunc(s.holders(), f.concerns) && slices.ContainsFunc(s.offer.parts, couldWin) {
			return true
		}
	}
	return false
}

// awaitsResults reports whether a closed block lacks results that are known or likely to exist, so that it must not be freed.
func (sg *segments) awaitsResults(f *fill, b *block) bool {
	return len(b.holes()) > 0 || len(b.Dead.Set) > 0 && b.Freed == nil && (f.InDoubt.Has(b.Block) || sg.defers(keyOf(f.Number, b.Block)))
}
