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

// deletions gathers what is deleted or kept outside routine turnover, for the history.
type deletions struct {
	entries map[string]*deletionEntry // by why
	kept    map[segment.ID]bool       // the stores need not offer these again
}

type deletionEntry struct {
	seq             uint64 // 0 until it is in the history
	count, recorded int
	named           []string
}

func (l *Ledger) noteDeletion(why string, id segment.ID, st *store) {
	e := l.deletions.entries[why]
	if e == nil || e.seq != 0 && e.count == e.recorded && l.now.Sub(l.history[e.seq-1].Time) >= entrySpan {
		e = &deletionEntry{}
		l.deletions.entries[why] = e
	}
	if e.count++; len(e.named) < namedInHistory {
		e.named = append(e.named, fmt.Sprintf("%v on %s", id, st.Node.Name()))
	}
}

func (l *Ledger) recordDeletions() {
	for _, why := range slices.Sorted(maps.Keys(l.deletions.entries)) {
		e := l.deletions.entries[why]
		if e.count == e.recorded {
			continue
		}
		detail := fmt.Sprintf("%d %s: %v", e.count, why, e.named)
		if e.recorded = e.count; e.seq == 0 {
			l.record("ledger", "segments deleted", detail)
			e.seq = l.HistoryLen()
			continue
		}
		l.history = slices.Clone(l.history) // readers may still have its pages
		l.history[e.seq-1].Detail = detail
		l.dirty[numberedKey(changePrefix, e.seq)] = l.history[e.seq-1]
	}
}

// deleteCopy has a store delete a segment once all that the ledger has done so far is safe.
func (l *Ledger) deleteCopy(st *store, id segment.ID) { st.orderDelete(id, l.nextCommit()) }

// keep leaves a segment on its stores for good.
func (l *Ledger) keep(id segment.ID) {
	if !l.deletions.kept[id] {
		l.deletions.kept[id] = true
		l.record("ledger", "segment kept", fmt.Sprintf("%v has verdicts that no archive is known to replace", id))
	}
}

// archived says whether a block's archive has verdicts on some IDs.
func (l *Ledger) archived(k blockKey, set ids.Set) proof {
	r := l.run(k.run())
	if r == nil {
		return wanting
	}
	if v := r.volumeOf(k.block()); v != nil {
		switch {
		case len(set.Minus(ids.Of(v.IDs).Minus(v.Gone.Set))) > 0 || l.hasGone(k):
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
	case b.Archive == nil || len(set.Minus(b.decided())) > 0 || l.segments[*b.Archive].Gone:
		return wanting
	case l.segments[*b.Archive].danger > leaving:
		return notYet
	}
	return proven
}

// hasGone reports whether a segment with verdicts in a block has been written off.
func (l *Ledger) hasGone(k blockKey) bool {
	for s := range l.gone {
		if slices.Contains(s.Blocks, k) {
			return true
		}
	}
	return false
}

// dropIfSpent deletes a result, or an archive that was opened again, once its blocks' archives have all its verdicts.
func (l *Ledger) dropIfSpent(s *seg) {
	if len(s.IDs) == 0 || s.Gone || slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return l.run(k.run()).takes(k.block()) }) {
		return
	}
	for i, k := range s.Blocks {
		if l.archived(k, s.IDs[i]) == wanting {
			l.keep(s.id)
			return
		}
	}
	for _, c := range s.copies {
		if s.id.Kind == segment.Archive {
			l.noteDeletion("replaced by a fuller archive", s.id, c.store)
		}
	}
	l.discard(s)
}

// dismiss ends an offer that has nothing to win. It is kept if it may be all that is left of some
// events: if their winner is destroyed, or is an `incomplete` that did not wait for its store.
func (l *Ledger) dismiss(s *seg) {
	needed := func(p api.Part) bool {
		r := l.run(p.Run)
		overruled := slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.Overruled >= p.Run })
		tooLate := r.isFreed(p.Block) && len(p.IDs.Minus(r.claimed)) > 0
		return p.Grade != parcel.ProvisionalDead && (l.hasGone(keyOf(p.Run, p.Block)) || tooLate || overruled && r.Doubted.Has(p.Block))
	}
	if slices.ContainsFunc(s.offer.parts, needed) {
		l.keep(s.id)
		l.forget(s)
	} else {
		l.discard(s)
	}
}

// takeOrphan deals with a result, archive or manifest that is in no record, and reports
// whether the store is to keep it without offering it again.
func (l *Ledger) takeOrphan(st *store, o api.Offer) (kept bool) {
	id, verdict := o.Segment, proven
	switch {
	case l.tasks.leases[id.Name] != nil:
		return false
	case id.Name > l.serial || id.Kind == segment.Manifest && !l.cannotMatter(id):
		verdict = wanting
	case id.Kind == segment.Manifest:
	case !o.Described:
		st.askAbout(id)
		return false
	}
	for _, p := range o.Parts {
		if p.Grade != parcel.ProvisionalDead {
			verdict = max(verdict, l.archived(keyOf(p.Run, p.Block), p.IDs))
		}
	}
	switch verdict {
	case proven:
		l.noteDeletion("left over, and replaced", id, st)
		l.deleteCopy(st, id)
	case wanting:
		l.keep(id)
	case notYet:
	}
	return verdict == wanting
}

// cannotMatter reports whether a segment that is in no record is replaced, whatever it holds.
func (l *Ledger) cannotMatter(id segment.ID) bool {
	switch {
	case id.Kind == segment.Manifest: // it is made of records that the ledger has, or has in another
		return id.Name <= l.serial && (!l.mirror.Lossy || id.Name>>termShift == l.head.Term)
	case !l.allClaimed() || len(l.gone) > 0 || l.mirror.Lossy || l.deletions.kept[id]:
		return false
	}
	return id.Kind == segment.Buffer || id.Name <= l.serial && !slices.ContainsFunc(l.runs, func(r *run) bool { return !r.drained() })
}
