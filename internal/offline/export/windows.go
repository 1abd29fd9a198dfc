package export

// A block can have a million summaries. So its rows are read and encoded a window of IDs at a time, on several cores,
// and only a few windows are in memory at once.

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	windowRows = 16 << 10
	// mostWindows bounds how often a block's index is read, which each window does.
	mostWindows = 128
)

// streamRows reads a block, and gives its pieces to write in order. The result has no pieces.
func (e *exporter) streamRows(ctx context.Context, b model.Block, write func(*piece) error) (_ *blockRows, err error) {
	block := &blockRows{failures: Failures{}}
	if block.Summary, err = e.Reader.Summary(ctx, b, false); err != nil {
		return nil, err
	}
	block.BadBoards = e.badBoards(b)
	queue := make(chan chan *blockRows, runtime.GOMAXPROCS(0)/int(e.reading.Add(1)))
	defer e.reading.Add(-1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(queue)
		return e.Reader.ReadInWindows(ctx, b, archive.Rows(e.Stream), max(windowRows, b.Counts.Summaries/mostWindows), func(contents *archive.Contents) error {
			done := make(chan *blockRows, 1)
			select {
			case queue <- done:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				window, rows, err := e.readRows(ctx, contents)
				if err == nil {
					window.encode(e.columns, rows)
					done <- window
				}
				return err
			})
			return nil
		})
	})
	group.Go(func() error {
		for done := range queue {
			select {
			case window := <-done:
				if err := block.pass(window, write); err != nil {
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
