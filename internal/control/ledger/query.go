package ledger

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// maxPageSources ends a page of blocks early, to bound the reply.
const maxPageSources = 8192

// queries describes runs, blocks and the ledger's state to users.
type queries struct {
	*txn
	commits  *commits
	runs     *runs
	members  *members
	answers  *answers
	menus    *menus
	segments *segments
	volumes  *volumes
	leases   *leases
	blocks   *blocks
	allClear *allClear
}

// Runs lists every run, oldest first.
func (qu *queries) Runs() []api.RunInfo {
	qu.answers.requireCurrent()
	// A run that is not known to be safe cannot just be left out: an earlier leader may have told of it.
	runs := qu.runs.list
	qu.answers.awaitAnnouncements(len(qu.runs.announced()) < len(runs))
	list := make([]api.RunInfo, len(runs))
	for i, r := range runs {
		seq, _ := qu.commits.unsafe(r.Number)
		qu.answers.await(seq, false)
		list[i] = qu.info(r)
	}
	return list
}

func (qu *queries) info(r *run) api.RunInfo {
	if r.recountDue {
		qu.blocks.recount(r)
	}
	info := api.RunInfo{
		Run: r.Run, StartedBy: r.StartedBy, IDs: r.span(), Absent: r.Absent, Masks: r.Schedule.Masks,
		Blocks: r.count(), Complete: r.complete, Damaged: r.damaged,
		Drained: r.drained(), LastClosed: r.LastClosed, Totals: r.Totals,
	}
	info.Ended, info.Totals = r.final(), api.Totals{}
	info.Totals.Merge(r.Totals) // a copy, maps included
	for s := range qu.segments.gone {
		if s.id.Kind == segment.Archive && len(s.IDs) == 0 && s.Blocks[0].run() == r.Number && r.closedWhole(s.Blocks[0].block()) {
			info.Complete--
			info.Damaged++
		}
	}
	return info
}

// Blocks returns a page of a run's blocks. While the mirrors are stalled, it ends before
// the first with decisions that are not safe.
func (qu *queries) Blocks(query api.BlockQuery) (api.BlockPage, error) {
	qu.answers.requireCurrent()
	r, err := qu.answers.findRun(query.Run)
	if err != nil {
		return api.BlockPage{}, err
	}
	reply, limit := api.BlockPage{Total: r.count()}, api.MaxBlockPage
	if query.Limit > 0 {
		limit = min(limit, query.Limit)
	}
	if query.ID != nil {
		if query.From, err = qu.volumes.blockWith(r, *query.ID); err != nil {
			return api.BlockPage{}, err
		}
		limit = 1
	}
	seq, unsafeFrom := qu.commits.unsafe(r.Number)
	for number, sources := query.From, 0; number < r.count() && len(reply.Blocks) < limit && sources <= maxPageSources; number++ {
		b, err := qu.describe(r, number, query.Sources)
		if seq != 0 && number >= unsafeFrom && (b.State != api.Open || len(b.Sources) > 0) && err == nil {
			if qu.answers.await(seq, false); qu.commits.stalled(qu.now) {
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

func (qu *queries) describe(r *run, number uint64, withSources bool) (api.Block, error) {
	b, archive, err := qu.volumes.findBlock(r, number)
	if err != nil {
		return api.Block{}, err
	}
	out := api.Block{BlockCut: b.BlockCut, Run: r.Number, State: api.Open, Counts: b.Counts, Shares: b.Shares, Closed: b.Closed, Gone: r.destroyed(b), Freed: b.Freed}
	out.Reopenable = len(b.holes()) > 0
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
