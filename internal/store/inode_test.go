package store_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/util/disk"
)

// On ext4 such a file can be neither examined, removed nor replaced.
func TestStoreStartsWithADamagedInodeAndRepairsIt(t *testing.T) {
	t.Parallel()
	image, folder := filepath.Join(t.TempDir(), "ext4"), t.TempDir()
	run := func(args ...string) error { return exec.Command(args[0], args[1:]...).Run() }
	mount := func() error { return run("mount", "-o", "loop,errors=continue", image, folder) }
	if _, err := exec.LookPath("debugfs"); err != nil || run("mkfs.ext4", "-q", "-O", "metadata_csum", image, "400M") != nil || mount() != nil {
		t.Skip("needs root, loop devices and e2fsprogs")
	}
	t.Cleanup(func() { _ = run("umount", folder) })
	ledger := new(fakeLedger)
	c := storetest.Start(t, 2, ledger.join, func(c *store.Config) {
		if c.Node.Index == 0 {
			c.FS = disk.Folder(folder)
		}
	})
	id, _ := put(t, c, segment.Archive, 60)
	c.Stop(0)
	// A mount namespace that was made meanwhile keeps the file system mounted, so the damage is done to a copy.
	whole := image
	image += "-damaged"
	if run("mount", "-o", "remount,ro", folder) != nil || run("umount", folder) != nil || run("cp", whole, image) != nil ||
		run("debugfs", "-w", "-R", "set_inode_field "+segfiles.Path(id)+" extra_isize 999", image) != nil || mount() != nil {
		t.Fatal("cannot damage the inode")
	}
	if _, err := os.Lstat(filepath.Join(folder, segfiles.Path(id))); !disk.Damaged(err) {
		t.Fatalf("the inode is not damaged: %v", err)
	}
	c.Restart(0)
	ledger.await(t, 0, "the damage is reported", damage)
	ledger.order(0, copyOrder(id, c.Nodes[1]))
	ledger.await(t, 0, "the new copy is offered", offers)
	c.Restart(0)
	if got, err := scan(c.Client(), id, []string{"store-0"}, nil); err != nil || len(got) != 180 || len(c.Sealed(0)) != 1 {
		t.Errorf("read %d events of %v: %v", len(got), c.Sealed(0), err)
	}
	if damaged := c.Metrics(0).Counter("damaged_segments").Value(); damaged != 1 {
		t.Errorf("found damage %d times", damaged)
	}
}
