package steering

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// shortEnd is by how much a fill may end before its stop without a word in the history. Clocks differ by less.
const shortEnd = time.Second

// Endings records the blocks that the dispatcher reports, and ends the fills and blocks for which some IDs may never
// come. Before each such end, the stores must offer all that they hold. IDs that turn up past a fill's end even later
// get a late run.
type Endings struct {
	*persist.Txn
	commits    *commitlog.Log
	fills      *timeline.Fills
	answers    *bulletin.Answers
	history    *bulletin.History
	orders     *bulletin.Orders
	tasks      *gating.Tasks
	blocks     *custody.Blocks
	rounds     *custody.Rounds
	claims     *custody.Claims
	runControl *RunControl
}

func NewEndings(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, answers *bulletin.Answers, history *bulletin.History, orders *bulletin.Orders,
	tasks *gating.Tasks, blocks *custody.Blocks, rounds *custody.Rounds, claims *custody.Claims, runControl *RunControl,
) *Endings {
	return &Endings{
		Txn: tx, commits: commits, fills: fills, answers: answers, history: history, orders: orders,
		tasks: tasks, blocks: blocks, rounds: rounds, claims: claims, runControl: runControl,
	}
}

// ReportBlocks records the blocks' ranges that the dispatcher reports, and returns the number of the first block that
// the ledger still lacks.
func (en *Endings) ReportBlocks(report nodeapi.BlockReport, now time.Time) (uint64, error) {
	en.Now = now
	f, err := en.answers.FindFill(report.Fill)
	if err != nil {
		return 0, err
	}
	en.runControl.schedules.NoteLate(f, report)
	limit := f.Count() + nodeapi.MaxBlockCuts
	var last *model.BlockCut
	en.noteFront(f, report)
	released := report.Front.NextID
	kept := len(report.Outvoted) == 0 || en.SiteVersion() >= siteversion.Fourth // an earlier program drops an ended fill in which it was outvoted
	if rest := report.Spilled; rest != nil && kept && en.runControl.startIsOverdue(f, rest) {
		report.Ended, report.Blocks, released = true, slices.Concat(report.Blocks, rest.Last), rest.Released
		if f.Advance(timeline.NextStart) {
			en.fills.Save(f)
		}
	}
	for _, cut := range report.Blocks {
		if f.Ended || cut.Block != f.Count() || f.Count() == limit {
			continue
		}
		if cut.End < cut.First {
			return 0, rpc.ErrInvalid.With("block %d of fill %d begins at ID %d, and ends at %d", cut.Block, f.Number, cut.First, cut.End)
		}
		cut = f.Follow(cut)
		if report.Ended && cut.Block+1 == report.Total {
			last = &cut // the stores may have results past its end
		} else {
			en.blocks.Add(f, cut)
		}
	}
	if report.Ended && !f.Ended && (report.Total <= f.Count() || last != nil) {
		en.endFill(f, last, released, report)
	}
	en.runControl.placeWaitingStop(f)
	en.runControl.noteWait(f, report)
	if f.Last != nil {
		return f.Count() + 1, nil
	}
	return f.Count(), nil
}

// noteFront records the dispatcher's position and the readouts that it skips.
func (en *Endings) noteFront(f *timeline.Fill, report nodeapi.BlockReport) {
	f.HearFront(report.Front, en.Now, en.runControl.members.StartLead())
	en.runControl.schedules.advanceOverdueMasks(f)
	if f.Ended && !report.Ended && report.Front.NextID > f.Span().End {
		f.LateHeard = en.Now
	}
	if len(report.Skipped) > 0 {
		en.runControl.NoteAbsent(f, report.Skipped)
	}
}

// endFill records the dispatcher's report that a fill is over, so that the next fill may start. The IDs from released on
// stay in the readouts' spills, and their blocks stay open.
func (en *Endings) endFill(f *timeline.Fill, last *model.BlockCut, released uint64, report nodeapi.BlockReport) {
	f.Advance(timeline.ReadoutsEnded)
	f.Last, f.Released, f.Outvoted = last, &released, report.Outvoted
	f.EndsAtBoundary = report.Total > 0 && time.Duration(report.Front.BeamNs) == time.Duration(report.Total)*f.Block
	if released == report.Front.NextID {
		f.EndNs = report.Front.BeamNs
	} else {
		en.history.Record("ledger", "backlog left", fmt.Sprintf("run %d: the events from ID %d to %d wait in the readouts' spills, since the next fill is to start, and are built once no fill is open",
			timeline.CurrentOf(f.Runs).Number, released, report.Front.NextID-1))
	}
	if en.SiteVersion() >= siteversion.Third && !f.Forced { // a forced stop waits for no feeder
		f.Unfed, f.FeedersAwaited = report.Unfed, f.OutsideClosedBlocks(report.Unfed) // those had their dead time while feeders were there
	}
	if short := time.Duration(f.StopNs - report.Front.BeamNs); short > shortEnd && f.External {
		f.CutShortNs = int64(short)
		en.history.Record("readout", "run cut short", fmt.Sprintf("run %d: the feeders' marks ended %v before the stop, and any later events are in no run", f.LastRun().Number, short.Round(100*time.Millisecond)))
	}
	f.ReopenEnd()
	en.fills.Save(f)
	en.orders.Revise()
}

// CloseBlock lets an open block end without the IDs that no store offers. For a closed block that awaits results, it is the
// operator's word that no result will return.
func (en *Endings) CloseBlock(who string, request userapi.CloseBlock, now time.Time) error {
	en.Now = now
	r, err := en.answers.FindRun(request.Run)
	if err != nil {
		return err
	}
	switch f, number := r.OwnFill, r.First+request.Block; {
	case request.Block >= r.Blocks().Len() && r.Ended():
		return rpc.ErrNotFound.With("run %d has no block %d", r.Number, request.Block)
	case request.Block >= r.Blocks().Len():
		return rpc.ErrNotFound.With("run %d has no block %d yet; `kestrel run stop` ends those that the readouts never report", r.Number, request.Block)
	case f.Takes(number) && !f.GivenUp.Has(number):
		en.blocks.GiveUp(f, number)
		en.history.Record(who, "block close", fmt.Sprintf("run %d, block %d", r.Number, request.Block))
	case !f.Takes(number):
		if awaited, err := en.stopAwaiting(f, number); err != nil {
			return err
		} else if awaited {
			en.history.Record(who, "block close", fmt.Sprintf("run %d, block %d, whose dead time may now be freed", r.Number, request.Block))
		}
	}
	en.answers.Confirm()
	return nil
}

// stopAwaiting lets a closed block's dead time be freed, and reports whether anything had prevented that. Three things
// can: the block is in doubt, it waits for feeders, or it has IDs past the readouts' end that an absent readout may still hold.
func (en *Endings) stopAwaiting(f *timeline.Fill, number uint64) (awaited bool, _ error) {
	if !f.ClosedWhole(number) {
		b, _, err := en.blocks.Volumes.FindBlock(f, number)
		if err != nil {
			return false, err
		}
		if unheard := b.Holes().Minus(f.Destroyed(b)); len(unheard) > 0 {
			if !en.blocks.Volumes.Unfiled(persist.KeyOf(f.Number, number)) {
				return false, catalog.ErrAgain
			}
			en.claims.Add(f, unheard) // the archive already has these IDs as dead time, so the block stays closed
			en.fills.SetDead(f, number, persist.Union(b.Dead.Clone(), unheard))
			awaited = true
		}
	}
	if len(f.FeedersAwaited) > 0 && !f.ClosedWhole(number) {
		b, _, err := en.blocks.Volumes.FindBlock(f, number)
		if err != nil {
			return false, err
		}
		if f.AwaitsFeedersFor(b.Dead.Set) {
			f.FeedersAwaited = f.FeedersAwaited.Minus(ids.Of(b.Range()))
			en.fills.Save(f)
			awaited = true
		}
	}
	if f.InDoubt.Has(number) {
		f.InDoubt.Remove(ids.One(number))
		en.fills.Save(f)
		awaited = true
	}
	return awaited, nil
}

func (en *Endings) Settle() {
	for _, f := range en.fills.List {
		switch {
		case !f.NeedsRound():
		case f.AwaitsLateIDs(en.Now):
			f.Asked = 0
		case f.Asked == 0:
			en.ask(f)
		case f.AskedEarly && f.HasGapPastEnd(): // it would close as dead time, and open again for that readout's events
			if !en.orders.MayBeHeld(f) {
				f.Asked = 0
			}
		case f.HasGapPastEnd() && en.orders.DoneWith(f) && !f.AskedFinally:
			f.Asked = 0
		case en.rounds.OfferedUpTo(f.Number) > f.Asked && !en.claims.PendingIn(f):
			if f.Heard = true; f.Settling {
				en.extend(f)
				en.closeGaps(f)
			}
			for number := f.FirstOpen; number < f.Count(); number++ {
				if f.Takes(number) && !f.Expects(number) {
					en.tasks.ConsiderArchive(f, number)
				}
			}
		}
	}
}

func (en *Endings) ask(f *timeline.Fill) {
	f.AskedEarly, f.AskedFinally = f.Settling && en.orders.MayBeHeld(f), en.orders.DoneWith(f)
	f.Asked = en.rounds.Ask()
}

// closeGaps makes dead time of the IDs past the readouts' end that have no result, if no readout can release one any more.
// A builder may still have some of them. Its result then fills them, as it would any other dead time.
func (en *Endings) closeGaps(f *timeline.Fill) {
	if !f.AskedFinally || f.Released == nil {
		return
	}
	for number := f.FirstOpen; number < f.Count(); number++ {
		if !f.Takes(number) {
			continue
		}
		gap := f.Unanswered(f.BlockAt(number)).Within(ids.Range{First: *f.Released, End: f.Span().End})
		if len(gap) > 0 {
			en.claims.NoteDead(persist.KeyOf(f.Number, number), gap)
		}
	}
}

// extend adds a fill's last blocks, and makes them reach at least as far as any claimed ID.
func (en *Endings) extend(f *timeline.Fill) {
	reported, blocks := f.Span().End, f.Count()
	if f.Last != nil {
		reported, blocks = f.Last.End, f.Last.Block+1
	}
	for _, number := range slices.Sorted(maps.Keys(f.Reach)) {
		if number < blocks+timeline.MaxEmptyBlocks {
			blocks = max(blocks, number+1)
		}
	}
	for schedule := f.FullSchedule(); f.Count() < blocks; {
		cut := model.BlockCut{Block: f.Count(), First: f.Span().End, Menu: schedule.Menus[schedule.MenuAt(f.Marked(f.Count()))].Menu}
		if f.Last != nil && f.Last.Block == cut.Block {
			cut = *f.Last
		} else if cut.Block == 0 {
			cut.First = f.Claimed.Span().First
		}
		cut.End = max(cut.First, cut.End, f.Reach[cut.Block])
		if unclaimed := persist.Union(f.Claimed.Missing(cut.Range()), f.DeadAhead.Within(cut.Range())); len(unclaimed) > 0 && unclaimed[0].First == cut.First {
			f.Gaps = append(f.Gaps, timeline.Gap{IDs: unclaimed[0], Block: cut.Block})
		}
		if en.endIsLost(f) && !f.LastRun().Unasked() && (!f.Claimed.Has(cut.End) || cut.Block == 0 && cut.First > 0) {
			en.endBeforeUnboundedBlock(f, cut, reported)
		}
		en.blocks.Add(f, cut)
	}
	if f.Released == nil && en.history.WasTakenBack(f.Number) {
		f.Released = &reported
	}
	f.Settling, f.Last, f.EndsAtBoundary = false, nil, f.EndsAtBoundary && f.Span().End == *f.Released
	en.fills.Save(f)
	en.fills.EmptyRunsAhead(f)
	en.blocks.TellChanges(f)
	en.claims.Relocate()
	en.commits.NoteDecision(f.Number, f.Count())
	if f.LastRun().Tail {
		en.recordEnd(f.Runs[len(f.Runs)-2], reported)
	}
	en.recordEnd(f.LastRun(), reported)
}

// endIsLost reports whether a recovery has lost a fill's end, and the readouts have left the fill and cannot tell it.
func (en *Endings) endIsLost(f *timeline.Fill) bool {
	return en.commits.Lossy && f.Last == nil && !f.ReadoutsToldEnd()
}

// endBeforeUnboundedBlock is for a fill whose end is lost. A block of it is known to have all its IDs only if the next
// block has the ID that follows, and the fill's first only if no ID can precede it. The run ends before the first block
// without that proof, and a late run, which has no good blocks, takes the rest.
func (en *Endings) endBeforeUnboundedBlock(f *timeline.Fill, cut model.BlockCut, reported uint64) {
	ended := f.LastRun()
	late := en.tasks.Gates.BeginUnasked(timeline.RunRecord{Fill: f.Number, First: cut.Block, Marked: cut.Block, Menu: cut.Menu, Late: true, Origin: timeline.Origin{StartedBy: "ledger"}})
	en.recordEnd(ended, reported)
	en.history.Record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, whose blocks' bounds were lost with the records of run %d", late.Number, cut.First, ended.Number))
}

// recordEnd writes a run's end in the history. The readouts knew only of the IDs below reported.
func (en *Endings) recordEnd(r *timeline.Run, reported uint64) {
	detail := fmt.Sprintf("run %d, %d blocks, %d events", r.Number, r.Blocks().Len(), r.Span().Len())
	if found := r.Span().Clip(ids.Range{First: reported, End: r.Span().End}); !found.Empty() && !r.Late {
		detail += fmt.Sprintf("; the last %d were known only to the stores", found.Len())
	}
	en.history.Record("readout", "run end", detail)
}
