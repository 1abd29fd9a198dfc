package ledger

import (
	"errors"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// maxPageSources ends a page of blocks early, to bound the reply.
const maxPageSources = 8192

// ErrFetching means that a manifest is on its way from a store. Ask again soon.
var ErrFetching = errors.New("a manifest is being fetched")

// Blocks returns a page of a run's blocks. While the mirrors are stalled, it ends before
// the first with decisions that are not safe.
func (l *Ledger) Blocks(query api.BlockQuery) (api.BlockPage, error) {
	l.restOnCheck()
	r, err := l.findRun(query.Run)
	if err != nil {
		return api.BlockPage{}, err
	}
	reply, limit := api.BlockPage{Total: r.count()}, api.MaxBlockPage
	if query.Limit > 0 {
		limit = min(limit, query.Limit)
	}
	if query.ID != nil {
		if query.From, err = l.blockWith(r, *query.ID); err != nil {
			return api.BlockPage{}, err
		}
		limit = 1
	}
	seq, unsafeFrom := l.mirror.unsafe(r.Number)
	for number, sources := query.From, 0; number < r.count() && len(reply.Blocks) < limit && sources <= maxPageSources; number++ {
		b, err := l.describe(r, number, query.Sources)
		if seq != 0 && number >= unsafeFrom && (b.State != api.Open || len(b.Sources) > 0) && err == nil {
			if l.restOn(seq, false); l.mirror.stalled(l.now) {
				err = errUnmirrored
			}
		}
		if err != nil && len(reply.Blocks) == 0 {
			return api.BlockPage{}, err
		} else if err != nil {
			break
		}
		reply.Blocks, sources = append(reply.Blocks, b), sources+len(b.Sources)
	}
	return reply, nil
}

// blockWith returns the block that has an ID, or else the number of blocks.
func (l *Ledger) blockWith(r *run, id uint64) (uint64, error) {
	if !r.span().Has(id) {
		return r.count(), nil
	}
	number := uint64(sort.Search(int(r.count()), func(n int) bool {
		if v := r.volumeOf(uint64(n)); v != nil {
			return v.IDs.End > id
		}
		return r.blocks[uint64(n)].End > id
	}))
	v := r.volumeOf(number)
	if v == nil {
		return number, nil
	}
	blocks, err := l.filedBlocks(v)
	return number + uint64(sort.Search(len(blocks), func(i int) bool { return blocks[i].End > id })), err
}

func (l *Ledger) filedBlocks(v *volume) ([]filedBlock, error) {
	switch {
	case v.manifest == nil && v.failure != nil:
		return nil, api.ErrConflict.With("%v", v.failure)
	case v.manifest == nil && !l.canFetch(v):
		return nil, api.ErrNotReady.With("blocks %d to %d of run %d are listed in %v, and no store that has it answers: %v",
			v.Blocks.First, v.Blocks.End-1, v.run.Number, v.Manifest, l.segments[v.Manifest].source().Stores)
	case l.manifestOf(v) == nil:
		at, _ := v.run.findVolume(v.Blocks.First)
		for _, next := range v.run.volumes[at:min(at+api.MaxManifests, len(v.run.volumes))] { // most readers go on
			if l.canFetch(next) {
				l.manifestOf(next)
			}
		}
		return nil, ErrFetching
	}
	return v.manifest.Blocks, nil
}

// findBlock returns a block and its archive. Those of a filed block are only to be looked at.
func (l *Ledger) findBlock(r *run, number uint64) (b *block, archive *seg, _ error) {
	var stores []int
	if v := r.volumeOf(number); v == nil {
		b = r.blocks[number]
	} else if blocks, err := l.filedBlocks(v); err != nil {
		return nil, nil, err
	} else {
		b, stores = &blocks[number-v.Blocks.First].block, blocks[number-v.Blocks.First].Stores
	}
	if b.Archive == nil {
		return b, nil, nil
	}
	if len(stores) == 0 {
		return b, l.segments[*b.Archive], nil
	}
	archive = &seg{id: *b.Archive}
	for _, index := range stores {
		if st := l.storeAt(index); st.Standing != api.Absent {
			archive.copies = append(archive.copies, replica{store: st})
		}
	}
	return b, archive, nil
}

func (l *Ledger) describe(r *run, number uint64, withSources bool) (api.Block, error) {
	b, archive, err := l.findBlock(r, number)
	if err != nil {
		return api.Block{}, err
	}
	out := api.Block{BlockCut: b.BlockCut, Run: r.Number, State: api.Open, Counts: b.Counts, Shares: b.Shares, Closed: b.Closed, Gone: r.destroyed(b), Freed: b.Freed}
	if w := r.open[number]; w != nil && withSources {
		_, out.Sources = w.sources(keyOf(r.Number, number), func(*seg) bool { return true })
	}
	if !b.closed() {
		return out, nil
	}
	if out.State = api.Damaged; archive != nil {
		if out.Archive = new(archive.source()); archive.Gone && b.Freed != nil {
			out.Archive.Stores = nil // the verdicts went with the events too
			return out, nil
		} else if archive.Gone {
			out.Gone = ids.Of(b.Range())
			return out, nil
		}
	}
	if b.whole() {
		out.State = api.Complete
	}
	return out, nil
}
