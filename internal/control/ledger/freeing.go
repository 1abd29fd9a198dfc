package ledger

// A block is freed by giving it another archive, which has its verdicts and no events. The
// stores that hold the old one write the new. Once that is on two racks, one commit swaps
// them and records where the events went, and the old one is deleted when that commit is
// safe. So repair, filing and recovery know nothing of freeing, and nothing before the swap
// is stored: a replacement that comes too late is a leftover like any other.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	// freePatience is how long a block goes on being freed after the last request for that.
	freePatience = 30 * time.Second
	freeAction   = "transfer free"
)

// replacement is an archive without events, on its way to two racks.
type replacement struct {
	block  blockKey
	freed  api.Freed
	who    string
	asked  time.Time
	name   uint64
	offers map[*store]sighting
}

// sighting is an offered segment, with the store's session and report in which it was offered.
type sighting struct {
	id           segment.ID
	session, seq uint64
}

// offeredBy returns the replacement as a store has it. A store offers a segment in every
// report until it is accepted, so only the latest counts: the disk may have failed since.
func (p *replacement) offeredBy(st *store) (segment.ID, bool) {
	o, ok := p.offers[st]
	return o.id, ok && o.session == st.began && o.seq == st.seq
}

// freeing replaces the archives of transferred blocks with ones that have no events.
type freeing struct {
	*txn
	commits  *commits
	runs     *runs
	members  *members
	answers  *answers
	history  *history
	segments *segments
	volumes  *volumes

	replacements []*replacement
}

// Free starts or continues the freeing of blocks, and returns how many still take their room.
func (fr *freeing) Free(who string, request api.Free, now time.Time) (waiting int, _ error) {
	fr.now = now
	r, err := fr.answers.findRun(request.Run)
	if err != nil {
		return 0, err
	}
	if len(request.Blocks) > api.MaxFreeBlocks {
		return 0, api.ErrInvalid.With("at most %d blocks can be freed at a time", api.MaxFreeBlocks)
	}
	for _, number := range slices.Sorted(maps.Keys(request.Blocks)) {
		freed := request.Blocks[number]
		b, err := fr.checkFree(r, number, freed)
		if err != nil {
			return 0, err
		}
		if !fr.freeBlock(who, r, b, freed) {
			waiting++
		}
	}
	if fr.answers.await(0, false); waiting == 0 {
		fr.answers.await(fr.commits.nextCommit(), true)
	}
	return waiting, nil
}

// checkFree returns a block if it is final, and what was copied is its archive.
func (fr *freeing) checkFree(r *run, number uint64, freed api.Freed) (*block, error) {
	if u, err := url.Parse(freed.URL); err != nil || u.Scheme == "" || u.User != nil || len(freed.URL) > api.MaxURLBytes {
		return nil, api.ErrInvalid.With("a destination is a URL of at most %d bytes, with no user or password", api.MaxURLBytes)
	}
	if sum, err := hex.DecodeString(freed.SHA256); err != nil || len(sum) != sha256.Size {
		return nil, api.ErrInvalid.With("block %d has no SHA-256 checksum", number)
	}
	if number >= r.count() {
		return nil, api.ErrNotFound.With("run %d has no block %d", r.Number, number)
	}
	b, archive, err := fr.volumes.findBlock(r, number)
	switch {
	case err != nil:
		return nil, err
	case b.Freed != nil && b.Freed.Segment == freed.Segment && b.Freed.SHA256 == freed.SHA256:
		return b, nil
	case archive == nil || archive.Gone || len(b.holes()) > 0:
		return nil, api.ErrConflict.With("block %d of run %d is not final, and keeps its events on the stores", number, r.Number)
	case b.Freed != nil || archive.id != freed.Segment:
		return nil, api.ErrConflict.With("what was copied is not the archive of block %d of run %d; transfer it again", number, r.Number)
	}
	return b, nil
}

// freeBlock takes the next step for one block, and reports whether it is done.
func (fr *freeing) freeBlock(who string, r *run, b *block, freed api.Freed) bool {
	k := keyOf(r.Number, b.Block)
	switch {
	case b.Freed != nil && *b.Freed == freed:
		return !slices.ContainsFunc(fr.members.stores, func(st *store) bool { return st.live && (!st.inventoried || st.isToDelete(freed.Segment)) })
	case !fr.commits.established(): // no name may be given out yet
	case b.Freed == nil:
		fr.askReplacement(who, k, freed)
	case fr.volumes.unfiled(k):
		fr.recordFreed(who, r, b, freed)
	}
	return false
}

func (fr *freeing) askReplacement(who string, k blockKey, freed api.Freed) {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return p.freed.Segment == freed.Segment })
	if at < 0 {
		at, fr.replacements = len(fr.replacements), append(fr.replacements, &replacement{block: k, name: fr.next(), offers: map[*store]sighting{}})
	}
	p := fr.replacements[at]
	p.who, p.freed, p.asked = who, freed, fr.now
}

// recordFreed notes where a block's events are. The history has one entry for a run, place and operator.
func (fr *freeing) recordFreed(who string, r *run, b *block, freed api.Freed) {
	b.Freed = &freed
	fr.runs.saveBlock(r, b)
	detail := fmt.Sprintf("run %d to %s", r.Number, freed.URL)
	if !fr.history.has(who, freeAction, detail) {
		fr.history.record(who, freeAction, detail)
	}
}

// orderReplacements has a store write those whose archives it holds.
func (fr *freeing) orderReplacements(st *store, reply *api.StoreOrders) {
	for _, p := range fr.replacements {
		old := fr.segments.byID[p.freed.Segment]
		if _, made := p.offeredBy(st); made || old == nil || len(reply.Copy) >= 2*copiesPerStore {
			continue
		}
		if c := old.replicaOn(st); c != nil && c.lasting() {
			reply.Copy = append(reply.Copy, api.CopyOrder{Segment: old.id, StripAs: p.name})
		}
	}
}

// takeReplacement takes a store's word that it has one, and reports whether the segment is that.
func (fr *freeing) takeReplacement(st *store, id segment.ID) bool {
	at := slices.IndexFunc(fr.replacements, func(p *replacement) bool { return id.Kind == segment.Archive && p.name == id.Name })
	if at >= 0 {
		fr.replacements[at].offers[st] = sighting{id, st.began, st.seq}
	}
	return at >= 0
}

// step swaps in the replacements that are on two racks, and forgets those that are not wanted.
func (fr *freeing) step() {
	fr.replacements = slices.DeleteFunc(fr.replacements, func(p *replacement) bool {
		if fr.now.Sub(p.asked) > freePatience {
			return true
		}
		if !fr.volumes.unfiled(p.block) {
			return false
		}
		r := fr.runs.get(p.block.run())
		b, err := fr.checkFree(r, p.block.block(), p.freed)
		return err != nil || b.Freed != nil || fr.swapArchive(r, b, p)
	})
}

func (fr *freeing) swapArchive(r *run, b *block, p *replacement) bool {
	s := &seg{segRecord: segRecord{Order: p.name, Blocks: []blockKey{p.block}}}
	for _, st := range fr.members.stores {
		if id, made := p.offeredBy(st); made && st.inventoried && !st.isToDelete(id) && cmp.Or(s.id, id) == id {
			s.id, s.copies = id, append(s.copies, replica{store: st})
		}
	}
	if !s.onTwoRacks(replica.lasting) {
		return false
	}
	copies := s.copies
	s.copies = nil
	for _, c := range copies {
		s.attach(c.store)
	}
	fr.segments.admit(s)
	fr.segments.save(s)
	fr.segments.discard(fr.segments.byID[*b.Archive])
	b.Archive = new(s.id)
	fr.recordFreed(p.who, r, b, p.freed)
	return true
}
