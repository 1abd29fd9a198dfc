package transfer

// A destination may hold millions of only copies, so they cannot all be checked each time that blocks are freed. Each
// batch checks some, and the next batch goes on with others.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// For each batch, a patrol looks for the files of about blocksPatrolled blocks, in at most runsSampled stretches. It
	// reads up to filesReread of them back.
	blocksPatrolled, filesReread = 256, 16
	// leastAllowance is the bytes that even the smallest batch may read again.
	leastAllowance = 8 << 20
)

// allowance is the bytes that may still be read again. A large file overdraws it, and later batches pay that back.
type allowance int64

// earn adds the share of a batch of so many bytes. What earlier batches left unused lapses.
func (a *allowance) earn(batchBytes int64) { *a = min(*a, 0) + allowance(leastAllowance+batchBytes/8) }

// patrol goes round the blocks of some runs. Its order is random, so that short-lived transfers do not all check the same files.
type patrol struct {
	ahead []archive.Query // the stretches that are left of this round
	bytes allowance
}

func (p *patrol) beginRound(runs []model.RunInfo) {
	for _, run := range runs {
		for first := uint64(0); first < run.Blocks; first += blocksPatrolled {
			p.ahead = append(p.ahead, archive.Query{Run: run.Number, Blocks: ids.Range{First: first, End: min(first+blocksPatrolled, run.Blocks)}})
		}
	}
	shuffle(p.ahead)
}

func shuffle[T any](list []T) {
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// patrolBefore checks some of the destination's only copies, of this run and of the others, before a batch is freed.
func (t *transfer) patrolBefore(ctx context.Context, batch []outcome) error {
	var bytes int64
	var run model.RunInfo
	t.tell(func() { run = t.run })
	for _, o := range batch {
		bytes, run.Blocks = bytes+o.Bytes, max(run.Blocks, o.Block+1)
	}
	if len(t.thisRun.ahead) == 0 {
		t.thisRun.beginRound([]model.RunInfo{run})
	}
	if len(t.otherRuns.ahead) == 0 {
		others, err := t.runsBeside(ctx)
		if err != nil && !archive.Away(err) { // the request to free waits for control
			return err
		}
		t.otherRuns.beginRound(slices.DeleteFunc(others, nothingFreed))
	}
	if err := t.advance(ctx, &t.thisRun, bytes); err != nil {
		return err
	}
	return t.advance(ctx, &t.otherRuns, bytes)
}

// advance takes a patrol through its next stretches.
func (t *transfer) advance(ctx context.Context, p *patrol, batchBytes int64) error {
	p.bytes.earn(batchBytes)
	blocks, reads := uint64(0), filesReread
	for stretches := 0; len(p.ahead) > 0 && blocks < blocksPatrolled && stretches < runsSampled; stretches++ {
		stretch := p.ahead[0]
		p.ahead, blocks = p.ahead[1:], blocks+stretch.Blocks.Len()
		folder, err := RunFolder(t.To, stretch.Run)
		if err != nil {
			return err
		}
		freed, _ := t.freedInto(ctx, folder, stretch) // that the site cannot list some blocks says nothing against the destination
		gone, err := t.inspect(ctx, folder, freed, &reads, &p.bytes)
		if err != nil {
			return err
		}
		if len(gone) > 0 {
			return t.onlyCopyLost(folder, stretch.Run, gone)
		}
	}
	return ctx.Err()
}

// inspect looks for some files, and reads as many of them back as reads and bytes allow. It returns the blocks whose files
// have gone or changed.
func (t *transfer) inspect(ctx context.Context, folder destination.Destination, files []Entry, reads *int, bytes *allowance) (ids.Set, error) {
	gone, err := t.missing(ctx, folder, files)
	if err != nil {
		return nil, err
	}
	for shuffle(files); len(files) > 0 && *reads > 0 && *bytes > 0; files, *reads = files[1:], *reads-1 {
		*bytes -= allowance(files[0].Bytes)
		err := retry(ctx, func() error {
			if err := verifyIn(ctx, folder, files[0]); spoiled(err) || unreadable(err) {
				gone.Add(ids.One(files[0].Block))
			} else if !outOfBounds(err) {
				return err
			}
			return nil
		})
		if t.Checked(); err != nil && len(gone) == 0 {
			return nil, fmt.Errorf("not freeing, since an earlier copy cannot be read back: %w", err)
		} else if err != nil {
			break
		}
	}
	return gone, nil
}

// freedInto describes the files that are the only copies of some blocks in a run's folder.
func (t *transfer) freedInto(ctx context.Context, folder destination.Destination, blocks archive.Query) (freed []Entry, err error) {
	err = t.Reader.EachBlock(ctx, blocks, func(b model.Block) error {
		if b.Freed != nil && destination.Same(b.Freed.URL, folder.URL()) {
			freed = append(freed, Entry{Block: b.Block, File: destination.FileName(b.Freed.Segment), Bytes: b.Freed.Segment.Bytes, SHA256: b.Freed.SHA256})
		}
		return nil
	})
	return freed, err
}
