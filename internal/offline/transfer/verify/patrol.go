package verify

// A destination may hold millions of only copies, so they cannot all be checked each time that blocks are freed. Each
// batch checks some, and the next batch goes on with others.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	// For each batch, a patrol looks for the files of about blocksPatrolled blocks, in at most runsSampled stretches. It
	// reads up to filesReread of them back.
	blocksPatrolled, filesReread = 256, 16
	// blocksSampled is how many of another run's first blocks are looked for.
	blocksSampled = 64
	// runsSampled is how many of the latest freed runs a mover looks at. It frees every run, so it cannot look at all each time.
	runsSampled = 8
	// leastAllowance is the bytes that even the smallest batch may read again.
	leastAllowance = 8 << 20
)

// allowance is the bytes that may still be read again. A large file overdraws it, and later batches pay that back.
type allowance int64

// earn adds the share of a batch of so many bytes. What earlier batches left unused lapses.
func (a *allowance) earn(batchBytes int64) { *a = min(*a, 0) + allowance(leastAllowance+batchBytes/8) }

// Patrol goes round the only copies at a destination. The zero value is ready for use.
type Patrol struct{ thisRun, otherRuns round }

// round goes through the blocks of some runs. Its order is random, so that short-lived transfers do not all check the same files.
type round struct {
	ahead []archive.Query // the stretches that are left
	bytes allowance
}

func (r *round) begin(runs ...model.RunInfo) {
	for _, run := range runs {
		for first := uint64(0); first < run.Blocks; first += blocksPatrolled {
			r.ahead = append(r.ahead, archive.Query{Run: run.Number, Blocks: ids.Range{First: first, End: min(first+blocksPatrolled, run.Blocks)}})
		}
	}
	shuffle(r.ahead)
}

func shuffle[T any](list []T) {
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// Advance checks some more only copies, of the folder's run and of the others, before a batch of so many bytes is freed.
func (p *Patrol) Advance(ctx context.Context, f *Folder, run model.RunInfo, batchBytes int64) error {
	if len(p.thisRun.ahead) == 0 {
		p.thisRun.begin(run)
	}
	if len(p.otherRuns.ahead) == 0 {
		others, err := f.runsBeside(ctx)
		if err != nil {
			return err
		}
		p.otherRuns.begin(slices.DeleteFunc(others, nothingFreed)...)
	}
	if err := p.thisRun.advance(ctx, f, batchBytes); err != nil {
		return err
	}
	return p.otherRuns.advance(ctx, f, batchBytes)
}

func (r *round) advance(ctx context.Context, f *Folder, batchBytes int64) error {
	r.bytes.earn(batchBytes)
	blocks, reads := uint64(0), filesReread
	for stretches := 0; len(r.ahead) > 0 && blocks < blocksPatrolled && stretches < runsSampled; stretches++ {
		stretch := r.ahead[0]
		r.ahead, blocks = r.ahead[1:], blocks+stretch.Blocks.Len()
		folder, err := f.beside(stretch.Run)
		if err != nil {
			return err
		}
		freed, _ := folder.onlyCopies(ctx, stretch.Blocks) // that the site cannot list some blocks says nothing against the destination
		if err := folder.inspectOnlyCopies(ctx, freed, &reads, &r.bytes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// inspectOnlyCopies looks for some only copies, and reads as many of them back as reads and bytes allow.
func (f *Folder) inspectOnlyCopies(ctx context.Context, freed []manifest.Entry, reads *int, bytes *allowance) error {
	gone, err := f.missingOnlyCopies(ctx, freed)
	var misread error
	if err == nil && len(gone) == 0 {
		gone, misread, err = f.reread(ctx, freed, reads, bytes)
	}
	if len(gone) > 0 {
		return f.OnlyCopyLost(freed, gone).After(misread)
	}
	return err
}

// reread reads as many files back as reads and bytes allow, up to the first that has changed, whose block it returns.
// misread is that failure. It leaves it to its caller to look for files that are not there.
func (f *Folder) reread(ctx context.Context, files []manifest.Entry, reads *int, bytes *allowance) (gone ids.Set, misread, _ error) {
	for shuffle(files); len(files) > 0 && *reads > 0 && *bytes > 0; files, *reads = files[1:], *reads-1 {
		*bytes -= allowance(files[0].Bytes)
		err := Retry(ctx, func() error {
			if err := f.ReadBack(ctx, files[0]); errors.Is(err, errDiffers) || Unreadable(err) {
				gone.Add(ids.One(files[0].Block))
				misread = err
			} else if !outOfBounds(err) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
		if f.Checked(); err != nil {
			return nil, nil, fmt.Errorf("an earlier copy cannot be read back: %w", err)
		} else if misread != nil { // the storage may hang next, and the loss must not wait for it
			break
		}
	}
	return gone, misread, nil
}

// onlyCopies describes the files that some blocks were freed into, if those are in this folder.
func (f *Folder) onlyCopies(ctx context.Context, blocks ids.Range) (freed []manifest.Entry, err error) {
	err = f.Reader.EachBlock(ctx, archive.Query{Run: f.Run, Blocks: blocks}, func(b model.Block) error {
		if f.HasOnlyCopy(b) {
			freed = append(freed, manifest.Entry{Block: b.Block, File: destination.FileName(b.Freed.Segment), Bytes: b.Freed.Segment.Bytes, SHA256: b.Freed.SHA256})
		}
		return nil
	})
	return freed, err
}

// CheckOnlyCopies fails if the folder lacks any file that a block of its run was freed into.
func (f *Folder) CheckOnlyCopies(ctx context.Context) error {
	freed, err := f.onlyCopies(ctx, archive.AllBlocks)
	if err != nil {
		return err
	}
	return f.inspectOnlyCopies(ctx, freed, new(0), new(allowance))
}

// CheckOtherRuns fails if the destination lacks the first files that another run was freed into.
func (f *Folder) CheckOtherRuns(ctx context.Context) error {
	runs, err := f.runsBeside(ctx)
	if err != nil {
		return err
	}
	if f.Turn.Number != 0 {
		runs = slices.DeleteFunc(runs, nothingFreed)
		runs = runs[max(len(runs)-runsSampled, 0):]
	}
	for _, run := range runs {
		folder, err := f.beside(run.Number)
		if err != nil {
			return err
		}
		freed, err := folder.onlyCopies(ctx, ids.Range{End: min(run.Blocks, blocksSampled)})
		if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Destroyed { // the ledger may never list those blocks again
			f.Notice("warning: %v", err)
			freed, err = folder.firstListed(ctx)
		}
		if err != nil {
			return fmt.Errorf("checking that the destination has kept what run %d freed there: %w", run.Number, err)
		}
		if err := folder.inspectOnlyCopies(ctx, freed, new(0), new(allowance)); err != nil {
			return err
		}
	}
	return nil
}

// runsBeside lists the other runs whose files the destination may be expected to have.
func (f *Folder) runsBeside(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := f.Reader.Ledger.Runs(ctx)
	return slices.DeleteFunc(runs, func(run model.RunInfo) bool { return run.Number == f.Run || run.Number < f.FirstRun || run.Lost }), err
}

func nothingFreed(run model.RunInfo) bool { return run.FreedBlocks == 0 && !run.FreedUncounted }

// firstListed returns the first files in the folder's own manifest, or none if it has no manifest.
func (f *Folder) firstListed(ctx context.Context) ([]manifest.Entry, error) {
	m, err := manifest.Read(ctx, f.At)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	files := slices.DeleteFunc(m.Blocks, func(e manifest.Entry) bool { return e.File == "" })
	return files[:min(len(files), blocksSampled)], err
}
