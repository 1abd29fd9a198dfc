package ledger

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// maxPageSources ends a page of blocks early, to bound the reply.
const maxPageSources = 8192

// queries describes runs, blocks and the ledger's state to users.
type queries struct {
	*persist.Txn
	commits  *commitlog.Log
	fills    *timeline.Fills
	members  *roster.Members
	answers  *bulletin.Answers
	menus    *bulletin.Menus
	segments *catalog.Segments
	volumes  *catalog.Volumes
	pages    *catalog.Pages
	leases   *custody.Leases
	blocks   *custody.Blocks
	allClear *upkeep.AllClear
	releases *catalog.Releases
	gates    *gating.Gates

	transfers *catalog.Transfers
}

// Runs lists every run, oldest first.
func (qu *queries) Runs() []model.RunInfo {
	return qu.runsWhere(func(*timeline.Run) bool { return true })
}

// runsWhere lists the chosen runs, oldest first.
func (qu *queries) runsWhere(chosen func(*timeline.Run) bool) []model.RunInfo {
	qu.answers.RequireCurrent()
	// A run whose commit is not known to be safe cannot be left out of the list, because an earlier leader may have
	// shown it.
	runs := qu.fills.Runs
	qu.answers.AwaitRuns(timeline.LastNumber(runs))
	for _, f := range qu.fills.List {
		seq, _ := qu.commits.UnsafeIn(f.Number)
		qu.answers.Await(seq, false)
	}
	list := []model.RunInfo{}
	for _, r := range runs {
		if chosen(r) {
			list = append(list, qu.info(r))
		}
	}
	return list
}

func (qu *queries) info(r *timeline.Run) model.RunInfo {
	f := r.OwnFill
	if f.RecountDue {
		qu.blocks.Recount(f)
	}
	info := model.RunInfo{
		Run: r.Describe(), Fill: f.Number, OffsetNs: int64(r.Offset()), Late: r.Unasked(), Lost: f.Lost(),
		Rehearsal: strings.HasPrefix(r.OwnFill.Token, model.RehearsalToken),
		StartedBy: r.StartedBy, IDs: r.Span(), Absent: r.Absent, Lacking: r.Lacking, Masks: r.Masks(), MaskExceptions: r.MaskExceptions(),
		Blocks: r.Blocks().Len(), Complete: r.Complete, Damaged: r.Damaged, Revisions: r.Revisions,
		Drained: r.Drained(), LastClosed: r.LastClosed, CutShortNs: r.CutShortNs(), BeforeStop: r.BeforeStop(), Flags: r.CheckedFlags(),
		AwaitsFeeders: r.AwaitsFeeders(), AwaitsRoom: r.AwaitsRoom(),
	}
	if r.Next != nil && !r.Next.Late && r.Next.Number > timeline.LastNumber(qu.fills.Announced()) { // a recovery could still undo its end
		info.Stop, info.Ended, info.Drained = f.Stop, false, false
	}
	if seq, from := qu.commits.UnsafeIn(f.Number); seq != 0 && qu.commits.Stalled(qu.Now) && (r.Next == nil || from < r.Blocks().End) {
		info.Drained = false // the answer does not wait for stalled mirrors, and a recovery could open the run again
	}
	if !info.Drained && len(r.MovedMenus()) > 0 {
		info.Moves = r.ListMoves()
	}
	info.ComingMenus, info.LostInRecovery = r.ComingMenus(), qu.lostInRun(r)
	info.Totals.Merge(r.Totals) // Merge makes a deep copy
	info.EstimateMasked()
	for s := range qu.segments.Gone {
		k := s.Blocks[0]
		if k.Fill() != f.Number || !r.Blocks().Has(k.Block()) {
			continue
		}
		var lost uint64
		switch v := f.VolumeOf(k.Block()); {
		case v != nil && v.Manifest == s.ID:
			lost = v.Blocks.Len() - v.Damaged.Len()
		case v != nil && qu.segments.ByID[v.Manifest].Gone: // the block is counted with its manifest
		case s.ID.Kind == segment.Archive && len(s.IDs) == 0 && !s.Freed && f.ClosedWhole(k.Block()):
			lost = 1
		}
		info.Complete, info.Damaged = info.Complete-lost, info.Damaged+lost
	}
	info.RunTransfer = qu.transfers.Describe(r, info)
	return info
}

// Blocks returns a page of a run's blocks. While the mirrors are stalled, the page ends before the first block whose
// decisions are not safe.
func (qu *queries) Blocks(query userapi.BlockQuery) (userapi.BlockPage, error) {
	qu.answers.RequireCurrent()
	r, err := qu.answers.FindRun(query.Run)
	if err != nil {
		return userapi.BlockPage{}, err
	}
	if r.OwnFill.Lost() {
		return userapi.BlockPage{}, userapi.LostRunError(r.Number)
	}
	f, blocks := r.OwnFill, r.Blocks()
	reply, limit := userapi.BlockPage{Total: blocks.Len()}, userapi.MaxBlockPage
	first := blocks.First + min(query.From, blocks.Len())
	if query.Limit > 0 {
		limit = min(limit, query.Limit)
	}
	if query.ID != nil {
		if !r.Span().Has(*query.ID) {
			return reply, nil
		} else if first, err = qu.volumes.BlockWith(f, *query.ID); err != nil {
			return userapi.BlockPage{}, err
		}
		limit = 1
	}
	seq, unsafeFrom := qu.commits.UnsafeIn(f.Number)
	for number, sources, size := first, 0, 0; number < blocks.End && len(reply.Blocks) < limit && sources <= maxPageSources && size < timeline.PageBytes; number++ {
		b, err := qu.describe(r, number, query.Sources)
		if seq != 0 && number >= unsafeFrom && (b.State != model.Open || len(b.Sources) > 0) && err == nil {
			if qu.answers.Await(seq, false); qu.commits.Stalled(qu.Now) {
				err = bulletin.ErrUnmirrored
			}
		}
		if err != nil && len(reply.Blocks) == 0 {
			return userapi.BlockPage{}, err
		} else if err != nil {
			break
		}
		reply.Blocks, sources, size = append(reply.Blocks, b), sources+len(b.Sources)+len(b.Kept), size+timeline.BlockBytes(b.Counts, b.Shares, b.Gone)
	}
	return reply, nil
}

func (qu *queries) describe(r *timeline.Run, number uint64, withSources bool) (model.Block, error) {
	f := r.OwnFill
	b, archive, err := qu.volumes.FindBlock(f, number)
	if err != nil {
		return model.Block{}, err
	}
	out := model.Block{BlockCut: b.BlockCut, Run: r.Number, Fill: f.Number, FillBlock: number, State: model.Open, Counts: b.Counts, Shares: b.Shares, Closed: b.Closed, Gone: f.Destroyed(b), Freed: b.Freed}
	out.Block, out.Revision = number-r.First, b.Revision
	if b.IsClosed() {
		out.Reopenable, out.AwaitsResults = len(b.Gone.Set) > 0 && b.Freed == nil, qu.segments.AwaitsResults(f, b)
		out.LostInRecovery = qu.blocks.History.LostInBlock(f, b, archive)
	}
	kept, keptIDs := qu.segments.KeptIn(persist.KeyOf(f.Number, number), b.Range())
	out.KeptEvents = keptIDs.Len()
	out.KeptDestroyed = slices.ContainsFunc(qu.segments.KeptResults[persist.KeyOf(f.Number, number)], (*tracker.Segment).Destroyed)
	out.SourcesDestroyed = !b.IsClosed() && f.HasLostSources(number, b.Range())
	out.HeldByRecovery = !b.IsClosed() && f.HeldByRecovery(number)
	if withSources {
		out.Kept = kept
	}
	if w := f.Open[number]; w != nil && withSources {
		_, out.Sources = w.Sources(persist.KeyOf(f.Number, number), func(*tracker.Segment) bool { return true })
	}
	if !b.IsClosed() && withSources {
		paged, err := qu.pages.SourcesIn(f, number)
		out.Sources = append(out.Sources, paged...)
		return out, err
	}
	if !b.IsClosed() {
		return out, nil
	}
	if out.State = model.Damaged; archive != nil {
		if out.Archive = new(archive.Source()); archive.Gone && b.Freed != nil {
			out.Archive.Stores = nil // the destination has the verdicts as well as the events
		} else if archive.Gone {
			out.Gone = ids.Of(b.Range())
			return out, nil
		}
	}
	if b.Whole() {
		out.State = model.Complete
	}
	return out, nil
}

// LateRun returns the newest late run that is open or has drained within LateNews, or nil.
func (qu *queries) LateRun(now time.Time) *model.RunInfo {
	for _, r := range slices.Backward(qu.fills.Announced()) {
		if r.Unasked() && (!r.Drained() || now.Sub(r.LastClosed) < custody.LateNews) {
			return new(qu.info(r))
		}
	}
	return nil
}
