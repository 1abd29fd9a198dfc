package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

// freePatience is how long the stores may go without freeing one more block.
const freePatience = 2 * time.Minute

// freeListed takes blocks that the manifest now lists, and frees those of them that are to be freed.
func (t *transfer) freeListed(ctx context.Context, listed []outcome) error {
	for batch := range slices.Chunk(slices.DeleteFunc(listed, func(o outcome) bool { return o.free == nil }), userapi.MaxFreeBlocks) {
		if err := t.checkBatch(ctx, batch); err != nil {
			return err
		}
		if err := t.free(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// checkBatch fails unless the destination can be trusted with the only copies of some blocks.
func (t *transfer) checkBatch(ctx context.Context, batch []outcome) error {
	if err := t.patrolBefore(ctx, batch); err != nil {
		return err
	}
	var names []string
	for _, o := range batch {
		names = append(names, o.File)
	}
	return t.checkFit(ctx, names...)
}

// checkFit fails unless the destination has lost no file, will not expire the named files, and has no other writer.
func (t *transfer) checkFit(ctx context.Context, names ...string) error {
	if err := t.lossError(); err != nil {
		return err
	}
	if err := t.checkMark(ctx); err != nil {
		return fmt.Errorf("not freeing: %w", err)
	}
	releases, err := t.checkReleasesKept(ctx)
	if err != nil {
		return fmt.Errorf("not freeing: %w", err)
	}
	if err := t.checkNotes(ctx); err != nil {
		return fmt.Errorf("not freeing: %w", err)
	}
	names = append(names, releases...)
	err = retry(ctx, func() error { return t.to.CheckKeeps(ctx, names...) })
	if err == nil && t.writer != nil { // a Freer has no lock, and control checks its turn instead
		err = retry(ctx, func() error { return t.writer.Held(ctx) })
	}
	if err != nil {
		return fmt.Errorf("not freeing: %w", err)
	}
	return nil
}

// free returns once the stores have given up the events of some blocks.
func (t *transfer) free(ctx context.Context, batch []outcome) error {
	request := userapi.Free{Run: t.result.Run, Turn: t.Turn.Number, Blocks: map[uint64]model.Freed{}}
	for _, o := range batch {
		request.Blocks[o.Block] = *o.free
	}
	for least, moved := len(batch), time.Now(); ; {
		waiting, err := t.Control.Free(ctx, request)
		switch {
		case err == nil && waiting == 0:
			t.tell(func() {
				t.result.Freed += len(batch)
				for _, o := range batch {
					t.freed.Add(ids.One(o.Block))
				}
			})
			return nil
		case errors.Is(err, rpc.ErrConflict):
			if rest := t.withoutRevised(ctx, batch); len(rest) < len(batch) {
				return t.free(ctx, rest)
			}
			return err
		case err != nil && !archive.Away(err):
			return err
		case err == nil && waiting < least:
			least, moved = waiting, time.Now()
		case pace.SuspendedSince(moved):
			moved = time.Now()
		case time.Since(moved) > freePatience:
			return cmp.Or(err, fmt.Errorf("%d blocks are copied but not freed, since their decisions must first be rewritten on stores in two racks; "+
				"see `kestrel status`, and run this again", waiting))
		}
		if !pace.Sleep(ctx, pollPeriod) {
			return ctx.Err()
		}
	}
}

// checkStillFreedHere fails if the ledger has since been given another place for blocks that this transfer freed.
// A destination's lock keeps out no transfer to another destination.
func (t *transfer) checkStillFreedHere(ctx context.Context) error {
	var moved ids.Set
	var other string
	err := retry(ctx, func() error {
		return t.Reader.EachBlock(ctx, archive.Query{Run: t.result.Run, Blocks: t.freed.Span()}, func(b model.Block) error {
			if t.freed.Has(b.Block) && b.Freed != nil && !t.onlyCopy(b) {
				moved.Add(ids.One(b.Block))
				other = b.Freed.URL
			}
			return nil
		})
	})
	if err != nil || len(moved) == 0 {
		return err
	}
	t.result.Freed -= int(moved.Len())
	return fmt.Errorf("another transfer has meanwhile freed blocks %s to %s, where the site now reads them. They are in %s too. "+
		"Delete neither copy until you have run the transfer again, alone, to the one that is to stay", archive.RangesText(moved), other, t.to.URL())
}
