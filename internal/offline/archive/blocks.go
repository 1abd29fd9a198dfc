package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/storeclient"
)

// AllBlocks is the range of every block number.
var AllBlocks = ids.Range{End: math.MaxUint64}

// ParseBlocks reads a choice of block numbers: "7", "7-12", "7-", or "" for all.
func ParseBlocks(text string) (ids.Range, error) {
	if text == "" {
		return AllBlocks, nil
	}
	from, to, isRange := strings.Cut(text, "-")
	first, err := strconv.ParseUint(from, 10, 63)
	last := first
	if err == nil && isRange && to == "" {
		return ids.Range{First: first, End: AllBlocks.End}, nil
	}
	if err == nil && isRange {
		last, err = strconv.ParseUint(to, 10, 63)
	}
	if err != nil || last < first {
		return ids.Range{}, fmt.Errorf("%q is not a block or a range of blocks, such as 7, 7-12 or 7-", text)
	}
	return ids.Range{First: first, End: last + 1}, nil
}

// Query chooses blocks of a run.
type Query struct {
	Run    ids.Run
	Blocks ids.Range // block numbers
	// Sources asks for the segments of open blocks too. They are needed to read such blocks.
	Sources bool
}

// sourcePage limits the blocks in a page that lists sources, because such pages are large and soon out of date.
const sourcePage = 256

// EachBlock calls fn, in order, for the chosen blocks whose beam time is over.
func (r *Reader) EachBlock(ctx context.Context, q Query, fn func(model.Block) error) error {
	limit := uint64(userapi.MaxBlockPage)
	if q.Sources {
		limit = sourcePage
	}
	for rest := q.Blocks; !rest.Empty(); {
		page, err := r.Ledger.Blocks(ctx, userapi.BlockQuery{Run: q.Run, From: rest.First, Limit: int(min(rest.Len(), limit)), Sources: q.Sources})
		if err != nil || len(page.Blocks) == 0 {
			return err
		}
		for _, b := range page.Blocks {
			if err := fn(b); err != nil {
				return err
			}
		}
		rest = ids.Range{First: rest.First + uint64(len(page.Blocks)), End: min(rest.End, page.Total)}
	}
	return nil
}

// BlocksAtOnce is a width for Map that uses every core and hides the round trips.
func BlocksAtOnce() int { return max(8, runtime.GOMAXPROCS(0)) }

// Map runs read on up to width of the chosen blocks at once, and passes the results to emit in block order. It repeats
// a read if the block's segments were replaced meanwhile, so a failed read must leave no side effects.
func Map[T any](ctx context.Context, r *Reader, q Query, width int, read func(context.Context, model.Block) (T, error), emit func(T) error) error {
	each := func(ctx context.Context, fn func(model.Block) error) error { return r.EachBlock(ctx, q, fn) }
	return mapEach(ctx, r, each, width, read, emit)
}

// MapBlocks is Map over a list of blocks.
func MapBlocks[T any](ctx context.Context, r *Reader, blocks []model.Block, width int, read func(context.Context, model.Block) (T, error), emit func(T) error) error {
	each := func(_ context.Context, fn func(model.Block) error) error {
		for _, b := range blocks {
			if err := fn(b); err != nil {
				return err
			}
		}
		return nil
	}
	return mapEach(ctx, r, each, width, read, emit)
}

func mapEach[T any](ctx context.Context, r *Reader, each func(context.Context, func(model.Block) error) error, width int,
	read func(context.Context, model.Block) (T, error), emit func(T) error) error {
	type result struct {
		value T
		err   error
	}
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan result, max(width, 1)-1)
	group.Go(func() error {
		defer close(queue)
		return each(ctx, func(b model.Block) error {
			done := make(chan result, 1)
			select {
			case queue <- done:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				value, err := readCurrent(ctx, r, b, read)
				done <- result{value, err}
				return nil
			})
			return nil
		})
	})
	group.Go(func() error {
		for done := range queue {
			got := <-done
			if got.err == nil {
				got.err = emit(got.value)
			}
			if got.err != nil {
				return got.err
			}
		}
		return nil
	})
	return group.Wait()
}

// readCurrent repeats a failed read for as long as the ledger's record of the
// block has changed meanwhile: stage two, archiving and repair all move data.
//
// Stores stop serving users during a long outage of control. So a read that they did not answer is tried once more when
// control answers, and fails as an outage of control when it does not.
func readCurrent[T any](ctx context.Context, r *Reader, b model.Block, read func(context.Context, model.Block) (T, error)) (T, error) {
	for retried := false; ; {
		value, err := read(ctx, b)
		if err == nil {
			return value, nil
		}
		now, moved, away := r.moved(ctx, b)
		unanswered := errors.Is(err, storeclient.ErrUnanswered)
		switch {
		case moved:
			b = now
		case unanswered && errors.Is(away, rpc.ErrUnavailable):
			return value, fmt.Errorf("run %d, block %d: %w, and %w", b.Run, b.Block, err, away)
		case unanswered && away == nil && !retried:
			retried = true
		default:
			return value, fmt.Errorf("run %d, block %d: %w", b.Run, b.Block, err)
		}
	}
}

// Away reports whether an error says only that control or the stores cannot answer now, so that a follower should wait.
func Away(err error) bool {
	return errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrNotReady) || errors.Is(err, storeclient.ErrUnanswered)
}

// Moved reports whether the ledger now names other segments, stores or another destination for the block, and returns
// its present record.
func (r *Reader) Moved(ctx context.Context, b model.Block) (model.Block, bool) {
	b, moved, _ := r.moved(ctx, b)
	return b, moved
}

func (r *Reader) moved(ctx context.Context, b model.Block) (model.Block, bool, error) {
	page, err := r.Ledger.Blocks(ctx, userapi.BlockQuery{Run: b.Run, From: b.Block, Limit: 1, Sources: true})
	if err != nil || len(page.Blocks) == 0 || reflect.DeepEqual(places(page.Blocks[0]), places(b)) {
		return b, false, err
	}
	err = r.findStores(ctx)
	return page.Blocks[0], err == nil, err
}

// sources lists the segments that hold the block's verdicts.
func sources(b model.Block) []model.Source {
	if b.Archive != nil {
		return []model.Source{*b.Archive}
	}
	return b.Sources
}

// places is the set of copies that the ledger knows of.
func places(b model.Block) map[string]bool {
	set := make(map[string]bool)
	if b.Freed != nil {
		set[b.Freed.URL] = true
	}
	for _, source := range sources(b) {
		for _, store := range source.Stores {
			set[source.Segment.String()+" on "+store] = true
		}
	}
	return set
}

// CheckBlocks fails if a choice of blocks starts beyond those that the run has.
func CheckBlocks(run model.RunInfo, blocks ids.Range) error {
	switch {
	case blocks == AllBlocks || blocks.First < run.Blocks:
		return nil
	case run.Ended:
		return rpc.ErrNotFound.With("run %d has no block %d: it has %d blocks, numbered from 0", run.Number, blocks.First, run.Blocks)
	}
	return rpc.ErrNotFound.With("run %d has not reached the end of block %d: it has %d blocks so far", run.Number, blocks.First, run.Blocks)
}
