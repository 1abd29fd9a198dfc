package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func newBlockFlagCommand(o *options) *cobra.Command {
	var request userapi.FlagBlocks
	var blocks string
	var bad []string
	var good bool
	cmd := &cobra.Command{
		Use:   "flag (--bad BOARDS | --good BOARDS)",
		Short: "Flag boards as bad in some blocks, or take that back",
		Long: `Flag boards as bad in some of a run's blocks, so that "kestrel lumi --good" leaves those blocks out.
A flag changes no decision, and can be set at any time, also after the run was freed.

--good takes back what operators have flagged. Give it in place of --bad, or add it to the same
command. With --overrule it also takes back the flags that control has set for stuck boards.

The site's movers bring the flags to its destinations. If the run was freed by hand, this command
writes them to the manifest there. For any other copy, repeat "kestrel transfer".`,
		Example: `  kestrel block flag --run 7 --block 120-340 --bad ecal --why "the high voltage tripped"
  kestrel block flag --run 7 --block 300-340 --good ecal --why "it was back by block 300"`,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			lists := slices.Concat(bad, args)
			switch {
			case len(lists) == 0:
				return errors.New("name the boards with --bad or --good, such as --bad ecal or --good 120-179")
			case len(args) > 0 && (!good || len(bad) > 0):
				return errors.New("give either --bad BOARDS or --good BOARDS, with commas between the boards")
			case request.Run == 0:
				return errors.New("runs are numbered from 1")
			case blocks == "" && cmd.Flags().Changed("block"):
				return errors.New("--block is empty; leave it out to mean the whole run")
			}
			span, err := archive.ParseBlocks(blocks)
			if err != nil {
				return err
			}
			request.Blocks, request.Bad = &span, !good
			return o.withReader(cmd, func(r *archive.Reader) error {
				boards, err := r.Boards(cmd.Context(), request.Run, lists...)
				if err != nil {
					return err
				}
				request.Boards = slices.Collect(boards.All())
				flagged, err := c.Control.FlagBlocks(cmd.Context(), request)
				if err != nil {
					return err
				}
				state := flagState(cmd, flagged, good)
				written, err := spreadFlags(cmd, c, r, flagged, good)
				if written || err != nil { // there was something to do, even if the site had the flags
					return errors.Join(o.say(cmd, flagged, "%s", state), err)
				}
				return o.sayDone(cmd, flagged, state, "%s", state)
			})
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var((*uint32)(&request.Run), "run", 0, "run `number`")
	flags.StringVar(&blocks, "block", "", "a block or a `range` of them, such as 7, 7-12 or 7- (default: the whole run)")
	flags.StringSliceVar(&bad, "bad", nil, "the bad `boards`, such as ecal, 120-179,200 or readout-2")
	flags.BoolVar(&good, "good", false, "take back the operators' flags of the boards that follow")
	flags.BoolVar(&request.Overrule, "overrule", false, "with --good, also take back control's flags of stuck boards")
	flags.StringVar(&request.Why, "why", "", "the reason, as `text` for the history")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("run"), cmd.MarkFlagRequired("why")))
	return cmd
}

// flagState says how the flags now stand, and warns of those that --good has left.
func flagState(cmd *cobra.Command, flagged userapi.BlocksFlagged, good bool) string {
	named := func(boards parcel.Set) string { return view.Boards(slices.Collect(boards.All())) }
	where := fmt.Sprintf("%s in %s of run %d", named(flagged.Boards), model.FlaggedBlocks(flagged.Blocks), flagged.Run)
	switch {
	case !good:
		return "flagged as bad: " + where
	case flagged.BadBoards.Empty():
		return "not flagged: " + where
	}
	notice(cmd, "Control found %s stuck in some of these blocks, and those flags stand. If it was wrong, add --overrule.", named(flagged.BadBoards))
	return "not flagged by any operator: " + where
}

// spreadFlags brings a run's flags to the folders into which it was freed by hand, and says how other copies get them.
func spreadFlags(cmd *cobra.Command, c *connection, r *archive.Reader, flagged userapi.BlocksFlagged, good bool) (written bool, _ error) {
	ctx := cmd.Context()
	failed := func(where string, err error) error {
		return fmt.Errorf("the site has the flags, but %s may lack them: %w. Repeat the command on a machine that can write there", where, err)
	}
	const anyFolder = "a folder into which the run was freed"
	run, err := r.Run(ctx, flagged.Run)
	if err != nil {
		return false, failed(anyFolder, err)
	}
	status, err := c.Control.Status(ctx)
	if err != nil {
		return false, failed(anyFolder, err)
	}
	upgrade, err := c.Control.Upgrade(ctx)
	if err != nil {
		return false, failed(anyFolder, err)
	}
	switch {
	case run.Ended || flagged.Blocks.End <= run.Blocks:
	case good:
		notice(cmd, "The run goes on, and control still flags its further blocks while a board is stuck.")
	default:
		notice(cmd, "The run goes on. This holds for its blocks that are yet to come, but not for the next run's.")
	}
	if run.CopiedBlocks != nil && status.Transfer != nil {
		for _, to := range status.Transfer.Destinations {
			notice(cmd, "The movers bring the flags to %s; `kestrel transfer status` shows how far they are.", to.URL)
		}
	}
	folders, err := transfer.UntendedFolders(ctx, r, run, status.Transfer)
	if err != nil {
		err = failed(anyFolder, err)
	}
	for _, url := range folders {
		switch changed, failure := transfer.UpdateFlags(ctx, r, run.Number, url, upgrade.SiteVersion); {
		case errors.Is(failure, destination.ErrBusy) && !run.Drained:
			notice(cmd, "A transfer is writing to %s, and takes the flags there if it goes on.", url)
		case failure != nil:
			err = errors.Join(err, failed(url, failure))
		case changed:
			written = true
			notice(cmd, "The manifest in %s now has the flags.", url)
		}
	}
	if run.Flags.Changes > 0 {
		notice(cmd, "The site knows of no other copy. Repeat the `kestrel transfer` of any for which `lumi --from` does not give %s.", flagsEdition(run.Flags))
	}
	return written, err
}
