package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/transport/credentials"
)

func init() { commands = append(commands, newRecoverCommand, newBlockCommand) }

// lostForGood is what an operator accepts with --lose-data.
const lostForGood = `--lose-data cannot be undone. Even if the disks return, a run that began in the middle
of a fill does not get its number back, and blocks of the lost time can stay damaged.`

func newRecoverCommand(o *options) *cobra.Command {
	var request userapi.Recover
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild control's ledger from the stores",
		Long: `Rebuild the ledger from its mirrors on the stores, after control's disks were lost or
restored from a backup. Start every node first; the stores of one rack may be missing.
It returns when runs can be read and started again, and does nothing on a healthy site.

If stores in two racks have lost their disks, or --lose-data goes on without some, then
confirmed commands and decisions may be lost. The command and an alarm say so, and the open
blocks from before it wait, until ` + "`kestrel stage2 resume --recovered`.\n\n" + lostForGood,
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			control, err := recoveringClient(c, request)
			if err != nil {
				return err
			}
			defer control.Close()
			state, err := awaitRecovery(cmd, request, control.Recover)
			if err != nil {
				return err
			}
			defer noticeLostCommits(cmd, state)
			return o.say(cmd, state, "%s", describeRecovery(state))
		}),
	}
	cmd.Flags().BoolVar(&request.LoseData, "lose-data", false, "go on from the newest mirror that can be read, even if a later one may exist, and give up its commits for good")
	return cmd
}

// awaitRecovery repeats the call until the ledger is current.
func awaitRecovery(cmd *cobra.Command, request userapi.Recover, call func(context.Context, userapi.Recover) (userapi.Recovery, error)) (state userapi.Recovery, err error) {
	ctx := rpc.AsOneCommand(cmd.Context())
	var awaited []string
	var wasStale bool
	err = pollUntil(ctx, func() (_ bool, err error) {
		if state, err = call(ctx, request); len(state.Awaited) > 0 && !slices.Equal(state.Awaited, awaited) {
			awaited = state.Awaited
			cmd.PrintErrf("waiting for %s, which may know of later commits; add --lose-data only if those disks are gone\n%s\n", strings.Join(awaited, ", "), lostForGood)
		}
		wasStale = wasStale || state.Stale
		return state.Done, err
	})
	state.Recovered = state.Recovered || wasStale // a leader that speaks only site version 2 does not say so
	return state, err
}

// recoveringClient connects as a node for --lose-data, if this user holds a node's credentials. Control demands those
// while it cannot tell who is revoked.
func recoveringClient(c *connection, request userapi.Recover) (*userapi.Client, error) {
	creds := c.Credentials
	if request.LoseData {
		node, err := credentials.Load(c.Site.Credentials, credentials.Node)
		if err == nil {
			creds = node
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	return userapi.NewClient(c.Site.Site, creds), nil
}

func noticeLostCommits(cmd *cobra.Command, state userapi.Recovery) {
	if state.MayHaveLost {
		notice(cmd, "WARNING: confirmed commands and decisions may be lost, since the stores' disks do not rule out later commits. "+
			"Check the menu, masks, holds, moves, payloads and flags against `kestrel history`, and then give `kestrel stage2 resume --recovered`.")
	}
	if len(state.Held) > 0 {
		notice(cmd, "In runs %v, the open blocks from before the recovery are not decided, and take no payload, until `kestrel stage2 resume --recovered`.", state.Held)
	}
}

// describeRecovery says what a `recover` command has done.
func describeRecovery(after userapi.Recovery) string {
	runs := fmt.Sprintf("%d runs", after.Runs)
	if len(after.Lost) > 0 {
		runs += fmt.Sprintf(", of which these are LOST: %v", after.Lost)
	}
	if after.NextRun > 0 {
		runs += fmt.Sprintf("; the next run will be number %d", after.NextRun)
	}
	switch {
	case after.Recovered:
		return "the ledger is recovered, with " + runs
	case after.Last.Seq > 0:
		return fmt.Sprintf("Nothing to do: the ledger is current, with %s; %s recovered it at %s", runs, after.Last.Who, after.Last.Time.Local().Format(time.DateTime))
	case after.MayHaveLost:
		return "Nothing more can be recovered: the ledger is as new as any that the stores have, with " + runs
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
	return commandGroup("block", "Flag bad boards in some blocks, or close a block whose data is gone", newBlockFlagCommand(o), closing)
}
