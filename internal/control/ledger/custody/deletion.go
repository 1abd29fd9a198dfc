package custody

// Keeping is the default. A file is deleted only if the ledger can name what replaces it:
//
//   - a buffer segment that has won: its committed result (results.go)
//   - a buffer segment that has lost: a winner for each of its IDs (timeline/losers.go)
//   - a result or an archive: the archives of its blocks
//   - a second judgement of a kept result: the judgement that was committed (keptresults.go)
//   - a manifest: other records of all its blocks (standins.go)
//   - a page: the ordinary records of its segments (filer/pagein.go)
//   - a surplus copy: two verified copies (trim.go)
//
// That the ledger has no record of a file proves nothing. tracker/proof.go says when a replacement is safe enough.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// weakest combines the proofs for all the parts of a segment. A segment with no parts holds something other than
// verdicts, and nothing is known to replace that.
func weakest(parts int, proofOf func(part int) tracker.Proof) tracker.Proof {
	if parts == 0 {
		return tracker.Wanting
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

// Deletions decides what may be deleted, and records what is deleted or kept outside routine turnover.
type Deletions struct {
	*persist.Txn
	commits     *commitlog.Log
	fills       *timeline.Fills
	history     *bulletin.History
	segments    *catalog.Segments
	leases      *Leases
	thirdCopies *catalog.ThirdCopies

	entries map[string]*deletionEntry // by the reason for the deletion

	Kept         map[segment.ID]*keptSegment
	KeptReviewed time.Time
	StandIns     map[segment.ID]StandIn
	ForGood      map[segment.ID]bool   // see keepForGood
	beatenBy     map[uint64]segment.ID // by the number of a lease; see noteRivals
}

func NewDeletions(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, history *bulletin.History, segments *catalog.Segments, leases *Leases,
	thirdCopies *catalog.ThirdCopies,
) *Deletions {
	return &Deletions{
		Txn: tx, commits: commits, fills: fills, history: history, segments: segments, leases: leases, thirdCopies: thirdCopies,
		entries: map[string]*deletionEntry{}, Kept: map[segment.ID]*keptSegment{}, StandIns: map[segment.ID]StandIn{}, ForGood: map[segment.ID]bool{},
		beatenBy: map[uint64]segment.ID{},
	}
}

func (dl *Deletions) Note(why string, id segment.ID, st *tracker.Store) {
	e := dl.entries[why]
	if e == nil || e.seq != 0 && e.count == e.recorded && dl.Now.Sub(dl.history.Entries[e.seq-1].Time) >= entrySpan {
		e = &deletionEntry{}
		dl.entries[why] = e
	}
	if e.count++; len(e.named) < namedInHistory {
		e.named = append(e.named, fmt.Sprintf("%v on %s", id, st.Node.Name()))
	}
}

func (dl *Deletions) Record() {
	for _, why := range slices.Sorted(maps.Keys(dl.entries)) {
		e := dl.entries[why]
		if e.count == e.recorded {
			continue
		}
		detail := fmt.Sprintf("%d %s: %v", e.count, why, e.named)
		if e.recorded = e.count; e.seq == 0 {
			dl.history.Record("ledger", "segments deleted", detail)
			e.seq = dl.history.HistoryLen()
			continue
		}
		dl.history.Amend(e.seq, detail)
	}
}

// Archived says whether a block's archive durably holds verdicts on the given IDs, in so many racks.
func (dl *Deletions) Archived(k persist.BlockKey, set ids.Set, racks int) tracker.Proof {
	f := dl.fills.Get(k.Fill())
	if f == nil {
		return tracker.Wanting
	}
	if v := f.VolumeOf(k.Block()); v != nil {
		switch {
		case len(set.Minus(ids.Of(v.IDs).Minus(v.Gone.Set))) > 0 || dl.archiveIsGone(k):
			return tracker.Wanting
		case v.IsDue || v.Unreachable > 0 || !dl.holdersHaveListed(v):
			return tracker.NotYet
		}
		return tracker.Proven
	}
	switch b := f.Blocks[k.Block()]; {
	case b == nil && f.Final():
		return tracker.Wanting
	case b == nil || !b.IsClosed():
		return tracker.NotYet
	case b.Archive == nil || len(set.Minus(b.Decided())) > 0:
		return tracker.Wanting
	default:
		return dl.segments.ByID[*b.Archive].SafeOn(racks)
	}
}

// holdersHaveListed reports whether every live store with archives of a volume has said what it holds. If one lacked any,
// or had fallen silent since the filing, the volume would be due to be unfiled.
func (dl *Deletions) holdersHaveListed(v *timeline.Volume) bool {
	for index := range v.Holdings {
		if st := dl.segments.Members.StoreAt(index); st.Live && !st.Inventoried {
			return false
		}
	}
	return true
}

// archiveIsGone reports whether a filed block's archive is destroyed.
func (dl *Deletions) archiveIsGone(k persist.BlockKey) bool {
	for s := range dl.segments.Gone {
		if s.ID.Kind == segment.Archive && len(s.IDs) == 0 && s.Blocks[0] == k {
			return true
		}
	}
	return false
}

// recordArchived says whether the archives hold all the verdicts of a segment that the ledger has a record of.
func (dl *Deletions) recordArchived(s *tracker.Segment) tracker.Proof {
	return weakest(len(s.Blocks), func(i int) tracker.Proof { return dl.Archived(s.Blocks[i], s.IDs[i], dl.racksForArchive(s.Blocks[i])) })
}

// offerArchived says the same of a segment that the ledger knows only from a store's description.
func (dl *Deletions) offerArchived(o nodeapi.Offer) tracker.Proof {
	switch o.Segment.Kind {
	case segment.Manifest:
		return dl.manifestReplaced(o.Segment)
	case segment.Page: // it was loaded, or was given up before it replaced any record
		return tracker.Proven
	case segment.Result:
		if winner, beaten := dl.beatenBy[o.Segment.Name]; beaten && dl.segments.ByID[winner] != nil {
			return dl.segments.ByID[winner].ReplacesRivals()
		}
		o.Parts = dl.fills.Locate(o.Parts)
	case segment.Archive:
	default:
		return tracker.Wanting
	}
	return weakest(len(o.Parts), func(i int) tracker.Proof {
		switch p := o.Parts[i]; {
		case dl.fills.Get(p.Fill) == nil || dl.commits.MayBeLostFill(o.Segment.Name>>persist.TermShift, p.Fill):
			return tracker.Wanting
		case p.Grade == parcel.ProvisionalDead: // dead time is no decision, and needs no replacement
			return tracker.Proven
		case dl.mayBeOfLostHistory(o.Segment) && dl.Archived(persist.BlockOf(p), p.IDs, tracker.TwoRacks) != tracker.NotYet: // until then it may still win IDs
			return tracker.Wanting
		default:
			return dl.Archived(persist.BlockOf(p), p.IDs, dl.segments.RacksForGood()) // nothing says on how many it was
		}
	})
}

// mayBeOfLostHistory reports whether a result or archive with no record may have been committed by a ledger that a recovery
// has lost. That ledger may have used other payloads or menus, so verdicts on the same IDs do not replace such a file.
func (dl *Deletions) mayBeOfLostHistory(id segment.ID) bool {
	return slices.ContainsFunc(dl.commits.Breaks, func(b commitlog.Break) bool { return id.Name>>persist.TermShift <= b.Term })
}

// dropIfSpent deletes a result, or the old archive of a reopened block, once its blocks' archives hold all its
// verdicts. One that was destroyed is forgotten on the same proof, since nothing was lost with it.
func (dl *Deletions) dropIfSpent(s *tracker.Segment) {
	if len(s.IDs) == 0 || s.Kept != nil || takesAny(dl.fills, s.Blocks) {
		return
	}
	verdict := dl.recordArchived(s)
	switch {
	case s.Gone && (verdict != tracker.Proven || s.WonSum != 0): // its suspects are in no archive, and are to be judged if it returns
		return
	case s.Salvage != nil && verdict == tracker.Wanting:
		dl.segments.WriteOff(s)
		return
	case verdict == tracker.Wanting:
		dl.Keep(s.ID, func() bool { return dl.recordArchived(s) != tracker.Proven })
		return
	case verdict == tracker.NotYet:
		dl.KeepAWhile(s.ID, func() bool { return dl.recordArchived(s) == tracker.NotYet }, nil)
		return
	case dl.ForGood[s.ID]:
		dl.keepForGood(s.ID, s.Holders()...)
		dl.segments.Forget(s)
		return
	}
	for _, c := range s.Copies {
		if s.ID.Kind == segment.Archive {
			dl.Note("replaced by a fuller archive", s.ID, c.Store)
		}
	}
	dl.segments.Discard(s, verdict)
}

// dropInput deletes a buffer segment that has been judged. A farm node can write to a store that the ledger does not hear.
// The input then stays, as a loser does, until repair has copied the result or an archive has replaced it.
func (dl *Deletions) dropInput(input, result *tracker.Segment) {
	if verdict := result.SafeOn(tracker.TwoRacks); verdict == tracker.Proven {
		dl.segments.Discard(input, verdict)
		return
	}
	dl.KeepAWhile(input.ID, func() bool {
		return dl.segments.ByID[result.ID] == result && result.SafeOn(tracker.TwoRacks) == tracker.NotYet
	}, input.Holders())
	dl.segments.Forget(input)
}

// TakeOrphan handles an offered result, archive or manifest of which the ledger has no record. It reports whether the
// store should keep the segment and stop offering it.
func (dl *Deletions) TakeOrphan(st *tracker.Store, o nodeapi.Offer) (kept bool) {
	id := o.Segment
	switch {
	case dl.leases.ByNumber[id.Name] != nil:
		return false
	case id.Kind == segment.Page && dl.mayBeOfLostCommits(id):
		dl.KeepAWhile(id, func() bool { return true }, []*tracker.Store{st})
		return true
	case id.Name > dl.Serial || id.Kind == segment.Manifest && dl.mayBeOfLostCommits(id):
		dl.Keep(id, func() bool { return true }, st) // it may belong to commits that this ledger has lost
		return true
	case id.Kind == segment.Manifest && dl.StandIns[id].Sum == 0:
		dl.KeepAWhile(id, func() bool { return dl.StandIns[id].Sum == 0 }, []*tracker.Store{st}) // until it has been read
		return true
	case id.Kind.IsIndex():
	case !o.Described:
		st.AskAbout(id)
		return false
	}
	verdict := dl.offerArchived(o)
	switch verdict {
	case tracker.Proven:
		dl.Note("left over, and replaced", id, st)
		dl.segments.DeleteCopy(st, id)
	case tracker.Wanting:
		dl.Keep(id, func() bool { return dl.offerArchived(o) != tracker.Proven }, st)
	case tracker.NotYet:
	}
	return verdict == tracker.Wanting
}

// mayBeOfLostCommits reports whether an index with no record may list blocks or segments that this ledger does not know.
func (dl *Deletions) mayBeOfLostCommits(id segment.ID) bool {
	return id.Name > dl.Serial || dl.commits.Lossy && id.Name>>persist.TermShift != dl.Head.Term
}

// manifestReplaced says whether the ledger has other records of the blocks in a manifest that has no record itself.
func (dl *Deletions) manifestReplaced(id segment.ID) tracker.Proof {
	read := dl.StandIns[id]
	if f := dl.fills.Get(read.Fill); f == nil || read.BlocksEnd > f.Count() {
		return tracker.Wanting
	}
	return dl.superseded(id)
}

// superseded says whether every manifest that is later than this one, and so may list its blocks, is on two racks.
func (dl *Deletions) superseded(id segment.ID) tracker.Proof {
	verdict := tracker.Proven
	for v := range dl.fills.Volumes() {
		if v.Manifest.Name >= id.Name {
			verdict = min(verdict, dl.segments.ByID[v.Manifest].SafeOn(tracker.TwoRacks))
		}
	}
	return verdict
}

// SetAside has a store stop reporting a damaged segment that has no record. Nobody can tell what such a file holds, so
// the store only renames it.
func (dl *Deletions) SetAside(st *tracker.Store, id segment.ID) {
	if st.ToSetAside == nil {
		st.ToSetAside = map[segment.ID]bool{}
	}
	st.ToSetAside[id] = true
	dl.Note("damaged, and needed by no block; their bytes stay in .damaged files", id, st)
	dl.segments.DeleteCopy(st, id)
}

// CannotMatter reports whether no block can need a segment with no record, whatever it holds.
func (dl *Deletions) CannotMatter(id segment.ID) bool {
	switch {
	case id.Kind == segment.Manifest:
		return !dl.mayBeOfLostCommits(id) && dl.superseded(id) == tracker.Proven
	case id.Kind == segment.Page:
		return !dl.mayBeOfLostCommits(id)
	case id.Kind == segment.Buffer && slices.ContainsFunc(dl.fills.List, func(f *timeline.Fill) bool { return len(f.Pages) > 0 }):
		return false
	case !dl.fills.AllClaimed() || len(dl.segments.Gone) > 0 || dl.commits.Lossy || dl.Kept[id] != nil:
		return false
	}
	return id.Kind == segment.Buffer || id.Name <= dl.Serial && !slices.ContainsFunc(dl.fills.List, func(f *timeline.Fill) bool { return !f.Drained() })
}

// Outlived says whether all the blocks of a destroyed segment are complete, and safely archived.
func (dl *Deletions) Outlived(s *tracker.Segment) tracker.Proof {
	return weakest(len(s.Blocks), func(i int) tracker.Proof {
		if k := s.Blocks[i]; dl.fills.Get(k.Fill()).ClosedWhole(k.Block()) {
			return dl.Archived(k, nil, tracker.TwoRacks)
		}
		return tracker.Wanting
	})
}

// hasBeenOnThree reports whether some verdicts of a block may have had a third copy before its archive was written: in a
// result that a scrub has covered, or in the archive of an earlier revision.
func (dl *Deletions) hasBeenOnThree(k persist.BlockKey) bool {
	b := dl.fills.Get(k.Fill()).Blocks[k.Block()]
	return dl.thirdCopies.ScrubbedBlocks[k] || b != nil && b.Revision > 0
}

// racksForArchive is the number of racks on which a block's archive must be before its results go. What has been on three
// must not fall back to two. The block's other results wait with it, so that the archive can be made again (rearchive.go).
func (dl *Deletions) racksForArchive(k persist.BlockKey) int {
	if dl.hasBeenOnThree(k) {
		return dl.segments.RacksForGood()
	}
	return tracker.TwoRacks
}
