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

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	lostOutcomesAction = "outcomes may be lost"
	lostFreeingAction  = "lost freeing found"
)

// blocksWith returns the blocks of a fill that the facts with this action name.
func (f *fill) blocksWith(action string) (blocks ids.Set) {
	for _, fact := range f.lostOutcomes {
		if fact.action == action {
			blocks.Add(fact.Blocks)
		}
	}
	return blocks
}

// recordAbout records a fact about those of some blocks that do not have it yet.
func (hi *history) recordAbout(f *fill, blocks ids.Set, action, what string) {
	for _, r := range blocks.Minus(f.blocksWith(action)) {
		which := fmt.Sprintf("from its block %d up to block %d", r.First, r.End)
		if r.End == math.MaxUint64 {
			which = fmt.Sprintf("from its block %d on", r.First)
		}
		hi.recordFact("ledger", action, subject{Run: f.Number.FirstRun(), Blocks: r}, fmt.Sprintf("in the fill of run %d, %s, %s", f.Number, what, which))
		f.lostOutcomes = append(f.lostOutcomes, hi.facts[len(hi.facts)-1])
	}
}

// recordLostOutcomes records that lost commits may have decided events of some blocks.
func (hi *history) recordLostOutcomes(f *fill, blocks ids.Set) {
	hi.recordAbout(f, blocks, lostOutcomesAction, "a recovery has gone on without records that may have had decisions")
}

// noteOutcomesIn records how far another history got with the fills that this one has too, and where it freed them to.
func (hi *history) noteOutcomesIn(found *Ledger, here *transfers, takenWhole []*fill) {
	for _, other := range found.fills.list {
		own := hi.fills.sameAs(other)
		if own == nil {
			continue
		} else if slices.Contains(takenWhole, other) {
			hi.noteLeftBehind(own, found, takenWhole)
			continue
		}
		if own.firstOpen < other.reached() {
			hi.recordLostOutcomes(own, ids.Of(ids.Range{First: own.firstOpen, End: other.reached()}))
		}
		var freedHere ids.Set
		for _, run := range own.runs {
			freedHere.AddSet(here.freedBlocks(run))
		}
		for _, run := range other.runs {
			var places []string
			for _, fact := range found.history.facts {
				if fact.action == freeAction && fact.Run == run.Number {
					places = append(places, found.history.entries[fact.seq-1].Detail)
				}
			}
			hi.recordAbout(own, found.transfers.freedBlocks(run).Minus(freedHere), lostFreeingAction,
				fmt.Sprintf("the lost records had freed events, which --from can read at their destination (%s)", strings.Join(slices.Compact(places), "; ")))
		}
	}
}

// freedBlocks returns the blocks that a run is known to have freed, numbered as in its fill.
func (tr *transfers) freedBlocks(r *run) (blocks ids.Set) {
	for _, freed := range tr.of(r.Number).Freed.Set {
		blocks.Add(ids.Range{First: r.First + freed.First, End: r.First + freed.End})
	}
	return blocks
}

// noteLeftBehind records the blocks of a fill that was taken back whose segments stayed behind, since they also have
// events of a fill that was not taken (copySegments, dropForeign).
func (hi *history) noteLeftBehind(f *fill, found *Ledger, taken []*fill) {
	elsewhere := func(k blockKey) bool {
		return !slices.ContainsFunc(taken, func(t *fill) bool { return t.Number == k.fill() })
	}
	var blocks ids.Set
	for _, s := range found.segments.byID {
		if !slices.ContainsFunc(s.Blocks, elsewhere) {
			continue
		}
		for _, k := range s.Blocks {
			if k.fill() == f.Number && f.takes(k.block()) {
				blocks.Add(ids.One(k.block()))
			}
		}
	}
	hi.recordLostOutcomes(f, blocks)
}

// knownOf returns the history's most telling sentence about some blocks of a fill, or nothing if no recovery concerns them.
func (hi *history) knownOf(f *fill, blocks ids.Range) (known string) {
	for _, fact := range f.lostOutcomes {
		if !fact.Blocks.Clip(blocks).Empty() && (known == "" || fact.action == lostFreeingAction) {
			known = hi.entries[fact.seq-1].Detail
		}
	}
	return known
}

// lostInBlock returns the IDs of a closed block whose outcome is lost in recovery. A lost history deleted the archive of
// a block that it freed, so such an archive is not called destroyed either.
func (hi *history) lostInBlock(f *fill, b *block, archive *seg) model.LostOutcomes {
	lost := b.Gone.Set
	if archive != nil && archive.Gone && b.Freed == nil && f.blocksWith(lostFreeingAction).Has(b.Block) {
		lost = ids.Of(b.Range())
	}
	if known := hi.knownOf(f, ids.One(b.Block)); known != "" && len(lost) > 0 {
		return model.LostOutcomes{IDs: lost, Known: known}
	}
	return model.LostOutcomes{}
}

// closedLacking returns the blocks that have closed without a result for some IDs.
func (f *fill) closedLacking() (blocks ids.Set) {
	for _, v := range f.volumes {
		blocks.AddSet(v.Damaged.Set)
	}
	for number, b := range f.blocks {
		if b.closed() && len(b.Gone.Set) > 0 {
			blocks.Add(ids.One(number))
		}
	}
	return blocks
}

// lostInRun returns the blocks of a run that have such IDs. The last run of a fill also answers for the blocks past its end.
func (qu *queries) lostInRun(r *run) (lost model.LostOutcomes) {
	f, hi := r.fill, qu.blocks.history
	if len(f.lostOutcomes) == 0 {
		return lost
	}
	freed := f.blocksWith(lostFreeingAction)
	lacking := f.closedLacking().Intersect(union(f.blocksWith(lostOutcomesAction), freed))
	for s := range qu.segments.gone {
		if k := s.Blocks[0]; s.id.Kind == segment.Archive && len(s.IDs) == 0 && !s.Freed && k.fill() == f.Number && freed.Has(k.block()) {
			lacking.Add(ids.One(k.block()))
		}
	}
	for _, v := range f.volumes {
		if qu.segments.byID[v.Manifest].Gone && freed.Overlaps(v.Blocks) {
			lacking.Add(v.Blocks)
		}
	}
	for _, blocks := range lacking.Within(r.blocks()) {
		lost.Blocks.Add(ids.Range{First: blocks.First - r.First, End: blocks.End - r.First})
	}
	concerned := r.blocks()
	if r.next == nil {
		concerned.End = math.MaxUint64
	}
	lost.Known = hi.knownOf(f, concerned)
	return lost
}
