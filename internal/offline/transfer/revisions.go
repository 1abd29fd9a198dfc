package transfer

// Until a damaged block is freed, a late result can fill its dead time and raise its revision. That can happen at any
// moment of a transfer, even between the block's copy and the request to free it.

import (
	"cmp"
	"context"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// copyUntilCurrent repeats copyRest until no block has been revised or flagged since the last look at the run.
func (t *transfer) copyUntilCurrent(ctx context.Context) error {
	for {
		if err := t.copyRest(ctx); err != nil {
			return err
		}
		var run model.RunInfo
		err := verify.Retry(ctx, func() (err error) {
			run, err = archive.OnceChecked(ctx, t.describeRun)
			return err
		})
		if err != nil || run.Revisions == t.run.Revisions && run.Flags.Edition() == t.run.Flags.Edition() {
			if err == nil && run.Flags.Checking {
				t.tell(func() {
					t.Notice("warning: control has yet to check the boards from block %d on, so this copy does not call those blocks good. Transfer the run again later.", run.Flags.Checked)
				})
			}
			return err
		}
	}
}

// noteRevised tells the user if an entry replaces one of an earlier revision. The caller holds t.mu.
func (t *transfer) noteRevised(e manifest.Entry) {
	if earlier := cmp.Or(t.entries[e.Block], t.withdrawn[e.Block]); earlier.File != "" && earlier.Revision < e.Revision {
		t.Notice("REVISED: block %d was copied at revision %d, and is now at revision %d. Read it again.", e.Block, earlier.Revision, e.Revision)
	}
}
