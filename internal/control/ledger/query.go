package ledger

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// maxPageSources ends a page of blocks early, to bound the reply.
const maxPageSources = 8192

// Blocks returns a page of a run's blocks.
func (l *Ledger) Blocks(query api.BlockQuery) (api.BlockPage, error) {
	r, err := l.findRun(query.Run)
	if err != nil {
		return api.BlockPage{}, err
	}
	reply, limit := api.BlockPage{Total: r.count()}, api.MaxBlockPage
	if query.Limit > 0 {
		limit = min(limit, query.Limit)
	}
	var blocks []*block
	switch {
	case query.ID == nil && query.From < reply.Total:
		blocks, err = l.blocksFrom(r, query.From)
	case query.ID != nil && r.span().Has(*query.ID):
		blocks, err = l.blocksFromID(r, *query.ID)
		limit = 1
	}
	finder := archiveFinder{l, map[*page][]entry{}}
	for sources := 0; len(blocks) > 0; {
		b, err := finder.describe(r, blocks[0], query.Sources)
		if err != nil {
			return api.BlockPage{}, err
		}
		reply.Blocks, sources = append(reply.Blocks, b), sources+len(b.Sources)
		if len(reply.Blocks) == limit || sources > maxPageSources || b.Block+1 == reply.Total {
			break
		}
		if blocks = blocks[1:]; len(blocks) == 0 {
			if blocks, err = l.blocksFrom(r, b.Block+1); err != nil {
				return api.BlockPage{}, err
			}
		}
	}
	return reply, err
}

func (f archiveFinder) describe(r *run, b *block, withSources bool) (api.Block, error) {
	out := api.Block{BlockCut: b.BlockCut, Run: r.Number, State: api.Open, Counts: b.Counts, Shares: b.Shares, Closed: b.Closed, Gone: b.Gone.Set}
	if w := r.open[b.Block]; w != nil && withSources {
		for _, s := range w.segments {
			if !s.Gone {
				out.Sources = append(out.Sources, s.source())
			}
		}
	}
	if !b.closed() {
		return out, nil
	}
	out.State = api.Damaged
	if b.Archive != nil {
		s, err := f.find(*b.Archive)
		if err != nil {
			return out, err
		}
		if out.Archive = new(s.source()); s.Gone {
			out.Gone = ids.Of(b.Range())
			return out, nil
		}
	}
	if b.whole() {
		out.State = api.Complete
	}
	return out, nil
}
