package drive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel-checker/record"
)

// storeWithImage returns a cluster of one store, which has a file system of its own.
func storeWithImage(t *testing.T) (*cluster, []record.Node) {
	if err := CanCutPower(t.TempDir()); err != nil {
		t.Skip("needs root, mkfs.ext4 and loop devices:", err)
	}
	c, nodes := &cluster{dir: t.TempDir(), images: true}, []record.Node{{Role: "store"}}
	if err := c.makeImages(nodes); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.unmountAll(nodes); err != nil {
			t.Error(err)
		}
	})
	return c, nodes
}

func TestAPowerCutLosesOnlyUnsyncedWrites(t *testing.T) {
	c, nodes := storeWithImage(t)
	store := nodes[0]
	synced, unsynced := filepath.Join(c.folder(store), "synced"), filepath.Join(c.folder(store), "unsynced")
	if err := errors.Join(os.WriteFile(synced, []byte("data"), 0o644), c.sync(store), os.WriteFile(unsynced, []byte("data"), 0o644), c.cutPower(nodes)); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(synced); string(data) != "data" {
		t.Errorf("the synced file has %q: %v", data, err)
	}
	if data, _ := os.ReadFile(unsynced); len(data) > 0 {
		t.Errorf("the file that was not synced has %q", data)
	}
}

// A second mount keeps a file system alive in the same way as another namespace's copy of the first.
func TestAPowerCutFailsIfTheDiskStaysShutDown(t *testing.T) {
	c, nodes := storeWithImage(t)
	elsewhere := t.TempDir()
	if err := syscall.Mount(c.folder(nodes[0]), elsewhere, "", syscall.MS_BIND, ""); err != nil {
		t.Fatal(err)
	}
	if err := c.cutPower(nodes); err == nil || !strings.Contains(err.Error(), "still shut down") {
		t.Errorf("the power cut gave %v", err)
	}
	if err := syscall.Unmount(elsewhere, syscall.MNT_DETACH); err != nil {
		t.Error(err)
	}
}
