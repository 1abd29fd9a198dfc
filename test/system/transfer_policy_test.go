package system

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

const siteWithMovers = `
readout: [NET.1]
farm: [{hosts: NET.2, workers: 1}]
store: [NET.3, NET.4]
control: [NET.5]
mover: [NET.6, NET.7]
`

// register is a hook that appends what it is told to a catalogue, unless that is down.
const register = `if [ -e catalogue-down ]; then echo "the catalogue is down"; exit 1; fi; cat >> catalogue`

// registration is a line of that catalogue.
type registration struct {
	Kind, URL, File, SHA256 string
	Run                     int
}

func readCatalogue(m *rig.Machines) map[string]registration {
	text, err := os.ReadFile(m.Path("catalogue"))
	byURL := map[string]registration{}
	for line := range strings.Lines(string(text)) {
		var r registration
		if err = json.Unmarshal([]byte(line), &r); err != nil {
			break
		}
		byURL[r.URL] = r
	}
	if err != nil {
		m.Fatal(err)
	}
	return byURL
}

// awaitAlarmSaying waits for an alarm whose message has some text.
func awaitAlarmSaying(m *rig.Machines, name, text string) {
	m.Helper()
	m.Eventually(name+" saying "+text, func() bool {
		return slices.ContainsFunc(rig.RowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool { return a.Name == name && strings.Contains(a.Message, text) })
	})
}

func awaitAllFreed(m *rig.Machines) {
	m.Helper()
	m.Eventually("every run to be transferred and freed", func() bool {
		return !slices.ContainsFunc(m.Runs(), func(r model.RunInfo) bool { return !r.Transferred }) && rig.RowsOf[model.Status](m, "status")[0].Transfer.FreeableBlocks == 0
	})
}

func TestTheSiteTransfersToTwoPlacesThroughAPausedMoverAndADeadCatalogue(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	t.Parallel()
	m := rig.NewMachines(t)
	port, tape := 20000+8*rand.IntN(1500), m.NewTape()
	m.StartS3(port)
	bucket := fmt.Sprintf("s3://tape/2027?endpoint=http://%s20:%d", m.Net, port)
	m.Write("register.sh", register)
	m.Write("catalogue-down", "")
	m.StartSite(siteWithMovers+fmt.Sprintf("transfer: {to: [%q, file://%s], free: true, on_file: [sh, register.sh]}", bucket, tape), rig.Small)
	m.Do("run start --wait 2m")
	awaitAlarmSaying(m, "transfer_failing", "the catalogue is down")
	awaitMoreFreed := func() {
		before := m.Runs()[0].Blocks
		m.Eventually("more blocks to be freed under beam", func() bool { return m.Runs()[0].FreedBlocks > before })
	}
	awaitMoreFreed()

	paused := m.AwaitMover("") // it keeps its locks at both destinations
	m.Signal(m.Programs[paused], syscall.SIGSTOP)
	successor := m.AwaitMover(paused)
	awaitMoreFreed()
	m.Signal(m.Programs[paused], syscall.SIGCONT)
	m.Await(m.Programs[paused], "the turn has ended")
	if refusal := m.Run("transfer --site site.yaml --run 1 --follow --to file://"+tape, 1); !strings.Contains(refusal, "one writer at a time") {
		t.Errorf("a command beside the mover is refused with %q", refusal)
	}
	if err := os.Remove(m.Path("catalogue-down")); err != nil {
		t.Fatal(err)
	}
	m.Kill(successor)
	m.Do("run next")
	m.AwaitBlocks(2, 1)
	m.Do("run stop --drain")
	awaitAllFreed(m)

	counts := map[string]uint64{}
	for _, r := range readCatalogue(m) {
		counts[fmt.Sprint(r.Kind, r.Run)]++
	}
	for _, run := range m.Runs() {
		m.Do(fmt.Sprint("audit --run ", run.Number))
		decisions := fmt.Sprint("decisions --all --json --run ", run.Number)
		for _, from := range []string{bucket, "file://" + tape} {
			if m.Run(decisions+" --from "+from, 0) != m.Do(decisions) {
				t.Errorf("%s has other decisions of run %d than the site", from, run.Number)
			}
		}
		if counts[fmt.Sprint("archive", run.Number)] != 2*run.FreedBlocks || counts[fmt.Sprint("manifest", run.Number)] != 2 || *run.CopiedBlocks != run.Blocks {
			t.Errorf("run %d is %+v, and the catalogue has %v", run.Number, run.RunTransfer, counts)
		}
	}
	if history := m.Do("history"); strings.Contains(history, "transfer loss") {
		t.Errorf("a change of turn was taken for a loss:\n%s", history)
	}
}

// Any disk is fuller than this policy allows, so the site frees whatever it may.
func TestLackOfRoomFreesNothingThatADestinationLacksOrHasLost(t *testing.T) {
	t.Parallel()
	m := rig.NewMachines(t)
	tape := m.NewTape()
	m.Write("tables", "a file is in the way")
	m.StartSite(siteWithMovers+fmt.Sprintf(`
transfer:
  to: [file://%s, {url: "file://%s", format: root, streams: [muons, mouns]}]
  free: {or_above: 0.00001%%}
  alarm_after: 5s`, tape, m.Path("tables")), rig.Small)
	m.Do("run start --wait 2m")
	awaitAlarmSaying(m, "transfer_stream_unknown", "no stream mouns")
	awaitAlarmSaying(m, "transfer_failing", "not a directory")
	awaitAlarmSaying(m, "transfer_behind", "root-muons")
	m.Do("run stop --drain")
	m.Eventually("the archives", func() bool { return rig.RowsOf[model.Status](m, "status")[0].Transfer.Destinations[0].WaitingRuns == 0 })
	if shown := m.Do("transfer status"); !strings.Contains(shown, "not a directory") || !strings.Contains(shown, "has the turn") {
		t.Errorf("the status is\n%s", shown)
	}

	archives, _ := filepath.Glob(tape + "/run-1/*.seg")
	for _, path := range archives {
		data, err := os.ReadFile(path)
		if err == nil {
			data[len(data)/2] ^= 1
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Remove(m.Path("tables")); err != nil {
		t.Fatal(err)
	}
	awaitAlarmSaying(m, "destination_lost_files", tape)
	m.Eventually("the files to be copied again", func() bool { return m.Runs()[0].Transferred })
	if run := m.Runs()[0]; run.FreedBlocks > 0 {
		t.Fatalf("%d blocks were freed", run.FreedBlocks)
	}
	m.Run("replay --run 1 --from file://"+tape, 0)

	m.Do("transfer trust")
	awaitAllFreed(m)
	if m.Do("audit --run 1"); m.Runs()[0].FreedBlocks != uint64(len(archives)) {
		t.Errorf("of %d archives, these are freed:\n%s", len(archives), m.Do("run list"))
	}
}

func TestAFillWaitsForItsTransferAndCanKillMovers(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	tape := s.NewTape()
	s.Write("scenario.yaml", rig.Small+`
beam: [{for: 4s, rate: 1.0}]
steps: [{at: 2s, do: wipe, role: mover, count: 2, for: 1s}]
transfer: {to: [file://`+tape+`], free: true}`)
	s.Run("fill scenario.yaml --report report.json", 0)
	if got, want := strings.Count(s.Run("events --json --run 1 --from file://"+tape, 0), "\n"), s.Report("report.json").Saved; uint64(got) != want || got == 0 {
		t.Errorf("the destination has %d events of %d", got, want)
	}
}

func TestAPolicyThatIsAddedLaterMovesPayloadsAndFreesNothingWithoutThem(t *testing.T) {
	t.Parallel()
	s := newDigitSite(t, rig.Small, "")
	m, tape := s.Machines, s.NewTape()
	payload := filepath.Join(tape, "run-2", "payload-"+s.put(2, 1, "--run 2")+".tar")
	file, err := os.ReadFile(m.Path("site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	restartControlWith := func(free bool) {
		m.Write("site.yaml", fmt.Sprintf("%s\ntransfer: {to: [%[2]s, {url: %[2]s, format: parquet}], from_run: 2, free: %v}", file, "file://"+tape, free))
		m.Kill("control-0")
		m.StartNode("control-0", "")
	}
	awaitTransferred := func() { s.awaitRun(2, "is transferred", func(r model.RunInfo) bool { return r.Transferred }) }
	restartControlWith(false)
	m.StartNode("mover-0", "")
	s.awaitTaken(2)
	m.Do("run stop")
	awaitTransferred()
	if err := os.Remove(payload); err != nil {
		t.Fatal(err)
	}

	restartControlWith(true)
	m.AwaitAlarm("transfer_policy_differs", "mover-0")
	m.StartNode("mover-1", "")
	awaitAlarmSaying(m, "destination_lost_files", filepath.Base(payload))
	if awaitTransferred(); m.Runs()[1].FreedBlocks > 0 {
		t.Fatal("blocks were freed into a folder that had lost their payload")
	}
	m.Do("transfer trust")
	s.awaitRun(2, "is freed", func(r model.RunInfo) bool { return r.FreedBlocks > 0 })
	m.Run("replay --run 2 --from file://"+tape, 0)
	if first := m.Runs()[0]; first.CopiedBlocks != nil || first.FreedBlocks > 0 {
		t.Errorf("the run before from_run is %+v", first.RunTransfer)
	}
}
