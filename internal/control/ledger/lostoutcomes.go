package ledger

// A recovery that goes on without some commits also goes on without what they said of some events. So an ID that has no
// result, in a block that those commits may concern, need not be dead time: it may have been decided, saved and even
// freed. Readers are told that its outcome is *lost in recovery*, together with what the site does know.
//
// The history's facts say which blocks those are. Nothing is stored for an ID, so one that gets a result leaves the set.

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// noteOutcomesIn records how far another history got with the fills that this one has too, and where it freed them to.
func noteOutcomesIn(hi *bulletin.History, found *Ledger, here *catalog.Transfers, takenWhole []*timeline.Fill) {
	for _, other := range found.fills.List {
		own := sameFillIn(hi.Fills, other)
		if own == nil {
			continue
		} else if slices.Contains(takenWhole, other) {
			noteLeftBehind(hi, own, found, takenWhole)
			continue
		}
		if own.FirstOpen < other.Reached() {
			hi.RecordLostOutcomes(own, ids.Of(ids.Range{First: own.FirstOpen, End: other.Reached()}))
		}
		var freedHere ids.Set
		for _, run := range own.Runs {
			freedHere.AddSet(here.FreedBlocks(run))
		}
		for _, run := range other.Runs {
			var places []string
			for _, fact := range found.history.Facts {
				if fact.Action == bulletin.FreeAction && fact.Run == run.Number {
					places = append(places, found.history.Entries[fact.Seq-1].Detail)
				}
			}
			hi.RecordAbout(own, found.transfers.FreedBlocks(run).Minus(freedHere), bulletin.LostFreeingAction,
				fmt.Sprintf("the lost records had freed events, which --from can read at their destination (%s)", strings.Join(slices.Compact(places), "; ")))
		}
	}
}

// noteLeftBehind records the blocks of a fill that was taken back whose segments stayed behind, since they also have
// events of a fill that was not taken (copySegments, dropForeign).
func noteLeftBehind(hi *bulletin.History, f *timeline.Fill, found *Ledger, taken []*timeline.Fill) {
	elsewhere := func(k persist.BlockKey) bool {
		return !slices.ContainsFunc(taken, func(t *timeline.Fill) bool { return t.Number == k.Fill() })
	}
	var blocks ids.Set
	for _, s := range found.segments.ByID {
		if !slices.ContainsFunc(s.Blocks, elsewhere) {
			continue
		}
		for _, k := range s.Blocks {
			if k.Fill() == f.Number && f.Takes(k.Block()) {
				blocks.Add(ids.One(k.Block()))
			}
		}
	}
	hi.RecordLostOutcomes(f, blocks)
}

// lostInRun returns the blocks of a run that have such IDs. The last run of a fill also answers for the blocks past its end.
func (qu *queries) lostInRun(r *timeline.Run) (lost model.LostOutcomes) {
	f, hi := r.OwnFill, qu.blocks.History
	if len(f.LostOutcomes) == 0 {
		return lost
	}
	freed := f.BlocksWith(bulletin.LostFreeingAction)
	lacking := f.ClosedLacking().Intersect(persist.Union(f.BlocksWith(bulletin.LostOutcomesAction), freed))
	for s := range qu.segments.Gone {
		if k := s.Blocks[0]; s.ID.Kind == segment.Archive && len(s.IDs) == 0 && !s.Freed && k.Fill() == f.Number && freed.Has(k.Block()) {
			lacking.Add(ids.One(k.Block()))
		}
	}
	for _, v := range f.Volumes {
		if qu.segments.ByID[v.Manifest].Gone && freed.Overlaps(v.Blocks) {
			lacking.Add(v.Blocks)
		}
	}
	for _, blocks := range lacking.Within(r.Blocks()) {
		lost.Blocks.Add(ids.Range{First: blocks.First - r.First, End: blocks.End - r.First})
	}
	concerned := r.Blocks()
	if r.Next == nil {
		concerned.End = math.MaxUint64
	}
	lost.Known = hi.KnownOf(f, concerned)
	lost.EndUnknown = f.Ended && !f.ReadoutsToldEnd() && (r.Next == nil || r.Next.Late)
	return lost
}
