package tracker

// This file says which verdicts of a segment count, and which can be read.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func (s *Segment) Destroyed() bool { return s.Gone }

func (s *Segment) HasDecisionsIn(k persist.BlockKey) bool {
	return s.ID.Kind != segment.Buffer && (s.Split == nil || !slices.Contains(s.Split.Left, k))
}

// Idle reports whether a buffer segment is on record only for its deferred verdicts. Its Lost then has all its IDs.
func (s *Segment) Idle() bool { return len(s.Deferred) > 0 && s.WonSum == 0 }

// MakeIdle gives a record the blocks of its deferred verdicts, and nothing to judge.
func (r *Record) MakeIdle() {
	r.Blocks, r.WonSum = persist.GroupByBlock(r.Deferred).Keys(), 0
}

// Without is the record of a buffer segment in which some IDs no longer count, and which has nothing to judge.
func (s *Segment) Without(judged persist.ByBlock) Record {
	r := Record{Order: s.Order}
	r.Lost, r.Deferred, r.Contested, r.Kept = map[ids.Fill]persist.PackedSet{}, s.Deferred, s.Contested, s.Kept
	maps.Copy(r.Lost, s.Lost)
	for k, set := range judged {
		r.Lost[k.Fill()] = persist.PackedSet{Set: persist.Union(r.Lost[k.Fill()].Clone(), set)}
	}
	return r
}

// SplitResult is in the record of a result whose task decided no event in some of its blocks, because it was split or
// because nothing was parked there.
type SplitResult struct {
	// Left lists the blocks of which the task decided no event.
	Left []persist.BlockKey `json:"left"`
	// Undecided lists the blocks that still have undecided events in the result.
	Undecided []persist.BlockKey `json:"undecided"`
}

// UndecidedBlocks lists the blocks in which the segment may have undecided events.
func (s *Segment) UndecidedBlocks() []persist.BlockKey {
	if s.Split != nil {
		return s.Split.Undecided
	}
	return s.Blocks
}

// keptResult marks the record of a segment whose verdicts do not count, and are kept beside their blocks' archives.
type keptResult struct {
	// Better is the IDs for which it has more boards than the winner. Its other IDs are kept only if stage two selects them.
	Better []model.Part `json:"better,omitempty"`
}

// ReplacesRivals says whether a committed kept result is safe enough for its rivals to be deleted.
func (s *Segment) ReplacesRivals() Proof {
	if s.Salvage != nil {
		return Wanting
	}
	return s.SafeOn(TwoRacks)
}

// KeepsNothing reports whether a kept result has been judged, and has no ID that is worth keeping.
func (s *Segment) KeepsNothing() bool {
	return s.WonSum == 0 && !slices.ContainsFunc(s.IDs, func(set ids.Set) bool { return len(set) > 0 })
}

// SpoiledIn is the spoiled IDs of one fill.
func (s *Segment) SpoiledIn(fill ids.Fill) (spoiled ids.Set) {
	if s.Salvage != nil {
		for _, p := range s.Salvage.Spoiled {
			if p.Fill == fill {
				spoiled.AddSet(p.IDs)
			}
		}
	}
	return spoiled
}

// Readable is the IDs of a result in its i-th block, less those that can no longer be read.
func (s *Segment) Readable(i int) ids.Set {
	switch {
	case s.Gone || len(s.IDs) == 0:
		return nil
	case s.Salvage == nil:
		return s.IDs[i]
	}
	return s.IDs[i].Minus(s.SpoiledIn(s.Blocks[i].Fill()))
}

// SpoiledWon is the IDs that a buffer segment has won, and that its salvage leaves out.
func (s *Segment) SpoiledWon() persist.ByBlock {
	won := persist.ByBlock{}
	if s.Salvage != nil {
		for _, p := range s.Salvage.Spoiled {
			won.Add(persist.KeyOf(p.Fill, p.Block), p.IDs.Minus(s.Lost[p.Fill].Set))
		}
	}
	return won
}
