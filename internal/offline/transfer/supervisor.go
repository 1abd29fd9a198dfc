package transfer

import (
	"context"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// Supervisor follows a transfer that the site runs by itself, where a user would watch the command's output. Its methods
// may be called from several goroutines at once.
type Supervisor interface {
	// ConfirmTurn is called once the folder is locked, and before anything is written there. It fails unless the Turn
	// still held after the call began. A lock shuts out an earlier Turn only while a later one holds it.
	// It is also called before each manifest, since another site's ledger may have begun to answer at control's address.
	ConfirmTurn(context.Context) error
	// Run describes the run as it was a moment ago, which saves the transfer from asking control for the list of runs.
	Run() model.RunInfo
	// Verified reports whether a block's file is on record as read back. A transfer that resumes then checks only its size.
	Verified(block uint64) bool
	// OnRecord reports whether a block counts as copied under the present policy. It matters if the manifest names no recipe.
	OnRecord(block uint64) bool
	// Listed is called with each manifest, once that has been read back.
	Listed(context.Context, manifest.Manifest)
	// Suspect is called when a file has failed its check. Nothing may be freed until resolved is called, which follows any
	// call of Lost for that file.
	Suspect() (resolved func())
	// Lost is called when a file that had been read back has gone or changed, and before the file is written again.
	// It returns once the loss would outlive this process, or once the context has ended. It does not wait for a loss at
	// another destination, which a transfer can find when it copies a freed block from there.
	Lost(context.Context, *verify.LossError)
	// Troubled is called now and then with an error that keeps some block or release from being copied, or with nil.
	Troubled(error)
}

// supervised calls tell if the transfer has a Supervisor.
func (t *transfer) supervised(tell func(Supervisor)) {
	if t.Supervisor != nil {
		tell(t.Supervisor)
	}
}

func (t *transfer) confirmTurn(ctx context.Context) (err error) {
	t.supervised(func(s Supervisor) { err = s.ConfirmTurn(ctx) })
	return err
}

// describeRun returns the run's present state.
func (t *transfer) describeRun(ctx context.Context) (run model.RunInfo, err error) {
	if t.Supervisor != nil {
		run = t.Supervisor.Run()
	} else {
		run, err = t.Reader.Run(ctx, t.Run)
	}
	run.RunTransfer = model.RunTransfer{} // the manifest has no use for these counts, which change as it is written
	return run, err
}

// reportTroubles tells the Supervisor of the first failure that stands.
func (t *transfer) reportTroubles(s Supervisor) {
	first := t.releases.failure()
	t.tell(func() {
		if len(t.failures) > 0 {
			first = t.failures[slices.Min(slices.Collect(maps.Keys(t.failures)))]
		}
	})
	s.Troubled(first)
}
