package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

func init() { commands = append(commands, newEventsCommand) }

func newEventsCommand(o *options) *cobra.Command {
	var chosen selection
	var quarantine, kept, summaries bool
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Read and list a run's saved events or summaries",
		Long: `Read every copy of each saved event, verify it, and list the event with the stores
that gave it. A copy that cannot be read is reported on standard error. It fails if an
event has no copy.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if quarantine {
				chosen.stream = archive.QuarantineStream
			}
			if kept {
				chosen.stream = archive.KeptEvents
			}
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run model.RunInfo, q archive.Query) error {
				if summaries && chosen.stream == archive.DebugStream {
					return fmt.Errorf("%s has only whole events, so leave out --summaries", chosen.stream)
				} else if summaries {
					return listSummaries(cmd, o, r, q, chosen.stream)
				}
				if n := run.Totals.StreamSummaries[chosen.stream]; n > 0 {
					notice(cmd, "Stream %s keeps summaries, which --summaries lists. These are only the events that it saved whole.", chosen.stream)
				}
				if chosen.stream == archive.QuarantineStream && len(run.Totals.Quarantined) > 0 {
					m, err := r.Menu(cmd.Context(), run.Menu)
					if err != nil {
						return err
					}
					if m.KeepsSummaries() || run.Totals.Summaries > 0 {
						notice(cmd, "These are only the events that quarantine has whole. Add --summaries for those that only streams with `keep` selected.")
					}
				}
				return listEvents(cmd, o, r, q, chosen.stream)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	chosen.addStream(cmd)
	cmd.Flags().BoolVar(&quarantine, "quarantine", false, "list the incomplete events that are kept instead")
	cmd.Flags().BoolVar(&kept, "kept", false, "list the selected events of results that came too late to count instead")
	cmd.Flags().BoolVar(&summaries, "summaries", false, "list the summaries that streams keep instead")
	cmd.MarkFlagsMutuallyExclusive("summaries", "kept")
	cmd.MarkFlagsMutuallyExclusive("stream", "quarantine", "kept")
	cmd.MarkFlagsMutuallyExclusive("from", "kept") // kept results stay on the stores
	return cmd
}

func listEvents(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query, stream string) error {
	read := func(ctx context.Context, b model.Block) (archive.Listing, error) {
		if stream != archive.KeptEvents {
			return r.Events(ctx, b, stream)
		}
		view, err := r.KeptView(ctx, b)
		if err != nil {
			return archive.Listing{}, err
		}
		return r.Events(ctx, view, stream)
	}
	return printEvents(cmd, o, r, q, read, "FRAGMENTS", func(e archive.Event) any { return e.Fragments })
}

func listSummaries(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query, stream string) error {
	read := func(ctx context.Context, b model.Block) (archive.Listing, error) { return r.Summaries(ctx, b, stream) }
	return printEvents(cmd, o, r, q, read, "CONTENTS", func(e archive.Event) any {
		var d details
		for _, name := range slices.Sorted(maps.Keys(e.Tables)) {
			d.add(true, fmt.Sprint(e.Tables[name], " ", name))
		}
		d.add(len(e.FailedTables) > 0, "FAILED "+listCell(e.FailedTables))
		d.add(!e.KeptBoards.Empty(), "boards "+archive.BoardSetText(e.KeptBoards))
		d.add(e.Whole, "saved whole too")
		return d
	})
}

// printEvents lists what read finds in each block. The table has one column of the caller's choice.
func printEvents(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query, read func(context.Context, model.Block) (archive.Listing, error),
	heading string, cell func(archive.Event) any) error {
	list := o.newListing(cmd, "ID\tBLOCK\tSTREAMS\tMENU\t"+heading+"\tBYTES\tSHA256\tSTORES")
	var destroyed ids.Set
	err := list.finish(archive.Map(cmd.Context(), r, q, archive.BlocksAtOnce(), read, func(block archive.Listing) error {
		destroyed.AddSet(block.Destroyed)
		for _, fault := range block.Faults {
			notice(cmd, "warning: %v", fault)
		}
		for _, e := range block.Events {
			err := list.add(e, func() []any {
				return []any{e.ID, e.Block, listCell(e.Streams), e.Menu, cell(e), e.Bytes, e.SHA256[:16] + "...", strings.Join(e.Stores, ",")}
			})
			if err != nil {
				return err
			}
		}
		return nil
	}))
	return errors.Join(err, archive.DestroyedError(destroyed))
}
