package transfer

// A transfer that resumes reads back all its run's files, and one that is under way keeps checking that they exist. It
// writes a lost file again, but first has the loss recorded, since a destination that has lost one file may lose the next.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// everyFile is more files than any run has.
const everyFile = math.MaxInt

// recordLoss has a suspicion confirmed, and makes the loss outlive this process. Call it before the file is written again.
// It fails if there is no loss to record.
func (t *transfer) recordLoss(ctx context.Context, suspected *verify.LossError) (*verify.LossError, error) {
	if t.Supervisor != nil {
		defer t.Supervisor.Suspect()()
	}
	loss, err := verify.Confirm(ctx, suspected, t.writer)
	if err != nil {
		return nil, err
	} else if t.Supervisor != nil {
		t.Supervisor.Lost(ctx, loss)
	} else {
		t.folder.LeaveNote(ctx, loss)
	}
	return loss, nil
}

// noteFailedCheck unlists a block whose file has failed its check. That is a loss unless the file has expired, and was
// no only copy.
func (t *transfer) noteFailedCheck(ctx context.Context, b model.Block, e manifest.Entry, failure error) error {
	expired, err := t.folder.Expired(ctx, e, failure)
	if expired && !t.folder.HasOnlyCopy(b) {
		t.unlist(b.Block)
	} else if err == nil {
		_, err = t.noteLoss(ctx, t.folder.FilesLost([]manifest.Entry{e}, ids.Of(ids.One(b.Block))).After(failure))
	}
	return err
}

// noteLoss records that some blocks' files have gone or changed since they were verified, and returns those for which
// that is confirmed. They stay listed until the loss is on record, so that a transfer which ends sooner leaves it for the
// next one to find.
func (t *transfer) noteLoss(ctx context.Context, suspected *verify.LossError) (ids.Set, error) {
	t.tell(func() { t.suspicions++ })
	defer t.tell(func() { t.suspicions-- })
	loss, err := t.recordLoss(ctx, suspected)
	if err != nil {
		return nil, err
	}
	t.tell(func() { t.lost.AddSet(loss.Blocks) })
	for _, blocks := range loss.Blocks {
		for block := blocks.First; block < blocks.End && ctx.Err() == nil; block++ {
			t.unlist(block)
		}
	}
	return loss.Blocks, nil
}

// lossError is nil if the destination has lost none of the run's files, and none is under suspicion.
func (t *transfer) lossError() (err error) {
	t.tell(func() {
		if len(t.lost) > 0 {
			err = fmt.Errorf("%s has lost or altered the files of blocks %s, which had been verified there, so nothing more was freed. "+
				"Put back any that were freed, and run this again once the storage is sound; or choose another destination", t.folder.URL(), archive.RangesText(t.lost))
		} else if t.suspicions > 0 {
			err = fmt.Errorf("a file in %s has failed its check, so nothing more was freed; run this again", t.folder.URL())
		}
	})
	return err
}

// watch checks that up to the given number of listed files still exist, continuing from where it last stopped. It
// returns the blocks whose files are lost.
func (t *transfer) watch(ctx context.Context, files int) (ids.Set, error) {
	var entries []manifest.Entry
	t.tell(func() { entries = slices.Collect(maps.Values(t.entries)) })
	slices.SortFunc(entries, func(a, b manifest.Entry) int { return cmp.Compare(a.Block, b.Block) })
	entries = t.watched.Next(entries, files)
	gone, err := t.folder.Missing(ctx, entries)
	for _, e := range entries {
		if gone.Has(e.Block) && t.listed(e.Block).SHA256 != e.SHA256 { // a worker has since replaced it with a new revision
			gone.Remove(ids.One(e.Block))
		}
	}
	if len(gone) == 0 {
		return nil, err
	}
	gone, unconfirmed := t.noteLoss(ctx, t.folder.FilesLost(entries, gone))
	if errors.Is(unconfirmed, verify.ErrCleared) {
		return nil, err
	}
	return gone, cmp.Or(unconfirmed, err)
}

// noteLostFolder notes a loss if the run's folder lacks blocks that the movers have copied there. Once a command has
// copied them again, no mover could tell.
func (t *transfer) noteLostFolder(ctx context.Context) error {
	if t.Supervisor != nil || !t.folder.IsSites() {
		return nil
	}
	run, err := t.Reader.Run(ctx, t.Run) // before the manifest, which is then at least as new
	if err != nil || run.CopiedBlocks == nil || *run.CopiedBlocks == 0 {
		return err
	}
	m, damage, err := t.earlierManifest(ctx)
	blocks := verify.Forgotten(m, run)
	if err != nil || damage != nil || len(blocks) == 0 { // resume notes the damage
		return err
	}
	expired, err := t.folder.ExpiredWithManifest(ctx, blocks)
	if err == nil && !expired {
		_, err = t.recordLoss(ctx, t.folder.EntriesLost(blocks))
	}
	return err
}

// settleNotes ends a command. It notes the losses that the command's error reports, and removes the spent notes.
func (t *transfer) settleNotes(ctx context.Context, outcome error) error {
	if t.Supervisor != nil || t.folder == nil || ctx.Err() != nil {
		return nil
	}
	err := t.folder.NoteLosses(ctx, outcome, t.writer)
	if t.Free {
		err = errors.Join(err, t.folder.RemoveSpentNotes(ctx))
	}
	return err
}
