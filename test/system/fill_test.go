package system

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func temporaryFiles(s rig.Scratch) int {
	entries, err := os.ReadDir(s.Path("tmp"))
	if err != nil {
		s.Fatal(err)
	}
	return len(entries)
}

func TestFillThenNextRunThenUp(t *testing.T) {
	rig.AlsoOnDisk(t)
	s := rig.New(t)
	s.Write("faults.yaml", rig.Small+`
beam: [{for: 4s}]
steps:
  - {at: 1s, do: kill, role: farm, for: 1s}
  - {at: 1s, do: hold_stage2, for: 1s}
  - {at: 2s, do: wipe, role: store, for: 500ms}
  - {at: 3s, do: pause, role: farm}`)
	s.Run("fill faults.yaml --dir data --report first.json", 0)
	first := s.Report("first.json")
	if first.Run != 1 || first.Events != 800 || first.Rejected+first.Saved != 800 || first.Saved == 0 || first.BlocksComplete != 8 {
		t.Errorf("first run: %+v", first)
	}
	if len(first.Faults) != 4 || len(first.Faults[0].Nodes) != 1 || first.CPUS["farm"] <= 0 || len(first.Deaths) > 0 {
		t.Errorf("first run: %+v", first)
	}

	s.Write("strict.yaml", strings.Replace(rig.Small, "max_residence: 2m", "max_residence: 2m, shed: required", 1)+"beam: [{for: 1s}]")
	s.Run("fill strict.yaml --dir data --rate 100 --report second.json", 1)
	second := s.Report("second.json")
	if second.Run != 2 || second.Events != 100 || second.Counters["events_in"] != 2*100 || len(second.Violations) != 1 {
		t.Errorf("second run: %+v", second)
	}

	up := s.Start("up --dir data")
	s.Await(up, "ready: ")
	if events := s.Run("events --dir data --run 1 --json", 0); strings.Count(events, `"sha256"`) != int(first.Saved) {
		t.Errorf("%d were saved, and after a restart there are:\n%s", first.Saved, events)
	}
	if refusal := s.Run("fill strict.yaml --dir data", 1); !strings.Contains(refusal, "is running in") {
		t.Errorf("a second user of the folder: %s", refusal)
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}

func TestFillLeavesNothingBehind(t *testing.T) {
	for signal, status := range map[syscall.Signal]int{syscall.SIGINT: 130, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			s := rig.New(t)
			s.Write("s.yaml", rig.Small+"beam: [{for: 5m}]\nsteps: [{at: 0s, do: pause, role: farm, count: 2}]")
			p := s.Start("fill s.yaml")
			s.Await(p, "Run 1 starts")
			s.Eventually("a stopped process", func() bool { return slices.Contains(s.States(), "T") })
			s.Signal(p, signal)
			s.Finish(p, status)
			s.AwaitNoProcess()
			if temporaryFiles(s) > 0 {
				t.Error("the temporary folder is still there")
			}
		})
	}
}

func TestFillThatCannotDrainFailsAndEnds(t *testing.T) {
	s := rig.New(t)
	s.Write("s.yaml", rig.Small+"beam: [{for: 1s}]\nsteps: [{at: 0s, do: kill, role: store, count: 3}]")
	if output := s.Run("fill s.yaml --patience 1s", 1); !strings.Contains(output, "the drain made no progress") {
		t.Error(output)
	}
	if temporaryFiles(s) != 1 {
		t.Error("the folder of a failed fill was not kept")
	}
}

func TestFillRefusesBeforeItStarts(t *testing.T) {
	s := rig.New(t)
	s.Write("typo.yaml", "\nrait: 5")
	s.Write("cut.yaml", rig.Small+"steps: [{do: cut, role: farm}]")
	t.Setenv("PATH", s.Dir)
	for line, want := range map[string]string{
		"fill typo.yaml":     "typo.yaml: line 2: rait: unknown key",
		"fill cut.yaml":      "cannot `cut`: it needs the nft program",
		"fill --rate 900e6":  "not enough memory",
		"fill --rate -1":     "rate: -1 is not between",
		"fill --host farm07": "--site and --host go together",
	} {
		if output := s.Run(line, 1); !strings.Contains(output, want) {
			t.Errorf("%s: %s", line, output)
		}
	}
	if temporaryFiles(s) > 0 {
		t.Error("a refused fill left its folder")
	}
}

// One farm machine vanishes for good. The lead's is killed too, and rejoins.
func TestFillOnASiteOutlivesItsMachines(t *testing.T) {
	s := rig.New(t)
	net := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	s.Write("site.yaml", strings.ReplaceAll(`
dir: data
readout: [N1]
store: [N2, N3]
control: [N3]
farm: [N4, N5]`, "N", net))
	s.Write("s.yaml", strings.Replace(rig.Small, "spill: allowed", "spill: allowed, dead_time: 1200", 1)+`
beam: [{for: 6s}]
steps: [{at: 5s, do: kill, role: store, count: 2, for: 500ms}]`)
	s.Run("site init site.yaml", 0)
	on := func(host int) *rig.Program {
		return s.Start(fmt.Sprintf("fill s.yaml --site site.yaml --host %s%d --report r.json --patience 40s", net, host))
	}
	vanishing, others, lead := on(5), []*rig.Program{on(4), on(3), on(2)}, on(1)
	s.Await(vanishing, "In run 1")
	for _, p := range []*rig.Program{vanishing, lead} {
		s.Signal(p, syscall.SIGKILL)
		s.Finish(p, -1)
	}
	s.Run(fmt.Sprintf("fill s.yaml --site site.yaml --host %s5 --rate 1", net), 1) // another scenario
	s.Finish(on(1), 0)
	for _, p := range others {
		s.Finish(p, 0)
	}
	r := s.Report("r.json")
	if r.Run != 1 || r.Rejected+r.Saved+r.DeadTimeEvents != 1200 || r.Audit.Blocks != 12 {
		t.Errorf("%+v", r)
	}
	if !slices.Equal(r.HostsLost, []string{net + "5"}) || !slices.Equal(r.Faults[0].Nodes, []string{"store-0", "store-1"}) {
		t.Errorf("lost %v, faults %+v", r.HostsLost, r.Faults)
	}
}

// Rule 5 and field report 9. The menu changes under a backlog, and then all builders
// restart with control down. The audit replays each block under its own menu.
func TestAMenuChangeUnderABacklogOutlivesRestartsWithControlDown(t *testing.T) {
	s := rig.New(t)
	s.Write("switch.yaml", rig.Small+`
beam: [{for: 6s}]
steps:
  - {at: 0s, do: hold_stage2, for: 6s}
  - {at: 500ms, do: switch_menu}
  - {at: 3s, do: kill, role: control, for: 2500ms}
  - {at: 3200ms, do: wipe, role: farm, count: 2, for: 200ms}`)
	s.Run("fill switch.yaml --dir data --report report.json", 0)
	if r := s.Report("report.json"); r.Rejected+r.Saved != 1200 || r.BlocksComplete != 12 || len(r.Menus) != 2 {
		t.Errorf("%+v", r)
	}
}

func TestFillDeletesNoFolderOfTheUsers(t *testing.T) {
	s := rig.New(t)
	if err := os.MkdirAll(s.Path("data/rollback"), 0o700); err != nil {
		t.Fatal(err)
	}
	s.Write("s.yaml", rig.Small+"beam: [{for: 1s}]")
	s.Run("fill s.yaml --dir data", 0)
	s.AwaitNoProcess()
	if _, err := os.Stat(s.Path("data/rollback")); err != nil {
		t.Error(err)
	}
}
