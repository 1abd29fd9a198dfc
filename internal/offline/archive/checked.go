package archive

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

// longestCheck is how long a reader waits for control to check a run's boards. That usually takes a second or two.
const longestCheck, checkPoll = 20 * time.Second, 100 * time.Millisecond

// OnceChecked describes a run. If the run has just been drained, it first waits for control to finish checking the boards,
// so that the answer has the run's flags. If that takes too long, the flags say which blocks are still unchecked.
func OnceChecked(ctx context.Context, describe func(context.Context) (model.RunInfo, error)) (model.RunInfo, error) {
	for began := time.Now(); ; {
		run, err := describe(ctx)
		if err != nil || !run.Drained || !run.Flags.Checking || time.Since(began) > longestCheck {
			return run, err
		} else if !pace.Sleep(ctx, checkPoll) {
			return run, ctx.Err()
		}
	}
}

// Checked is OnceChecked for a run that has just been read. A copy's flags stay as they are.
func (r *Reader) Checked(ctx context.Context, run model.RunInfo) (model.RunInfo, error) {
	if r.OfCopy || !run.Drained || !run.Flags.Checking {
		return run, nil
	}
	return OnceChecked(ctx, func(ctx context.Context) (model.RunInfo, error) { return r.Run(ctx, run.Number) })
}
