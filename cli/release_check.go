package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/selection/menu"
)

func init() { releaseCommands = append(releaseCommands, newReleaseCheckCommand) }

func newReleaseCheckCommand(o *options) *cobra.Command {
	var run ids.Run
	var events int
	cmd := &cobra.Command{
		Use:   "check NAME",
		Short: "Compare a stored release's decisions with those of the release in force",
		Long: `Judge samples of a run's events under the menu in force, and under the same menu with the named
release. List each line whose answers differ. This changes nothing on the site.

The samples are the run's parked events, its saved events, and each stream that has an unbiased
line. Only unbiased events can show what the new release's stage one would gain.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if events < 1 {
				return errors.New("--events must be at least 1")
			}
			return o.withReader(cmd, func(reader *archive.Reader) error {
				comparisons, err := o.compareRelease(cmd, reader, args[0], run, events)
				for i := 0; i < len(comparisons) && err == nil; i++ {
					err = o.say(cmd, comparisons[i], "%s", describeComparison(comparisons[i]))
				}
				return err
			})
		},
	}
	cmd.Flags().Uint32Var((*uint32)(&run), "run", 0, "the `number` of the run to take events from (default: the newest)")
	cmd.Flags().IntVar(&events, "events", 10_000, "the most events in each sample")
	return cmd
}

func (o *options) compareRelease(cmd *cobra.Command, reader *archive.Reader, name string, number ids.Run, events int) ([]trial.Comparison, error) {
	ctx := cmd.Context()
	run, err := reader.Run(ctx, number)
	if err != nil {
		return nil, err
	}
	stored, err := reader.Ledger.Menu(ctx, "")
	if err != nil {
		return nil, err
	}
	inForce, err := menu.ParseStored(stored.Version, stored.Text)
	if err != nil {
		return nil, err
	}
	candidate, err := inForce.WithRelease(name, o.releaseFinder(ctx))
	if err != nil {
		return nil, err
	}
	last, err := reader.LastPayloads(ctx, run.Number)
	if err != nil {
		return nil, err
	}
	inForce = inForce.WithPayloads(conditions.Sets{}.Completed(inForce.Conditions, last, 1, 2))
	candidate = candidate.WithPayloads(conditions.Sets{}.Completed(candidate.Conditions, last, 1, 2))
	defer noticeIfSlow(cmd, "setting both releases up, and judging the events of run %d", run.Number)()
	return trial.Compare(ctx, inForce, candidate, reader, run.Number, events)
}

func describeComparison(c trial.Comparison) string {
	if c.Events == 0 {
		return c.Sample + ": no events"
	} else if c.Different == 0 {
		return fmt.Sprintf("%s: all %d events get the same answers", c.Sample, c.Events)
	}
	text := fmt.Sprintf("%s: %d of %d events get other answers, such as the IDs %v", c.Sample, c.Different, c.Events, c.Examples)
	for _, y := range c.Yields {
		if y.Lost+y.Gained > 0 {
			text += fmt.Sprintf("\n  %s: from %d to %d events, with %d lost and %d gained", y.Of, y.Kept+y.Lost, y.Kept+y.Gained, y.Lost, y.Gained)
		}
	}
	return text
}
