package custody

// A block is freed by replacing its archive with one that has the same verdicts and no events. Two stores with room
// write the new one. The next request for the block then swaps them, and records where the events went: its copy
// has just been read back (control/freeing.go). The old archive is deleted when that commit is safe.
// That commit also seals the block: its dead time yields to no later result (timeline/deadtime.go).
// Repair, filing and recovery therefore need no special case for freeing.
// Nothing is stored before the swap, so a replacement that comes too late is deleted like any other leftover.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// replacement is an archive without events, on its way to two racks.
type replacement struct {
	old    segment.ID
	asked  time.Time
	name   uint64
	offers map[*tracker.Store]sighting
}

// sighting is an offered segment, with the store's session and report in which it was offered.
type sighting struct {
	id           segment.ID
	session, seq uint64
}

// offeredBy returns the ID of a store's copy of the replacement. A store repeats an offer in every report until it is
// accepted. Only the latest report counts, because the disk may have failed since an earlier one.
func (p *replacement) offeredBy(st *tracker.Store) (segment.ID, bool) {
	o, ok := p.offers[st]
	return o.id, ok && o.session == st.Began && o.seq == st.Seq
}

// Freeing replaces the archives of transferred blocks with ones that have no events.
type Freeing struct {
	*persist.Txn
	commits  *commitlog.Log
	fills    *timeline.Fills
	members  *roster.Members
	answers  *bulletin.Answers
	history  *bulletin.History
	segments *catalog.Segments
	volumes  *catalog.Volumes

	transfers *catalog.Transfers

	replacements []*replacement
}

func NewFreeing(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History,
	segments *catalog.Segments, volumes *catalog.Volumes, transfers *catalog.Transfers,
) *Freeing {
	return &Freeing{
		Txn: tx, commits: commits, fills: fills, members: members, answers: answers, history: history, segments: segments,
		volumes: volumes, transfers: transfers,
	}
}

// Free starts or continues the freeing of blocks, and returns how many of them still take up room on the stores.
func (fr *Freeing) Free(who string, request userapi.Free, now time.Time) (waiting int, _ error) {
	_, err := fr.eachFreeable(request, now, func(f *timeline.Fill, b *timeline.BlockRecord, freed model.Freed) {
		if !fr.freeBlock(who, f, b, freed) {
			waiting++
		}
	})
	if err != nil {
		return 0, err
	}
	if fr.answers.Await(0, false); waiting == 0 {
		fr.answers.Await(fr.commits.Next(), true)
	}
	return waiting, nil
}

// CheckFree returns the number of a request's run, or the refusal that Free would give.
func (fr *Freeing) CheckFree(request userapi.Free, now time.Time) (ids.Run, error) {
	return fr.eachFreeable(request, now, func(*timeline.Fill, *timeline.BlockRecord, model.Freed) {})
}

// eachFreeable visits a request's blocks up to the first that is refused, and returns the number of its run.
func (fr *Freeing) eachFreeable(request userapi.Free, now time.Time, visit func(*timeline.Fill, *timeline.BlockRecord, model.Freed)) (ids.Run, error) {
	fr.Now = now
	r, err := fr.answers.FindRun(request.Run)
	if err == nil && request.Turn != 0 {
		err = fr.transfers.CheckMoverFrees(request.Turn)
	}
	if err != nil {
		return 0, err
	}
	if len(request.Blocks) > userapi.MaxFreeBlocks {
		return 0, rpc.ErrInvalid.With("at most %d blocks can be freed at a time", userapi.MaxFreeBlocks)
	}
	var checked string
	for _, number := range slices.Sorted(maps.Keys(request.Blocks)) {
		freed := request.Blocks[number]
		if number >= r.Blocks().Len() {
			return 0, rpc.ErrNotFound.With("run %d has no block %d", r.Number, number)
		}
		b, err := fr.checkFree(r.OwnFill, r.First+number, freed)
		if err == nil && request.Turn != 0 {
			err = fr.transfers.CheckPolicyFrees(r, b, freed)
		} else if err == nil && freed.URL != checked {
			checked, err = freed.URL, fr.transfers.CheckAnyoneFreesInto(freed.URL)
		}
		if err != nil {
			return 0, err
		}
		visit(r.OwnFill, b, freed)
	}
	return r.Number, nil
}

// checkFree returns a block if it can be freed, and if the segment that was transferred is its archive.
func (fr *Freeing) checkFree(f *timeline.Fill, number uint64, freed model.Freed) (*timeline.BlockRecord, error) {
	run, inRun := f.Place(number)
	if u, err := url.Parse(freed.URL); err != nil || u.Scheme == "" || u.User != nil || len(freed.URL) > userapi.MaxURLBytes {
		return nil, rpc.ErrInvalid.With("a destination is a URL of at most %d bytes, with no user or password", userapi.MaxURLBytes)
	}
	if sum, err := hex.DecodeString(freed.SHA256); err != nil || len(sum) != sha256.Size {
		return nil, rpc.ErrInvalid.With("block %d has no SHA-256 checksum", inRun)
	}
	b, archive, err := fr.volumes.FindBlock(f, number)
	switch {
	case err != nil:
		return nil, err
	case b.Freed != nil && b.Freed.Segment == freed.Segment && b.Freed.SHA256 == freed.SHA256:
		return b, nil
	case archive == nil || archive.Gone || fr.segments.AwaitsResults(f, b):
		return nil, rpc.ErrConflict.With("block %d of run %d is not final, and keeps its events on the stores", inRun, run)
	case b.Freed != nil || archive.ID != freed.Segment:
		return nil, rpc.ErrConflict.With("what was copied is not the archive of block %d of run %d; transfer it again", inRun, run)
	}
	return b, nil
}

// freeBlock takes the next step for one block, and reports whether it is done.
func (fr *Freeing) freeBlock(who string, f *timeline.Fill, b *timeline.BlockRecord, freed model.Freed) bool {
	k := persist.KeyOf(f.Number, b.Block)
	if b.Freed == nil || *b.Freed != freed { // the next request must find the block as this one leaves it
		fr.volumes.Held[k] = fr.Now.Add(bulletin.FreePatience)
	}
	switch {
	case b.Freed != nil && *b.Freed == freed:
		return !slices.ContainsFunc(fr.members.Stores, func(st *tracker.Store) bool { return st.Live && (!st.Inventoried || st.IsToDelete(freed.Segment)) })
	case !fr.commits.Established(): // no name may be given out yet
	case !fr.volumes.Unfiled(k):
	case b.Freed == nil && len(b.Dead.Set) > 0 && fr.segments.OfferFills(f, b): // the block is about to open again
	case b.Freed != nil || fr.swapArchive(b, k, fr.askReplacement(freed.Segment)):
		fr.recordFreed(who, f, b, freed)
		delete(fr.volumes.Held, k)
	}
	return false
}

func (fr *Freeing) askReplacement(old segment.ID) *replacement {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return p.old == old })
	if at < 0 {
		at, fr.replacements = len(fr.replacements), append(fr.replacements, &replacement{old: old, name: fr.Next(), offers: map[*tracker.Store]sighting{}})
	}
	fr.replacements[at].asked = fr.Now
	return fr.replacements[at]
}

// recordFreed records where a block's events have gone. The history gets one entry for each run, destination and
// operator.
func (fr *Freeing) recordFreed(who string, f *timeline.Fill, b *timeline.BlockRecord, freed model.Freed) {
	b.Freed = &freed
	fr.fills.SaveBlock(f, b)
	r := f.RunOfBlock(b.Block)
	fr.transfers.Change(r.Number).Freed.Add(ids.One(b.Block - r.First))
	if len(b.Gone.Set) > 0 { // readers will be told that the block is sealed, which no recovery may undo
		fr.commits.NoteDecision(f.Number, b.Block)
	}
	detail := fmt.Sprintf("run %d to %s", r.Number, freed.URL)
	if !fr.history.Has(who, bulletin.FreeAction, detail) {
		fr.history.RecordFact(who, bulletin.FreeAction, timeline.Subject{Run: r.Number}, detail)
	}
	sealed := fmt.Sprintf("run %d: the dead time of its freed blocks is final, and any result that turns up for it is only kept", r.Number)
	if len(b.Dead.Set) > 0 && !fr.history.Has(who, bulletin.SealAction, sealed) {
		fr.history.Record(who, bulletin.SealAction, sealed)
	}
}

// OrderReplacements tells a store to write the replacements that fall to it.
func (fr *Freeing) OrderReplacements(st *tracker.Store, reply *nodeapi.StoreOrders) {
	for _, p := range fr.replacements {
		old := fr.segments.ByID[p.old]
		if _, made := p.offeredBy(st); made || old == nil || len(reply.Copy) >= 2*tracker.CopiesPerStore {
			continue
		}
		if first := fr.bestWriter(p, old, nil); st == first || first != nil && st == fr.bestWriter(p, old, first) {
			reply.Copy = append(reply.Copy, model.CopyOrder{Segment: old.ID, From: old.OtherHolders(st), StripAs: p.name})
		}
	}
}

// bestWriter chooses a store to write a replacement, outside the rack of other if that is not nil. In order of
// importance, a good one has written it already, has room, and holds the old archive.
func (fr *Freeing) bestWriter(p *replacement, old *tracker.Segment, other *tracker.Store) (best *tracker.Store) {
	stores, least := fr.members.Stores, 0
	for i := range stores {
		st := stores[(p.name+uint64(i))%uint64(len(stores))] // so that equal stores share the work
		if !st.TakesWrites() || other != nil && st.Node.Rack == other.Node.Rack {
			continue
		}
		_, made := p.offeredBy(st)
		rank := 0
		switch {
		case made:
		case st.Room.Failing:
			rank = 4
		case st.Room.DiskFull:
			rank = 3
		case old.CopyOn(st) == nil:
			rank = 2
		default:
			rank = 1
		}
		if best == nil || rank < least {
			best, least = st, rank
		}
	}
	return best
}

// TakeReplacement records a store's offer of a replacement archive, and reports whether id is one.
func (fr *Freeing) TakeReplacement(st *tracker.Store, id segment.ID) bool {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return id.Kind == segment.Archive && p.name == id.Name })
	if at >= 0 {
		fr.replacements[at].offers[st] = sighting{id, st.Began, st.Seq}
	}
	return at >= 0
}

// Step forgets the blocks and replacements that nobody asks for any more.
func (fr *Freeing) Step() {
	maps.DeleteFunc(fr.volumes.Held, func(_ persist.BlockKey, until time.Time) bool { return fr.Now.After(until) })
	fr.replacements = slices.DeleteFunc(fr.replacements, func(p *replacement) bool { return fr.Now.Sub(p.asked) > bulletin.FreePatience })
}

// swapArchive makes a replacement the block's archive, and reports whether it could: that needs it on two racks.
func (fr *Freeing) swapArchive(b *timeline.BlockRecord, k persist.BlockKey, p *replacement) bool {
	var s *tracker.Segment
	for _, st := range fr.members.Stores {
		if id, made := p.offeredBy(st); made && (s == nil || s.ID == id) {
			s = cmp.Or(s, tracker.NewSegment(id, tracker.Record{Order: p.name, Blocks: []persist.BlockKey{k}}))
			s.SightCopy(st, st.Inventory)
		}
	}
	if s == nil {
		return false
	}
	verdict := s.DraftSafe()
	if verdict != tracker.Proven {
		return false
	}
	fr.segments.Adopt(s)
	fr.segments.Discard(fr.segments.ByID[*b.Archive], verdict)
	b.Archive = new(s.ID)
	fr.replacements = slices.DeleteFunc(fr.replacements, func(o *replacement) bool { return o == p })
	return true
}
