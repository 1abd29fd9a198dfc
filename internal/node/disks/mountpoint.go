package disks

import (
	"path/filepath"

	"github.com/moby/sys/mountinfo"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/mounttable"
)

// mountTable reads the kernel's table of mounts. Tests change it.
var mountTable = mounttable.Read

type mountPoint model.MountPoint

// mountPointOf returns the innermost mount point above an absolute path that has no links. It passes over a folder that
// is only bound onto itself, as systemd does for a service, since that is there whether or not a disk is.
// The result is nil if the table cannot be read, which is no evidence that a mount has gone.
func mountPointOf(path string) *mountPoint {
	table, err := mountTable()
	if err != nil {
		return nil
	}
	for {
		own, folder := locate(table, path)
		if own == nil || own.Mountpoint == "/" {
			return &mountPoint{}
		}
		if own.Mountpoint != path {
			path = own.Mountpoint
			continue
		}
		outer, parent := locate(table, filepath.Dir(path))
		if outer == nil || outer.Major != own.Major || outer.Minor != own.Minor || folder != filepath.Join(parent, filepath.Base(path)) {
			return &mountPoint{Path: path, Whole: own.Root == "/"}
		}
		path = filepath.Dir(path)
	}
}

// locate returns the mount that has a path, and what the path is called within that mount's file system.
func locate(table []*mountinfo.Info, path string) (found *mountinfo.Info, folder string) {
	for _, entry := range table {
		if point := entry.Mountpoint; within(path, point) && (found == nil || len(entry.Mountpoint) >= len(found.Mountpoint)) {
			rest, _ := filepath.Rel(point, path) // it is within
			found, folder = entry, filepath.Join(entry.Root, rest)
		}
	}
	return found, folder
}
