package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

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
			var state userapi.Recovery
			var awaited []string
			wasStale := false
			err := pollUntil(cmd.Context(), func() (_ bool, err error) {
				if state, err = c.Control.Recover(cmd.Context(), request); len(state.Awaited) > 0 && !slices.Equal(state.Awaited, awaited) {
					awaited = state.Awaited
					cmd.PrintErrf("waiting for %s, which may know of later commits; add --lose-data only if those disks are gone\n", strings.Join(awaited, ", "))
				}
				wasStale = wasStale || state.Stale
				return state.Done, err
			})
			switch {
			case err != nil:
				return err
			case wasStale && len(state.Lost) > 0:
				return o.say(cmd, state, "the ledger is recovered, with %d runs, of which these are LOST: %v", state.Runs, state.Lost)
			case wasStale:
				return o.say(cmd, state, "the ledger is recovered, with %d runs", state.Runs)
			}
			return o.say(cmd, state, "Nothing to do: the ledger is current, with %d runs; nothing was to be recovered", state.Runs)
		}),
	}
	cmd.Flags().BoolVar(&request.LoseData, "lose-data", false, "go on from the newest mirror that can be read, even if a later one may exist")
	return cmd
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
