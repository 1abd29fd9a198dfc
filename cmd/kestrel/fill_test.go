package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/harness/fill"
)

func (s scratch) report(name string) (report fill.Report) {
	s.Helper()
	text, err := os.ReadFile(s.path(name))
	if err == nil {
		err = json.Unmarshal(text, &report)
	}
	if err != nil {
		s.Fatal(err)
	}
	return report
}

func (s scratch) temporaryFiles() int {
	entries, err := os.ReadDir(s.path("tmp"))
	if err != nil {
		s.Fatal(err)
	}
	return len(entries)
}

func TestFillThenNextRunThenUp(t *testing.T) {
	s := newScratch(t)
	s.write("faults.yaml", small+`
beam: [{for: 4s}]
steps:
  - {at: 1s, do: kill, role: farm, for: 1s}
  - {at: 1s, do: hold_stage2, for: 1s}
  - {at: 2s, do: wipe, role: store, for: 500ms}
  - {at: 3s, do: pause, role: farm}`)
	s.run("fill faults.yaml --dir data --report first.json", 0)
	first := s.report("first.json")
	if first.Run != 1 || first.Events != 800 || first.Rejected+first.Saved != 800 || first.Saved == 0 || first.BlocksComplete != 8 {
		t.Errorf("first run: %+v", first)
	}
	if len(first.Faults) != 4 || len(first.Faults[0].Nodes) != 1 || first.CPUS["farm"] <= 0 || len(first.Deaths) > 0 {
		t.Errorf("first run: %+v", first)
	}

	s.write("strict.yaml", strings.Replace(small, "max_residence: 2m", "max_residence: 2m, shed: required", 1)+"beam: [{for: 1s}]")
	s.run("fill strict.yaml --dir data --rate 100 --report second.json", 1)
	second := s.report("second.json")
	if second.Run != 2 || second.Events != 100 || second.Counters["events_in"] != 2*100 || len(second.Violations) != 1 {
		t.Errorf("second run: %+v", second)
	}

	up := s.start("up --dir data")
	s.await(up, "ready: ")
	if events := s.run("events --dir data --run 1 --json", 0); strings.Count(events, `"sha256"`) != int(first.Saved) {
		t.Errorf("%d were saved, and after a restart there are:\n%s", first.Saved, events)
	}
	if refusal := s.run("fill strict.yaml --dir data", 1); !strings.Contains(refusal, "is running in") {
		t.Errorf("a second user of the folder: %s", refusal)
	}
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
}

func TestFillLeavesNothingBehind(t *testing.T) {
	for signal, status := range map[syscall.Signal]int{syscall.SIGINT: 130, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newScratch(t)
			s.write("s.yaml", small+"beam: [{for: 5m}]\nsteps: [{at: 0s, do: pause, role: farm, count: 2}]")
			p := s.start("fill s.yaml")
			s.await(p, "Run 1 starts")
			s.eventually("a stopped process", func() bool { return slices.Contains(s.states(), "T") })
			s.signal(p, signal)
			s.finish(p, status)
			s.awaitNoProcess()
			if s.temporaryFiles() > 0 {
				t.Error("the temporary folder is still there")
			}
		})
	}
}

func TestFillThatCannotDrainFailsAndEnds(t *testing.T) {
	s := newScratch(t)
	s.write("s.yaml", small+"beam: [{for: 1s}]\nsteps: [{at: 0s, do: kill, role: store, count: 3}]")
	if output := s.run("fill s.yaml --patience 1s", 1); !strings.Contains(output, "the drain made no progress") {
		t.Error(output)
	}
	if s.temporaryFiles() != 1 {
		t.Error("the folder of a failed fill was not kept")
	}
}

func TestFillRefusesBeforeItStarts(t *testing.T) {
	s := newScratch(t)
	s.write("typo.yaml", "\nrait: 5")
	s.write("cut.yaml", small+"steps: [{do: cut, role: farm}]")
	t.Setenv("PATH", s.dir)
	for line, want := range map[string]string{
		"fill typo.yaml":     "typo.yaml: line 2: rait: unknown key",
		"fill cut.yaml":      "cannot `cut`: it needs the nft program",
		"fill --rate 900e6":  "not enough memory",
		"fill --rate -1":     "rate: -1 is not between",
		"fill --host farm07": "--site and --host go together",
	} {
		if output := s.run(line, 1); !strings.Contains(output, want) {
			t.Errorf("%s: %s", line, output)
		}
	}
	if s.temporaryFiles() > 0 {
		t.Error("a refused fill left its folder")
	}
}

// One farm machine vanishes for good. The lead's is killed too, and rejoins.
func TestFillOnASiteOutlivesItsMachines(t *testing.T) {
	s := newScratch(t)
	net := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	s.write("site.yaml", strings.ReplaceAll(`
dir: data
readout: [N1]
store: [N2, N3]
control: [N3]
farm: [N4, N5]`, "N", net))
	s.write("s.yaml", strings.Replace(small, "spill: allowed", "spill: allowed, dead_time: 1200", 1)+`
beam: [{for: 6s}]
steps: [{at: 5s, do: kill, role: store, count: 2, for: 500ms}]`)
	s.run("site init site.yaml", 0)
	on := func(host int) *program {
		return s.start(fmt.Sprintf("fill s.yaml --site site.yaml --host %s%d --report r.json --patience 40s", net, host))
	}
	vanishing, others, lead := on(5), []*program{on(4), on(3), on(2)}, on(1)
	s.await(vanishing, "In run 1")
	for _, p := range []*program{vanishing, lead} {
		s.signal(p, syscall.SIGKILL)
		s.finish(p, -1)
	}
	s.run(fmt.Sprintf("fill s.yaml --site site.yaml --host %s5 --rate 1", net), 1) // another scenario
	s.finish(on(1), 0)
	for _, p := range others {
		s.finish(p, 0)
	}
	r := s.report("r.json")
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
	s := newScratch(t)
	s.write("switch.yaml", small+`
beam: [{for: 6s}]
steps:
  - {at: 0s, do: hold_stage2, for: 6s}
  - {at: 500ms, do: switch_menu}
  - {at: 3s, do: kill, role: control, for: 2500ms}
  - {at: 3200ms, do: wipe, role: farm, count: 2, for: 200ms}`)
	s.run("fill switch.yaml --dir data --report report.json", 0)
	if r := s.report("report.json"); r.Rejected+r.Saved != 1200 || r.BlocksComplete != 12 || len(r.Menus) != 2 {
		t.Errorf("%+v", r)
	}
}

func TestFillDeletesNoFolderOfTheUsers(t *testing.T) {
	s := newScratch(t)
	if err := os.MkdirAll(s.path("data/rollback"), 0o700); err != nil {
		t.Fatal(err)
	}
	s.write("s.yaml", small+"beam: [{for: 1s}]")
	s.run("fill s.yaml --dir data", 0)
	s.awaitNoProcess()
	if _, err := os.Stat(s.path("data/rollback")); err != nil {
		t.Error(err)
	}
}
