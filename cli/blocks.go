package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newBlocksCommand) }

func newBlocksCommand(o *options) *cobra.Command {
	var chosen selection
	var countOpen bool
	cmd := &cobra.Command{
		Use:   "blocks",
		Short: "List a run's blocks, with their counts and prescales",
		Long: `List the blocks of a run whose beam time is over.

The ledger counts a block's decisions when the block closes. Until then all its
events show as undecided, unless --count-open reads them from the stores.

A menu such as 0123abcd+1 means that some of the block's events were judged under
another menu or level; --json gives each share.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, _ api.RunInfo, q archive.Query) error {
				q.Sources = countOpen
				return listBlocks(cmd, o, r, q)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	cmd.Flags().BoolVar(&countOpen, "count-open", false, "count the decisions of open blocks too, from the stores")
	return cmd
}

// listBlocks counts open blocks too if q asks for their sources.
func listBlocks(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query) error {
	list := o.newListing(cmd, "BLOCK\tFIRST\tLAST\tSTATE\tMENU\tLEVEL\tREJECTED\tSAVED\tUNDECIDED\tDEAD\tSTAGE1\tINCOMPLETE\tPRESCALES\tDROPPED")
	return list.finish(archive.Map(cmd.Context(), r, q, archive.BlocksAtOnce,
		func(ctx context.Context, b api.Block) (archive.Summary, error) { return r.Summary(ctx, b, q.Sources) },
		func(s archive.Summary) error { return list.add(s, func() []any { return blockCells(s) }) }))
}

func blockCells(s archive.Summary) []any {
	cells := []any{s.Block, s.First, s.Last, s.State, s.Menu, s.Level,
		s.Rejected, s.Saved, s.Undecided, s.DeadTime, s.Stage1Passed, s.Incomplete, countsCell(s.Prescales, 1), countsCell(s.Prescaled, 0)}
	if len(s.Shares) > 1 {
		cells[4] = fmt.Sprintf("%s+%d", s.Menu, len(s.Shares)-1)
	}
	if s.Events == 0 {
		cells[1], cells[2] = "-", "-"
	}
	return cells
}
