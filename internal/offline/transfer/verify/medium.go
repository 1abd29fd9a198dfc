package verify

// This file finds out what a folder is kept on, through every layer that this machine's kernel shows.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/mounttable"
)

// maxLayers ends the search where mounts hide what they are made of, and so seem to lie on each other.
const maxLayers = 16

// madeUpDevice matches the names of the block devices that are kept in memory, in a file or on other devices.
var madeUpDevice = regexp.MustCompile(`^(ram|zram|nullb|loop|dm-|md)`)

// medium is what a folder is kept on. The zero value stands for any storage that lasts.
type medium struct {
	inMemory bool
	// overlay is the device number of the overlay file system that has the folder, if one does. Nothing shows what its upper
	// layer is kept on. That of a diskless machine is memory, and that of a container goes with the container.
	overlay uint64
	// nameless is the last name of the disk image that has the folder, if the image's file has been deleted or is a memfd.
	nameless string
	// unknown says why the layers could not be seen, if so.
	unknown string
}

// frailest returns the least lasting medium of some parts, since a file system is lost with any of its parts.
func frailest(parts []string, layers int, mediumOf func(string, int) medium) (frail medium) {
	for _, part := range parts {
		if layers > 0 && !frail.inMemory {
			if m := mediumOf(part, layers-1); m != (medium{}) {
				frail = m
			}
		}
	}
	return frail
}

// mediumOf returns what a folder is kept on, or would be once it is made.
func mediumOf(path string, layers int) medium {
	var system unix.Statfs_t
	var file unix.Stat_t
	switch err := errors.Join(unix.Statfs(path, &system), unix.Stat(path, &file)); {
	case errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path:
		return mediumOf(filepath.Dir(path), layers)
	case err != nil:
		return medium{unknown: err.Error()}
	case file.Mode&unix.S_IFMT == unix.S_IFBLK:
		file.Dev = file.Rdev
	case system.Type == unix.OVERLAYFS_SUPER_MAGIC:
		return medium{overlay: file.Dev}
	case system.Type == unix.TMPFS_MAGIC || system.Type == unix.RAMFS_MAGIC:
		return medium{inMemory: true}
	case system.Type == unix.FUSE_SUPER_MAGIC || system.Type == unix.BTRFS_SUPER_MAGIC:
		return mediumOfMount(path, file.Dev, system, layers)
	}
	return mediumOfDevice("/", file.Dev, layers)
}

// mediumOfDevice looks a device's number up under a root. A server's file system has a number that names no device.
// A container may hide the folder of the numbers in /sys, and the device is then found by its name.
func mediumOfDevice(root string, number uint64, layers int) medium {
	byNumber := filepath.Join(root, "sys/dev/block")
	devices, _ := os.ReadDir(byNumber) // one that cannot be read counts as hidden
	if slices.ContainsFunc(devices, func(d fs.DirEntry) bool { return d.Name() == deviceName(number) }) {
		return mediumOfBlockDevice(filepath.Join(byNumber, deviceName(number)), layers)
	} else if len(devices) > 0 || unix.Major(number) == 0 {
		return medium{}
	}
	partitions, err := os.ReadFile(filepath.Join(root, "proc/partitions"))
	if err != nil {
		return medium{unknown: err.Error()}
	}
	for line := range strings.Lines(string(partitions)) {
		if f := strings.Fields(line); len(f) == 4 && f[0]+":"+f[1] == deviceName(number) && madeUpDevice.MatchString(f[3]) {
			return mediumOfBlockDevice(filepath.Join(root, "sys/class/block", f[3]), layers)
		}
	}
	return medium{}
}

func deviceName(number uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
}

// mediumOfMount judges a file system whose device number names no device. It goes by the sources in the table of mounts.
// A FUSE program that names none may still pass on the size of the memory that it uses.
func mediumOfMount(path string, device uint64, system unix.Statfs_t, layers int) medium {
	var file unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &file) // without the mount's ID, the device's number must do
	table, err := mounttable.Read()
	if err != nil {
		return medium{unknown: err.Error()}
	}
	var sources []string
	for _, mount := range table {
		var other unix.Statfs_t
		switch own := unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device || file.Mnt_id != 0 && uint64(mount.ID) == file.Mnt_id; {
		case own && strings.Contains(mount.FSType, "overlay"):
			return medium{overlay: device}
		case own && filepath.IsAbs(mount.Source): // and so is no server's
			sources = filepath.SplitList(mount.Source)
		case mount.FSType == "tmpfs" && system.Files > 0 && unix.Statfs(mount.Mountpoint, &other) == nil:
			if other.Type == unix.TMPFS_MAGIC && other.Blocks == system.Blocks && other.Files == system.Files {
				return medium{inMemory: true}
			}
		}
	}
	holdsNothing := func(source string) bool { // such as /dev/fuse, or a path that the mount hides
		var file unix.Stat_t
		return unix.Stat(source, &file) != nil || file.Dev == device || file.Mode&unix.S_IFMT == unix.S_IFCHR
	}
	return frailest(slices.DeleteFunc(sources, holdsNothing), layers, mediumOf)
}

// mediumOfBlockDevice takes a device's folder in /sys. It knows a RAM disk, and sees through a loop device, the device
// mapper and a RAID.
func mediumOfBlockDevice(folder string, layers int) medium {
	const virtual = "/devices/virtual/block/"
	folder, err := filepath.EvalSymlinks(folder)
	sys, name, found := strings.Cut(folder, virtual)
	if err != nil {
		return medium{unknown: err.Error()}
	} else if !found {
		return medium{}
	}
	name, _, _ = strings.Cut(name, "/") // a partition's name may follow
	disk := sys + virtual + name
	if strings.HasPrefix(name, "ram") || strings.HasPrefix(name, "zram") || strings.HasPrefix(name, "nullb") {
		return medium{inMemory: true}
	}
	image, err := os.ReadFile(disk + "/loop/backing_file")
	if err != nil && strings.HasPrefix(name, "loop") {
		return medium{unknown: err.Error()}
	} else if err != nil {
		parts, _ := filepath.Glob(disk + "/slaves/*") // the pattern is valid
		return frailest(parts, layers, mediumOfBlockDevice)
	}
	if name, deleted := strings.CutSuffix(string(image), " (deleted)\n"); deleted {
		return medium{nameless: name}
	}
	number, _ := os.ReadFile(folder + "/dev") // maxLayers ends the search without it
	for above := filepath.Dir(string(image)); ; above = filepath.Dir(above) {
		var file unix.Stat_t
		if unix.Stat(above, &file) == nil && deviceName(file.Dev)+"\n" != string(number) {
			return frailest([]string{above}, layers, mediumOf)
		} else if above == filepath.Dir(above) { // the device is mounted over its own file, which is out of sight
			return medium{}
		}
	}
}
