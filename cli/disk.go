package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/util/disk"
)

func init() { commands = append(commands, newDiskCommand) }

func newDiskCommand(o *options) *cobra.Command {
	return commandGroup("disk", "Format a store's new disk, or show which store a disk is", newDiskFormatCommand(o), newDiskShowCommand(o))
}

// diskRow describes the disk in one folder.
type diskRow struct {
	Folder    string `json:"folder"`
	Disk      string `json:"disk,omitempty"`
	Store     string `json:"store,omitempty"`
	Bytes     int64  `json:"bytes"` // of the file system
	FreeBytes int64  `json:"free_bytes"`
	State     string `json:"state"`
}

func describeDisk(folder string) diskRow {
	label, err := disks.Read(folder)
	space, _ := disk.Folder(folder).Space() // zero for a folder that does not exist
	row := diskRow{Folder: filepath.Clean(folder), Disk: label.ID, Bytes: space.Bytes, FreeBytes: space.FreeBytes, State: "formatted"}
	switch {
	case errors.Is(err, disks.ErrBlank):
		row.State = "not formatted"
	case errors.Is(err, disks.ErrUnlabelled):
		row.State = "has data of an earlier version"
	case err != nil:
		row.State = err.Error()
	case label.Store != disks.Unnumbered:
		row.Store = fmt.Sprint("store-", label.Store)
	}
	return row
}

func newDiskFormatCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "format FOLDER",
		Short: "Give a new disk an identity, so that it replaces a store's lost disk",
		Long: `Gives the disk that is mounted at FOLDER an identity. The store whose place that is
starts to use it at once, with no restart.

It deletes nothing, and makes no file system. Give it on the store's machine, as the user
that runs the store. A place that has never had a disk is formatted without it.`,
		Example: "  kestrel disk format /data/05",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := disk.Folder(filepath.Dir(filepath.Clean(args[0]))).Space(); err != nil {
				return fmt.Errorf("the folder above %s: %w", args[0], err)
			}
			_, err := disks.Format(args[0])
			row := describeDisk(args[0])
			if errors.Is(err, disks.ErrFormatted) {
				return o.sayNothingToDo(cmd, row, fmt.Sprintf("%s is disk %s", row.Folder, row.Disk))
			} else if err != nil {
				return err
			}
			return o.say(cmd, row, "formatted %s as disk %s, on a file system of %s", row.Folder, row.Disk, humanize.IBytes(uint64(row.Bytes)))
		},
	}
}

func newDiskShowCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:     "show FOLDER...",
		Short:   "Show the identity, store and size of the disks in some folders of this machine",
		Example: "  kestrel disk show /data/*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			var rows []diskRow
			for _, folder := range folders {
				rows = append(rows, describeDisk(folder))
			}
			return printRows(o, cmd, rows, "FOLDER\tDISK\tSTORE\tSIZE\tFREE\tSTATE", func(r diskRow) []any {
				return []any{r.Folder, r.Disk, r.Store, humanize.IBytes(uint64(r.Bytes)), humanize.IBytes(uint64(r.FreeBytes)), r.State}
			})
		},
	}
}
