package ledger

// The ledger keeps a segment while it may be the only copy of some verdicts. The reason can lapse: a late run may
// archive its IDs, or a store may return with the archive that was thought destroyed. The segment then goes through the
// usual checks again, as under a new leader. This file itself deletes nothing.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// reviewKeptEvery is how often the reasons for keeping segments are checked.
const reviewKeptEvery = 5 * time.Second

// firstReviewWithin is when a newly kept segment is checked. Many wait only for one repair, and take the buffer's room.
const firstReviewWithin = 500 * time.Millisecond

// keptSegment is a segment that stays on its stores, which need not offer it again for now.
type keptSegment struct {
	needed  func() bool  // the reason for keeping it still holds
	holders []*store     // the stores that have it; empty if the segment has a record, which names them
	parts   []model.Part // set if it may be a winner whose page is destroyed

	offeredIn map[*store]uint64 // the session in which a holder has offered it since it was kept
	refuser   *store            // the store that last failed to copy it
}

// keep leaves a segment on its stores for as long as it is needed.
func (dl *deletions) keep(id segment.ID, needed func() bool, holders ...*store) {
	if dl.keepAWhile(id, needed, holders) {
		dl.history.record("ledger", "segment kept", fmt.Sprintf("%v has verdicts that no archive is known to replace", id))
	}
}

// keepForGood keeps a segment for a reason that a new leader could not find out, and so puts it on record.
func (dl *deletions) keepForGood(id segment.ID, holders ...*store) {
	dl.markForGood(id)
	dl.keep(id, func() bool { return true }, holders...)
}

// markForGood only puts that on record, for a segment that is first to be judged on the IDs that it has won.
func (dl *deletions) markForGood(id segment.ID) {
	if !dl.forGood[id] {
		dl.forGood[id], dl.dirty[lostPrefix+id.String()] = true, id
	}
}

func (s *seg) holders() (stores []*store) {
	for _, c := range s.copies {
		stores = append(stores, c.store)
	}
	return stores
}

// keepAWhile is keep with no word in the history. It reports whether the segment was not kept already.
func (dl *deletions) keepAWhile(id segment.ID, needed func() bool, holders []*store) (isNew bool) {
	if isNew = dl.kept[id] == nil; isNew {
		dl.kept[id] = &keptSegment{needed: needed, holders: holders, offeredIn: map[*store]uint64{}}
		dl.reviewKeptSoon()
	}
	return isNew
}

func (dl *deletions) reviewKeptSoon() {
	if sooner := dl.now.Add(firstReviewWithin - reviewKeptEvery); sooner.Before(dl.keptReviewed) {
		dl.keptReviewed = sooner
	}
}

// resumeKeeping finds the results that an earlier leader kept after their blocks had closed, so that they are deleted
// once an archive replaces them.
func (dl *deletions) resumeKeeping() {
	for id, s := range dl.segments.byID {
		if len(s.IDs) > 0 && s.Kept == nil && !s.Gone && !dl.fills.takesAny(s.Blocks) {
			dl.keepAWhile(id, func() bool { return dl.recordArchived(s) != proven }, nil)
		}
	}
}

// keepsOn reports whether a store holds a kept segment that has no record.
func (dl *deletions) keepsOn(st *store) bool {
	for _, k := range dl.kept {
		if slices.Contains(k.holders, st) {
			return true
		}
	}
	return false
}

// noteKeeper records whether a store holds a kept segment. A new leader learns of those only from the store's offers.
func (ac *allClear) noteKeeper(st *store) {
	switch keeps := ac.claims.deletions.keepsOn(st); {
	case keeps == st.Keeps:
	case keeps || st.offered != 0 && len(st.unknown) == 0 && !ac.pages.concern(st):
		st.Keeps = keeps
		ac.members.save(st.member)
	case ac.rounds.asked == 0:
		ac.rounds.ask()
	}
}

// reviewKept sends the kept segments that are no longer needed, and the destroyed ones, through the usual checks for deletion.
func (dl *deletions) reviewKept() {
	if dl.now.Sub(dl.keptReviewed) < reviewKeptEvery {
		return
	}
	dl.keptReviewed = dl.now
	for _, s := range slices.SortedFunc(maps.Keys(dl.segments.gone), byOrder) {
		dl.dropIfSpent(s)
	}
	var spent []segment.ID
	for id, k := range dl.kept {
		if !k.needed() {
			spent = append(spent, id)
		}
	}
	slices.SortFunc(spent, segment.ID.Compare)
	for _, id := range spent {
		for _, st := range dl.kept[id].holders {
			st.askAbout(id)
		}
		delete(dl.kept, id)
		if s := dl.segments.byID[id]; s != nil {
			dl.dropIfSpent(s)
		}
	}
}
