package cli

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site/yamlfile"
)

func init() { commands = append(commands, newExportCommand) }

func newExportCommand(o *options) *cobra.Command {
	var chosen selection
	var c export.Config
	var parked uint64
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write a run's saved events as ROOT, Parquet or raw files",
		Long: `Write a file for each closed block, or join blocks into files of a chosen size. ROOT and
Parquet files have reconstructed objects, lines fired, menu version and weights. Raw files have the events'
bytes, and can be replayed.

A file appears only when it is whole. Run the command again to resume.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if c.Blocks, err = archive.ParseBlocks(chosen.blocks); err != nil {
				return err
			}
			if c.Workers < 1 || c.Workers > maxWorkers {
				return fmt.Errorf("--workers must be from 1 to %d", maxWorkers)
			}
			c.Run, c.Stream = chosen.run, chosen.stream
			return o.withReader(cmd, func(r *archive.Reader) error {
				c.Reader = r
				if parked == 0 {
					return runExport(cmd, o, c)
				}
				f, err := export.Parked(cmd.Context(), c, parked)
				if err != nil {
					return err
				}
				return o.say(cmd, f, "Wrote %d parked events to %s.", f.Events, f.Path)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addStream(cmd)
	flags := cmd.Flags()
	flags.StringVar((*string)(&c.Format), "format", string(export.ROOT), "root, parquet or raw")
	flags.StringVarP(&c.Dir, "out", "o", "export", "`folder` for the files")
	flags.Uint64Var(&parked, "parked", 0, "write a sample of up to this many `events` that wait for stage two, in place of saved ones")
	flags.BoolVar(&c.Follow, "follow", false, "wait for blocks to close, until the run is done")
	flags.IntVar(&c.Workers, "workers", archive.BlocksAtOnce(), "blocks to export at a time")
	flags.StringSliceVar(&c.Columns, "columns", nil, "`patterns` of the columns to write, such as 'event,weight_*,dimuons_mass' (default: all)")
	flags.StringSliceVar(&c.AlsoMenus, "also-menus", nil, "add the columns of these stored menu `versions`, to match other runs' files")
	flags.TextVar((*yamlfile.Bytes)(&c.FileBytes), "file-size", yamlfile.Bytes(0), "join blocks into files of about this `size` before compression, such as 2GB")
	cobra.CheckErr(cmd.MarkFlagDirname("out"))
	return cmd
}

func runExport(cmd *cobra.Command, o *options, c export.Config) error {
	var done uint64
	var printed error
	c.Progress = func(f export.File) {
		if f.State != api.Open {
			done += f.Blocks
		}
		switch {
		case o.json:
			printed = errors.Join(printed, printJSON(cmd, f))
		case f.State == api.Open && c.Follow:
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
	if err = errors.Join(err, printed); err != nil {
		return err
	}
	notice(cmd, "Wrote %d events in %d files to %s; %d blocks were there already.", result.Events, result.Written, c.Dir, result.Resumed)
	if len(result.Damaged) > 0 {
		notice(cmd, "DEAD TIME in blocks %s: their files lack the events that were lost.", archive.RangesText(result.Damaged))
	}
	if len(result.Destroyed) > 0 {
		notice(cmd, "DESTROYED, and so not exported: blocks %s. No store has a copy.", archive.RangesText(result.Destroyed))
	}
	if len(result.Open) > 0 {
		notice(cmd, "Still open, and so not exported: blocks %s.", archive.RangesText(result.Open))
	}
	if len(result.Open) == 0 && !result.Live {
		return nil
	}
	if done == 0 {
		return errors.New("none of the chosen blocks has closed yet: try later, or add --follow")
	}
	notice(cmd, "The run is not finished. Export again later for the rest, or add --follow.")
	return nil
}
