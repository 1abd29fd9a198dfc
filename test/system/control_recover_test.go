package system

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// readBack is what users get of a run: its blocks and decisions, and a hash of each file of its export.
func readBack(m *rig.Machines, run int, folder string) map[string]string {
	m.Do(fmt.Sprintf("export --run %d --format raw --out %s", run, folder))
	got := map[string]string{}
	for _, command := range []string{"blocks", "decisions --all"} {
		got[command] = m.Do(fmt.Sprintf("%s --run %d --json", command, run))
	}
	files, _ := filepath.Glob(m.Path(folder + "/*.raw"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			m.Fatal(err)
		}
		got[filepath.Base(file)] = fmt.Sprintf("%x", sha256.Sum256(data))
	}
	return got
}

func TestAFedRunOutlivesControlsDisksAndARack(t *testing.T) {
	rig.AlsoOnDisk(t)
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, true)
	m.Kill("control-0")
	if err := os.CopyFS(m.Path("backup"), os.DirFS(m.Path("data/control-0"))); err != nil {
		t.Fatal(err)
	}
	m.StartNode("control-0", "")
	m.Eventually("saved events", func() bool { return m.Runs()[0].Totals.Saved > 10 })
	m.Do("run stop --drain")
	m.Do("scrub")
	before := readBack(m, 1, "before")
	if len(before) < 3 || !strings.Contains(before["decisions --all"], `"saved"`) {
		t.Fatalf("the run reads as %v", before)
	}
	archives := slices.DeleteFunc(m.Segments(), func(file string) bool { return !strings.Contains(file, "store-1/archive") })

	for _, backup := range []string{"backup", ""} {
		m.ReplaceDisk("control-0", backup)
		m.ReplaceDisk("store-0", "")
		m.Eventually("the alarm", func() bool {
			return slices.ContainsFunc(rig.RowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool { return a.Name == "ledger_stale" })
		})
		if refusal := m.Run("run start --boards --site site.yaml", 1); !strings.Contains(refusal, "kestrel recover") {
			t.Errorf("a start is refused with %q", refusal)
		}
		m.Do("recover")
		if after := readBack(m, 1, "after"+backup); !maps.Equal(after, before) {
			t.Fatalf("before: %v\nafter:  %v", before, after)
		}
		m.Do("scrub")
	}
	if left := m.Segments(); slices.ContainsFunc(archives, func(file string) bool { return !slices.Contains(left, file) }) {
		t.Errorf("of %v, only %v are left", archives, left)
	}
	m.Do("audit --run 1")
	m.Do("recover")
	m.Do("run start --boards --wait 2m")
	m.AwaitBlocks(2, 1)
}

// besideAMirror returns the one of a rack's two stores whose loss leaves the rack a mirror of the ledger. The mirror
// goes to whichever store calls first.
func besideAMirror(m *rig.Machines, first, second string) string {
	if _, err := os.Stat(m.Path("data/" + first + "/mirror/ledger")); err != nil {
		return first
	}
	return second
}

// The interrupted command leaves the leader with a mirror that is already read. The next command's first call therefore
// completes the recovery, and the reply to that call is lost when the leader's term ends.
func TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid(t *testing.T) {
	t.Parallel()
	m := rig.StartMachinesWithDisks(t, rig.Small, 2)
	m.Do("run stop --drain")
	m.Do("scrub")
	m.Kill("control-0")
	dead := []string{besideAMirror(m, "store-0", "store-1"), besideAMirror(m, "store-2", "store-3")}
	for _, name := range dead {
		m.KillDisk(name)
	}
	if err := os.RemoveAll(m.Path("data/control-0")); err != nil {
		t.Fatal(err)
	}
	m.StartNode("control-0", "")
	first := m.Start("recover --site site.yaml")
	m.Await(first, "waiting for "+strings.Join(dead, ", "))
	m.Eventually("control to give up on the dead disks", func() bool {
		nodes := rig.RowsOf[model.Status](m, "status")[0].Nodes
		return !slices.ContainsFunc(nodes, func(n model.NodeStatus) bool { return slices.Contains(dead, n.Name) && n.Ready })
	})
	m.Signal(first, syscall.SIGKILL)
	m.Finish(first, -1)

	if said := m.Do("recover --lose-data"); !strings.Contains(said, "the ledger is recovered") || !strings.Contains(said, "the next run will be number") {
		t.Errorf("the command that recovered the ledger says %q", said)
	}
	if said := m.Do("recover --lose-data"); !strings.Contains(said, "Nothing to do") || !strings.Contains(said, "recovered it at") {
		t.Errorf("a further command says %q", said)
	}
}
