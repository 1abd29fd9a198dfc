package ledger

// A block is freed by replacing its archive with one that has the same verdicts and no events. Two stores with room
// write the new one. The next request for the block then swaps them, and records where the events went: its copy
// has just been read back (control/freeing.go). The old archive is deleted when that commit is safe.
// That commit also seals the block: its dead time yields to no later result (deadtime.go).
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
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

const (
	// freePatience is how long the ledger keeps a replacement after the last request for its block.
	freePatience = 30 * time.Second
	freeAction   = "transfer free"
	sealAction   = "blocks sealed"
)

// replacement is an archive without events, on its way to two racks.
type replacement struct {
	old    segment.ID
	asked  time.Time
	name   uint64
	offers map[*store]sighting
}

// sighting is an offered segment, with the store's session and report in which it was offered.
type sighting struct {
	id           segment.ID
	session, seq uint64
}

// offeredBy returns the ID of a store's copy of the replacement. A store repeats an offer in every report until it is
// accepted. Only the latest report counts, because the disk may have failed since an earlier one.
func (p *replacement) offeredBy(st *store) (segment.ID, bool) {
	o, ok := p.offers[st]
	return o.id, ok && o.session == st.began && o.seq == st.seq
}

// freeing replaces the archives of transferred blocks with ones that have no events.
type freeing struct {
	*txn
	commits  *commitlog.Log
	fills    *fills
	members  *members
	answers  *answers
	history  *history
	segments *segments
	volumes  *volumes

	transfers *transfers

	replacements []*replacement
}

// Free starts or continues the freeing of blocks, and returns how many of them still take up room on the stores.
func (fr *freeing) Free(who string, request userapi.Free, now time.Time) (waiting int, _ error) {
	_, err := fr.eachFreeable(request, now, func(f *fill, b *block, freed model.Freed) {
		if !fr.freeBlock(who, f, b, freed) {
			waiting++
		}
	})
	if err != nil {
		return 0, err
	}
	if fr.answers.await(0, false); waiting == 0 {
		fr.answers.await(fr.commits.Next(), true)
	}
	return waiting, nil
}

// CheckFree returns the number of a request's run, or the refusal that Free would give.
func (fr *freeing) CheckFree(request userapi.Free, now time.Time) (ids.Run, error) {
	return fr.eachFreeable(request, now, func(*fill, *block, model.Freed) {})
}

// eachFreeable visits a request's blocks up to the first that is refused, and returns the number of its run.
func (fr *freeing) eachFreeable(request userapi.Free, now time.Time, visit func(*fill, *block, model.Freed)) (ids.Run, error) {
	fr.now = now
	r, err := fr.answers.findRun(request.Run)
	if err == nil && request.Turn != 0 {
		err = fr.transfers.checkMoverFrees(request.Turn)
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
		if number >= r.blocks().Len() {
			return 0, rpc.ErrNotFound.With("run %d has no block %d", r.Number, number)
		}
		b, err := fr.checkFree(r.fill, r.First+number, freed)
		if err == nil && request.Turn != 0 {
			err = fr.transfers.checkPolicyFrees(r, b, freed)
		} else if err == nil && freed.URL != checked {
			checked, err = freed.URL, fr.transfers.checkAnyoneFreesInto(freed.URL)
		}
		if err != nil {
			return 0, err
		}
		visit(r.fill, b, freed)
	}
	return r.Number, nil
}

// checkFree returns a block if it can be freed, and if the segment that was transferred is its archive.
func (fr *freeing) checkFree(f *fill, number uint64, freed model.Freed) (*block, error) {
	run, inRun := f.place(number)
	if u, err := url.Parse(freed.URL); err != nil || u.Scheme == "" || u.User != nil || len(freed.URL) > userapi.MaxURLBytes {
		return nil, rpc.ErrInvalid.With("a destination is a URL of at most %d bytes, with no user or password", userapi.MaxURLBytes)
	}
	if sum, err := hex.DecodeString(freed.SHA256); err != nil || len(sum) != sha256.Size {
		return nil, rpc.ErrInvalid.With("block %d has no SHA-256 checksum", inRun)
	}
	b, archive, err := fr.volumes.findBlock(f, number)
	switch {
	case err != nil:
		return nil, err
	case b.Freed != nil && b.Freed.Segment == freed.Segment && b.Freed.SHA256 == freed.SHA256:
		return b, nil
	case archive == nil || archive.Gone || fr.segments.awaitsResults(f, b):
		return nil, rpc.ErrConflict.With("block %d of run %d is not final, and keeps its events on the stores", inRun, run)
	case b.Freed != nil || archive.id != freed.Segment:
		return nil, rpc.ErrConflict.With("what was copied is not the archive of block %d of run %d; transfer it again", inRun, run)
	}
	return b, nil
}

// freeBlock takes the next step for one block, and reports whether it is done.
func (fr *freeing) freeBlock(who string, f *fill, b *block, freed model.Freed) bool {
	k := keyOf(f.Number, b.Block)
	switch {
	case b.Freed != nil && *b.Freed == freed:
		return !slices.ContainsFunc(fr.members.stores, func(st *store) bool { return st.live && (!st.inventoried || st.isToDelete(freed.Segment)) })
	case !fr.commits.Established(): // no name may be given out yet
	case !fr.volumes.unfiled(k):
	case b.Freed == nil && len(b.Dead.Set) > 0 && fr.segments.offerFills(f, b): // the block is about to open again
	case b.Freed != nil || fr.swapArchive(b, k, fr.askReplacement(freed.Segment)):
		fr.recordFreed(who, f, b, freed)
	}
	return false
}

func (fr *freeing) askReplacement(old segment.ID) *replacement {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return p.old == old })
	if at < 0 {
		at, fr.replacements = len(fr.replacements), append(fr.replacements, &replacement{old: old, name: fr.next(), offers: map[*store]sighting{}})
	}
	fr.replacements[at].asked = fr.now
	return fr.replacements[at]
}

// recordFreed records where a block's events have gone. The history gets one entry for each run, destination and
// operator.
func (fr *freeing) recordFreed(who string, f *fill, b *block, freed model.Freed) {
	b.Freed = &freed
	fr.fills.saveBlock(f, b)
	r := f.runOfBlock(b.Block)
	fr.transfers.change(r.Number).Freed.Add(ids.One(b.Block - r.First))
	if len(b.Gone.Set) > 0 { // readers will be told that the block is sealed, which no recovery may undo
		fr.commits.NoteDecision(f.Number, b.Block)
	}
	detail := fmt.Sprintf("run %d to %s", r.Number, freed.URL)
	if !fr.history.has(who, freeAction, detail) {
		fr.history.recordFact(who, freeAction, subject{Run: r.Number}, detail)
	}
	sealed := fmt.Sprintf("run %d: the dead time of its freed blocks is final, and any result that turns up for it is only kept", r.Number)
	if len(b.Dead.Set) > 0 && !fr.history.has(who, sealAction, sealed) {
		fr.history.record(who, sealAction, sealed)
	}
}

// orderReplacements tells a store to write the replacements that fall to it.
func (fr *freeing) orderReplacements(st *store, reply *nodeapi.StoreOrders) {
	for _, p := range fr.replacements {
		old := fr.segments.byID[p.old]
		if _, made := p.offeredBy(st); made || old == nil || len(reply.Copy) >= 2*copiesPerStore {
			continue
		}
		if first := fr.bestWriter(p, old, nil); st == first || first != nil && st == fr.bestWriter(p, old, first) {
			reply.Copy = append(reply.Copy, model.CopyOrder{Segment: old.id, From: old.otherHolders(st), StripAs: p.name})
		}
	}
}

// bestWriter chooses a store to write a replacement, outside the rack of other if that is not nil. In order of
// importance, a good one has written it already, has room, and holds the old archive.
func (fr *freeing) bestWriter(p *replacement, old *seg, other *store) (best *store) {
	stores, least := fr.members.stores, 0
	for i := range stores {
		st := stores[(p.name+uint64(i))%uint64(len(stores))] // so that equal stores share the work
		if !st.takesWrites() || other != nil && st.Node.Rack == other.Node.Rack {
			continue
		}
		_, made := p.offeredBy(st)
		rank := 0
		switch {
		case made:
		case st.room.Failing:
			rank = 4
		case st.room.DiskFull:
			rank = 3
		case old.replicaOn(st) == nil:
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

// takeReplacement records a store's offer of a replacement archive, and reports whether id is one.
func (fr *freeing) takeReplacement(st *store, id segment.ID) bool {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return id.Kind == segment.Archive && p.name == id.Name })
	if at >= 0 {
		fr.replacements[at].offers[st] = sighting{id, st.began, st.seq}
	}
	return at >= 0
}

// step forgets the replacements that nobody asks for any more.
func (fr *freeing) step() {
	fr.replacements = slices.DeleteFunc(fr.replacements, func(p *replacement) bool { return fr.now.Sub(p.asked) > freePatience })
}

// swapArchive makes a replacement the block's archive, and reports whether it could: that needs it on two racks.
func (fr *freeing) swapArchive(b *block, k blockKey, p *replacement) bool {
	var s *seg
	for _, st := range fr.members.stores {
		if id, made := p.offeredBy(st); made && (s == nil || s.id == id) {
			s = cmp.Or(s, newSeg(id, segRecord{Order: p.name, Blocks: []blockKey{k}}))
			s.sightCopy(st, st.inventory)
		}
	}
	if s == nil {
		return false
	}
	verdict := s.draftSafe()
	if verdict != proven {
		return false
	}
	fr.segments.adopt(s)
	fr.segments.discard(fr.segments.byID[*b.Archive], verdict)
	b.Archive = new(s.id)
	fr.replacements = slices.DeleteFunc(fr.replacements, func(o *replacement) bool { return o == p })
	return true
}
