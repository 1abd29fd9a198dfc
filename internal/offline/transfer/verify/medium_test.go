package verify

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
