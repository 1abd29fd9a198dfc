package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// maxEmptyBlocks bounds the blocks that are made up to reach a result with an absurd block number.
const maxEmptyBlocks = 1 << 16

// endings takes the readouts' reports of blocks, and ends the runs and blocks whose IDs may not all come.
// Each such end first has the stores offer all that they hold, and is undone if more turns up later.
type endings struct {
	*txn
	commits    *commits
	runs       *runs
	answers    *answers
	history    *history
	orders     *orders
	tasks      *tasks
	blocks     *blocks
	rounds     *rounds
	claims     *claims
	runControl *runControl
}

// ReportBlocks takes the ranges of blocks from the readout, and returns the first
// block that it lacks.
func (en *endings) ReportBlocks(report api.BlockReport, now time.Time) (uint64, error) {
	en.now = now
	r, err := en.answers.findRun(report.Run)
	if err != nil {
		return 0, err
	}
	limit := r.count() + api.MaxBlockCuts
	var last *api.BlockCut
	for _, cut := range en.noteFront(r, report) {
		if r.Ended || cut.Block != r.count() || r.count() == limit {
			continue
		}
		if cut.End < cut.First || cut.Block > 0 && cut.First != r.span().End {
			return 0, api.ErrInvalid.With("block %d of run %d has IDs %v, which do not follow %v", cut.Block, r.Number, cut.Range(), r.span())
		}
		if report.Ended && cut.Block+1 == report.Total {
			last = &cut // the stores may have results past its end
		} else {
			en.blocks.add(r, cut)
		}
	}
	if report.Ended && !r.Ended && (report.Total <= r.count() || last != nil) {
		en.endRun(r, last, report.Front.NextID)
	}
	if r.Last != nil {
		return r.count() + 1, nil
	}
	return r.count(), nil
}

// noteFront records the dispatcher's position and the readouts that it skips, and returns the blocks to accept.
// None are taken from a dispatcher that has not heard of the run's stop: they may lie past the end.
func (en *endings) noteFront(r *run, report api.BlockReport) []api.BlockCut {
	if report.Front.BeamNs >= r.front.BeamNs {
		r.front = front{report.Front, en.now}
	}
	if !r.Ended && slices.ContainsFunc(report.Skipped, func(i int) bool { return !slices.Contains(r.Absent, i) }) {
		r.Absent = slices.Concat(r.Absent, report.Skipped)
		en.runControl.noteAbsent(r)
	}
	if r.Stop && report.Unstopped {
		return nil
	}
	return report.Blocks
}

// endRun takes the readouts' word that a run is over, so that the next may start.
func (en *endings) endRun(r *run, last *api.BlockCut, released uint64) {
	r.Ended, r.Last, r.Released = true, last, &released
	r.reopenEnd()
	en.runs.save(r)
	en.orders.revise()
}

// CloseBlock has an open block end without the IDs that no store offers.
func (en *endings) CloseBlock(who string, request api.CloseBlock, now time.Time) error {
	en.now = now
	r, err := en.answers.findRun(request.Run)
	switch {
	case err != nil:
		return err
	case request.Block >= r.count():
		return api.ErrNotFound.With("run %d has no block %d yet; `kestrel run stop` ends those that the readouts never report", r.Number, request.Block)
	case r.takes(request.Block) && !r.GivenUp.Has(request.Block):
		en.blocks.giveUp(r, request.Block)
		en.history.record(who, "block close", fmt.Sprintf("run %d, block %d", r.Number, request.Block))
	}
	en.answers.confirm()
	return nil
}

func (en *endings) settle() {
	for _, r := range en.runs.list {
		switch {
		case !r.needsRound():
		case r.asked == 0:
			r.asked = en.rounds.ask()
		case en.rounds.offeredUpTo(r.Number) > r.asked && !en.claims.pendingIn(r):
			if r.heard = true; r.Settling {
				en.extend(r)
			}
			for number := r.firstOpen; number < r.count(); number++ {
				if r.takes(number) && !r.expects(number) {
					en.tasks.considerArchive(r, number)
				}
			}
		}
	}
}

// extend gives a run its last blocks, which reach at least as far as any claim.
func (en *endings) extend(r *run) {
	reported, blocks := r.span().End, r.count()
	if r.Last != nil {
		reported, blocks = r.Last.End, r.Last.Block+1
	}
	for _, number := range slices.Sorted(maps.Keys(r.reach)) {
		if number < blocks+maxEmptyBlocks {
			blocks = max(blocks, number+1)
		}
	}
	for r.count() < blocks {
		cut := api.BlockCut{Block: r.count(), First: r.span().End, Menu: r.Menu}
		if r.Last != nil && r.Last.Block == cut.Block {
			cut = *r.Last
		} else if cut.Block == 0 {
			cut.First = ids.Of(r.claimed.Span(), r.Dead.Span()).Span().First
		}
		cut.End = max(cut.First, cut.End, r.reach[cut.Block])
		en.blocks.add(r, cut)
	}
	r.Settling, r.Last = false, nil
	en.runs.save(r)
	en.commits.noteDecision(keyOf(r.Number, r.count()))
	detail := fmt.Sprintf("run %d, %d blocks, %d events", r.Number, r.count(), r.span().Len())
	if found := r.span().Clip(ids.Range{First: reported, End: r.span().End}); !found.Empty() {
		detail += fmt.Sprintf("; the last %d were known only to the stores", found.Len())
	}
	en.history.record("readout", "run end", detail)
}
