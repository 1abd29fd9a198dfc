package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
)

// medium is what a folder is kept on. The zero value stands for any storage that lasts.
type medium struct {
	inMemory bool
	// overlay is the device number of the overlay file system that has the folder, if one does. Nothing shows what its upper
	// layer is kept on. That of a diskless machine is memory, and that of a container goes with the container.
	overlay uint64
}

// checkLasts refuses a folder that may not outlast the stores. It accepts memory or an overlay only if every store is on
// this machine and would lose its events at the same moment, as those of a rehearsal may.
func checkLasts(folder string, s *site.Site, stores []site.Node, dirs []string) error {
	there := mediumOf(folder)
	outlasts := func(n site.Node) bool {
		return !slices.ContainsFunc(dirs, func(dir string) bool {
			machine := *s
			machine.Dir = dir
			own := machine.DiskDir(n)
			_, err := os.Stat(own)
			here := mediumOf(filepath.Join(own, segment.Archive.String()))
			return err == nil && (here.inMemory || here == there)
		})
	}
	switch {
	case there == medium{} || len(stores) > 0 && !slices.ContainsFunc(stores, outlasts):
		return nil
	case there.inMemory:
		return fmt.Errorf("%s is in memory, so a restart would lose the events that the stores had freed; choose a folder on a disk", folder)
	}
	return fmt.Errorf("%s is on an overlay, like the root of a diskless machine or a container, so a restart may lose the events that the stores had freed; "+
		"mount a disk there, or choose another folder", folder)
}

// mediumOf returns what a folder is kept on, or would be once it is made.
func mediumOf(path string) medium {
	var system unix.Statfs_t
	var file unix.Stat_t
	switch err := errors.Join(unix.Statfs(path, &system), unix.Stat(path, &file)); {
	case errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path:
		return mediumOf(filepath.Dir(path))
	case err != nil: // nothing can be read back from there either
		return medium{}
	case system.Type == unix.OVERLAYFS_SUPER_MAGIC:
		return medium{overlay: file.Dev}
	case system.Type == unix.TMPFS_MAGIC || system.Type == unix.RAMFS_MAGIC:
		return medium{inMemory: true}
	}
	return mediumOfDevice(file.Dev)
}

// mediumOfDevice sees through a RAM disk, and through a loop device to what its file is kept on.
func mediumOfDevice(number uint64) medium {
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
	virtual, found := strings.CutPrefix(device, "/sys/devices/virtual/block/")
	if err != nil || !found {
		return medium{}
	}
	disk, _, _ := strings.Cut(virtual, "/") // a partition's name may follow
	if image, err := os.ReadFile(filepath.Join("/sys/block", disk, "loop/backing_file")); err == nil {
		folder := filepath.Dir(string(image))
		for file := new(unix.Stat_t); unix.Stat(folder, file) != nil || file.Dev == number; folder = filepath.Dir(folder) {
			if folder == filepath.Dir(folder) { // the device is mounted over its own file, which is out of sight
				return medium{}
			}
		}
		return mediumOf(folder)
	}
	return medium{inMemory: strings.HasPrefix(disk, "ram") || strings.HasPrefix(disk, "zram")}
}
