package disks

import (
	"fmt"
	"path/filepath"

	"valmont.example/kestrel/internal/util/mounttable"
)

// Mounts records which file systems were mounted at a place, or above it, at some moment.
type Mounts struct {
	place string
	list  string
}

// MountsAt looks only at the kernel's table of mounts, so it returns even if the disk at the place hangs.
func MountsAt(place string) Mounts {
	place, _ = filepath.Abs(place) // empty if the working folder is gone
	m := Mounts{place: place}
	table, _ := mounttable.Read() // without the table, no change is ever seen
	for _, entry := range table {
		if within(place, entry.Mountpoint) {
			m.list += fmt.Sprintln(entry.ID, entry.Major, entry.Minor)
		}
	}
	return m
}

// FollowingLinks returns the mounts at the folder to which the place's symbolic links lead. It may hang with the disk.
func (m Mounts) FollowingLinks() Mounts {
	if folder := withoutLinks(m.place); folder != m.place {
		return MountsAt(folder)
	}
	return m
}

// Changed reports whether a file system has been mounted or unmounted there since.
func (m Mounts) Changed() bool {
	now := MountsAt(m.place)
	return now.list != "" && m.list != "" && now != m
}
