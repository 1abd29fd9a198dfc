package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/proto/model"
)

func init() { commands = append(commands, newReplayCommand) }

// Limits that keep a slip of the keyboard from exhausting the machine.
const maxWorkers, maxBatch = 1024, 1 << 16

func newReplayCommand(o *options) *cobra.Command {
	var chosen selection
	var spread replay.Options
	cmd := &cobra.Command{
		Use:   "replay [FILE or FOLDER...]",
		Short: "Judge saved events again and compare",
		Long: `Judge saved events again, under their recorded menu and prescale level, and compare
reason, lines and streams with the record. It fails if any differ. An event of which
only a summary is kept cannot be judged again, and is only counted.

The events come from a cluster, or from raw files that export wrote. Those carry
their menus, and have their releases beside them, so they need no cluster.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if spread.Workers < 0 || spread.Workers > maxWorkers || spread.Batch < 1 || spread.Batch > maxBatch {
				return fmt.Errorf("--workers must be at most %d, and --batch from 1 to %d", maxWorkers, maxBatch)
			}
			tally, err := replayChosen(cmd, o, &chosen, args, spread)
			if err != nil {
				return err
			}
			return printReplay(cmd, o, tally)
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	chosen.addStream(cmd)
	cmd.Flags().IntVar(&spread.Workers, "workers", 0, "processes that judge (default: one for each core)")
	cmd.Flags().IntVar(&spread.Batch, "batch", replay.DefaultBatch, "events handed to the workers at a time")
	return cmd
}

func replayChosen(cmd *cobra.Command, o *options, chosen *selection, args []string, spread replay.Options) (tally replay.Tally, err error) {
	if len(args) == 0 {
		err = o.withSelection(cmd, chosen, func(r *archive.Reader, _ model.RunInfo, q archive.Query) error {
			tally, err = replay.Cluster(cmd.Context(), r, q.Run, q.Blocks, chosen.stream, spread)
			return err
		})
		return tally, err
	}
	if *chosen != (selection{}) {
		return tally, errors.New("--run, --block, --stream and --from choose from a run, so they do not go with files")
	}
	paths, err := rawFiles(args)
	if err != nil {
		return tally, err
	}
	o.releases.lookBeside(paths)
	spread.Releases = o.releaseSource()
	return replay.Files(cmd.Context(), paths, spread)
}

// rawFiles replaces each folder with the raw files in it.
func rawFiles(args []string) ([]string, error) {
	var paths []string
	for _, arg := range args {
		entries, err := os.ReadDir(arg)
		if err != nil { // not a folder; opening it will tell more
			paths = append(paths, arg)
			continue
		}
		before := len(paths)
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == ".raw" {
				paths = append(paths, filepath.Join(arg, entry.Name()))
			}
		}
		if len(paths) == before {
			return nil, fmt.Errorf("%s has no .raw files; `kestrel export --format raw` writes them", arg)
		}
	}
	return paths, nil
}

func printReplay(cmd *cobra.Command, o *options, t replay.Tally) (err error) {
	for _, warning := range t.Warnings {
		notice(cmd, "Warning: %s", warning)
	}
	if o.json {
		err = printJSON(cmd, t)
	} else {
		var text string
		for _, d := range t.Differences {
			text += fmt.Sprintf("run %d: %v\n", d.Fill, d)
		}
		text += fmt.Sprintf("Replayed %d events: %d identical, %d different.\n", t.Events, t.Events-t.Differing-t.NotJudged, t.Differing)
		if t.NotJudged > 0 {
			text += fmt.Sprintf("The other %d were not judged by every line, since an algorithm reached the time limit either under beam or here, or its failure was not confirmed. "+
				"The lines that judged them both times agree.\n", t.NotJudged)
		}
		if t.NotReplayable > 0 {
			text += fmt.Sprintf("Another %d are not replayable, since only their summaries are kept.\n", t.NotReplayable)
		}
		_, err = io.WriteString(cmd.OutOrStdout(), text)
	}
	if err == nil && t.Differing > 0 {
		err = fmt.Errorf("%d decisions differ on replay", t.Differing)
	}
	return errors.Join(err, archive.DestroyedError(t.Destroyed))
}
