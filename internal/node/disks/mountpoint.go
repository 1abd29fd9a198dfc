package disks

import (
	"path/filepath"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/proto/model"
)

// mountTable reads the kernel's table of mounts. Tests change it.
var mountTable = procfs.GetMounts

type mountPoint model.MountPoint

// mountPointOf returns the innermost mount point above an absolute path that has no links. It passes over a folder that
// is only bound onto itself, as systemd does for a service, since that is there whether or not a disk is.
func mountPointOf(path string) mountPoint {
	table, _ := mountTable() // without the table, no place is known to be mounted
	for {
		own, folder := locate(table, path)
		if own == nil || own.MountPoint == "/" {
			return mountPoint{}
		}
		if point := unescape(own.MountPoint); point != path {
			path = point
			continue
		}
		outer, parent := locate(table, filepath.Dir(path))
		if outer == nil || outer.MajorMinorVer != own.MajorMinorVer || folder != filepath.Join(parent, filepath.Base(path)) {
			return mountPoint{Path: path, Whole: own.Root == "/"}
		}
		path = filepath.Dir(path)
	}
}

// locate returns the mount that has a path, and what the path is called within that mount's file system.
func locate(table []*procfs.MountInfo, path string) (found *procfs.MountInfo, folder string) {
	for _, entry := range table {
		if point := unescape(entry.MountPoint); within(path, point) && (found == nil || len(entry.MountPoint) >= len(found.MountPoint)) {
			rest, _ := filepath.Rel(point, path) // it is within
			found, folder = entry, filepath.Join(unescape(entry.Root), rest)
		}
	}
	return found, folder
}

// missingAbove reports whether a folder lies under the mount point, and what was mounted there is not.
func (m mountPoint) missingAbove(folder string) bool {
	return m.Path != "" && within(folder, m.Path) && model.MountPoint(m).MissingFrom(model.MountPoint(mountPointOf(folder)))
}
