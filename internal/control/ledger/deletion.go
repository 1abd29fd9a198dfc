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
	"valmont.example/kestrel/internal/proto/api"
)

// proof is the answer to whether a segment may be deleted. The later ones prevail.
type proof uint8

const (
	proven  proof = iota
	notYet        // what is to replace it is not durable
	wanting       // nothing is to replace it
)

const (
	// namedInHistory bounds the segments that one entry names. A store's log has all its archives.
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
	runs     *runs
	history  *history
	segments *segments
	leases   *leases

	entries map[string]*deletionEntry // by why
	kept    map[segment.ID]bool       // the stores need not offer these again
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

// keep leaves a segment on its stores for good.
func (dl *deletions) keep(id segment.ID) {
	if !dl.kept[id] {
		dl.kept[id] = true
		dl.history.record("ledger", "segment kept", fmt.Sprintf("%v has verdicts that no archive is known to replace", id))
	}
}

// archived says whether a block's archive has verdicts on some IDs.
func (dl *deletions) archived(k blockKey, set ids.Set) proof {
	r := dl.runs.get(k.run())
	if r == nil {
		return wanting
	}
	if v := r.volumeOf(k.block()); v != nil {
		switch {
		case len(set.Minus(ids.Of(v.IDs).Minus(v.Gone.Set))) > 0 || dl.segments.hasGone(k):
			return wanting
		case v.isDue || v.Unreachable > 0:
			return notYet
		}
		return proven
	}
	switch b := r.blocks[k.block()]; {
	case b == nil && r.final():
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

// dropIfSpent deletes a result, or an archive that was opened again, once its blocks' archives have all its verdicts.
func (dl *deletions) dropIfSpent(s *seg) {
	if len(s.IDs) == 0 || s.Gone || slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return dl.runs.get(k.run()).takes(k.block()) }) {
		return
	}
	for i, k := range s.Blocks {
		if dl.archived(k, s.IDs[i]) == wanting {
			dl.keep(s.id)
			return
		}
	}
	for _, c := range s.copies {
		if s.id.Kind == segment.Archive {
			dl.note("replaced by a fuller archive", s.id, c.store)
		}
	}
	dl.segments.discard(s)
}

// takeOrphan deals with a result, archive or manifest that is in no record, and reports
// whether the store is to keep it without offering it again.
func (dl *deletions) takeOrphan(st *store, o api.Offer) (kept bool) {
	id, verdict := o.Segment, proven
	switch {
	case dl.leases.byNumber[id.Name] != nil:
		return false
	case id.Name > dl.serial || id.Kind == segment.Manifest && !dl.cannotMatter(id):
		verdict = wanting
	case id.Kind == segment.Manifest:
	case !o.Described:
		st.askAbout(id)
		return false
	}
	for _, p := range o.Parts {
		if p.Grade != parcel.ProvisionalDead {
			verdict = max(verdict, dl.archived(keyOf(p.Run, p.Block), p.IDs))
		}
	}
	switch verdict {
	case proven:
		dl.note("left over, and replaced", id, st)
		dl.segments.deleteCopy(st, id)
	case wanting:
		dl.keep(id)
	case notYet:
	}
	return verdict == wanting
}

// cannotMatter reports whether a segment with no record can be deleted without knowing what it holds.
func (dl *deletions) cannotMatter(id segment.ID) bool {
	switch {
	case id.Kind == segment.Manifest: // its blocks are in the ledger, or in another manifest
		return id.Name <= dl.serial && (!dl.commits.Lossy || id.Name>>termShift == dl.head.Term)
	case !dl.runs.allClaimed() || len(dl.segments.gone) > 0 || dl.commits.Lossy || dl.kept[id]:
		return false
	}
	return id.Kind == segment.Buffer || id.Name <= dl.serial && !slices.ContainsFunc(dl.runs.list, func(r *run) bool { return !r.drained() })
}
