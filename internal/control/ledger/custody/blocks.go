package custody

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// Blocks opens, closes and reopens blocks, and keeps each run's totals.
type Blocks struct {
	*persist.Txn
	commits   *commitlog.Log
	fills     *timeline.Fills
	History   *bulletin.History
	menus     *bulletin.Menus
	tasks     *gating.Tasks
	segments  *catalog.Segments
	Volumes   *catalog.Volumes
	deletions *Deletions
	transfers *catalog.Transfers
}

func NewBlocks(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, history *bulletin.History, menus *bulletin.Menus, tasks *gating.Tasks,
	segments *catalog.Segments, volumes *catalog.Volumes, deletions *Deletions, transfers *catalog.Transfers,
) *Blocks {
	return &Blocks{
		Txn: tx, commits: commits, fills: fills, History: history, menus: menus, tasks: tasks, segments: segments,
		Volumes: volumes, deletions: deletions, transfers: transfers,
	}
}

func (bl *Blocks) Add(f *timeline.Fill, cut model.BlockCut) {
	bl.openTail(f, cut)
	b := &timeline.BlockRecord{BlockCut: cut}
	f.Blocks[cut.Block] = b
	bl.fills.TakeDeadAhead(f, b)
	f.Include(ids.One(cut.Block), cut.Range())
	bl.commits.NoteDecision(f.Number, cut.Block)
	bl.fills.SaveBlock(f, b)
	if r := f.RunOfBlock(cut.Block); r.First == cut.Block && cut.Menu != "" && r.Menu != cut.Menu { // the menu was switched before the run began
		r.Menu = cut.Menu
		bl.fills.SaveRun(r)
	}
	if _, claimed := f.Reach[cut.Block]; claimed {
		delete(f.Reach, cut.Block)
		bl.Dirty[persist.RunRecordKey(persist.ReachPrefix, f.Number, cut.Block)] = nil
	}
	if cut.Range().Empty() {
		bl.close(f, b)
	} else {
		bl.tasks.ConsiderArchive(f, cut.Block)
	}
}

// close ends the work on a block, and adds its counts to its run's totals.
func (bl *Blocks) close(f *timeline.Fill, b *timeline.BlockRecord) {
	f.NoteLostResults(b)
	bl.tasks.Gates.RecordReturned(f, b)
	b.Closed = bl.Now.UTC()
	bl.fills.SaveBlock(f, b)
	if f.GivenUp.Has(b.Block) {
		f.GivenUp.Remove(ids.One(b.Block))
		bl.fills.Save(f)
	}
	bl.tally(f, b)
	f.SkipClosed()
	bl.TellChanges(f)
	bl.dropWork(f, b.Block)
}

// dropWork forgets a closed block's list of segments, and deletes the results that no other block needs.
func (bl *Blocks) dropWork(f *timeline.Fill, number uint64) {
	w := f.Open[number]
	if w == nil {
		return
	}
	delete(f.Open, number)
	for _, s := range w.Segments {
		if bl.deletions.dropIfSpent(s); len(s.IDs) > 0 && bl.segments.ByID[s.ID] == s {
			bl.fills.JoinWork(s) // another of its blocks may have been reopened, and must delete it on closing again
		}
	}
}

func (bl *Blocks) GiveUp(f *timeline.Fill, number uint64) {
	f.GivenUp.Add(ids.One(number))
	f.Heard, f.Asked = false, 0
	bl.fills.Save(f)
}

// makeWay prepares a block for IDs that a segment has won in it: it reopens the block if
// that is closed, and extends the fill if they lie past its end.
func (bl *Blocks) makeWay(k persist.BlockKey, won ids.Set) {
	f, number, end := bl.fills.Get(k.Fill()), k.Block(), won.Span().End
	if number >= f.Count() {
		if end > f.Reach[number] {
			f.Reach[number] = end
			bl.Dirty[persist.RunRecordKey(persist.ReachPrefix, f.Number, number)] = end
		}
		bl.takeLate(f)
		return
	}
	b := f.Blocks[number]
	if b.IsClosed() {
		bl.reopen(f, b, resultsReturned)
	}
	if number+1 == f.Count() && end > b.End && f.Settling && f.Last == nil && !f.RunOfBlock(number).Ended() {
		b.End, f.IDs.End = end, end
		bl.fills.SaveBlock(f, b)
	}
}

const resultsReturned = "results that it lacked have turned up, or are no longer deferred"

// reopen undoes the closing of a block, and raises its revision. Its archive becomes one of its results.
func (bl *Blocks) reopen(f *timeline.Fill, b *timeline.BlockRecord, why string) {
	archive, decided := b.Archive, b.Decided()
	*b = timeline.BlockRecord{BlockCut: b.BlockCut, Dead: b.Dead, Revision: b.Revision + 1, LostResults: b.LostResults}
	bl.fills.SaveBlock(f, b)
	r := f.RunOfBlock(b.Block)
	r.Revisions++
	bl.fills.SaveRun(r)
	bl.Recount(f)
	bl.GiveUp(f, b.Block)
	bl.commits.NoteDecision(f.Number, b.Block)
	run, number := f.Place(b.Block)
	bl.History.Record("ledger", "block reopened", fmt.Sprintf("run %d, block %d: %s; it is now at revision %d, so export and transfer it again", run, number, why, b.Revision))
	if archive != nil {
		s := bl.segments.ByID[*archive]
		s.BecomeInput(f.Number, decided, b.Range())
		bl.segments.Save(s)
		bl.fills.JoinWork(s)
	}
}

// Revive takes back the segments that were written off as destroyed, and whose stores have since returned with a copy.
func (bl *Blocks) Revive() {
	for _, old := range slices.SortedFunc(maps.Keys(bl.segments.Gone), tracker.ByOrder) {
		isInput := old.Kept == nil && (old.ID.Kind == segment.Buffer || len(old.IDs) > 0)
		if !slices.ContainsFunc(old.Copies, tracker.Copy.Usable) || !old.ID.Kind.IsIndex() && !bl.Volumes.Unfiled(old.Blocks...) {
			continue
		}
		// Queued tasks may still point at the old entry. It stays marked as gone, which makes those tasks void.
		s := old.Revived()
		bl.segments.Forget(old)
		for _, k := range s.Blocks {
			f := bl.fills.Get(k.Fill())
			if b := f.Blocks[k.Block()]; isInput && b != nil && b.IsClosed() && len(b.Holes()) > 0 {
				bl.reopen(f, b, resultsReturned)
			}
			if s.ID.Kind == segment.Archive && !isInput && old.Kept == nil {
				bl.transfers.NoteReturn(f, k.Block())
			}
			f.RecountDue = true
			bl.commits.NoteDecision(k.Fill(), k.Block())
		}
		bl.segments.Admit(s)
		bl.segments.Save(s)
		bl.History.Record("ledger", "data returned", fmt.Sprintf("%v can be read again, on %s", s.ID, cmp.Or(s.Source().Stores...)))
		bl.fills.EachWork(s, func(f *timeline.Fill, _ *timeline.Work, i int) { bl.tasks.ConsiderArchive(f, s.Blocks[i].Block()) })
		bl.deletions.dropIfSpent(s)
	}
}

// tally counts a closed block into its run.
func (bl *Blocks) tally(f *timeline.Fill, b *timeline.BlockRecord) {
	r := f.RunOfBlock(b.Block)
	if b.Whole() {
		r.Complete++
	} else {
		r.Damaged++
	}
	bl.AddClosed(&r.ClosedSum, b)
}

// Recount adds up the closed blocks of a fill's runs afresh.
func (bl *Blocks) Recount(f *timeline.Fill) {
	f.FirstOpen, f.RecountDue = 0, false
	for _, r := range f.Runs {
		r.Complete, r.Damaged, r.ClosedSum = 0, 0, timeline.ClosedSum{}
	}
	for _, v := range f.Volumes {
		r := f.RunOfBlock(v.Blocks.First)
		r.Complete, r.Damaged = r.Complete+v.Blocks.Len()-v.Damaged.Len(), r.Damaged+v.Damaged.Len()
		r.Totals.Merge(v.Totals)
		r.NoteClosed(v.LastClosed)
	}
	for _, b := range f.Blocks {
		if b.IsClosed() {
			bl.tally(f, b)
		}
	}
	f.SkipClosed()
}

// AddClosed adds a closed block to a sum, as readers see it. If its archive is destroyed, all its IDs count as dead
// time.
func (bl *Blocks) AddClosed(sum *timeline.ClosedSum, b *timeline.BlockRecord) {
	sum.NoteClosed(b.Closed)
	if b.Archive != nil && b.Freed == nil && bl.segments.ByID[*b.Archive].Gone {
		sum.Totals.DeadTime += b.Range().Len()
		return
	}
	for _, share := range (model.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		sum.Totals.AddShare(share, bl.menus.Get(share.Menu))
	}
}

// Resume checks that a loaded fill has all its blocks, manifests and archives. It then queues an archive task for each
// open block that is ready for one.
func (bl *Blocks) Resume(f *timeline.Fill) error {
	blocks := uint64(len(f.Blocks))
	for _, v := range f.Volumes {
		if blocks += v.Blocks.Len(); bl.segments.ByID[v.Manifest] == nil {
			return fmt.Errorf("ledger record %s: %w", catalog.VolumeKey(v), timeline.ErrOutOfPlace)
		}
	}
	if blocks != f.Count() {
		return fmt.Errorf("the ledger has records of only %d of the %d blocks of fill %d", blocks, f.Count(), f.Number)
	}
	for number, b := range f.Blocks {
		if b.Archive != nil && bl.segments.ByID[*b.Archive] == nil {
			return fmt.Errorf("ledger record %s: %w", persist.BlockRecordKey(f.Number, number), timeline.ErrOutOfPlace)
		}
		bl.tasks.ConsiderArchive(f, number)
	}
	bl.Recount(f)
	return nil
}

// openTail begins the fill's tail, if the block that is about to be added is the first one after the stop.
func (bl *Blocks) openTail(f *timeline.Fill, cut model.BlockCut) {
	if f.TailFrom == 0 || cut.Block != f.TailFrom || f.LastRun().Late {
		return
	}
	stopped := f.LastRun().Number
	tail := bl.tasks.Gates.BeginUnasked(timeline.RunRecord{
		Fill: f.Number, First: cut.Block, Marked: cut.Block, Menu: cmp.Or(cut.Menu, f.LastRun().Menu), Tail: true, Origin: timeline.Origin{StartedBy: "ledger"},
	})
	bl.History.Record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, which the boards took after the stop of run %d", tail.Number, cut.First, stopped))
}
