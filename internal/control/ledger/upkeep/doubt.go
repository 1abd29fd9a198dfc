package upkeep

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// dispensable reports whether the other copies of all that a store took have been found since.
func (ac *AllClear) dispensable(st *tracker.Store) bool {
	return st.Emptied || !st.Live && !slices.Contains(ac.Head.Unswept, st.Node.Index)
}

// NoteLoss records that a store has lost files, or is written off. The next sweep finds the other copies, unless a store
// in another rack is lacking too.
func (ac *AllClear) NoteLoss(st *tracker.Store) {
	ac.AdvanceSweep() // one that has just finished settles the earlier losses
	dispensable := ac.dispensable(st)
	ac.noteRisk(st)
	own := persist.Lack{Store: st.Node.Index, Until: ac.Now.UTC(), Away: st.Standing == model.Absent}
	if own.Away && !st.SilentAt.IsZero() {
		own.Until = slices.MaxFunc([]time.Time{st.SilentAt, st.WrittenAt}, time.Time.Compare).UTC()
	}
	for _, other := range ac.members.Stores {
		if other != st && other.Standing != model.Absent && ac.dispensable(other) {
			own.Spared = append(own.Spared, other.Node.Index)
		}
	}
	if !dispensable {
		ac.Head.Lacking = custody.WithLack(ac.Head.Lacking, own)
		own, _ = timeline.LackOf(ac.Head.Lacking, st)
	}
	for _, f := range ac.fills.List {
		if f.Concerns(st) {
			f.Lacks = custody.WithLack(f.Lacks, own)
			ac.fills.Save(f)
		}
		if dispensable || f.AllClaimed() {
			continue
		}
		for _, partner := range ac.members.Stores {
			if other, lacks := timeline.LackOf(ac.Head.Lacking, partner); lacks && partner.Node.Rack != st.Node.Rack && !slices.Contains(other.Spared, st.Node.Index) {
				ac.castDoubt(f, own, other)
			}
		}
	}
}

// castDoubt puts in doubt the open blocks of a fill that two stores could both have taken.
func (ac *AllClear) castDoubt(f *timeline.Fill, a, b persist.Lack) {
	reached := ac.fills.Reached(f) - max(ac.Now.Sub(a.Until), ac.Now.Sub(b.Until), 0) + custody.DoubtMargin
	if reached <= 0 {
		return
	}
	blocks := ids.Range{First: f.FirstOpen, End: uint64(reached/f.Block) + 1}
	if blocks.Empty() {
		return
	}
	if len(f.InDoubt.Set) == 0 {
		ac.history.Record("ledger", "results in doubt", fmt.Sprintf("store-%d and store-%d may have had the only copies of some results in the fill of run %d; those IDs are dead time unless the results return",
			a.Store, b.Store, f.Number))
	}
	f.InDoubt.Add(blocks)
	f.Lacks = custody.WithLack(custody.WithLack(f.Lacks, a), b)
	ac.fills.Save(f)
}
