package system

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestADeadDiskCostsOnlyItselfAndIsReplacedInOneStep(t *testing.T) {
	rig.AlsoOnDisk(t)
	t.Parallel()
	m := rig.StartMachinesWithDisks(t, rig.Small, 3)
	hasSegments := func(store string) func() bool {
		return func() bool {
			files, _ := filepath.Glob(m.Path("data/" + store + "/*/*.seg"))
			return len(files) > 0
		}
	}
	m.Eventually("segments on store-0", hasSegments("store-0"))
	m.KillDisk("store-0") // the first of its process
	m.AwaitAlarm("store_disk_missing", "store-0")
	m.AwaitBlocks(1, 2) // which needs the other disks of that process, since there are only two racks
	m.Do("run stop --drain")
	m.Do("scrub")

	// The place stays empty through a restart, even if the machine has lost its notes.
	m.Kill("store-0")
	if err := os.RemoveAll(m.Path("data/places-v1")); err != nil {
		t.Fatal(err)
	}
	m.StartNode("store-0", "")
	m.Await(m.Programs["store-0"], "has had a disk")
	m.Do("run start --wait 30s")
	m.AwaitBlocks(2, 2)
	if shown := m.Run("disk show data/store-0", 0); !strings.Contains(shown, "not formatted") || hasSegments("store-0")() {
		t.Fatalf("without its disk, the place is\n%s", shown)
	}

	m.Run("disk format data/store-0", 0)
	m.Eventually("segments on the new disk", hasSegments("store-0"))
	m.Do("run stop --drain")
	m.Do("scrub")
	m.Do("audit --run 1")
	m.Do("audit --run 2")
	if history := m.Do("history"); strings.Count(history, "disk replaced") != 1 {
		t.Errorf("the history is\n%s", history)
	}
}

// Opening a named pipe that nobody writes never returns, just as a call to a dead disk may not.
func TestADiskThatHangsForGoodIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	probe := t.TempDir()
	if err := errors.Join(unix.Mount("tmpfs", probe, "tmpfs", 0, ""), unix.Unmount(probe, 0)); err != nil {
		t.Skip("the test needs the privilege to mount:", err)
	}
	m := rig.StartMachinesWithDisks(t, rig.Small, 2)
	place := m.Path("data/store-1")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	mountNewDisk := func() {
		must(unix.Mount("tmpfs", place, "tmpfs", 0, ""))
		m.Run("disk format data/store-1", 0)
	}
	t.Cleanup(func() { _ = unix.Unmount(place, unix.MNT_DETACH) })
	m.Kill("store-0")
	m.KillDisk("store-1")
	mountNewDisk()
	must(errors.Join(os.Mkdir(place+"/mirror", 0o750), unix.Mkfifo(place+"/mirror/ledger", 0o640)))
	m.StartNode("store-0", "")
	m.Eventually("a store that hangs", func() bool {
		return slices.ContainsFunc(statusOf(m).Nodes, func(n model.NodeStatus) bool { return n.Name == "store-1" && n.Alive && !n.Ready })
	})

	must(unix.Unmount(place, unix.MNT_DETACH))
	mountNewDisk()
	m.Await(m.Programs["store-0"], "calls to it still hang")
	m.Eventually("segments on the new disk", func() bool {
		files, _ := filepath.Glob(place + "/*/*.seg")
		return len(files) > 0
	})
	m.Do("run stop --drain")
	m.Do("audit")
}
