package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/userapi"
)

func init() { commands = append(commands, newRecoverCommand, newBlockCommand) }

func newRecoverCommand(o *options) *cobra.Command {
	var request userapi.Recover
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild control's ledger from the stores",
		Long: `Rebuild the ledger from its mirrors on the stores, after control's disks were lost or
restored from a backup. Start every node first; the stores of one rack may be missing.
It returns when runs can be read and started again, and does nothing on a healthy site.`,
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			before, err := c.Control.Recover(cmd.Context(), userapi.Recover{LookOnly: true})
			if err != nil {
				return err
			}
			var state userapi.Recovery
			var awaited []string
			err = pollUntil(cmd.Context(), func() (_ bool, err error) {
				if state, err = c.Control.Recover(cmd.Context(), request); len(state.Awaited) > 0 && !slices.Equal(state.Awaited, awaited) {
					awaited = state.Awaited
					cmd.PrintErrf("waiting for %s, which may know of later commits; add --lose-data only if those disks are gone\n", strings.Join(awaited, ", "))
				}
				before.Stale = before.Stale || state.Stale // a new leader needs a moment to find that out
				return state.Done, err
			})
			if err != nil {
				return err
			}
			return o.say(cmd, state, "%s", describeRecovery(before, state))
		}),
	}
	cmd.Flags().BoolVar(&request.LoseData, "lose-data", false, "go on from the newest mirror that can be read, even if a later one may exist")
	return cmd
}

// describeRecovery says what a `recover` command has done, given how the ledger stood before it and after it.
func describeRecovery(before, after userapi.Recovery) string {
	runs := fmt.Sprintf("%d runs", after.Runs)
	if len(after.Lost) > 0 {
		runs += fmt.Sprintf(", of which these are LOST: %v", after.Lost)
	}
	if after.NextRun > 0 {
		runs += fmt.Sprintf("; the next run will be number %d", after.NextRun)
	}
	switch {
	case after.ChangedSince(before):
		return "the ledger is recovered, with " + runs
	case after.Last.Seq > 0:
		return fmt.Sprintf("Nothing to do: the ledger is current, with %s; %s recovered it at %s", runs, after.Last.Who, after.Last.Time.Local().Format(time.DateTime))
	}
	return "Nothing to do: the ledger is current, with " + runs + "; nothing was to be recovered"
}

func newBlockCommand(o *options) *cobra.Command {
	var request userapi.CloseBlock
	closing := &cobra.Command{
		Use:   "close BLOCK",
		Short: "End an open block as damaged, without the results that no store has",
		Long: `End an open block whose missing results are gone for good. The stores are first asked for all
that they hold, and the IDs that are still missing become dead time. A result that turns
up later opens the block again. Once a run has ended, its blocks close so by themselves.

For a closed block with dead time, it says that no lost store or absent readout will bring
results back. Verdicts that lack boards, and that waited for such results, then count,
and the block can be freed.`,
		Example: "  kestrel block close --run 7 1204",
		Args:    cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) (err error) {
			if request.Block, err = strconv.ParseUint(args[0], 10, 64); err != nil {
				return fmt.Errorf("%q is not a block's number", args[0])
			}
			if err := c.Control.CloseBlock(cmd.Context(), request); err != nil {
				return err
			}
			return o.sayDone(cmd, request, "the block is closed, or closing", "block %d of run %d closes once the stores have answered and stage two has done its part", request.Block, request.Run)
		}),
	}
	closing.Flags().Uint32Var((*uint32)(&request.Run), "run", 0, "the block's run")
	cobra.CheckErr(closing.MarkFlagRequired("run"))
	return commandGroup("block", "Close a block whose data is gone", closing)
}
