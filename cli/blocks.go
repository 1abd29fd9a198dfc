package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

func init() { commands = append(commands, newBlocksCommand) }

func newBlocksCommand(o *options) *cobra.Command {
	var chosen selection
	var countOpen, programs bool
	cmd := &cobra.Command{
		Use:   "blocks",
		Short: "List a run's blocks, with their counts and prescales",
		Long: `List the blocks of a run whose beam time is over.

The ledger counts a block's decisions when the block closes. Until then all its
events show as undecided, unless --count-open reads them from the stores.

A block whose events were judged under several settings (menu, prescale level and
masked boards) is followed by a row for each, with its IDs.

A complete block's decisions and counts never change within the promised faults, though
it can gain flags. A damaged block can change until it is freed: a late result fills its
dead time, and raises its revision.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run model.RunInfo, q archive.Query) error {
				noticeFlagsOfCopy(cmd, r, run)
				q.Sources = countOpen || programs
				return listBlocks(cmd, o, r, q, run.Flags, programs)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	cmd.Flags().BoolVar(&countOpen, "count-open", false, "count the decisions of open blocks too, from the stores")
	cmd.Flags().BoolVar(&programs, "programs", false, "also read from the stores which programs judged each block")
	return cmd
}

// listBlocks prints the blocks. It counts open blocks too if q asks for their sources.
func listBlocks(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query, flags model.BoardFlags, programs bool) error {
	list := o.newListing(cmd, "BLOCK\tFIRST\tLAST\tSTATE\tMENU\tLEVEL\tREJECTED\tSAVED\tUNDECIDED\tDEAD\tSTAGE1\tINCOMPLETE\tPRESCALES\tDROPPED\tDETAIL")
	var lacking ids.Set
	defer func() { noticeLacking(cmd, lacking) }()
	return list.finish(archive.Map(cmd.Context(), r, q, archive.BlocksAtOnce(),
		func(ctx context.Context, b model.Block) (archive.Summary, error) {
			s, err := r.Summary(ctx, b, q.Sources)
			if s.BadBoards = flags.BadIn(b.Block); err == nil && programs {
				s.Programs, err = r.Programs(ctx, b)
			}
			return s, err
		},
		func(s archive.Summary) error {
			if s.LacksResults {
				lacking.Add(ids.One(s.Block))
			}
			if s.IDsUnknown != "" {
				notice(cmd, "warning: the shares of block %d are listed without their IDs: %s", s.Block, s.IDsUnknown)
			}
			err := list.add(s, func() []any { return blockCells(s) })
			for i := 0; i < len(s.Shares) && err == nil && !o.json; i++ {
				err = list.add(nil, func() []any { return append([]any{"", "", "", ""}, blockCells(s.Shares[i])[4:]...) })
			}
			return err
		}))
}

func blockCells(s archive.Summary) []any {
	cells := []any{s.Block, s.First, s.Last, s.State, s.Menu, s.Level,
		s.Rejected, s.Saved, s.Undecided, s.DeadTime, s.Stage1Passed, s.Incomplete, countsCell(s.Prescales, 1), countsCell(s.Prescaled, 0), blockDetail(s)}
	if len(s.Shares) > 1 {
		cells[4] = fmt.Sprintf("%s+%d", s.Menu, len(s.Shares)-1)
	}
	if s.Events == 0 {
		cells[1], cells[2] = "-", "-"
	}
	return cells
}

// blockDetail lists a block's unusual features, for the table's last column.
func blockDetail(s archive.Summary) string {
	var set ids.Set
	for _, r := range s.IDs {
		set.Add(ids.Range{First: r.First, End: r.Last + 1})
	}
	var d details
	d.add(s.LacksResults, "LACKS results")
	d.add(s.LostInRecovery > 0, fmt.Sprint("outcome of ", s.LostInRecovery, " events NOT KNOWN"))
	d.add(len(set) > 0, "IDs "+archive.RangesText(set))
	if len(s.Shares) == 0 {
		d.add(!s.Masked.Empty(), "masked boards "+archive.BoardSetText(s.Masked))
		d.add(s.Early, "early prescales")
		d.add(!s.FetchedLast.Empty(), "boards "+archive.BoardSetText(s.FetchedLast)+" fetched last")
	}
	d.add(!s.BadBoards.Empty(), "BAD boards "+archive.BoardSetText(s.BadBoards))
	d.add(len(s.FellBack) > 0, "FELL BACK for "+strings.Join(s.FellBack, ", "))
	d.add(s.Revision > 0 && len(s.IDs) == 0, fmt.Sprint("revision ", s.Revision))
	d.add(s.KeptEvents > 0, fmt.Sprint("kept results for ", s.KeptEvents, " events"))
	d.add(s.PartlyBuilt > 0, fmt.Sprint(s.PartlyBuilt, " partly built"))
	unexamined, quarantined := countsCell(s.Unexamined, 0), countsCell(s.Quarantined, 0)
	d.add(unexamined != "-", "unexamined "+unexamined)
	d.add(quarantined != "-", "quarantined "+quarantined)
	d.add(s.Summaries > 0, "summaries "+countsCell(s.StreamSummaries, 0))
	d.add(len(s.Programs) > 0, "judged by "+strings.Join(s.Programs, ", "))
	return d.String()
}

// details is a table's cell of remarks.
type details []string

func (d *details) add(shown bool, text string) {
	if shown {
		*d = append(*d, text)
	}
}

func (d details) String() string {
	if len(d) == 0 {
		return "-"
	}
	return strings.Join(d, "; ")
}
