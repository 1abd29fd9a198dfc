package system

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/test/system/rig"
)

// wantWholeFill demands that the runs share out one fill of `small` from its first ID, with nothing lost.
func wantWholeFill(m *rig.Machines, runs []model.RunInfo) {
	m.Helper()
	var end uint64
	for _, run := range runs {
		offset := time.Duration(end) * time.Second / 200
		if run.Fill != 1 || run.IDs.First != end || run.OffsetNs != int64(offset) || !run.Start.Equal(runs[0].Start.Add(offset)) ||
			run.Complete != run.Blocks || run.Totals.Rejected+run.Totals.Saved != run.IDs.Len() || run.Totals.Incomplete > 0 {
			m.Errorf("after ID %d comes %+v", end, run)
		}
		end = run.IDs.End
	}
}

// everyReaderTakes has each reader read one run, and checks that they agree on its blocks and events.
func everyReaderTakes(m *rig.Machines, run model.RunInfo) {
	m.Helper()
	chosen := fmt.Sprint(" --run ", run.Number)
	blockOf := func(id uint64) uint64 { return (id - run.IDs.First) / 100 }
	next := run.IDs.First
	for _, d := range rig.RowsOf[archive.Decision](m, "decisions --all"+chosen) {
		if d.Run != run.Number || d.First != next || d.Block != blockOf(d.Last) {
			m.Fatalf("run %d has %+v where ID %d is due", run.Number, d, next)
		}
		next = d.Last + 1
	}
	events := rig.RowsOf[archive.Event](m, "events"+chosen)
	if next != run.IDs.End || uint64(len(events)) != run.Totals.Saved ||
		slices.ContainsFunc(events, func(e archive.Event) bool {
			return e.Run != run.Number || e.Block != blockOf(e.ID) || e.Fragments != 24
		}) {
		m.Errorf("%+v has decisions up to %d, and the events %+v", run, next, events)
	}
	if lumi := objectsIn(m.Scratch, m.Do("lumi --json"+chosen)); lumi[0]["run"] != float64(run.Number) || lumi[0]["block"] != 0.0 {
		m.Errorf("the luminosity of run %d begins with %v", run.Number, lumi[0])
	}
	raw := fmt.Sprint("raw-", run.Number)
	m.Do("export --format raw --out " + raw + chosen)
	for _, replay := range []string{m.Do("replay --json" + chosen), m.Run("replay --json "+raw, 0)} {
		if tally := objectsIn(m.Scratch, replay)[0]; tally["events"] != float64(len(events)) || tally["differing"] != 0.0 {
			m.Errorf("run %d has %d events, and a replay gives %v", run.Number, len(events), tally)
		}
	}
	m.Do("audit" + chosen)
}

func TestRunNextCostsNothingDuringAFault(t *testing.T) {
	t.Parallel()
	for way, fed := range map[string]bool{"ring": false, "tcp": true} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			m := rig.StartMachines(t, rig.Small, fed)
			m.Signal(m.Programs["readout-2"], syscall.SIGSTOP)
			m.AwaitAlarm("readout_silent", "readout-2")
			m.Do("run next")
			m.Signal(m.Programs["readout-2"], syscall.SIGCONT)
			m.AwaitBlocks(2, 1)

			m.Signal(m.Programs["store-1"], syscall.SIGSTOP)
			next := m.Start("run next --site site.yaml")
			m.Await(next, "waiting for stores")
			m.Signal(m.Programs["store-1"], syscall.SIGCONT)
			m.Finish(next, 0)
			m.AwaitBlocks(3, 2)
			m.Do("run stop --drain")

			runs := m.Runs()
			if wantWholeFill(m, runs); len(runs) != 3 {
				t.Fatalf("the runs are %+v", runs)
			}
			if said := m.Run(fmt.Sprintf("decisions --run 1 %d --site site.yaml", runs[2].IDs.First), 1); !strings.Contains(said, "it is in run 3") {
				t.Errorf("an ID of run 3, looked up in run 1: %s", said)
			}
			m.Do("transfer --run 2 --free --to file://" + m.NewTape())
			for i, run := range runs {
				blocks := rig.RowsOf[archive.Summary](m, fmt.Sprint("blocks --run ", run.Number))
				for _, b := range blocks {
					if b.FreedTo != "" {
						runs[i].FreedBlocks++
					}
				}
				if (runs[i].FreedBlocks > 0) != (run.Number == 2) {
					t.Errorf("run 2 was freed, and run %d has %+v", run.Number, blocks)
				}
			}
			m.ReplaceDisk("control-0", "")
			m.Do("recover")
			if recovered := m.Runs(); !reflect.DeepEqual(recovered, runs) {
				t.Errorf("the runs were %+v, and after a recovery are %+v", runs, recovered)
			}
			for _, run := range runs {
				everyReaderTakes(m, run)
			}
		})
	}
}

// parked lists the buffer segments on all the stores.
func parkedFiles(m *rig.Machines) []string {
	files, err := filepath.Glob(m.Path("data/store-*/buffer/*.seg"))
	if err != nil {
		m.Fatal(err)
	}
	return files
}

// The readouts return with disks from the middle of a finished run, while control is down, and their boards feed them on.
func TestReadoutsWithOldDisksGiveALateRunAndChangeNoFinishedOne(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, true)
	readouts := []string{"readout-0", "readout-1", "readout-2"}
	for _, name := range readouts {
		state, err := os.ReadFile(m.Path("data/" + name + "/state"))
		if err != nil || os.Mkdir(m.Path(name), 0o700) != nil {
			t.Fatal(err)
		}
		m.Write(name+"/state", string(state))
	}
	m.Do("run stop --drain")
	finished, read, parked := m.Runs()[0], readBack(m, 1, "before"), len(parkedFiles(m))
	for _, name := range []string{"control-0", "farm-0", "detector-0", "detector-1", "detector-2"} {
		m.Kill(name)
	}
	for _, name := range readouts {
		m.Signal(m.Programs[name], syscall.SIGSTOP) // or it would give the others its newer orders
	}
	for i, name := range readouts {
		m.ReplaceDisk(name, name)
		m.StartNode(fmt.Sprint("detector-", i), "--tcp 1")
	}
	m.StartNode("farm-0", "")
	m.Eventually("more events parked", func() bool { return len(parkedFiles(m)) > parked+4 })
	m.StartNode("control-0", "")
	m.Eventually("a late run", func() bool { runs := m.Runs(); return len(runs) > 1 && runs[1].Drained })

	runs, status := m.Runs(), rig.RowsOf[model.Status](m, "status")[0]
	if !reflect.DeepEqual(runs[0], finished) || !reflect.DeepEqual(readBack(m, 1, "after"), read) {
		t.Errorf("run 1 was %+v, and is %+v", finished, runs[0])
	}
	if late := runs[1]; !late.Late || late.Fill != 1 || late.IDs.First != finished.IDs.End || late.IDs.Empty() {
		t.Errorf("the late run is %+v", late)
	}
	if status.Run.Number != 1 || rig.RowsOf[archive.Summary](m, "blocks")[0].Run != 1 ||
		!slices.ContainsFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "late_run" }) {
		t.Errorf("the late run is a default, or is not announced: %+v", status)
	}
	everyReaderTakes(m, runs[1])
}

// Readout-1 is away while its fill ends, and is fed past that end before it hears of it.
func TestWhatAReadoutIsFedPastTheEndIsDecidedInALateRun(t *testing.T) {
	t.Parallel()
	h := rig.New(t).StartByHand("board_program: none\nscenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms, readout_buffer: 2m}\n")
	away := h.Of(site.Readout)[1]
	h.Run("run start --boards --wait 2m --site site.yaml", 0)
	h.Eventually("the fill on its disk", func() bool {
		state, _ := os.ReadFile(filepath.Join(h.NodeDir(away), "state"))
		return strings.Contains(string(state), `"run":1`)
	})
	h.Signal(h.Programs[away.Name()], syscall.SIGKILL)
	h.Finish(h.Programs[away.Name()], -1)
	delete(h.Programs, away.Name())
	h.Run("node absent readout-1 --site site.yaml", 0)
	feed(h.Scratch, h.Site, 0, 7)
	h.Eventually("run 1 drained and checked", func() bool { // its payloads are empty, so nothing shows that its boards were live
		run := h.Runs()[0]
		return run.Drained && run.Flags.Unwatched.Covers(ids.Range{End: 2})
	})
	finished := h.Runs()[0]

	others := slices.Collect(maps.Values(h.Programs))
	for _, p := range others {
		h.Signal(p, syscall.SIGSTOP)
	}
	h.StartNode(away)
	feed(h.Scratch, h.Site, 1, 22)
	for _, p := range others {
		h.Signal(p, syscall.SIGCONT)
	}
	h.Run("node present readout-1 --site site.yaml", 0)
	h.Eventually("a late run", func() bool { runs := h.Runs(); return len(runs) > 1 && runs[1].Drained })
	runs := h.Runs()
	if late := runs[1]; !reflect.DeepEqual(runs[0], finished) || !late.Late || late.IDs != (ids.Range{First: 7, End: 22}) || late.Totals.Incomplete != 15 || late.Complete != 4 {
		t.Errorf("run 1 was %+v, and the runs are %+v", finished, runs)
	}
	if d := objectsIn(h.Scratch, h.Run("decisions --all --json --run 2 8 --site site.yaml", 0))[0]; d["reason"] != "incomplete" || d["block"] != 0.0 {
		t.Errorf("ID 8 has %v", d)
	}
	h.Run("audit --run 2 --readout-lost --site site.yaml", 0)
	h.KillAll()
}

// All but one store return empty. Nothing that answers can tell this site from a new one.
func TestOnlyTheOperatorsWordMakesASiteNewWhileAStoreIsSilent(t *testing.T) {
	t.Parallel()
	h := rig.New(t).StartByHand("scenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms}\n")
	h.Run("run start --for 1s --wait 2m --site site.yaml", 0)
	h.Eventually("run 1 drained", func() bool { return h.Runs()[0].Drained })
	h.KillAll()
	for _, n := range h.Nodes {
		if n.Name() == "store-0" {
			continue
		} else if err := os.RemoveAll(h.NodeDir(n)); err != nil {
			t.Fatal(err)
		}
		h.StartNode(n)
	}
	h.Eventually("a wait for store-0", func() bool { return strings.Contains(h.Run("status --site site.yaml", 0), "--new-site") })
	if said := h.Run("run start --partial --wait 1s --site site.yaml", 1); !strings.Contains(said, "--new-site") {
		t.Errorf("the refusal is %q", said)
	}
	h.Run("run start --new-site --for 1s --wait 2m --site site.yaml", 0)
	h.Run("run stop --drain --site site.yaml", 0)
	h.Run("audit --site site.yaml", 0)
	if runs := h.Runs(); len(runs) != 1 || runs[0].Number == 1 {
		t.Errorf("store-0 has a run 1, and the site that was declared new has the runs %+v", runs)
	}
	h.KillAll()
}

func TestAScenarioIsReportedWholeThoughAnOperatorChangesRun(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("s.yaml", rig.Small+"beam: [{for: 8s}]\n")
	fill := s.Start("fill s.yaml --dir data --report r.json")
	s.Eventually("a second run", func() bool { return s.Start("run next --dir data").Wait() == nil })
	s.Finish(fill, 0)
	if r := s.Report("r.json"); r.Run != 1 || r.Events != 1600 || r.Rejected+r.Saved != r.Events || r.BlocksComplete != 16 {
		t.Errorf("%+v", r)
	}
}
