package replay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// Cluster replays the committed events of a stream; see archive.Rows. It only counts those that are not whole.
func Cluster(ctx context.Context, r *archive.Reader, run ids.Run, blocks ids.Range, stream string, o Options) (total Tally, err error) {
	detector, err := r.Detector(ctx, run)
	if err != nil {
		return total, err
	}
	o.Releases = r.Releases
	j, err := NewJudge(detector.Boards, o)
	if err != nil {
		return total, err
	}
	defer j.Close()
	err = archive.Map(ctx, r, archive.Query{Run: run, Blocks: blocks, Sources: true}, min(j.Workers, archive.BlocksAtOnce()),
		func(ctx context.Context, b model.Block) (Tally, error) {
			c, err := r.Read(ctx, b, archive.Rows(stream).Whole())
			if err != nil {
				return Tally{}, err
			}
			block := Tally{Destroyed: archive.Destroyed(b)}
			if stream == archive.QuarantineStream { // whose summaries the ledger does not count apart
				if block.NotReplayable, err = summariesInQuarantine(ctx, r, b); err != nil {
					return block, err
				}
			}
			for _, share := range c.Shares {
				tally, err := j.Compare(ctx, share.Menu.Text, &share.Sheet, r.Scan(ctx, c, share.Sheet.IDs()))
				tally.NotReplayable = summariesIn(share.Counts, share.Menu, stream) - summariesIn(share.Sheet.Counts(), share.Menu, stream)
				if block.Add(tally.inBlock(b.Run, b.Block)); err != nil {
					return block, err
				}
			}
			return block, nil
		},
		func(t Tally) error {
			total.Add(t)
			return nil
		})
	return total, err
}

// summariesIn returns the number of a stream's summaries, or of all if the name is empty.
func summariesIn(c parcel.Counts, m *menu.Menu, stream string) uint64 {
	if number := m.StreamNumber(stream); number >= 0 && number < len(c.StreamSummaries) {
		return c.StreamSummaries[number]
	} else if stream == "" {
		return c.Summaries
	}
	return 0
}

func summariesInQuarantine(ctx context.Context, r *archive.Reader, b model.Block) (n uint64, _ error) {
	c, err := r.Read(ctx, b, archive.Summaries(archive.QuarantineStream))
	if err != nil {
		return 0, err
	}
	for _, share := range c.Shares {
		n += share.Sheet.IDs().Len()
	}
	return n, nil
}

// Files replays raw files, which must all be of one detector.
func Files(ctx context.Context, paths []string, o Options) (Tally, error) {
	f := files{options: o}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(archive.BlocksAtOnce())
	for _, path := range paths {
		group.Go(func() error {
			if err := f.replay(ctx, path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if f.judge != nil {
		f.judge.Close()
	}
	return f.total, err
}

// files is what the replays of several files share.
type files struct {
	options Options

	mu    sync.Mutex
	judge *Judge // started by the first file, which gives the number of boards
	total Tally
}

func (f *files) replay(ctx context.Context, path string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err) // the caller names the file
	}
	defer func() { _ = file.Close() }() // only read
	r, err := raw.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	j, err := f.judgeFor(r.Header.Boards)
	if err != nil {
		return err
	}
	tally, err := j.Compare(ctx, r.Menu, &r.Sheet, r.Events)
	block := cmp.Or(r.Header.InRun, &raw.InRun{Run: r.Header.Run, Block: r.Header.Block})
	if n := r.Header.Destroyed; n > 0 {
		tally.Warnings = append(tally.Warnings, fmt.Sprintf("%s lacks the results for %d events of its block, which were destroyed before it was exported", path, n))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.total.Add(tally.inBlock(block.Run, block.Block))
	return err
}

func (f *files) judgeFor(boards int) (j *Judge, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.judge == nil {
		f.judge, err = NewJudge(boards, f.options)
	}
	if err == nil && f.judge.boards != boards {
		return nil, fmt.Errorf("it has %d boards and another file has %d: replay them separately", boards, f.judge.boards)
	}
	return f.judge, err
}
