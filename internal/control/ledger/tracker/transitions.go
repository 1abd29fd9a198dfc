package tracker

// This file has every change to a segment's record. Each kind of segment takes one of these paths:
//
//	buffer segment    NewOffered -> Win -> EndOffer -> judged, and then deleted, or succeeded by an idle record
//	loser             NewSegment -> BecomeCompared or BecomeKept
//	result            NewSegment -> BecomeResult -> SettleSuspects, if it has any
//	lost result       NewOffered -> WinAsResult -> EndOffer
//	archive           NewSegment -> BecomeInput, if its block opens again
//	page              NewSegment -> BecomePage
//
// Any of them can be salvaged (SetSalvage), be written off (BecomeGone), and come back (Revived). A transition changes only
// the segment. Its caller has the record saved, and the tables and queues brought up to date.

import (
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// NewSegment makes the entry of a segment that is not on offer. It has no copies yet.
func NewSegment(id segment.ID, record Record) *Segment { return &Segment{ID: id, Record: record} }

// NewOffered makes the entry of a segment that has yet to win anything.
func NewOffered(id segment.ID, order uint64, o *Offer) *Segment {
	return &Segment{ID: id, Record: Record{Order: order}, Offer: o}
}

// DecodeSegment makes an entry from its stored record. The caller restores those of the copies that still count.
func DecodeSegment(id segment.ID, text []byte, copies []StoredCopy) (*Segment, []StoredCopy, error) {
	s := &Segment{ID: id}
	copies, err := s.Decode(text, copies)
	return s, copies, err
}

// Win gives an offered buffer segment the IDs that it has won, and the verdicts that are deferred. All its other IDs are
// lost. mayBeBetter says whether a lost part may have more of its events than the winner has.
func (s *Segment) Win(won persist.ByBlock, deferred []model.Part, mayBeBetter func(model.Part) bool) {
	s.Deferred, s.Contested = deferred, len(deferred) > 0
	for _, p := range s.Offer.Parts {
		if p.IDs = p.IDs.Minus(won[persist.BlockOf(p)]); len(p.IDs) > 0 {
			s.Lose(p.Fill, p.IDs)
			s.Contested = s.Contested || mayBeBetter(p)
		}
	}
	if s.Blocks, s.WonSum = won.Keys(), won.Sum(); len(won) == 0 {
		s.MakeIdle()
	}
}

// WinAsResult makes an offered archive or result, whose record was lost, count as a result for the IDs that it has won in
// a fill, and for no others.
func (s *Segment) WinAsResult(fill ids.Fill, won persist.ByBlock) {
	var all ids.Set
	for _, k := range won.Keys() {
		s.Blocks, s.IDs = append(s.Blocks, k), append(s.IDs, won[k])
		all.AddSet(won[k])
	}
	s.Lose(fill, all.Missing(segment.Everything))
}

// EndOffer makes a segment accepted, so that its record is stored from now on.
func (s *Segment) EndOffer() { s.Offer = nil }

// BecomeCompared makes a loser that adds nothing to the winners an offer again, so that it can be dismissed.
func (s *Segment) BecomeCompared(parts []model.Part) { s.Offer = &Offer{Parts: parts, Compared: true} }

// BecomeKept has stage two judge the IDs on which a loser adds something to the winners. parts is all of the loser's.
func (s *Segment) BecomeKept(parts []model.Part, adds persist.ByBlock, better []model.Part) {
	s.Blocks, s.WonSum, s.Kept = adds.Keys(), adds.Sum(), &keptResult{Better: better}
	for _, p := range parts {
		s.Lose(p.Fill, p.IDs.Minus(adds[persist.BlockOf(p)]))
	}
}

// NoteCrashes records all the crashes that a segment's events have caused so far, and the node of the last one.
func (s *Segment) NoteCrashes(crashes []nodeapi.Crash, node string) {
	s.Crashes, s.Avoid = crashes, node
}

// BecomeResult gives the output of a task its decided IDs, and leaves its suspects to be judged again. It is kept if its
// input was.
func (s *Segment) BecomeResult(input *Segment, written, suspects persist.ByBlock) {
	if len(suspects) > 0 {
		s.WonSum = suspects.Sum()
	}
	for _, k := range s.Blocks {
		s.IDs = append(s.IDs, written[k].Minus(suspects[k]))
	}
	s.Kept = input.Kept
}

// KeepOnly narrows a kept result to some of its IDs.
func (s *Segment) KeepOnly(worthKeeping persist.ByBlock) {
	for i, k := range s.Blocks {
		s.IDs[i] = s.IDs[i].Intersect(worthKeeping[k])
	}
}

// SettleSuspects leaves a result with nothing to judge, since another result has decided its suspects.
func (s *Segment) SettleSuspects() { s.WonSum, s.Crashes, s.Avoid = 0, nil, "" }

// BecomeInput makes the archive of a reopened block one of that block's results. span is the block's range.
func (s *Segment) BecomeInput(fill ids.Fill, decided ids.Set, span ids.Range) {
	s.IDs, s.Lost = []ids.Set{decided}, map[ids.Fill]persist.PackedSet{fill: {Set: decided.Missing(span)}}
}

// BecomePage gives a page's file the blocks in which its segments have verdicts.
func (s *Segment) BecomePage(blocks []persist.BlockKey) { s.Blocks = blocks }

// SetSalvage says which of a segment's events cannot be read, or with nil that all of them can.
func (s *Segment) SetSalvage(salvage *nodeapi.Salvage) { s.Salvage = salvage }

// Unspoil takes the IDs that a task has judged out of the segment's salvage. They were read before the damage reached them.
func (s *Segment) Unspoil(judged persist.ByBlock) {
	if s.Salvage != nil {
		for i, p := range s.Salvage.Spoiled {
			s.Salvage.Spoiled[i].IDs = p.IDs.Minus(judged[persist.BlockOf(p)])
		}
	}
}

// BecomeGone records that no copy can be read.
func (s *Segment) BecomeGone() { s.Gone, s.Salvage = true, nil }

// NoteFreed records whether an archive that has just gone was that of a freed block.
func (s *Segment) NoteFreed(freed bool) { s.Freed = freed }

// NoteResultsSought records that this leader has looked for the results of a destroyed archive.
func (s *Segment) NoteResultsSought() { s.ResultsSought = true }

// Successor makes a new entry for the segment, with another record and the same copies. The caller forgets the old entry,
// which makes the tasks on it void.
func (s *Segment) Successor(record Record) *Segment {
	next := NewSegment(s.ID, record)
	for _, c := range s.Copies {
		fresh, _ := next.attach(c.Store)
		*fresh = c
	}
	return next
}

// Revived is the successor of a segment that was gone, and can be read again.
func (s *Segment) Revived() *Segment {
	record := s.Record
	record.Gone = false
	return s.Successor(record)
}

// Lose records that a buffer segment's verdicts on some IDs of a fill do not count.
func (r *Record) Lose(fill ids.Fill, lost ids.Set) {
	if len(lost) == 0 {
		return
	}
	if r.Lost == nil {
		r.Lost = map[ids.Fill]persist.PackedSet{}
	}
	r.Lost[fill] = persist.PackedSet{Set: persist.Union(r.Lost[fill].Set, lost)}
}
