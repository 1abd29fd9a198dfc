package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// maxEmptyBlocks bounds the empty blocks that are added to a fill to reach a result with a damaged, very high block
// number.
const maxEmptyBlocks = 1 << 16

// shortEnd is by how much a fill may end before its stop without a word in the history. Clocks differ by less.
const shortEnd = time.Second

// endings records the blocks that the dispatcher reports, and ends the fills and blocks for which some IDs may never
// come. Before each such end, the stores must offer all that they hold. IDs that turn up past a fill's end even later
// get a late run.
type endings struct {
	*txn
	commits    *commitlog.Log
	fills      *fills
	answers    *answers
	history    *history
	orders     *orders
	tasks      *tasks
	blocks     *blocks
	rounds     *rounds
	claims     *claims
	runControl *runControl
}

// ReportBlocks records the blocks' ranges that the dispatcher reports, and returns the number of the first block that
// the ledger still lacks.
func (en *endings) ReportBlocks(report nodeapi.BlockReport, now time.Time) (uint64, error) {
	en.now = now
	f, err := en.answers.findFill(report.Fill)
	if err != nil {
		return 0, err
	}
	en.runControl.schedules.noteLate(f, report)
	limit := f.count() + nodeapi.MaxBlockCuts
	var last *model.BlockCut
	en.noteFront(f, report)
	for _, cut := range report.Blocks {
		if f.Ended || cut.Block != f.count() || f.count() == limit {
			continue
		}
		if cut.End < cut.First {
			return 0, rpc.ErrInvalid.With("block %d of fill %d begins at ID %d, and ends at %d", cut.Block, f.Number, cut.First, cut.End)
		}
		cut = f.follow(cut)
		if report.Ended && cut.Block+1 == report.Total {
			last = &cut // the stores may have results past its end
		} else {
			en.blocks.add(f, cut)
		}
	}
	if report.Ended && !f.Ended && (report.Total <= f.count() || last != nil) {
		en.endFill(f, last, report)
	}
	en.runControl.placeWaitingStop(f)
	if f.Last != nil {
		return f.count() + 1, nil
	}
	return f.count(), nil
}

// noteFront records the dispatcher's position and the readouts that it skips.
func (en *endings) noteFront(f *fill, report nodeapi.BlockReport) {
	f.hearFront(report.Front, en.now, en.runControl.members.startLead())
	en.runControl.schedules.advanceOverdueMasks(f)
	if f.Ended && !report.Ended && report.Front.NextID > f.span().End {
		f.lateHeard = en.now
	}
	if len(report.Skipped) > 0 {
		en.runControl.noteAbsent(f, report.Skipped)
	}
}

// endFill records the dispatcher's report that a fill is over, so that the next fill may start.
func (en *endings) endFill(f *fill, last *model.BlockCut, report nodeapi.BlockReport) {
	f.Ended, f.Last, f.Released, f.Outvoted = true, last, &report.Front.NextID, report.Outvoted
	f.EndsAtBoundary = report.Total > 0 && time.Duration(report.Front.BeamNs) == time.Duration(report.Total)*f.Block
	f.EndNs = report.Front.BeamNs
	if en.SiteVersion() >= siteversion.Third && !f.Forced { // a forced stop waits for no feeder
		f.Unfed, f.FeedersAwaited = report.Unfed, report.Unfed
	}
	if short := time.Duration(f.StopNs - report.Front.BeamNs); short > shortEnd && f.External {
		f.CutShortNs = int64(short)
		en.history.record("readout", "run cut short", fmt.Sprintf("run %d: the feeders' marks ended %v before the stop, and any later events are in no run", f.lastRun().Number, short.Round(100*time.Millisecond)))
	}
	f.reopenEnd()
	en.fills.save(f)
	en.orders.revise()
}

// CloseBlock lets an open block end without the IDs that no store offers. For a closed block that awaits results, it is the
// operator's word that no result will return.
func (en *endings) CloseBlock(who string, request userapi.CloseBlock, now time.Time) error {
	en.now = now
	r, err := en.answers.findRun(request.Run)
	if err != nil {
		return err
	}
	switch f, number := r.fill, r.First+request.Block; {
	case request.Block >= r.blocks().Len() && r.ended():
		return rpc.ErrNotFound.With("run %d has no block %d", r.Number, request.Block)
	case request.Block >= r.blocks().Len():
		return rpc.ErrNotFound.With("run %d has no block %d yet; `kestrel run stop` ends those that the readouts never report", r.Number, request.Block)
	case f.takes(number) && !f.GivenUp.Has(number):
		en.blocks.giveUp(f, number)
		en.history.record(who, "block close", fmt.Sprintf("run %d, block %d", r.Number, request.Block))
	case !f.takes(number):
		if awaited, err := en.stopAwaiting(f, number); err != nil {
			return err
		} else if awaited {
			en.history.record(who, "block close", fmt.Sprintf("run %d, block %d, whose dead time may now be freed", r.Number, request.Block))
		}
	}
	en.answers.confirm()
	return nil
}

// stopAwaiting lets a closed block's dead time be freed, and reports whether anything had prevented that. Three things
// can: the block is in doubt, it waits for feeders, or it has IDs past the readouts' end that an absent readout may still hold.
func (en *endings) stopAwaiting(f *fill, number uint64) (awaited bool, _ error) {
	if !f.closedWhole(number) {
		b, _, err := en.blocks.volumes.findBlock(f, number)
		if err != nil {
			return false, err
		}
		if unheard := b.holes().Minus(f.destroyed(b)); len(unheard) > 0 {
			if !en.blocks.volumes.unfiled(keyOf(f.Number, number)) {
				return false, ErrAgain
			}
			en.claims.add(f, unheard) // the archive already has these IDs as dead time, so the block stays closed
			en.fills.setDead(f, number, union(b.Dead.Clone(), unheard))
			awaited = true
		}
	}
	if len(f.FeedersAwaited) > 0 && en.claims.segments.defers(keyOf(f.Number, number)) {
		b, _, err := en.blocks.volumes.findBlock(f, number)
		if err != nil {
			return false, err
		}
		f.FeedersAwaited = f.FeedersAwaited.Minus(ids.Of(b.Range()))
		en.fills.save(f)
		awaited = true
	}
	if f.InDoubt.Has(number) {
		f.InDoubt.Remove(ids.One(number))
		en.fills.save(f)
		awaited = true
	}
	return awaited, nil
}

func (en *endings) settle() {
	for _, f := range en.fills.list {
		switch {
		case !f.needsRound():
		case f.awaitsLateIDs(en.now):
			f.asked = 0
		case f.asked == 0:
			en.ask(f)
		case f.askedEarly && f.hasGapPastEnd(): // it would close as dead time, and open again for that readout's events
			if !en.orders.mayBeHeld(f) {
				f.asked = 0
			}
		case f.hasGapPastEnd() && en.orders.doneWith(f) && !f.askedFinally:
			f.asked = 0
		case en.rounds.offeredUpTo(f.Number) > f.asked && !en.claims.pendingIn(f):
			if f.heard = true; f.Settling {
				en.extend(f)
				en.closeGaps(f)
			}
			for number := f.firstOpen; number < f.count(); number++ {
				if f.takes(number) && !f.expects(number) {
					en.tasks.considerArchive(f, number)
				}
			}
		}
	}
}

func (en *endings) ask(f *fill) {
	f.askedEarly, f.askedFinally = f.Settling && en.orders.mayBeHeld(f), en.orders.doneWith(f)
	f.asked = en.rounds.ask()
}

// closeGaps makes dead time of the IDs past the readouts' end that have no result, if no readout can release one any more.
// A builder may still have some of them. Its result then fills them, as it would any other dead time.
func (en *endings) closeGaps(f *fill) {
	if !f.askedFinally || f.Released == nil {
		return
	}
	for number := f.firstOpen; number < f.count(); number++ {
		if !f.takes(number) {
			continue
		}
		gap := f.unanswered(f.block(number)).Within(ids.Range{First: *f.Released, End: f.span().End})
		if len(gap) > 0 {
			en.claims.noteDead(keyOf(f.Number, number), gap)
		}
	}
}

// extend adds a fill's last blocks, and makes them reach at least as far as any claimed ID.
func (en *endings) extend(f *fill) {
	reported, blocks := f.span().End, f.count()
	if f.Last != nil {
		reported, blocks = f.Last.End, f.Last.Block+1
	}
	for _, number := range slices.Sorted(maps.Keys(f.reach)) {
		if number < blocks+maxEmptyBlocks {
			blocks = max(blocks, number+1)
		}
	}
	for schedule := f.schedule(); f.count() < blocks; {
		cut := model.BlockCut{Block: f.count(), First: f.span().End, Menu: schedule.Menus[schedule.MenuAt(f.marked(f.count()))].Menu}
		if f.Last != nil && f.Last.Block == cut.Block {
			cut = *f.Last
		} else if cut.Block == 0 {
			cut.First = f.claimed.Span().First
		}
		cut.End = max(cut.First, cut.End, f.reach[cut.Block])
		if unclaimed := union(f.claimed.Missing(cut.Range()), f.DeadAhead.Within(cut.Range())); len(unclaimed) > 0 && unclaimed[0].First == cut.First {
			f.Gaps = append(f.Gaps, gap{unclaimed[0], cut.Block})
		}
		if en.endIsLost(f) && !f.lastRun().unasked() && (!f.claimed.Has(cut.End) || cut.Block == 0 && cut.First > 0) {
			en.endBeforeUnboundedBlock(f, cut, reported)
		}
		en.blocks.add(f, cut)
	}
	if f.Released == nil && en.history.wasTakenBack(f.Number) {
		f.Released = &reported
	}
	f.Settling, f.Last, f.EndsAtBoundary = false, nil, f.EndsAtBoundary && f.span().End == *f.Released
	en.fills.save(f)
	en.fills.emptyRunsAhead(f)
	en.blocks.tellChanges(f)
	en.claims.relocate()
	en.commits.NoteDecision(f.Number, f.count())
	if f.lastRun().Tail {
		en.recordEnd(f.runs[len(f.runs)-2], reported)
	}
	en.recordEnd(f.lastRun(), reported)
}

// endIsLost reports whether a recovery has lost a fill's end, and the readouts have left the fill and cannot tell it.
func (en *endings) endIsLost(f *fill) bool {
	return en.commits.Lossy && f.Last == nil && (f.Released == nil || *f.Released == 0)
}

// endBeforeUnboundedBlock is for a fill whose end is lost. A block of it is known to have all its IDs only if the next
// block has the ID that follows, and the fill's first only if no ID can precede it. The run ends before the first block
// without that proof, and a late run, which has no good blocks, takes the rest.
func (en *endings) endBeforeUnboundedBlock(f *fill, cut model.BlockCut, reported uint64) {
	ended := f.lastRun()
	late := en.tasks.gates.beginUnasked(runRecord{Fill: f.Number, First: cut.Block, Marked: cut.Block, Menu: cut.Menu, Late: true, origin: origin{StartedBy: "ledger"}})
	en.recordEnd(ended, reported)
	en.history.record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, whose blocks' bounds were lost with the records of run %d", late.Number, cut.First, ended.Number))
}

// recordEnd writes a run's end in the history. The readouts knew only of the IDs below reported.
func (en *endings) recordEnd(r *run, reported uint64) {
	detail := fmt.Sprintf("run %d, %d blocks, %d events", r.Number, r.blocks().Len(), r.span().Len())
	if found := r.span().Clip(ids.Range{First: reported, End: r.span().End}); !found.Empty() && !r.Late {
		detail += fmt.Sprintf("; the last %d were known only to the stores", found.Len())
	}
	en.history.record("readout", "run end", detail)
}
