package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

// beginFreeing frees the blocks that earlier transfers have copied. If there are none, it still finds out whether the
// destination would be refused, so that the user need not wait for the first block to learn that.
func (t *transfer) beginFreeing(ctx context.Context, listed []outcome) error {
	if len(t.lost) == 0 && t.troubles > 0 {
		return errors.New("nothing more is freed until all that was copied before has been read back")
	}
	t.freer.Lock = t.writer
	if len(freeable(listed)) > 0 {
		return t.freeListed(ctx, listed)
	}
	return t.askFreer(ctx, func() error {
		_, err := t.freer.Check(ctx, nil)
		return err
	})
}

// freeListed takes blocks that the manifest now lists, and frees those of them that are to be freed.
func (t *transfer) freeListed(ctx context.Context, listed []outcome) error {
	if !t.Free {
		return nil
	}
	for batch := range slices.Chunk(freeable(listed), userapi.MaxFreeBlocks) {
		if err := t.askFreer(ctx, func() error { return t.freer.Free(ctx, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func freeable(listed []outcome) (blocks []model.Block) {
	for _, o := range listed {
		if o.freeable {
			blocks = append(blocks, o.block)
		}
	}
	return blocks
}

// askFreer repeats a call while control is away. It makes none once this transfer has met a loss, which the Freer could
// no longer see if the file has been written again.
func (t *transfer) askFreer(ctx context.Context, call func() error) error {
	for began := time.Now(); ; {
		err := cmp.Or(t.lossError(), t.releases.lossError(t.folder), t.releases.failure())
		if err == nil {
			err = call()
		}
		if !archive.Away(err) || time.Since(began) > freeing.Patience || !pace.Sleep(ctx, time.Second) {
			return err
		}
	}
}
