package disk

import (
	"bytes"
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADiskWithSectorsOf16KiBIsWrittenAndRead(t *testing.T) {
	dir := t.TempDir()
	mount := exec.Command("sh", "-ec", `truncate -s 400M image; mkdir disk; mkfs.xfs -q -b size=16384 -s size=16384 image
		device=$(losetup --find --show --sector-size 16384 image); trap 'losetup --detach $device' EXIT; mount $device disk`)
	mount.Dir = dir
	if said, err := mount.CombinedOutput(); err != nil {
		t.Skipf("such a disk takes root, mkfs.xfs and Linux 6.15: %s", said)
	}
	folder := Folder(filepath.Join(dir, "disk"))
	t.Cleanup(func() { _ = unix.Unmount(string(folder), unix.MNT_DETACH) })

	want, got := Aligned(BlockBytes), Aligned(BlockBytes)
	copy(want, "one block")
	out, err := Uncached{folder}.Create("file")
	if err != nil {
		t.Fatal(err)
	}
	_, err = out.WriteAt(want, BlockBytes)
	if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
		t.Fatal(err)
	}
	in, err := folder.Open("file", Device)
	if err != nil {
		t.Fatal(err)
	}
	_, err = in.ReadAt(got, BlockBytes)
	if err := errors.Join(err, in.Close()); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %q: %v", got[:16], err)
	}
}
