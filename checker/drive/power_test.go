package drive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel-checker/record"
)

func TestAPowerCutLosesOnlyUnsyncedWrites(t *testing.T) {
	if err := CanCutPower(t.TempDir()); err != nil {
		t.Skip("needs root, mkfs.ext4 and loop devices:", err)
	}
	c, store := &cluster{dir: t.TempDir(), images: true}, record.Node{Role: "store"}
	nodes := []record.Node{store}
	if err := c.makeImages(nodes); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.unmountAll(nodes); err != nil {
			t.Error(err)
		}
	})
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
