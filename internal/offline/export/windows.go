package export

// A block can have a million summaries. So its rows are read and encoded a window of IDs at a time, on several cores,
// and only a few windows are in memory at once. A window of large summaries is cut into portions.

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	windowRows = 16 << 10
	// mostWindows bounds how often a block's index is read, which each window does.
	mostWindows = 128
	// portionBytes is how much of a window of large summaries is read at a time.
	portionBytes = 16 << 20
)

// largeBlocksAtOnce is how many blocks of large summaries are read at a time. Each one's writer has buffers of its own.
func largeBlocksAtOnce() int { return max(2, runtime.GOMAXPROCS(0)/4) }

// streamRows reads a block, and gives its pieces to write in order, with whether its summaries have proved large.
// The result has no pieces.
func (e *exporter) streamRows(ctx context.Context, b model.Block, write func(_ *piece, large bool) error) (_ *blockRows, err error) {
	block := &blockRows{failures: Failures{}}
	if block.Summary, err = e.Reader.Summary(ctx, b, false); err != nil {
		return nil, err
	}
	block.BadBoards = e.badBoards(b)
	queue := make(chan chan *blockRows, runtime.GOMAXPROCS(0)/int(e.reading.Add(1)))
	defer e.reading.Add(-1)
	var large atomic.Bool
	defer func() {
		if large.Load() {
			e.largeBlocks.Release(1)
		}
	}()
	group, ctx := errgroup.WithContext(ctx)
	start := func(portion *archive.Contents) error {
		done := make(chan *blockRows, 1)
		select {
		case queue <- done:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			window, rows, err := e.readRows(ctx, portion)
			if err == nil {
				window.encode(e.columns, rows)
				done <- window
			}
			return err
		})
		return nil
	}
	group.Go(func() error {
		defer close(queue)
		return e.Reader.ReadInWindows(ctx, b, archive.Rows(e.Stream), max(windowRows, b.Counts.Summaries/mostWindows), func(window *archive.Contents) error {
			if !e.ofSummaries && !e.quarantinesSummaries() { // a row has little of a whole event's bytes
				return start(window)
			}
			portions, err := e.Reader.Portions(ctx, window, portionBytes)
			if len(portions) > 1 && !large.Load() {
				err = e.largeBlocks.Acquire(ctx, 1)
				large.Store(err == nil)
			}
			for i := 0; i < len(portions) && err == nil; i++ {
				err = start(portions[i])
			}
			return err
		})
	})
	group.Go(func() error {
		for done := range queue {
			select {
			case window := <-done:
				if err := block.pass(window, func(p *piece) error { return write(p, large.Load()) }); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return block, group.Wait()
}

// pass counts the rows of a window in, and gives their pieces to write.
func (b *blockRows) pass(window *blockRows, write func(*piece) error) error {
	for _, m := range window.menus {
		if !slices.Contains(b.menus, m) {
			b.menus = append(b.menus, m)
		}
	}
	b.events += window.events
	b.failures.add(window.failures)
	for _, p := range window.pieces {
		if err := write(p); err != nil {
			return err
		}
	}
	return nil
}
