package transfer

// A destination that has lost one verified file may lose the next, so nothing more is freed into it. Losses are looked
// for in four ways. A transfer that resumes reads back all its run's files. A transfer under way keeps checking that
// its files exist. Before a transfer frees anything, it checks the first files of other runs that were freed to the
// same place. And each batch that is freed checks some more of the only copies there (patrol.go), and a mover
// checks the other runs at every destination (rollcall.go).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	// filesWatched is how many files each checkpoint checks, in rotation. A fill has 40,000, and each check costs a
	// request.
	filesWatched = 1024
	everyFile    = math.MaxInt
	// blocksSampled is how many of another run's first blocks are looked for.
	blocksSampled = 64
	// runsSampled is how many of the latest freed runs a mover looks at. It frees every run, so it cannot look at all each time.
	runsSampled = 8
)

// noteLoss records that a block's file has gone or changed since it was verified. The block stays listed until the
// loss is on record, so that a transfer which ends sooner leaves it for the next one to find.
func (t *transfer) noteLoss(ctx context.Context, block uint64) {
	t.tell(func() { t.lost.Add(ids.One(block)) })
	if t.recordLoss(ctx, t.loss("", ids.Of(ids.One(block)))); ctx.Err() == nil {
		t.unlist(block)
	}
}

// lossError is nil if the destination has lost none of the run's files.
func (t *transfer) lossError() (err error) {
	t.tell(func() {
		if len(t.lost) > 0 {
			err = fmt.Errorf("%s has lost or altered the files of blocks %s, which had been verified there, so nothing more was freed. "+
				"Put back any that were freed, and run this again once the storage is sound; or choose another destination", t.to.URL(), archive.RangesText(t.lost))
		}
	})
	return err
}

// watch checks that up to the given number of listed files still exist, continuing from where it last stopped. It
// returns the blocks whose files have gone.
func (t *transfer) watch(ctx context.Context, files int) (gone ids.Set, err error) {
	var entries []Entry
	t.tell(func() {
		blocks := slices.Sorted(maps.Keys(t.entries))
		next, _ := slices.BinarySearch(blocks, t.watched)
		for _, block := range slices.Concat(blocks[next:], blocks[:next]) {
			if e := t.entries[block]; e.File != "" && len(entries) < files {
				entries, t.watched = append(entries, e), block+1
			}
		}
	})
	gone, err = t.missing(ctx, t.to, entries)
	for _, e := range entries {
		if gone.Has(e.Block) {
			t.noteLoss(ctx, e.Block)
		}
	}
	return gone, err
}

// missing returns the blocks whose files are not in a folder at their full size.
func (t *transfer) missing(ctx context.Context, in destination.Destination, entries []Entry) (gone ids.Set, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(t.Workers)
	for _, e := range entries {
		group.Go(func() error {
			defer t.Checked()
			return retry(ctx, func() error {
				if err := checkSize(ctx, in, e.File, e.Bytes); !spoiled(err) {
					return err
				}
				t.tell(func() { gone.Add(ids.One(e.Block)) })
				return nil
			})
		})
	}
	err = group.Wait()
	return gone, err
}

// runsBeside lists the other runs whose files the destination may be expected to have.
func (t *transfer) runsBeside(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := t.Reader.Ledger.Runs(ctx)
	return slices.DeleteFunc(runs, func(run model.RunInfo) bool { return run.Number == t.result.Run || run.Number < t.FirstRun || run.Lost }), err
}

func nothingFreed(run model.RunInfo) bool { return run.FreedBlocks == 0 && !run.FreedUncounted }

// checkOtherRuns fails if the destination lacks files that another run was freed into.
func (t *transfer) checkOtherRuns(ctx context.Context) error {
	runs, err := t.runsBeside(ctx)
	if err != nil {
		return err
	}
	if t.Turn.Number != 0 {
		runs = slices.DeleteFunc(runs, nothingFreed)
		runs = runs[max(len(runs)-runsSampled, 0):]
	}
	for _, run := range runs {
		folder, err := RunFolder(t.To, run.Number)
		if err != nil {
			return err
		}
		freed, err := t.freedInto(ctx, folder, archive.Query{Run: run.Number, Blocks: ids.Range{End: min(run.Blocks, blocksSampled)}})
		if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Destroyed { // the ledger may never list those blocks again
			t.tell(func() { t.Notice("warning: %v", err) })
			freed, err = firstListed(ctx, folder)
		}
		if err != nil {
			return fmt.Errorf("checking that the destination has kept what run %d freed there: %w", run.Number, err)
		}
		if gone, err := t.missing(ctx, folder, freed); err != nil {
			return err
		} else if len(gone) > 0 {
			return t.onlyCopyLost(folder, run.Number, gone)
		}
	}
	return nil
}

func (t *transfer) onlyCopyLost(folder destination.Destination, run ids.Run, gone ids.Set) *LossError {
	return &LossError{To: t.To, Run: run, Folder: folder.URL(), Blocks: gone, OnlyCopy: true}
}

// firstListed returns the first files in a folder's own manifest, or none if the folder has no manifest.
func firstListed(ctx context.Context, folder destination.Destination) ([]Entry, error) {
	m, err := readManifest(ctx, folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	files := slices.DeleteFunc(m.Blocks, func(e Entry) bool { return e.File == "" })
	return files[:min(len(files), blocksSampled)], err
}
