package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

func init() { commands = append(commands, newDecisionsCommand) }

func newDecisionsCommand(o *options) *cobra.Command {
	var chosen selection
	var all bool
	cmd := &cobra.Command{
		Use:   "decisions [ID]",
		Short: "List a run's decisions, or explain the one on an event",
		Long: `List the final decisions of a run as ranges of IDs, or explain one event's.

IDs that are undecided or dead time are neither rejected nor saved. They are
summed up on standard error, and asking for one of them fails, unless --all
lists them too. Without --all, the listing also fails if a block has lost results.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return o.withSelection(cmd, &chosen, func(r *archive.Reader, _ model.RunInfo, q archive.Query) error {
					return listDecisions(cmd, o, r, q, all)
				})
			}
			id, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not an event ID, which is a whole number from 0", args[0])
			}
			if chosen.blocks != "" {
				return errors.New("give an event ID or --block, not both")
			}
			return o.withSource(cmd, &chosen, func(r *archive.Reader) error { return explainDecision(cmd, o, r, chosen.run, id, all) })
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	cmd.Flags().BoolVar(&all, "all", false, "include IDs that are undecided or dead time")
	return cmd
}

func listDecisions(cmd *cobra.Command, o *options, r *archive.Reader, q archive.Query, all bool) error {
	list := &spanListing{out: cmd.OutOrStdout(), json: o.json}
	var undecided uint64
	var dead, lacking ids.Set
	fetch := func(ctx context.Context, b model.Block) (*archive.Encoded, error) { return r.Fetch(ctx, b, b.Range()) }
	err := archive.Map(cmd.Context(), r, q, archive.BlocksAtOnce(), fetch, func(block *archive.Encoded) error {
		lacking.AddSet(archive.Destroyed(block.Block))
		err := block.Decisions(cmd.Context(), func(s archive.Span) error {
			switch {
			case all || s.Outcome.Final():
				return list.add(s)
			case s.Outcome.Reason == archive.ReasonLostInRecovery: // withSelection tells of those
			case s.Outcome.Decision == parcel.DecisionDeadTime:
				dead.Add(s.Range)
			default:
				undecided += s.Len()
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("run %d, block %d: %w", block.Block.Run, block.Block.Block, err)
		}
		return nil
	})
	err = cmp.Or(err, list.flush()) // what came before a failure is printed too
	if undecided > 0 {
		notice(cmd, "%d events in open blocks are still undecided; --all lists them.", undecided)
	}
	if len(dead) > 0 {
		notice(cmd, "DEAD TIME: %d events were lost and have no decision (IDs %s); --all lists them.", dead.Len(), archive.RangesText(dead))
	}
	if !all {
		return cmp.Or(err, archive.DestroyedError(lacking))
	}
	noticeLacking(cmd, lacking)
	return err
}

func decisionDetail(d archive.Decision) string {
	var text details
	text.add(d.Known != "", "outcome NOT KNOWN")
	text.add(len(d.Boards) > 0, "boards "+archive.BoardsText(d.Boards))
	switch {
	case len(d.DroppedFrom) > 0:
		text.add(true, "dropped from "+listCell(d.DroppedFrom))
	case len(d.SelectedBy) > 0:
		text.add(true, listCell(d.Fired)+" to quarantine")
	case len(d.Fired) > 0 && len(d.Streams) == 0:
		text.add(true, listCell(d.Fired))
	case len(d.Fired) > 0:
		text.add(true, listCell(d.Fired)+" to "+listCell(d.Streams))
	case len(d.Passed) > 0:
		text.add(true, "passed stage one: "+listCell(d.Passed))
	}
	text.add(len(d.Summaries) > 0, "summary in "+listCell(d.Summaries))
	text.add(len(d.Failed) > 0, "failed: "+listCell(d.Failed))
	text.add(d.Disputed, "disputed")
	text.add(d.TimedOut, "not judged in time")
	text.add(len(d.Unexamined) > 0, "not examined by "+listCell(d.Unexamined))
	text.add(d.Partly, "partly built")
	text.add(!d.Masked.Empty(), "masked boards "+archive.BoardSetText(d.Masked))
	return text.String()
}

// explanations has a sentence for each reason.
var explanations = map[string]string{
	parcel.Stage1.String():     "no line passed stage one",
	parcel.Stage2.String():     "it passed stage one, but no line passed stage two",
	parcel.Prescaled.String():  "it passed stage one only for low-priority streams, whose prescales dropped it",
	parcel.Incomplete.String(): "fragments were missing, damaged or out of step",
	parcel.NoMenu.String():     "the menu has no lines",
	parcel.Saved.String():      "it passed both stages",
	parcel.Summarised.String(): "it passed both stages only for streams that keep summaries, so its summary is kept, and the rest of it is not",
	parcel.Debug.String():      "an algorithm panicked, crashed, hung or ran out of steps on it",
	parcel.DeadTime.String():   "no result of it counts: it was lost or found no room at the readouts, or it was over the limit on an event's size",
	parcel.Parked.String():     "it is parked, waiting for stage two",
	parcel.Unjudged.String():   "it is parked, waiting for both stages",
	parcel.Suspect.String():    "it killed or hung a process, or made an algorithm panic, and is waiting to be judged again",
	archive.ReasonInFlight:     "no result for it has been committed yet",
	archive.ReasonUnknown:      "no result for it can be read, and its block may have lost the one that decided it",
	archive.ReasonDestroyed:    "its record was destroyed with all its copies",
}

func explanation(d archive.Decision) string {
	switch {
	case d.Reason != parcel.Debug.String():
	case d.Disputed:
		return "stage one gave another answer when it was run again, so it is kept in debug"
	case d.TimedOut:
		return "an algorithm reached the time limit, or failed when there was no time to confirm that, so it was not judged by the failed lines, and is kept in debug"
	}
	return explanations[d.Reason]
}

func explainDecision(cmd *cobra.Command, o *options, r *archive.Reader, run ids.Run, id uint64, all bool) error {
	d, err := r.Lookup(cmd.Context(), run, id)
	if err != nil {
		return err
	}
	sentence := fmt.Sprintf("event %d of run %d is %s: %s", id, d.Run, strings.ReplaceAll(string(d.Decision), "_", " "), explanation(d))
	if d.Reason == archive.ReasonLostInRecovery {
		sentence = fmt.Sprintf("the outcome of event %d of run %d is not known here: %s", id, d.Run, d.Known)
	}
	if !d.Final() && !all {
		return errors.New(sentence)
	}
	if o.json {
		return printJSON(cmd, d)
	}
	text := sentence + "\n"
	add := func(shown bool, name string, value any) {
		if shown {
			text += fmt.Sprintf("  %-18s %v\n", name, value)
		}
	}
	add(true, "reason", d.Reason)
	add(d.Stage > 0, "decided in stage", d.Stage)
	add(len(d.Passed) > 0, "passed stage one", listCell(d.Passed))
	add(len(d.Fired) > 0, "lines fired", listCell(d.Fired))
	add(len(d.Failed) > 0, "lines failed", listCell(d.Failed))
	add(len(d.SelectedBy) > 0, "selected by", listCell(d.SelectedBy))
	add(len(d.Streams) > 0, "streams", listCell(d.Streams))
	add(len(d.Summaries) > 0, "summary kept by", listCell(d.Summaries))
	add(len(d.DroppedFrom) > 0, "dropped from", listCell(d.DroppedFrom))
	add(len(d.Unexamined) > 0, "not examined by", listCell(d.Unexamined))
	add(d.Partly, "built", "only from the boards that its lines needed")
	add(!d.Masked.Empty(), "masked boards", archive.BoardSetText(d.Masked))
	add(!d.FetchedLast.Empty(), "fetched last", "boards "+archive.BoardSetText(d.FetchedLast))
	add(len(d.Boards) > 0, "missing boards", archive.BoardsText(d.Boards))
	add(d.Quarantined, "quarantine", "holds what did arrive")
	add(true, "block", d.Block)
	add(true, "menu", d.Menu)
	add(true, "prescale level", d.Level)
	add(d.Early, "prescales", "acted before their streams' lines ran")
	_, err = io.WriteString(cmd.OutOrStdout(), text)
	return err
}
