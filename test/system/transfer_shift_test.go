package system

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

var shiftFills = flag.Int("fills", 3, "the number of fills in the unattended shift")

// The test gives no command that changes anything, apart from `run start` and `run stop`. Nothing that dies comes back.
func TestAnUnattendedShiftLeavesEachSavedEventOnceAtTheDestination(t *testing.T) {
	python := cmp.Or(os.Getenv("PYARROW_PYTHON"), "python3")
	if exec.Command(python, "-c", "import pyarrow.parquet").Run() != nil {
		t.Skip("needs pyarrow in python3, or in the Python that PYARROW_PYTHON names")
	}
	rig.NeedsCores(t, 4)
	t.Parallel()
	m := rig.NewMachines(t)
	tape := m.NewTape()
	m.Write("register.sh", register)
	m.StartSite(strings.ReplaceAll(`
readout: [NET.1, NET.2]
farm: [{hosts: "NET.[10-13]", workers: 1}]
store: [{hosts: NET.30, disks: "store-[0-1]"}, {hosts: NET.31, disks: "store-[2-3]"}, {hosts: NET.32, disks: "store-[4-5]"}]
control: ["NET.[40-42]"]
mover: ["NET.[50-52]"]
spill_bytes: 0
transfer:
  to: [TAPE, {url: TAPE, format: parquet}, {url: TAPE, format: parquet, streams: [muons], columns: [run, event]}]
  free: true
  on_file: [sh, register.sh]
`, "TAPE", "file://"+tape), rig.Small)

	killMover := func() { m.Kill(m.AwaitMover("")) }
	killDisk := func(name string) func() {
		return func() {
			// The promises cover one rack at a time, so the repair of the last disk must be over.
			m.Eventually("every segment on two racks", func() bool {
				status := rig.RowsOf[model.Status](m, "status")[0]
				return status.Storage.UnderReplicated+status.Storage.Unchecked+len(status.Backlog.Awaited) == 0 &&
					!slices.ContainsFunc(status.Nodes, func(n model.NodeStatus) bool { return !n.Ready && n.Segments > 0 })
			})
			m.KillDisk(name)
		}
	}
	deaths := []func(){
		killDisk("store-0"), killMover, func() { m.Kill("farm-0") },
		func() { m.Kill(rig.RowsOf[model.Status](m, "status")[0].Leader) },
		killMover, func() { m.Kill("farm-1") }, killDisk("store-3"),
	}
	deaths = deaths[:min(len(deaths), 2*(*shiftFills-1))]
	dead := 0
	for fill := range *shiftFills {
		m.Do("run start --wait 2m")
		m.AwaitBlocks(len(m.Runs()), 2)
		for ; dead < len(deaths) && dead*(*shiftFills-1)/len(deaths) == fill; dead++ {
			deaths[dead]()
		}
		m.AwaitBlocks(len(m.Runs()), 1)
		m.Do("run stop")
	}
	awaitAllFreed(m)

	var saved, muons []string
	for _, run := range m.Runs() {
		if run.Damaged > 0 || run.Totals.Incomplete > 0 {
			t.Errorf("run %d has lost events: %+v", run.Number, run.Totals)
		}
		m.Do(fmt.Sprint("audit --run ", run.Number)) // which compares the freed events with the generator's
		for _, e := range rig.RowsOf[archive.Event](m, fmt.Sprint("events --run ", run.Number)) {
			if saved = append(saved, fmt.Sprint(e.Run, "/", e.ID)); slices.Contains(e.Streams, "muons") {
				muons = append(muons, fmt.Sprint(e.Run, "/", e.ID))
			}
		}
	}
	reader, _ := filepath.Abs("testdata/list_events.py")
	for folder, want := range map[string][]string{"parquet": saved, "parquet-muons": muons} {
		found := strings.Fields(m.Finish(m.StartAs(python, reader+" "+filepath.Join(tape, folder)), 0))
		slices.Sort(found)
		if slices.Sort(want); !slices.Equal(found, want) || len(want) == 0 {
			t.Errorf("pyarrow finds these events in %s:\n%v\nand the site has saved\n%v", folder, found, want)
		}
	}
	checkCatalogue(m, tape)
	t.Logf("%d fills with %d deaths saved %d events:\n%s", *shiftFills, dead, len(saved), m.Do("run list"))
}

// checkCatalogue checks that the hook has been told of every file in a folder, with its checksum, and of no other.
// A destination's mark belongs to no run.
func checkCatalogue(m *rig.Machines, folder string) {
	catalogue := readCatalogue(m)
	err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "/.kestrel/mark-") {
			return err
		}
		data, err := os.ReadFile(path)
		if r, found := catalogue["file://"+path]; !found || r.SHA256 != "" && r.SHA256 != fmt.Sprintf("%x", sha256.Sum256(data)) {
			m.Errorf("the catalogue has %+v for %s", r, path)
		}
		delete(catalogue, "file://"+path)
		return err
	})
	if err != nil || len(catalogue) > 0 {
		m.Errorf("the catalogue also has %v: %v", catalogue, err)
	}
}
