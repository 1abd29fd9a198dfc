package cli

// This file has the commands that say which runs stage two takes, and in what order.

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/userapi"
)

func newStageTwoHoldCommand(o *options, held bool) *cobra.Command {
	hold := userapi.Hold{Held: held}
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Let stage two run again, on all runs or on one",
		Long: "End the hold on all of stage two. A run that was held with --run stays on hold.\n" +
			"With --run, let stage two take that run, even while the rest of it is on hold.\n" +
			"With --recovered, end the hold of a recovery that may have lost commits, and no other.",
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			if err := c.Control.Hold(cmd.Context(), hold); err != nil {
				return err
			}
			if !held {
				noticeWhatStillWaits(cmd, c, hold.Run)
			}
			return o.sayDone(cmd, hold, holdText(hold), "%s", holdText(hold))
		}),
	}
	if held {
		cmd.Use, cmd.Short, cmd.Long = "hold", "Have stage two decide no more events, or none of one run", ""
	}
	cmd.Flags().Uint32Var((*uint32)(&hold.Run), "run", 0, "the `number` of a run, which need not have begun (default: all of stage two)")
	if !held {
		cmd.Flags().BoolVar(&hold.Recovered, "recovered", false, "let the blocks from before a recovery be decided, perhaps for the second time")
		cmd.Flags().BoolVar(&hold.DecideAgain, "decide-again", false, "with --recovered, go on although earlier decisions have returned; events that were saved may be rejected")
		cmd.MarkFlagsMutuallyExclusive("run", "recovered")
	}
	return cmd
}

func holdText(hold userapi.Hold) string {
	switch {
	case hold.Recovered:
		return "no block is held by a recovery"
	case hold.Run != 0 && hold.Held:
		return fmt.Sprintf("run %d is held; its events stay in the buffer until `kestrel stage2 resume --run %[1]d`", hold.Run)
	case hold.Run != 0:
		return fmt.Sprintf("run %d is not held", hold.Run)
	case hold.Held:
		return "stage two is held; the buffer fills until `kestrel stage2 resume`"
	}
	return "stage two is running"
}

func newStageTwoFirstCommand(o *options) *cobra.Command {
	var first userapi.RunRef
	cmd := &cobra.Command{
		Use:   "first",
		Short: "Have stage two take one run ahead of the older ones",
		Long:  "Have stage two take one run ahead of all others, until it has drained or another run is put first.",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			if err := c.Control.FirstRun(cmd.Context(), first.Run); err != nil {
				return err
			}
			noticeWhatStillWaits(cmd, c, first.Run)
			done := fmt.Sprintf("stage two takes run %d first", first.Run)
			return o.sayDone(cmd, first, done, "%s", done)
		}),
	}
	cmd.Flags().Uint32Var((*uint32)(&first.Run), "run", 0, "the run's `number`")
	cobra.CheckErr(cmd.MarkFlagRequired("run"))
	return cmd
}

// noticeWhatStillWaits tells the user what else keeps stage two from a run. Run 0 stands for all runs.
func noticeWhatStillWaits(cmd *cobra.Command, c *connection, run ids.Run) {
	status, _ := c.Control.Status(cmd.Context()) // the command has had its effect, whatever this call does
	if b := status.Backlog; b.Held && run != 0 && !slices.Contains(b.ResumedRuns, run) {
		notice(cmd, "All of stage two is on hold. `kestrel stage2 resume --run %d` lets this run go on.", run)
	}
	if status.Backlog.Held && run == 0 {
		notice(cmd, "All of stage two stays on hold until `kestrel stage2 resume`.")
	}
	for _, held := range status.Backlog.HeldByRecovery {
		if run == 0 || run == held {
			notice(cmd, "The blocks of run %d from before the recovery stay on hold until `kestrel stage2 resume --recovered`.", held)
		}
	}
	for _, held := range status.Backlog.HeldRuns {
		if run == 0 || run == held {
			notice(cmd, "Run %d stays on hold until `kestrel stage2 resume --run %[1]d`.", held)
		}
	}
	for _, waiting := range status.Conditions.Awaited {
		if run == 0 || run == waiting.Run {
			notice(cmd, "Run %d still waits for its %s.", waiting.Run, waiting.Name)
		}
	}
}
