package system

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/test/system/rig"
)

func archiveBytes(m *rig.Machines) (sum int64) {
	for _, file := range m.Segments() {
		if info, err := os.Stat(file); err == nil {
			sum += info.Size()
		}
	}
	return sum
}

func TestARunIsTransferredFreedAndReadFromTheFarSide(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	port := 20000 + 8*rand.IntN(1500)
	m.StartS3(port)
	to := fmt.Sprintf("s3://tape/2027?endpoint=http://%s20:%d", m.Net, port)
	if refusal := m.Run("transfer --site site.yaml --run 1 --to "+to, 1); !strings.Contains(refusal, "--follow") {
		t.Errorf("a run under way is refused with %q", refusal)
	}
	tape := m.NewTape()
	copying := m.Start("transfer --site site.yaml --run 1 --follow --to file://" + tape)
	follow := "transfer --site site.yaml --run 1 --follow --to " + to
	m.Programs["transfer"] = m.Start(follow)
	m.Await(m.Programs["transfer"], "block 3")
	m.Kill("s3")
	m.Kill("transfer")
	m.StartS3(port)
	m.Programs["transfer"] = m.Start(follow)
	m.Do("run stop --drain")
	m.Finish(m.Programs["transfer"], 0)
	m.Finish(copying, 0)
	m.Do("scrub")
	freedKeys := regexp.MustCompile(`,"freed_to":"[^"]*"|,"stores":\[[^]]*\]`)
	read := func(folder string) map[string]string {
		got := readBack(m, 1, folder)
		got["blocks"] = freedKeys.ReplaceAllString(got["blocks"], "")
		got["events"] = freedKeys.ReplaceAllString(m.Do("events --json"), "")
		got["replay"] = m.Do("replay --json")
		return got
	}
	before, full := read("before"), archiveBytes(m)

	free := "transfer --site site.yaml --run 1 --free --workers 1 --to " + to
	for _, victims := range [][]string{{"transfer"}, {"transfer", "store-0", "control-0"}} {
		m.Programs["transfer"] = m.Start(free)
		m.Await(m.Programs["transfer"], fmt.Sprint("block ", m.Runs()[0].Blocks-2))
		for _, name := range victims {
			_ = m.Programs[name].Process.Kill() // a transfer may have beaten us to it
			if _ = m.Programs[name].Wait(); name != "transfer" {
				m.StartNode(name, "")
			}
		}
	}
	m.Run(free, 0)
	m.Eventually("the room", func() bool { return archiveBytes(m) < full/4 })

	m.ReplaceDisk("control-0", "")
	m.ReplaceDisk("store-1", "")
	m.Eventually("the refusal", func() bool { return strings.Contains(m.Do("status --json"), "ledger_stale") })
	m.Do("recover")
	m.Do("scrub")
	if after := read("after"); !maps.Equal(after, before) || !strings.Contains(after["events"], "sha256") || archiveBytes(m) > full/4 {
		t.Fatalf("%d of %d bytes are on the stores\nbefore: %v\nafter:  %v", archiveBytes(m), full, before, after)
	}
	m.Do("audit")
	m.Do("menu try current --run 1 --stream muons")
	for _, b := range rig.RowsOf[archive.Summary](m, "blocks") {
		if b.Events > 0 && !strings.HasPrefix(b.FreedTo, "s3://tape/2027/run-1") {
			t.Errorf("block %d is freed to %q", b.Block, b.FreedTo)
		}
	}
	if history := m.Do("history"); strings.Count(history, "transfer free") != 1 || strings.Contains(history, "destroyed") {
		t.Errorf("the history is\n%s", history)
	}
	_ = filepath.WalkDir(m.Path("data"), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(rig.S3Secret)) {
			t.Errorf("%s has the secret", path)
		}
		return nil
	})

	m.Kill("s3")
	if got := m.Do("decisions --all --json"); got != before["decisions --all"] {
		t.Errorf("without the destination, the decisions are\n%s", got)
	}
	for _, command := range []string{"events", "export", "replay", "audit", "menu try current --run 1 --stream muons"} {
		if failure := m.Run(command+" --site site.yaml", 1); !strings.Contains(failure, "freed from the stores, at s3://tape/2027/run-1") {
			t.Errorf("%s fails with %q", command, failure)
		}
	}
	m.Do("transfer --run 1 --free --to file://" + tape)
	if after := read("again"); !maps.Equal(after, before) {
		t.Errorf("before: %v\nfrom the second copy: %v", before, after)
	}
}
