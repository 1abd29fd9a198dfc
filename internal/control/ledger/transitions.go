package ledger

// This file has every change to a segment's record. Each kind of segment takes one of these paths:
//
//	buffer segment    newOffered -> win -> endOffer -> judged, and then deleted, or succeeded by an idle record
//	loser             newSeg -> becomeCompared or becomeKept
//	result            newSeg -> becomeResult -> settleSuspects, if it has any
//	lost result       newOffered -> winAsResult -> endOffer
//	archive           newSeg -> becomeInput, if its block opens again
//	page              newSeg -> becomePage
//
// Any of them can be salvaged (setSalvage), be written off (becomeGone), and come back (revived). A transition changes only
// the segment. Its caller has the record saved, and the tables and queues brought up to date.

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// newSeg makes the entry of a segment that is not on offer. It has no copies yet.
func newSeg(id segment.ID, record segRecord) *seg { return &seg{id: id, segRecord: record} }

// newOffered makes the entry of a segment that has yet to win anything.
func newOffered(id segment.ID, order uint64, o *offer) *seg {
	return &seg{id: id, segRecord: segRecord{Order: order}, offer: o}
}

// decodeSeg makes an entry from its stored record. The caller restores those of the copies that still count.
func decodeSeg(id segment.ID, text []byte, copies []storedCopy) (*seg, []storedCopy, error) {
	s := &seg{id: id}
	copies, err := s.decode(text, copies)
	return s, copies, err
}

// win gives an offered buffer segment the IDs that it has won, and the verdicts that are deferred. All its other IDs are
// lost. mayBeBetter says whether a lost part may have more of its events than the winner has.
func (s *seg) win(won byBlock, deferred []model.Part, mayBeBetter func(model.Part) bool) {
	s.Deferred, s.Contested = deferred, len(deferred) > 0
	for _, p := range s.offer.parts {
		if p.IDs = p.IDs.Minus(won[blockOf(p)]); len(p.IDs) > 0 {
			s.lose(p.Fill, p.IDs)
			s.Contested = s.Contested || mayBeBetter(p)
		}
	}
	if s.Blocks, s.WonSum = won.keys(), won.sum(); len(won) == 0 {
		s.makeIdle()
	}
}

// winAsResult makes an offered archive or result, whose record was lost, count as a result for the IDs that it has won in
// a fill, and for no others.
func (s *seg) winAsResult(fill ids.Fill, won byBlock) {
	var all ids.Set
	for _, k := range won.keys() {
		s.Blocks, s.IDs = append(s.Blocks, k), append(s.IDs, won[k])
		all.AddSet(won[k])
	}
	s.lose(fill, all.Missing(segment.Everything))
}

// endOffer makes a segment accepted, so that its record is stored from now on.
func (s *seg) endOffer() { s.offer = nil }

// becomeCompared makes a loser that adds nothing to the winners an offer again, so that it can be dismissed.
func (s *seg) becomeCompared(parts []model.Part) { s.offer = &offer{parts: parts, compared: true} }

// becomeKept has stage two judge the IDs on which a loser adds something to the winners. parts is all of the loser's.
func (s *seg) becomeKept(parts []model.Part, adds byBlock, better []model.Part) {
	s.Blocks, s.WonSum, s.Kept = adds.keys(), adds.sum(), &keptResult{Better: better}
	for _, p := range parts {
		s.lose(p.Fill, p.IDs.Minus(adds[blockOf(p)]))
	}
}

// noteCrashes records all the crashes that a segment's events have caused so far, and the node of the last one.
func (s *seg) noteCrashes(crashes []nodeapi.Crash, node string) { s.Crashes, s.Avoid = crashes, node }

// becomeResult gives the output of a task its decided IDs, and leaves its suspects to be judged again. It is kept if its
// input was.
func (s *seg) becomeResult(input *seg, written, suspects byBlock) {
	if len(suspects) > 0 {
		s.WonSum = suspects.sum()
	}
	for _, k := range s.Blocks {
		s.IDs = append(s.IDs, written[k].Minus(suspects[k]))
	}
	s.Kept = input.Kept
}

// keepOnly narrows a kept result to some of its IDs.
func (s *seg) keepOnly(worthKeeping byBlock) {
	for i, k := range s.Blocks {
		s.IDs[i] = s.IDs[i].Intersect(worthKeeping[k])
	}
}

// settleSuspects leaves a result with nothing to judge, since another result has decided its suspects.
func (s *seg) settleSuspects() { s.WonSum, s.Crashes, s.Avoid = 0, nil, "" }

// becomeInput makes the archive of a reopened block one of that block's results. span is the block's range.
func (s *seg) becomeInput(fill ids.Fill, decided ids.Set, span ids.Range) {
	s.IDs, s.Lost = []ids.Set{decided}, map[ids.Fill]packedSet{fill: {decided.Missing(span)}}
}

// becomePage gives a page's file the blocks in which its segments have verdicts.
func (s *seg) becomePage(blocks []blockKey) { s.Blocks = blocks }

// setSalvage says which of a segment's events cannot be read, or with nil that all of them can.
func (s *seg) setSalvage(salvage *nodeapi.Salvage) { s.Salvage = salvage }

// unspoil takes the IDs that a task has judged out of the segment's salvage. They were read before the damage reached them.
func (s *seg) unspoil(judged byBlock) {
	if s.Salvage != nil {
		for i, p := range s.Salvage.Spoiled {
			s.Salvage.Spoiled[i].IDs = p.IDs.Minus(judged[blockOf(p)])
		}
	}
}

// becomeGone records that no copy can be read.
func (s *seg) becomeGone() { s.Gone, s.Salvage = true, nil }

// noteFreed records whether an archive that has just gone was that of a freed block.
func (s *seg) noteFreed(freed bool) { s.Freed = freed }

// noteResultsSought records that this leader has looked for the results of a destroyed archive.
func (s *seg) noteResultsSought() { s.resultsSought = true }

// successor makes a new entry for the segment, with another record and the same copies. The caller forgets the old entry,
// which makes the tasks on it void.
func (s *seg) successor(record segRecord) *seg {
	next := newSeg(s.id, record)
	for _, c := range s.copies {
		fresh, _ := next.attach(c.store)
		*fresh = c
	}
	return next
}

// revived is the successor of a segment that was gone, and can be read again.
func (s *seg) revived() *seg {
	record := s.segRecord
	record.Gone = false
	return s.successor(record)
}

// lose records that a buffer segment's verdicts on some IDs of a fill do not count.
func (r *segRecord) lose(fill ids.Fill, lost ids.Set) {
	if len(lost) == 0 {
		return
	}
	if r.Lost == nil {
		r.Lost = map[ids.Fill]packedSet{}
	}
	r.Lost[fill] = packedSet{union(r.Lost[fill].Set, lost)}
}
