package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newLumiCommand) }

func newLumiCommand(o *options) *cobra.Command {
	var chosen selection
	var good, allRuns bool
	var allow, lines []string
	cmd := &cobra.Command{
		Use:   "lumi",
		Short: "Give live time and effective prescales by block, or the list of good blocks",
		Long: `Give each block's live time and each line's effective prescale in it.

--good prints the blocks with no dead time, incomplete event or masked board instead,
as JSON from run numbers to inclusive ranges of blocks.`,
		Example: "  kestrel lumi --run 7 --line d0\n  kestrel lumi --all-runs --good --allow masked",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			allowed, err := lumi.ParseFlaws(allow)
			if err != nil {
				return fmt.Errorf("--allow: %w", err)
			}
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run api.RunInfo, q archive.Query) (err error) {
				runs := []api.RunInfo{run}
				if allRuns {
					if runs, err = r.Ledger.Runs(cmd.Context()); err != nil {
						return err
					}
				}
				each := func(emit func(lumi.Block) error) error { return eachExposure(cmd.Context(), r, runs, q, emit) }
				if good {
					return printGoodList(cmd, each, allowed)
				}
				return listExposures(cmd, o, each, lines)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&allRuns, "all-runs", false, "cover every run")
	flags.StringSliceVar(&lines, "line", nil, "`names` of the lines to give prescales for (default: all)")
	flags.BoolVar(&good, "good", false, "print the list of good blocks")
	flags.StringSliceVar(&allow, "allow", nil, "`flaws` that a good block may have: dead_time, incomplete, masked")
	cmd.MarkFlagsMutuallyExclusive("all-runs", "run")
	cmd.MarkFlagsMutuallyExclusive("all-runs", "block")
	cmd.MarkFlagsMutuallyExclusive("good", "line")
	return cmd
}

// exposures calls emit for each chosen block.
type exposures func(emit func(lumi.Block) error) error

func eachExposure(ctx context.Context, r *archive.Reader, runs []api.RunInfo, q archive.Query, emit func(lumi.Block) error) error {
	for _, run := range runs {
		q.Run, q.Sources = run.Number, false
		err := archive.Map(ctx, r, q, archive.BlocksAtOnce(), func(ctx context.Context, b api.Block) (lumi.Block, error) {
			s, err := r.Summary(ctx, b, false)
			return lumi.Of(s), err
		}, emit)
		if err != nil {
			return err
		}
	}
	return nil
}

func printGoodList(cmd *cobra.Command, each exposures, allowed []lumi.Flaw) error {
	list := lumi.GoodList{}
	var blocks, events, live, left uint64
	err := each(func(b lumi.Block) error {
		if !b.Good(allowed) {
			left++
			return nil
		}
		list.Add(b)
		blocks, events, live = blocks+1, events+b.Events, live+b.Live
		return nil
	})
	if err != nil {
		return err
	}
	notice(cmd, "%d good blocks have %d collisions, of which %d were live; %d blocks are left out.", blocks, events, live, left)
	return printJSON(cmd, list)
}

func listExposures(cmd *cobra.Command, o *options, each exposures, lines []string) error {
	list, unseen := o.newListing(cmd, "RUN\tBLOCK\tEVENTS\tLIVE\tLIVE TIME\tFLAWS\tEFFECTIVE PRESCALES"), slices.Clone(lines)
	err := each(func(b lumi.Block) error {
		maps.DeleteFunc(b.Prescales, func(line string, _ float64) bool { return len(lines) > 0 && !slices.Contains(lines, line) })
		unseen = slices.DeleteFunc(unseen, func(line string) bool { return b.Prescales[line] > 0 })
		return list.add(b, func() []any {
			var flaws, prescales []string
			for _, flaw := range b.Flaws {
				flaws = append(flaws, string(flaw))
			}
			for _, line := range slices.Sorted(maps.Keys(b.Prescales)) {
				if n := b.Prescales[line]; n > 1 || len(lines) > 0 {
					prescales = append(prescales, fmt.Sprintf("%s=%.6g", line, n))
				}
			}
			return []any{b.Run, b.Block, b.Events, b.Live, fmt.Sprintf("%.3f%%", 100*b.LiveTime), listCell(flaws), listCell(prescales)}
		})
	})
	if err == nil && len(unseen) > 0 {
		err = fmt.Errorf("no line named %s saw any event of these blocks", listCell(unseen))
	}
	return list.finish(err)
}
