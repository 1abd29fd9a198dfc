package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

func init() { commands = append(commands, newTransferCommand) }

func newTransferCommand(o *options) *cobra.Command {
	var c transfer.Config
	cmd := &cobra.Command{
		Use:   "transfer",
		Short: "Copy a run to a folder or to S3, and free its room on the stores",
		Long: `Copy a run's blocks to long-term storage, read each back, and list them with their checksums
in a manifest. Run the command again to resume, or to verify a finished copy.
If a block has lost results, the command copies all that is left, and then fails.

With --free the stores then keep only the decisions, and every command reads the events from
the destination. Keys for S3 come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials.

A site whose file has the key "transfer" does all this by itself, for every run.`,
		Example: `  kestrel transfer --run 7 --to file:///mnt/tape
  kestrel transfer --run 7 --to 's3://physics/2027?endpoint=https://s3.valmont.example' --follow --free`,
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, conn *connection, _ []string) error {
			if c.Workers < 1 || c.Workers > maxWorkers {
				return fmt.Errorf("--workers must be from 1 to %d", maxWorkers)
			}
			if c.Run == 0 {
				return errors.New("runs are numbered from 1")
			}
			return o.withReader(cmd, func(r *archive.Reader) (err error) {
				if c.NodeDirs, c.Policy, err = sitesPlaces(cmd.Context(), conn.Control); err != nil {
					return err
				}
				run, err := r.Run(cmd.Context(), c.Run)
				if err != nil {
					return err
				}
				upgrade, err := conn.Control.Upgrade(cmd.Context())
				if err != nil {
					return err
				}
				c.SiteVersion = func() siteversion.Version { return upgrade.SiteVersion }
				noticeLostInRecovery(cmd, run, archive.AllBlocks)
				c.Reader, c.Control = r, conn.Control
				return runTransfer(cmd, o, c)
			})
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var((*uint32)(&c.Run), "run", 0, "run `number`")
	flags.StringVar(&c.To, "to", "", "file:// or s3:// `URL`; the run gets a folder there")
	flags.BoolVar(&c.Free, "free", false, "delete the stores' copies of the events once they are verified there")
	flags.BoolVar(&c.Follow, "follow", false, "copy blocks as they complete, until the run is done")
	flags.IntVar(&c.Workers, "workers", archive.BlocksAtOnce(), "blocks to copy at a time")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("run"), cmd.MarkFlagRequired("to")))
	cmd.AddCommand(newTransferStatusCommand(o), newTransferTrustCommand(o))
	return cmd
}

// sitesPlaces asks where the nodes keep their folders, and which destinations the site has. It waits for a new leader to
// have heard from a node.
func sitesPlaces(ctx context.Context, control *userapi.Client) (dirs []string, policy *model.TransferStatus, err error) {
	err = pollUntil(ctx, func() (heard bool, _ error) {
		status, err := control.Status(ctx)
		for _, n := range status.Nodes {
			if heard = heard || n.Version != ""; n.Dir != "" && !slices.Contains(dirs, n.Dir) {
				dirs = append(dirs, n.Dir)
			}
		}
		policy = status.Transfer
		return heard, err
	})
	return dirs, policy, err
}

func runTransfer(cmd *cobra.Command, o *options, c transfer.Config) error {
	var printed error
	c.Notice = func(format string, args ...any) { notice(cmd, format, args...) }
	c.Progress = func(p transfer.Progress) {
		switch {
		case o.json:
			printed = errors.Join(printed, printJSON(cmd, p))
		case p.Resumed:
			notice(cmd, "block %d is there already", p.Block)
		case p.File != "":
			notice(cmd, "block %d: %.1f MB copied and verified", p.Block, float64(p.Bytes)/1e6)
		}
	}
	result, err := transfer.Run(cmd.Context(), c)
	if err = errors.Join(err, printed); err != nil {
		return err
	}
	if len(result.Destroyed) > 0 {
		notice(cmd, "DESTROYED or lost in a recovery, and so not copied: blocks %s. The site can read no copy.", archive.RangesText(result.Destroyed))
	}
	if len(result.Survived) > 0 {
		notice(cmd, "Blocks %s are DESTROYED on the stores, or lost in a recovery. This destination has an earlier copy, which stays.", archive.RangesText(result.Survived))
	}
	if len(result.PartlyDestroyed) > 0 {
		notice(cmd, "Some results of blocks %s are DESTROYED on the stores, or lost in a recovery. Those blocks cannot be freed unless the results return.", archive.RangesText(result.PartlyDestroyed))
	}
	if waiting := result.Kept.Minus(result.Destroyed).Minus(result.Survived).Minus(result.PartlyDestroyed); len(waiting) > 0 {
		notice(cmd, "Copied but not freed: blocks %s lack results, which may yet turn up. To give those up, run `kestrel block close --run %d BLOCK` for each, and transfer again.",
			archive.RangesText(waiting), result.Run)
	}
	err = o.say(cmd, result, "run %d is in %s: %d blocks copied (%.1f MB, %.0f MB/s), %d there already, %d freed",
		result.Run, result.URL, result.Copied, float64(result.Bytes)/1e6, float64(result.Bytes)/1e6/result.Seconds, result.Resumed, result.Freed)
	return errors.Join(err, archive.DestroyedError(result.Lacking()))
}
