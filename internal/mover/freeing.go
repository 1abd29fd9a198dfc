package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

// gaugeLag is how long the room that freeing has made takes to show in the orders. It passes through a store's
// heartbeat, so a mover that went on sooner would free for the same excess twice.
const gaugeLag = 4 * time.Second

// reclaimer frees blocks by age and by room, during one turn. It belongs to one goroutine.
type reclaimer struct {
	*turn
	// freers are kept from one round to the next, since each goes round the destinations' files bit by bit.
	freers map[ids.Run]*freeing.Freer
	// failures has the runs whose last freeing failed. They rest, and hold up no other run.
	failures      map[ids.Run]freeingFailure
	lastFruitless time.Duration // see restAfter
}

type freeingFailure struct {
	err              error
	since, notBefore time.Time
}

func (f *reclaimer) keepFreeing() {
	f.freers, f.failures = map[ids.Run]*freeing.Freer{}, map[ids.Run]freeingFailure{}
	for rest := syncPeriod; pace.Sleep(f.ctx, rest); {
		rest = f.round()
		var trouble error
		if len(f.failures) > 0 {
			run := slices.Min(slices.Collect(maps.Keys(f.failures)))
			trouble = fmt.Errorf("freeing run %d: %w", run, f.failures[run].err)
		}
		f.locked(func() { f.freeingTrouble, f.freeingFailed = trouble, f.failingSince() })
	}
}

// failingSince is when the oldest failure began that another mover might be spared, or zero if there is none.
func (f *reclaimer) failingSince() (since time.Time) {
	for _, failure := range f.failures {
		err := failure.err
		forAll := archive.Away(err) || errors.Is(err, destination.ErrUnfit) || errors.As(err, new(*rpc.Error)) || errors.As(err, new(*verify.LossError))
		if !forAll && (since.IsZero() || failure.since.Before(since)) {
			since = failure.since
		}
	}
	return since
}

// progressed notes that the batch under way does not hang.
func (f *reclaimer) progressed() { f.locked(func() { f.batchMoved = time.Now() }) }

// endBatch notes that no batch is under way, and how far the checks of the destinations have come.
func (f *reclaimer) endBatch() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.batchMoved = time.Time{}
	for _, p := range f.places {
		p.fullCheck = p.roll.FullCheck
	}
}

// Free passes a Freer's request on to control. Time spent waiting for the stores is not this mover's fault.
func (f *reclaimer) Free(ctx context.Context, request userapi.Free) (int, error) {
	defer f.progressed()
	for f.mover.losses.pauseFreeing() { // a job may have missed a file since the batch was checked
		if !pace.Sleep(ctx, syncPeriod/10) {
			return 0, ctx.Err()
		}
	}
	return f.mover.Control.Free(ctx, request)
}

// mayFree is false from the moment when this mover suspects a loss, which is before control knows of it.
func (f *reclaimer) mayFree() (may bool) {
	f.locked(func() { may = f.orders.MayFree && !f.mover.losses.pauseFreeing() })
	return may
}

// round frees one batch of each run that has blocks due, oldest first. It returns how long to rest before the next.
func (f *reclaimer) round() (rest time.Duration) {
	var orders nodeapi.MoverOrders
	f.locked(func() { orders, f.orders.Excess = f.orders, nil }) // an excess is freed once, however long the next orders take
	runs := slices.DeleteFunc(slices.Clone(orders.Runs), func(work nodeapi.RunWork) bool { return len(work.Freeable) == 0 })
	lacks := func(list []nodeapi.RunWork, run ids.Run) bool {
		return !slices.ContainsFunc(list, func(work nodeapi.RunWork) bool { return work.Run.Number == run })
	}
	// What a Freer has checked no longer counts after a loss.
	maps.DeleteFunc(f.freers, func(run ids.Run, _ *freeing.Freer) bool { return lacks(orders.Runs, run) || !f.mayFree() })
	maps.DeleteFunc(f.failures, func(run ids.Run, _ freeingFailure) bool { return lacks(runs, run) })

	demand := demand{after: f.policy.FreeAfter, now: orders.Now, excess: maps.Clone(orders.Excess)}
	if after := f.policy.FreeAfter; after != nil { // each batch reads whole manifests, so blocks are not freed one by one as they come of age
		rest = min(*after/100, time.Minute)
	}
	var fruitless time.Duration // spent in looking through blocks of which none was due
	for _, work := range runs {
		run := work.Run.Number
		if !f.mayFree() || time.Now().Before(f.failures[run].notBefore) {
			continue
		}
		began := time.Now()
		due, err := f.choose(work, &demand)
		if len(due) == 0 {
			fruitless += time.Since(began)
		} else if err == nil {
			f.progressed()
			err = f.free(run, due)
		}
		f.note(run, err)
		f.endBatch()
		if err == nil && len(due) == userapi.MaxFreeBlocks { // the rest of this run comes before any younger block
			rest = 0
			break
		}
	}
	if len(orders.Excess) > 0 {
		rest = gaugeLag
	}
	return max(rest, syncPeriod, f.restAfter(fruitless))
}

// restAfter returns the rest that keeps fruitless looks at the ledger to a twentieth of the time. One slow look may only
// have waited for an election, so it takes two in a row.
func (f *reclaimer) restAfter(fruitless time.Duration) time.Duration {
	usual := min(fruitless, f.lastFruitless)
	f.lastFruitless = fruitless
	return min(20*usual, time.Minute)
}

// demand says which blocks the policy wants freed now.
type demand struct {
	after  *time.Duration
	now    time.Time        // by control's clock, which also dates the blocks
	excess map[string]int64 // the bytes that each store still has too many
}

// horizon returns the blocks of a run that may be due. No block closes before its beam time.
func (d *demand) horizon(run model.RunInfo) ids.Range {
	switch {
	case len(d.excess) > 0 || d.after != nil && *d.after == 0:
		return archive.AllBlocks
	case d.after != nil && d.now.Sub(run.Start) < time.Duration(run.Complete)*run.Block-run.Block: // the clocks have been set back
		return archive.AllBlocks
	case d.after == nil || d.now.Sub(run.Start) < *d.after:
		return ids.Range{}
	}
	return ids.Range{End: uint64((d.now.Sub(run.Start)-*d.after)/run.Block) + 1}
}

// take reports whether a block is due. If so, its bytes are taken off the excess of the stores that hold it.
func (d *demand) take(b model.Block) bool {
	old := d.after != nil && max(d.now.Sub(b.Closed), 0) >= *d.after
	if !old && !slices.ContainsFunc(b.Archive.Stores, func(store string) bool { return d.excess[store] > 0 }) {
		return false
	}
	for _, store := range b.Archive.Stores {
		if left := d.excess[store] - b.Archive.Segment.Bytes; left > 0 {
			d.excess[store] = left
		} else {
			delete(d.excess, store)
		}
	}
	return true
}

var errBatchFull = errors.New("the batch is full")

// choose returns a run's oldest blocks that are due, up to one request's worth. It also notes for control the blocks
// that turn out to need no freeing.
func (f *reclaimer) choose(work nodeapi.RunWork, d *demand) (due []model.Block, err error) {
	spent := nodeapi.SpentBlocks{Run: work.Run.Number}
	for _, blocks := range work.Freeable.Within(d.horizon(work.Run)) {
		err = f.mover.Reader.EachBlock(f.ctx, archive.Query{Run: work.Run.Number, Blocks: blocks}, func(b model.Block) error {
			switch {
			case len(due) == userapi.MaxFreeBlocks || !d.horizon(work.Run).Has(b.Block):
				return errBatchFull
			case b.State != model.Complete:
			case b.Freed != nil:
				spent.Freed.Add(ids.One(b.Block))
			case b.Archive == nil:
				spent.Empty.Add(ids.One(b.Block))
			case b.Freeable() && d.take(b):
				due = append(due, b)
			}
			return nil
		})
		if err != nil {
			break
		}
	}
	if len(spent.Empty) > 0 || len(spent.Freed) > 0 && work.Run.FreedUncounted {
		f.locked(func() { f.spent = append(f.spent, spent) })
	}
	if errors.Is(err, errBatchFull) {
		err = nil
	}
	return due, err
}

// free reads blocks back from every destination, and frees them into the first one that has archives.
func (f *reclaimer) free(run ids.Run, blocks []model.Block) error {
	if err := f.reviewAll(); err != nil || !f.mayFree() {
		return err
	}
	if f.freers[run] == nil {
		freer, err := f.newFreer(run)
		if err != nil {
			return err
		}
		f.freers[run] = freer
	}
	return f.freers[run].Free(f.ctx, blocks)
}

func (f *reclaimer) newFreer(run ids.Run) (*freeing.Freer, error) {
	var folders []*verify.Folder
	for _, to := range f.policy.To {
		c := f.config(run, to)
		c.FirstRun, c.Checked, c.Roll = ids.Run(f.policy.FromRun), f.progressed, &f.places[to.URL].roll
		folder, err := verify.Open(f.ctx, c)
		if err != nil {
			return nil, err
		}
		folders = append(folders, folder)
	}
	at := slices.IndexFunc(folders, func(folder *verify.Folder) bool { return !folder.Tables })
	home := folders[at]
	return freeing.New(f.ctx, f, home, slices.Delete(folders, at, at+1)...)
}

// note records how the freeing of a run went. A new loss has an alarm of its own, and so counts as no failure.
func (f *reclaimer) note(run ids.Run, err error) {
	since := cmp.Or(f.failures[run].since, time.Now())
	if len(verify.Losses(err)) > 0 {
		defer f.mover.losses.suspect()() // a later turn of this mover's may begin meanwhile
		err = verify.Confirmed(f.ctx, err)
	}
	losses := verify.Losses(err)
	if delete(f.failures, run); err == nil || f.ctx.Err() != nil && len(losses) == 0 {
		return
	}
	f.mover.Log.Warn("blocks could not be freed", "run", run, "error", err)
	delete(f.freers, run)
	anyNew := false
	for _, loss := range losses {
		anyNew = f.reportLoss(loss) || anyNew
	}
	if !anyNew {
		f.failures[run] = freeingFailure{err, since, time.Now().Add(restAfterFailing(since))}
	}
}

// reportLoss has a loss recorded, and the file copied again. It returns false if the loss was known.
func (t *turn) reportLoss(loss *verify.LossError) (isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[jobKey{loss.Run, loss.To}]
	if j == nil { // the run gets a job once control knows
		t.mover.losses.add(loss)
		return true
	}
	// An attempt that has yet to write its first manifest may be mending this very loss, which can take long.
	mending := !j.resumed && loss.File == destination.ManifestName && len(loss.Blocks) == 0
	if isNew = j.noteLoss(loss) != nil; isNew && j.stop != nil && !mending {
		j.stop() // only a new attempt looks again at files that it has placed
	}
	return isNew
}
