package ledger

import (
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// maxPageSources ends a page of blocks early, to bound the reply.
const maxPageSources = 8192

// queries describes runs, blocks and the ledger's state to users.
type queries struct {
	*txn
	commits  *commitlog.Log
	fills    *fills
	members  *members
	answers  *answers
	menus    *menus
	segments *segments
	volumes  *volumes
	pages    *pages
	leases   *leases
	blocks   *blocks
	allClear *allClear
	releases *releases
	gates    *gates

	transfers *transfers
}

// Runs lists every run, oldest first.
func (qu *queries) Runs() []model.RunInfo { return qu.runsWhere(func(*run) bool { return true }) }

// runsWhere lists the chosen runs, oldest first.
func (qu *queries) runsWhere(chosen func(*run) bool) []model.RunInfo {
	qu.answers.requireCurrent()
	// A run whose commit is not known to be safe cannot be left out of the list, because an earlier leader may have
	// shown it.
	runs := qu.fills.runs
	qu.answers.awaitRuns(lastNumber(runs))
	for _, f := range qu.fills.list {
		seq, _ := qu.commits.UnsafeIn(f.Number)
		qu.answers.await(seq, false)
	}
	list := []model.RunInfo{}
	for _, r := range runs {
		if chosen(r) {
			list = append(list, qu.info(r))
		}
	}
	return list
}

func (qu *queries) info(r *run) model.RunInfo {
	f := r.fill
	if f.recountDue {
		qu.blocks.recount(f)
	}
	info := model.RunInfo{
		Run: r.describe(), Fill: f.Number, OffsetNs: int64(r.offset()), Late: r.unasked(), Lost: f.lost(),
		Rehearsal: strings.HasPrefix(r.fill.Token, model.RehearsalToken),
		StartedBy: r.StartedBy, IDs: r.span(), Absent: r.Absent, Lacking: r.Lacking, Masks: r.masks(), MaskExceptions: r.maskExceptions(),
		Blocks: r.blocks().Len(), Complete: r.complete, Damaged: r.damaged, Revisions: r.Revisions,
		Drained: r.drained(), LastClosed: r.LastClosed, CutShortNs: r.cutShortNs(), BeforeStop: r.beforeStop(), Flags: r.flags(),
	}
	if r.next != nil && !r.next.Late && r.next.Number > lastNumber(qu.fills.announced()) { // a recovery could still undo its end
		info.Stop, info.Ended, info.Drained = f.Stop, false, false
	}
	if seq, from := qu.commits.UnsafeIn(f.Number); seq != 0 && qu.commits.Stalled(qu.now) && (r.next == nil || from < r.blocks().End) {
		info.Drained = false // the answer does not wait for stalled mirrors, and a recovery could open the run again
	}
	if !info.Drained && len(r.moves()) > 0 {
		info.Moves = r.listMoves()
	}
	info.ComingMenus, info.LostInRecovery = r.comingMenus(), qu.lostInRun(r)
	info.Totals.Merge(r.Totals) // Merge makes a deep copy
	info.EstimateMasked()
	for s := range qu.segments.gone {
		k := s.Blocks[0]
		if k.fill() != f.Number || !r.blocks().Has(k.block()) {
			continue
		}
		var lost uint64
		switch v := f.volumeOf(k.block()); {
		case v != nil && v.Manifest == s.id:
			lost = v.Blocks.Len() - v.Damaged.Len()
		case v != nil && qu.segments.byID[v.Manifest].Gone: // the block is counted with its manifest
		case s.id.Kind == segment.Archive && len(s.IDs) == 0 && !s.Freed && f.closedWhole(k.block()):
			lost = 1
		}
		info.Complete, info.Damaged = info.Complete-lost, info.Damaged+lost
	}
	info.RunTransfer = qu.transfers.describe(r, info)
	return info
}

// Blocks returns a page of a run's blocks. While the mirrors are stalled, the page ends before the first block whose
// decisions are not safe.
func (qu *queries) Blocks(query userapi.BlockQuery) (userapi.BlockPage, error) {
	qu.answers.requireCurrent()
	r, err := qu.answers.findRun(query.Run)
	if err != nil {
		return userapi.BlockPage{}, err
	}
	if r.fill.lost() {
		return userapi.BlockPage{}, userapi.LostRunError(r.Number)
	}
	f, blocks := r.fill, r.blocks()
	reply, limit := userapi.BlockPage{Total: blocks.Len()}, userapi.MaxBlockPage
	first := blocks.First + min(query.From, blocks.Len())
	if query.Limit > 0 {
		limit = min(limit, query.Limit)
	}
	if query.ID != nil {
		if !r.span().Has(*query.ID) {
			return reply, nil
		} else if first, err = qu.volumes.blockWith(f, *query.ID); err != nil {
			return userapi.BlockPage{}, err
		}
		limit = 1
	}
	seq, unsafeFrom := qu.commits.UnsafeIn(f.Number)
	for number, sources, size := first, 0, 0; number < blocks.End && len(reply.Blocks) < limit && sources <= maxPageSources && size < pageBytes; number++ {
		b, err := qu.describe(r, number, query.Sources)
		if seq != 0 && number >= unsafeFrom && (b.State != model.Open || len(b.Sources) > 0) && err == nil {
			if qu.answers.await(seq, false); qu.commits.Stalled(qu.now) {
				err = errUnmirrored
			}
		}
		if err != nil && len(reply.Blocks) == 0 {
			return userapi.BlockPage{}, err
		} else if err != nil {
			break
		}
		reply.Blocks, sources, size = append(reply.Blocks, b), sources+len(b.Sources)+len(b.Kept), size+blockBytes(b.Counts, b.Shares, b.Gone)
	}
	return reply, nil
}

func (qu *queries) describe(r *run, number uint64, withSources bool) (model.Block, error) {
	f := r.fill
	b, archive, err := qu.volumes.findBlock(f, number)
	if err != nil {
		return model.Block{}, err
	}
	out := model.Block{BlockCut: b.BlockCut, Run: r.Number, Fill: f.Number, FillBlock: number, State: model.Open, Counts: b.Counts, Shares: b.Shares, Closed: b.Closed, Gone: f.destroyed(b), Freed: b.Freed}
	out.Block, out.Revision = number-r.First, b.Revision
	if b.closed() {
		out.Reopenable, out.AwaitsResults = len(b.Gone.Set) > 0 && b.Freed == nil, qu.segments.awaitsResults(f, b)
		out.LostInRecovery = qu.blocks.history.lostInBlock(f, b, archive)
	}
	kept, keptIDs := qu.segments.keptIn(keyOf(f.Number, number), b.Range())
	out.KeptEvents = keptIDs.Len()
	out.KeptDestroyed = slices.ContainsFunc(qu.segments.keptResults[keyOf(f.Number, number)], (*seg).destroyed)
	out.SourcesDestroyed = !b.closed() && f.hasLostSources(number, b.Range())
	out.HeldByRecovery = !b.closed() && f.heldByRecovery(number)
	if withSources {
		out.Kept = kept
	}
	if w := f.open[number]; w != nil && withSources {
		_, out.Sources = w.sources(keyOf(f.Number, number), func(*seg) bool { return true })
	}
	if !b.closed() && withSources {
		paged, err := qu.pages.sourcesIn(f, number)
		out.Sources = append(out.Sources, paged...)
		return out, err
	}
	if !b.closed() {
		return out, nil
	}
	if out.State = model.Damaged; archive != nil {
		if out.Archive = new(archive.source()); archive.Gone && b.Freed != nil {
			out.Archive.Stores = nil // the destination has the verdicts as well as the events
		} else if archive.Gone {
			out.Gone = ids.Of(b.Range())
			return out, nil
		}
	}
	if b.whole() {
		out.State = model.Complete
	}
	return out, nil
}
