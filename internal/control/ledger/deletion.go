package ledger

// A result or an archive is deleted only on proof that its verdicts are in a block's
// archive. That the ledger has no record of it proves nothing.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// proof says whether a segment may be deleted. When several answers are combined, the highest prevails.
type proof uint8

const (
	proven  proof = iota
	notYet        // its replacement is not durable yet
	wanting       // it has no replacement
)

const (
	// namedInHistory bounds the segments that one history entry names. Each store's log names every archive that it
	// deletes.
	namedInHistory = 16
	// entrySpan is how long deletions with one cause go into one entry, so that a long overload does not flood the history.
	entrySpan = time.Hour
)

type deletionEntry struct {
	seq             uint64 // 0 until it is in the history
	count, recorded int
	named           []string
}

// deletions decides what may be deleted, and records what is deleted or kept outside routine turnover.
type deletions struct {
	*txn
	commits  *commits
	fills    *fills
	history  *history
	segments *segments
	leases   *leases

	entries map[string]*deletionEntry // by the reason for the deletion

	kept         map[segment.ID]*keptSegment
	keptReviewed time.Time
	forGood      map[segment.ID]bool // see keepForGood
}

func (dl *deletions) note(why string, id segment.ID, st *store) {
	e := dl.entries[why]
	if e == nil || e.seq != 0 && e.count == e.recorded && dl.now.Sub(dl.history.entries[e.seq-1].Time) >= entrySpan {
		e = &deletionEntry{}
		dl.entries[why] = e
	}
	if e.count++; len(e.named) < namedInHistory {
		e.named = append(e.named, fmt.Sprintf("%v on %s", id, st.Node.Name()))
	}
}

func (dl *deletions) record() {
	for _, why := range slices.Sorted(maps.Keys(dl.entries)) {
		e := dl.entries[why]
		if e.count == e.recorded {
			continue
		}
		detail := fmt.Sprintf("%d %s: %v", e.count, why, e.named)
		if e.recorded = e.count; e.seq == 0 {
			dl.history.record("ledger", "segments deleted", detail)
			e.seq = dl.history.HistoryLen()
			continue
		}
		dl.history.amend(e.seq, detail)
	}
}

// archived says whether a block's archive durably holds verdicts on the given IDs.
func (dl *deletions) archived(k blockKey, set ids.Set) proof {
	f := dl.fills.get(k.fill())
	if f == nil {
		return wanting
	}
	if v := f.volumeOf(k.block()); v != nil {
		switch {
		case len(set.Minus(ids.Of(v.IDs).Minus(v.Gone.Set))) > 0 || dl.archiveIsGone(k):
			return wanting
		case v.isDue || v.Unreachable > 0:
			return notYet
		}
		return proven
	}
	switch b := f.blocks[k.block()]; {
	case b == nil && f.final():
		return wanting
	case b == nil || !b.closed():
		return notYet
	case b.Archive == nil || len(set.Minus(b.decided())) > 0 || dl.segments.byID[*b.Archive].Gone:
		return wanting
	case dl.segments.byID[*b.Archive].danger > leaving:
		return notYet
	}
	return proven
}

// archiveIsGone reports whether a filed block's archive is destroyed.
func (dl *deletions) archiveIsGone(k blockKey) bool {
	for s := range dl.segments.gone {
		if s.id.Kind == segment.Archive && len(s.IDs) == 0 && s.Blocks[0] == k {
			return true
		}
	}
	return false
}

// recordArchived says whether the archives hold all the verdicts of a segment that the ledger has a record of.
func (dl *deletions) recordArchived(s *seg) (verdict proof) {
	for i, k := range s.Blocks {
		verdict = max(verdict, dl.archived(k, s.IDs[i]))
	}
	return verdict
}

// offerArchived says the same of a segment that the ledger knows only from a store's description.
func (dl *deletions) offerArchived(o nodeapi.Offer) (verdict proof) {
	if o.Segment.Kind == segment.Manifest {
		return dl.superseded(o.Segment)
	}
	if o.Segment.Kind == segment.Result {
		o.Parts = dl.fills.locate(o.Parts)
	}
	for _, p := range o.Parts {
		if dl.commits.mayBeLostFill(o.Segment.Name, p.Fill) {
			return wanting
		}
		if p.Grade != parcel.ProvisionalDead {
			verdict = max(verdict, dl.archived(keyOf(p.Fill, p.Block), p.IDs))
		}
	}
	return verdict
}

// dropIfSpent deletes a result, or the old archive of a reopened block, once its blocks' archives hold all its
// verdicts. One that was destroyed is forgotten on the same proof, since nothing was lost with it.
func (dl *deletions) dropIfSpent(s *seg) {
	if len(s.IDs) == 0 || dl.fills.takesAny(s.Blocks) {
		return
	}
	switch verdict := dl.recordArchived(s); {
	case s.Gone && verdict != proven:
		return
	case s.Salvage != nil && verdict == wanting:
		dl.segments.writeOff(s)
		return
	case verdict == wanting:
		dl.keep(s.id, func() bool { return dl.recordArchived(s) != proven })
		return
	}
	for _, c := range s.copies {
		if s.id.Kind == segment.Archive {
			dl.note("replaced by a fuller archive", s.id, c.store)
		}
	}
	dl.segments.discard(s)
}

// takeOrphan handles an offered result, archive or manifest of which the ledger has no record. It reports whether the
// store should keep the segment and stop offering it.
func (dl *deletions) takeOrphan(st *store, o nodeapi.Offer) (kept bool) {
	id := o.Segment
	switch {
	case dl.leases.byNumber[id.Name] != nil:
		return false
	case id.Name > dl.serial || id.Kind == segment.Manifest && dl.mayBeOfLostCommits(id):
		dl.keep(id, func() bool { return true }, st) // it may belong to commits that this ledger has lost
		return true
	case id.Kind == segment.Manifest:
	case !o.Described:
		st.askAbout(id)
		return false
	}
	verdict := dl.offerArchived(o)
	switch verdict {
	case proven:
		dl.note("left over, and replaced", id, st)
		dl.segments.deleteCopy(st, id)
	case wanting:
		dl.keep(id, func() bool { return dl.offerArchived(o) != proven }, st)
	case notYet:
	}
	return verdict == wanting
}

// mayBeOfLostCommits reports whether a manifest with no record may list blocks that this ledger does not know.
func (dl *deletions) mayBeOfLostCommits(id segment.ID) bool {
	return id.Name > dl.serial || dl.commits.Lossy && id.Name>>termShift != dl.head.Term
}

// superseded says whether the blocks of a manifest with no record are durably listed elsewhere. They are in the ledger,
// or in one of the later manifests.
func (dl *deletions) superseded(id segment.ID) (verdict proof) {
	for v := range dl.fills.volumes() {
		switch s := dl.segments.byID[v.Manifest]; {
		case s.id.Name < id.Name:
		case s.Gone:
			return wanting
		case !s.onTwoRacks(func(c replica) bool { return c.usable() && c.store.inventoried }):
			verdict = notYet
		}
	}
	return verdict
}

// cannotMatter reports whether a segment with no record can be deleted without knowing what it holds.
func (dl *deletions) cannotMatter(id segment.ID) bool {
	switch {
	case id.Kind == segment.Manifest:
		return !dl.mayBeOfLostCommits(id) && dl.superseded(id) == proven
	case !dl.fills.allClaimed() || len(dl.segments.gone) > 0 || dl.commits.Lossy || dl.kept[id] != nil:
		return false
	}
	return id.Kind == segment.Buffer || id.Name <= dl.serial && !slices.ContainsFunc(dl.fills.list, func(f *fill) bool { return !f.drained() })
}
