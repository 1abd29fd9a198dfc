package custody

// The ledger keeps a segment while it may be the only copy of some verdicts. The reason can lapse: a late run may
// archive its IDs, or a store may return with the archive that was thought destroyed. The segment then goes through the
// usual checks again, as under a new leader. This file itself deletes nothing.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// ReviewKeptEvery is how often the reasons for keeping segments are checked.
const ReviewKeptEvery = 5 * time.Second

// firstReviewWithin is when a newly kept segment is checked. Many wait only for one repair, and take the buffer's room.
const firstReviewWithin = 500 * time.Millisecond

// keptSegment is a segment that stays on its stores, which need not offer it again for now.
type keptSegment struct {
	needed  func() bool      // the reason for keeping it still holds
	Holders []*tracker.Store // the stores that have it; empty if the segment has a record, which names them
	Parts   []model.Part     // set if it may be a winner whose page is destroyed

	OfferedIn map[*tracker.Store]uint64 // the session in which a holder has offered it since it was kept
	refuser   *tracker.Store            // the store that last failed to copy it
}

// Keep leaves a segment on its stores for as long as it is needed.
func (dl *Deletions) Keep(id segment.ID, needed func() bool, holders ...*tracker.Store) {
	if dl.KeepAWhile(id, needed, holders) {
		dl.history.Record("ledger", "segment kept", fmt.Sprintf("%v has verdicts that no archive is known to replace", id))
	}
}

// keepForGood keeps a segment for a reason that a new leader could not find out, and so puts it on record.
func (dl *Deletions) keepForGood(id segment.ID, holders ...*tracker.Store) {
	dl.markForGood(id)
	dl.Keep(id, func() bool { return true }, holders...)
}

// markForGood only puts that on record, for a segment that is first to be judged on the IDs that it has won.
func (dl *Deletions) markForGood(id segment.ID) {
	if !dl.ForGood[id] {
		dl.ForGood[id], dl.Dirty[persist.LostPrefix+id.String()] = true, id
	}
}

// KeepAWhile is keep with no word in the history. It reports whether the segment was not kept already.
func (dl *Deletions) KeepAWhile(id segment.ID, needed func() bool, holders []*tracker.Store) (isNew bool) {
	if isNew = dl.Kept[id] == nil; isNew {
		dl.Kept[id] = &keptSegment{needed: needed, Holders: holders, OfferedIn: map[*tracker.Store]uint64{}}
		dl.ReviewKeptSoon()
	}
	return isNew
}

func (dl *Deletions) ReviewKeptSoon() {
	if sooner := dl.Now.Add(firstReviewWithin - ReviewKeptEvery); sooner.Before(dl.KeptReviewed) {
		dl.KeptReviewed = sooner
	}
}

// ResumeKeeping finds the results that an earlier leader kept after their blocks had closed, so that they are deleted
// once an archive replaces them.
func (dl *Deletions) ResumeKeeping() {
	for id, s := range dl.segments.ByID {
		if len(s.IDs) > 0 && s.Kept == nil && !s.Gone && !takesAny(dl.fills, s.Blocks) {
			dl.KeepAWhile(id, func() bool { return dl.recordArchived(s) != tracker.Proven }, nil)
		}
	}
}

// KeepsOn reports whether a store holds a kept segment that has no record.
func (dl *Deletions) KeepsOn(st *tracker.Store) bool {
	for _, k := range dl.Kept {
		if slices.Contains(k.Holders, st) {
			return true
		}
	}
	return false
}

// ReviewKept sends the kept segments that are no longer needed, and the destroyed ones, through the usual checks for deletion.
func (dl *Deletions) ReviewKept() {
	if dl.Now.Sub(dl.KeptReviewed) < ReviewKeptEvery {
		return
	}
	dl.KeptReviewed = dl.Now
	for _, s := range slices.SortedFunc(maps.Keys(dl.segments.Gone), tracker.ByOrder) {
		dl.dropIfSpent(s)
	}
	var spent []segment.ID
	for id, k := range dl.Kept {
		if !k.needed() {
			spent = append(spent, id)
		}
	}
	slices.SortFunc(spent, segment.ID.Compare)
	for _, id := range spent {
		for _, st := range dl.Kept[id].Holders {
			st.AskAbout(id)
		}
		delete(dl.Kept, id)
		if s := dl.segments.ByID[id]; s != nil {
			dl.dropIfSpent(s)
		}
	}
}
