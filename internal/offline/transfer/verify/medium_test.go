package verify

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADeviceIsInMemoryIfAnyOfItsPartsIs(t *testing.T) {
	sys := t.TempDir()
	device := func(name string, parts ...string) string {
		folder := filepath.Join(sys, "devices", name)
		err := os.MkdirAll(folder+"/slaves", 0o700)
		for _, part := range parts {
			err = errors.Join(err, os.Symlink(part, filepath.Join(folder, "slaves", filepath.Base(part))))
		}
		if err != nil {
			t.Fatal(err)
		}
		return folder
	}
	disk, memory := device("pci0/block/sda/sda1"), device("virtual/block/ram0/ram0p1")
	volume := device("virtual/block/dm-0", disk, memory)
	device("virtual/block/md0", device("virtual/block/zram0"))
	for folder, want := range map[string]bool{
		volume:                               true,
		device("virtual/block/dm-1", volume): true,
		device("virtual/block/md0/md0p1"):    true,
		device("virtual/block/dm-2", disk):   false,
	} {
		if got := mediumOfBlockDevice(folder, maxLayers); got.inMemory != want {
			t.Errorf("%s is on %+v", folder, got)
		}
	}
}

func TestHidingPartOfSysNeitherPassesADeletedImageNorStopsAPlainDisk(t *testing.T) {
	disk, image, server := unix.Mkdev(8, 0), unix.Mkdev(7, 0), unix.Mkdev(709, 9) // Lustre makes its number up
	for _, hidden := range []string{"sys", "sys/dev/block/*", "sys/devices/virtual", "sys/devices/virtual/block/loop0/loop", "proc"} {
		root := t.TempDir()
		var errs []error
		place := func(name string) string {
			errs = append(errs, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
			return filepath.Join(root, name)
		}
		for name, text := range map[string]string{
			"proc/partitions":                                   "major minor  #blocks  name\n\n   8        0  1024 sda\n   7        0  64 loop0\n",
			"sys/devices/pci0/block/sda/dev":                    "8:0\n",
			"sys/devices/virtual/block/loop0/loop/backing_file": "/tape.img (deleted)\n",
		} {
			errs = append(errs, os.WriteFile(place(name), []byte(text), 0o600))
		}
		for number, folder := range map[string]string{"8:0": "pci0/block/sda", "7:0": "virtual/block/loop0"} {
			target := "../../devices/" + folder
			errs = append(errs, os.Symlink(target, place("sys/dev/block/"+number)), os.Symlink(target, place("sys/class/block/"+filepath.Base(folder))))
		}
		names, err := filepath.Glob(filepath.Join(root, hidden))
		for _, name := range names {
			errs = append(errs, os.RemoveAll(name))
		}
		if err := errors.Join(append(errs, err)...); err != nil {
			t.Fatal(err)
		}
		for number, lasts := range map[uint64]bool{disk: true, server: true, image: false} {
			if got := mediumOfDevice(root, number, maxLayers); got == (medium{}) != lasts {
				t.Errorf("without %s, device %s is on %+v", hidden, deviceName(number), got)
			}
		}
	}
}
