package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// stopOnceReady repeats a stop for as long as control lacks the stores that the run's end needs. It gives each reason once.
func stopOnceReady(cmd *cobra.Command, stop func() (model.Run, error)) (model.Run, error) {
	cmd.SetErr(&saidOnce{to: cmd.ErrOrStderr()})
	run, err := stop()
	for errors.Is(err, rpc.ErrNotReady) && cmd.Context().Err() == nil {
		notice(cmd, "%v", err)
		run, err = stop()
	}
	return run, err
}
