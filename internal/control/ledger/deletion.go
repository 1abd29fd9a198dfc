package ledger

// Keeping is the default. A file is deleted only if the ledger can name what replaces it:
//
//   - a buffer segment that has won: its committed result (results.go)
//   - a buffer segment that has lost: a winner for each of its IDs (losers.go)
//   - a result or an archive: the archives of its blocks
//   - a second judgement of a kept result: the judgement that was committed (keptresults.go)
//   - a manifest: other records of all its blocks (standins.go)
//   - a page: the ordinary records of its segments (pagein.go)
//   - a surplus copy: two verified copies (trim.go)
//
// That the ledger has no record of a file proves nothing. proof.go says when a replacement is safe enough.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// weakest combines the proofs for all the parts of a segment. A segment with no parts holds something other than
// verdicts, and nothing is known to replace that.
func weakest(parts int, proofOf func(part int) proof) proof {
	if parts == 0 {
		return wanting
	}
	verdict := proofOf(0)
	for i := 1; i < parts; i++ {
		verdict = min(verdict, proofOf(i))
	}
	return verdict
}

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
	commits     *commitlog.Log
	fills       *fills
	history     *history
	segments    *segments
	leases      *leases
	thirdCopies *thirdCopies

	entries map[string]*deletionEntry // by the reason for the deletion

	kept         map[segment.ID]*keptSegment
	keptReviewed time.Time
	standIns     map[segment.ID]standIn
	forGood      map[segment.ID]bool   // see keepForGood
	beatenBy     map[uint64]segment.ID // by the number of a lease; see noteRivals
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

// archived says whether a block's archive durably holds verdicts on the given IDs, in so many racks.
func (dl *deletions) archived(k blockKey, set ids.Set, racks int) proof {
	f := dl.fills.get(k.fill())
	if f == nil {
		return wanting
	}
	if v := f.volumeOf(k.block()); v != nil {
		switch {
		case len(set.Minus(ids.Of(v.IDs).Minus(v.Gone.Set))) > 0 || dl.archiveIsGone(k):
			return wanting
		case v.isDue || v.Unreachable > 0 || !dl.holdersHaveListed(v):
			return notYet
		}
		return proven
	}
	switch b := f.blocks[k.block()]; {
	case b == nil && f.final():
		return wanting
	case b == nil || !b.closed():
		return notYet
	case b.Archive == nil || len(set.Minus(b.decided())) > 0:
		return wanting
	default:
		return dl.segments.byID[*b.Archive].safeOn(racks)
	}
}

// holdersHaveListed reports whether every live store with archives of a volume has said what it holds. If one lacked any,
// or had fallen silent since the filing, the volume would be due to be unfiled.
func (dl *deletions) holdersHaveListed(v *volume) bool {
	for index := range v.Holdings {
		if st := dl.segments.members.storeAt(index); st.live && !st.inventoried {
			return false
		}
	}
	return true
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
func (dl *deletions) recordArchived(s *seg) proof {
	return weakest(len(s.Blocks), func(i int) proof { return dl.archived(s.Blocks[i], s.IDs[i], dl.racksForArchive(s.Blocks[i])) })
}

// offerArchived says the same of a segment that the ledger knows only from a store's description.
func (dl *deletions) offerArchived(o nodeapi.Offer) proof {
	switch o.Segment.Kind {
	case segment.Manifest:
		return dl.manifestReplaced(o.Segment)
	case segment.Page: // it was loaded, or was given up before it replaced any record
		return proven
	case segment.Result:
		if winner, beaten := dl.beatenBy[o.Segment.Name]; beaten && dl.segments.byID[winner] != nil {
			return dl.segments.byID[winner].replacesRivals()
		}
		o.Parts = dl.fills.locate(o.Parts)
	case segment.Archive:
	default:
		return wanting
	}
	return weakest(len(o.Parts), func(i int) proof {
		switch p := o.Parts[i]; {
		case dl.fills.get(p.Fill) == nil || dl.commits.MayBeLostFill(o.Segment.Name>>termShift, p.Fill):
			return wanting
		case p.Grade == parcel.ProvisionalDead: // dead time is no decision, and needs no replacement
			return proven
		case dl.mayBeOfLostHistory(o.Segment) && dl.archived(blockOf(p), p.IDs, twoRacks) != notYet: // until then it may still win IDs
			return wanting
		default:
			return dl.archived(blockOf(p), p.IDs, dl.segments.racksForGood()) // nothing says on how many it was
		}
	})
}

// mayBeOfLostHistory reports whether a result or archive with no record may have been committed by a ledger that a recovery
// has lost. That ledger may have used other payloads or menus, so verdicts on the same IDs do not replace such a file.
func (dl *deletions) mayBeOfLostHistory(id segment.ID) bool {
	return slices.ContainsFunc(dl.commits.Breaks, func(b commitlog.Break) bool { return id.Name>>termShift <= b.Term })
}

// dropIfSpent deletes a result, or the old archive of a reopened block, once its blocks' archives hold all its
// verdicts. One that was destroyed is forgotten on the same proof, since nothing was lost with it.
func (dl *deletions) dropIfSpent(s *seg) {
	if len(s.IDs) == 0 || s.Kept != nil || dl.fills.takesAny(s.Blocks) {
		return
	}
	verdict := dl.recordArchived(s)
	switch {
	case s.Gone && (verdict != proven || s.WonSum != 0): // its suspects are in no archive, and are to be judged if it returns
		return
	case s.Salvage != nil && verdict == wanting:
		dl.segments.writeOff(s)
		return
	case verdict == wanting:
		dl.keep(s.id, func() bool { return dl.recordArchived(s) != proven })
		return
	case verdict == notYet:
		dl.keepAWhile(s.id, func() bool { return dl.recordArchived(s) == notYet }, nil)
		return
	case dl.forGood[s.id]:
		dl.keepForGood(s.id, s.holders()...)
		dl.segments.forget(s)
		return
	}
	for _, c := range s.copies {
		if s.id.Kind == segment.Archive {
			dl.note("replaced by a fuller archive", s.id, c.store)
		}
	}
	dl.segments.discard(s, verdict)
}

// dropInput deletes a buffer segment that has been judged. A farm node can write to a store that the ledger does not hear.
// The input then stays, as a loser does, until repair has copied the result or an archive has replaced it.
func (dl *deletions) dropInput(input, result *seg) {
	if verdict := result.safeOn(twoRacks); verdict == proven {
		dl.segments.discard(input, verdict)
		return
	}
	dl.keepAWhile(input.id, func() bool { return dl.segments.byID[result.id] == result && result.safeOn(twoRacks) == notYet }, input.holders())
	dl.segments.forget(input)
}

// takeOrphan handles an offered result, archive or manifest of which the ledger has no record. It reports whether the
// store should keep the segment and stop offering it.
func (dl *deletions) takeOrphan(st *store, o nodeapi.Offer) (kept bool) {
	id := o.Segment
	switch {
	case dl.leases.byNumber[id.Name] != nil:
		return false
	case id.Kind == segment.Page && dl.mayBeOfLostCommits(id):
		dl.keepAWhile(id, func() bool { return true }, []*store{st})
		return true
	case id.Name > dl.serial || id.Kind == segment.Manifest && dl.mayBeOfLostCommits(id):
		dl.keep(id, func() bool { return true }, st) // it may belong to commits that this ledger has lost
		return true
	case id.Kind == segment.Manifest && dl.standIns[id].sum == 0:
		dl.keepAWhile(id, func() bool { return dl.standIns[id].sum == 0 }, []*store{st}) // until it has been read
		return true
	case id.Kind.IsIndex():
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

// mayBeOfLostCommits reports whether an index with no record may list blocks or segments that this ledger does not know.
func (dl *deletions) mayBeOfLostCommits(id segment.ID) bool {
	return id.Name > dl.serial || dl.commits.Lossy && id.Name>>termShift != dl.head.Term
}

// manifestReplaced says whether the ledger has other records of the blocks in a manifest that has no record itself.
func (dl *deletions) manifestReplaced(id segment.ID) proof {
	read := dl.standIns[id]
	if f := dl.fills.get(read.fill); f == nil || read.blocksEnd > f.count() {
		return wanting
	}
	return dl.superseded(id)
}

// superseded says whether every manifest that is later than this one, and so may list its blocks, is on two racks.
func (dl *deletions) superseded(id segment.ID) proof {
	verdict := proven
	for v := range dl.fills.volumes() {
		if v.Manifest.Name >= id.Name {
			verdict = min(verdict, dl.segments.byID[v.Manifest].safeOn(twoRacks))
		}
	}
	return verdict
}

// setAside has a store stop reporting a damaged segment that has no record. Nobody can tell what such a file holds, so
// the store only renames it.
func (dl *deletions) setAside(st *store, id segment.ID) {
	if st.toSetAside == nil {
		st.toSetAside = map[segment.ID]bool{}
	}
	st.toSetAside[id] = true
	dl.note("damaged, and needed by no block; their bytes stay in .damaged files", id, st)
	dl.segments.deleteCopy(st, id)
}

// cannotMatter reports whether no block can need a segment with no record, whatever it holds.
func (dl *deletions) cannotMatter(id segment.ID) bool {
	switch {
	case id.Kind == segment.Manifest:
		return !dl.mayBeOfLostCommits(id) && dl.superseded(id) == proven
	case id.Kind == segment.Page:
		return !dl.mayBeOfLostCommits(id)
	case id.Kind == segment.Buffer && slices.ContainsFunc(dl.fills.list, func(f *fill) bool { return len(f.pages) > 0 }):
		return false
	case !dl.fills.allClaimed() || len(dl.segments.gone) > 0 || dl.commits.Lossy || dl.kept[id] != nil:
		return false
	}
	return id.Kind == segment.Buffer || id.Name <= dl.serial && !slices.ContainsFunc(dl.fills.list, func(f *fill) bool { return !f.drained() })
}
