// Package freeing owns the question whether a block may be freed, and asks control to free it. `kestrel transfer --free`,
// the movers and control's own check of a script's claims all get their answer from Freer.Check.
package freeing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// Patience is how long the stores may go without freeing one more block.
	Patience   = 2 * time.Minute
	pollPeriod = 200 * time.Millisecond
)

// Control is the call by which an operator or a mover frees blocks.
type Control interface {
	Free(context.Context, userapi.Free) (int, error)
}

// Freer frees blocks of one run that have been copied to one or more destinations. It changes no file's bytes there, and
// belongs to one goroutine.
type Freer struct {
	// Lock is set by a caller that holds the lock of the home folder. A mover holds none, and control checks its turn instead.
	Lock destination.Writer
	// Freed is the blocks that this Freer has freed.
	Freed ids.Set

	control Control
	run     model.RunInfo
	places  []*place // the first is home
	patrol  verify.Patrol
	witness *destination.Witness // of home
	// vouched has the files that all the run's blocks share, once an earlier batch relies on them. Each has the
	// witness's count of changes then, and is not written again until that rises.
	vouched map[string]int
	// hasOnlyCopies means that all the run's only copies have been found once. The patrol watches them from then on.
	hasOnlyCopies bool
}

// New takes the folder from which the site will read the events, which must hold archives, and the run's other folders.
// It already refuses a home that Check would refuse for where it is, or for the runs beside it.
func New(ctx context.Context, control Control, home *verify.Folder, others ...*verify.Folder) (_ *Freer, err error) {
	f := &Freer{control: control, witness: cmp.Or(home.Witness, new(destination.Witness)), vouched: map[string]int{}}
	for _, folder := range append([]*verify.Folder{home}, others...) {
		f.places = append(f.places, newPlace(folder, folder == home))
	}
	if err := home.CheckLasts(); err != nil {
		return nil, err
	}
	if f.run, err = home.Reader.Run(ctx, home.Run); err != nil {
		return nil, err
	}
	for _, other := range others { // a rule of ten years must not excuse a copy that is lost on its first day
		other.WrittenSince = f.run.Start
	}
	return f, home.CheckOtherRuns(ctx)
}

func (f *Freer) home() *verify.Folder { return f.places[0].Folder }

// CheckPermission fails unless control takes requests to free from this caller.
func (f *Freer) CheckPermission(ctx context.Context) error { return f.request(ctx, nil, nil) }

// Free returns once the stores have given up the events of some blocks, apart from any that a late result has just
// revised. It frees them in batches, each of which must first pass Check.
func (f *Freer) Free(ctx context.Context, blocks []model.Block) error {
	for batch := range slices.Chunk(blocks, userapi.MaxFreeBlocks) {
		proofs, err := f.Check(ctx, batch)
		if err != nil {
			return err
		}
		if err := f.request(ctx, batch, proofs); err != nil {
			return err
		}
	}
	return nil
}

// request repeats a request to free until it has been carried out.
func (f *Freer) request(ctx context.Context, batch []model.Block, proofs map[uint64]model.Freed) error {
	request := userapi.Free{Run: f.run.Number, Turn: f.home().Turn.Number, Blocks: map[uint64]model.Freed{}}
	for _, b := range batch {
		request.Blocks[b.Block] = proofs[b.Block]
	}
	for least, moved := len(batch), time.Now(); ; {
		waiting, err := f.control.Free(ctx, request)
		switch {
		case err == nil && waiting == 0:
			for _, b := range batch {
				f.Freed.Add(ids.One(b.Block))
			}
			return nil
		case errors.Is(err, rpc.ErrConflict):
			if rest := f.withoutRevised(ctx, batch); len(rest) < len(batch) {
				return f.request(ctx, rest, proofs)
			}
			return err
		case err != nil && !archive.Away(err):
			return err
		case err == nil && waiting < least:
			least, moved = waiting, time.Now()
		case pace.SuspendedSince(moved):
			moved = time.Now()
		case time.Since(moved) > Patience && err != nil:
			return err
		case time.Since(moved) > Patience:
			return fmt.Errorf("%d blocks are copied but not freed, since their decisions must first be rewritten on stores in two racks; "+
				"see `kestrel status`, and run this again", waiting)
		}
		if !pace.Sleep(ctx, pollPeriod) {
			return ctx.Err()
		}
	}
}

// withoutRevised returns the blocks of a batch that are not known to have been revised since they were copied.
func (f *Freer) withoutRevised(ctx context.Context, batch []model.Block) []model.Block {
	return slices.DeleteFunc(slices.Clone(batch), func(b model.Block) bool {
		now, _ := f.home().Reader.Moved(ctx, b)
		return now.Revision != b.Revision
	})
}

// CheckStillHere fails if the ledger has since been given another place for blocks that this Freer has freed, and takes
// those out of Freed. A destination's lock keeps out no transfer to another destination.
func (f *Freer) CheckStillHere(ctx context.Context) error {
	var moved ids.Set
	var other string
	home := f.home()
	err := verify.Retry(ctx, func() error {
		return home.Reader.EachBlock(ctx, archive.Query{Run: home.Run, Blocks: f.Freed.Span()}, func(b model.Block) error {
			if f.Freed.Has(b.Block) && b.Freed != nil && !home.HasOnlyCopy(b) {
				moved.Add(ids.One(b.Block))
				other = b.Freed.URL
			}
			return nil
		})
	})
	if err != nil || len(moved) == 0 {
		return err
	}
	f.Freed = f.Freed.Minus(moved)
	return fmt.Errorf("another transfer has meanwhile freed blocks %s to %s, where the site now reads them. They are in %s too. "+
		"Delete neither copy until you have run the transfer again, alone, to the one that is to stay", archive.RangesText(moved), other, home.URL())
}
