package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/yamlfile"
)

func init() { commands = append(commands, newExportCommand) }

func newExportCommand(o *options) *cobra.Command {
	var chosen selection
	var c export.Config
	var parked uint64
	var kept bool
	var payloads []string
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write a run's saved events as ROOT, Parquet or raw files",
		Long: `Write a file for each closed block, or join blocks into files of a chosen size. ROOT and
Parquet files have reconstructed objects, lines fired, menu version and weights. Raw files have the events'
bytes, and can be replayed.

If --stream names a stream that keeps summaries, ROOT and Parquet files have a row for each summary,
with the tables and boards that the stream keeps. Raw files have only whole events.

A file appears only when it is whole. Run the command again to resume: it keeps the files that
are current, and replaces those that are damaged or that a late result has outdated.

If a block has lost results, the command writes all that is left, and then fails.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if c.Blocks, err = archive.ParseBlocks(chosen.blocks); err != nil {
				return err
			}
			if c.Workers < 1 || c.Workers > maxWorkers {
				return fmt.Errorf("--workers must be from 1 to %d", maxWorkers)
			}
			c.Notice = func(text string) { notice(cmd, "warning: %s", text) }
			return o.withSource(cmd, &chosen, func(r *archive.Reader) error {
				c.Reader, c.Run, c.Stream = r, chosen.run, chosen.stream
				run, err := r.Run(cmd.Context(), c.Run)
				if err != nil {
					return err
				}
				noticeLostInRecovery(cmd, run, c.Blocks)
				if len(payloads) > 0 {
					boards, err := r.Boards(cmd.Context(), c.Run, payloads...)
					if err != nil {
						return fmt.Errorf("--payloads: %w", err)
					}
					c.Payloads = slices.Collect(boards.All())
				}
				if kept {
					return exportKept(cmd, o, c)
				}
				if parked == 0 {
					return runExport(cmd, o, c)
				}
				f, err := export.Parked(cmd.Context(), c, parked)
				if err != nil {
					return err
				}
				reportFailures(cmd, f.Failures)
				return o.say(cmd, f, "Wrote %d parked events to %s.", f.Events, f.Path)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	chosen.addStream(cmd)
	flags := cmd.Flags()
	flags.StringVar((*string)(&c.Format), "format", string(export.ROOT), "root, parquet or raw")
	flags.StringVarP(&c.Dir, "out", "o", "export", "`folder` for the files")
	flags.Uint64Var(&parked, "parked", 0, "write a sample of up to this many `events` that wait for stage two, in place of saved ones")
	flags.StringVar(&c.Line, "line", "", "with --parked: take only events that passed stage one of the line with this `name`")
	flags.BoolVar(&kept, "kept", false, "write the selected events of results that came too late to count, in place of saved ones")
	flags.BoolVar(&c.Follow, "follow", false, "wait for blocks to close, until the run is done")
	flags.IntVar(&c.Workers, "workers", archive.BlocksAtOnce(), "blocks to export at a time")
	flags.StringSliceVar(&c.Columns, "columns", nil, "`patterns` of the columns to write, such as 'event,weight_*,dimuons_mass' (default: all)")
	flags.StringSliceVar(&c.AlsoMenus, "also-menus", nil, "add the columns of these stored menu `versions`, to match other runs' files; with --from, only menus of the same run")
	flags.StringSliceVar(&payloads, "payloads", nil, "add the bytes of these `boards`, such as 7, 0-11,40 or ecal, as the columns payload_N")
	flags.TextVar((*yamlfile.Bytes)(&c.FileBytes), "file-size", yamlfile.Bytes(0), "join blocks into files of about this `size` before compression, such as 2GB")
	cmd.MarkFlagsMutuallyExclusive("kept", "parked")
	cmd.MarkFlagsMutuallyExclusive("kept", "from") // kept results stay on the stores
	cobra.CheckErr(cmd.MarkFlagDirname("out"))
	return cmd
}

func runExport(cmd *cobra.Command, o *options, c export.Config) error {
	var done uint64
	var printed error
	c.Progress = func(f export.File) {
		if f.State != model.Open {
			done = min(done+f.Blocks, f.Of) // a block that changes is exported twice
		}
		switch {
		case o.json:
			printed = errors.Join(printed, printJSON(cmd, f))
		case f.State == model.Open && c.Follow:
			notice(cmd, "block %d is still open; waiting for it", f.Block)
		case f.Resumed:
			notice(cmd, "[%d/%d] %s is there already", done, f.Of, f.Path)
		case f.Path != "":
			notice(cmd, "[%d/%d] %s: %s, %.1f MB", done, f.Of, f.Path, english.Plural(int(f.Events), "event", ""), float64(f.Bytes)/1e6)
			for _, path := range f.More {
				notice(cmd, "block %d has another setting too; those of its events are in %s", f.Block, path)
			}
		}
	}
	result, err := export.Run(cmd.Context(), c)
	if len(result.SummariesLeftOut) > 0 {
		notice(cmd, "These files have only whole events. For the summaries of %s, export each with --stream, as root or parquet.", english.WordSeries(result.SummariesLeftOut, "and"))
	}
	reportFailures(cmd, result.Failures)
	if len(result.Outdated) > 0 {
		notice(cmd, "OUTDATED: the earlier files of blocks %s were damaged, lacked columns or results, and are withdrawn or replaced. Read those blocks again.", archive.RangesText(result.Outdated))
	}
	for _, path := range result.SetAside {
		notice(cmd, "%s is kept until all its blocks can be exported whole.", path)
	}
	if err = errors.Join(err, printed); err != nil {
		return err
	}
	notice(cmd, "Wrote %d events in %d files to %s; %d blocks were there already.", result.Events, result.Written, c.Dir, result.Resumed)
	if len(result.Damaged) > 0 {
		notice(cmd, "DEAD TIME in blocks %s: their files lack the events that have no result.", archive.RangesText(result.Damaged))
	}
	if len(result.Destroyed) > 0 {
		notice(cmd, "DESTROYED, or lost in a recovery: blocks %s. The site can read no copy, so they get no new file.", archive.RangesText(result.Destroyed))
	}
	if len(result.Open) > 0 {
		notice(cmd, "Still open, and so not exported: blocks %s.", archive.RangesText(result.Open))
	}
	result.Lacking.AddSet(result.Destroyed)
	lacks := archive.DestroyedError(result.Lacking)
	if len(result.Open) == 0 && !result.Live {
		return lacks
	}
	if done == 0 {
		return cmp.Or(lacks, errors.New("none of the chosen blocks has closed yet: try later, or add --follow"))
	}
	notice(cmd, "The run is not finished. Export again later for the rest, or add --follow.")
	return lacks
}

func exportKept(cmd *cobra.Command, o *options, c export.Config) error {
	files, err := export.Kept(cmd.Context(), c)
	for _, f := range files {
		reportFailures(cmd, f.Failures)
		paths := strings.Join(append([]string{f.Path}, f.More...), " and ")
		err = errors.Join(err, o.say(cmd, f, "Wrote %s to %s.", english.Plural(int(f.Events), "kept event", ""), paths))
	}
	if err == nil && len(files) == 0 {
		notice(cmd, "No kept result of these blocks has a selected event, so nothing was written.")
	}
	return err
}

func reportFailures(cmd *cobra.Command, failures export.Failures) {
	for _, algorithm := range slices.Sorted(maps.Keys(failures)) {
		f := failures[algorithm]
		notice(cmd, "FAILED: %s on %s, which the column failed_%[1]s marks. On event %[3]d, %s.", algorithm, english.Plural(int(f.Events), "event", ""), f.First, f.Cause)
	}
}
