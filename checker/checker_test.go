package main

import (
	"cmp"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"valmont.example/kestrel-checker/drive"
	"valmont.example/kestrel-checker/judge"
	"valmont.example/kestrel-checker/record"
)

// coresPerSite is the processors that each check gets. A check uses two on average, and several times that
// whenever its nodes restart. A site that is starved has a fault that the record does not list.
const coresPerSite = 8

func TestMain(m *testing.M) {
	cores := runtime.GOMAXPROCS(0)
	if err := errors.Join(
		// This is only the default, since the command line is parsed later.
		flag.Set("test.parallel", strconv.Itoa(max(1, cores/coresPerSite))),
		// Each of a site's twenty processes would otherwise keep threads for every processor of the machine.
		os.Setenv("GOMAXPROCS", strconv.Itoa(min(cores, 4))),
	); err != nil {
		panic(err)
	}
	m.Run()
}

// TestSchedules takes a check for each drill that needs no root.
func TestSchedules(t *testing.T) {
	const firstSeed = 15
	binary := buildProduct(t)
	for i, drill := range drive.Drills[:slices.Index(drive.Drills, drive.Tail)] {
		t.Run(string(drill), func(t *testing.T) {
			// These two drills size the farm's load by what its processors can do, so they have the machine to themselves.
			if drill != drive.ShortFarm && drill != drive.Recovery {
				t.Parallel()
			} else {
				t.Logf("%s needs %d cores", t.Name(), coresPerSite) // CI reads this, and gives it that many instead
			}
			c := drive.Defaults()
			c.Binary, c.Drill, c.Seed, c.Probes = binary, drill, uint64(firstSeed+i), false
			takeRun(t, c)
		})
	}
}

// TestCutsAndPower takes checks in which links are cut, and killed nodes lose what they have not synced.
func TestCutsAndPower(t *testing.T) {
	binary := buildProduct(t)
	for _, check := range []struct {
		drill   drive.Drill
		seed    uint64
		reaches []string // what the check must have put to the test
	}{
		{drive.PowerCut, 101, []string{"links_cut"}},
		{drive.LoseLedger, 102, []string{"links_cut"}},
		{drive.Tail, 103, []string{"links_cut", "late_runs", "stop_labels"}},
		{drive.LateResults, 104, []string{"blocks_revised", "outdated_exports"}},
		{drive.Majority, 108, nil},
	} {
		t.Run(string(check.drill), func(t *testing.T) {
			t.Parallel()
			c := drive.Defaults()
			c.Binary, c.Drill, c.Seed, c.Cuts, c.Power = binary, check.drill, check.seed, true, true
			takeRun(t, c, append(check.reaches, "history_entries", "history_readings", "statuses", "live_times", "run_labels")...)
		})
	}
}

// TestSummaries takes checks whose menus have streams that keep summaries.
func TestSummaries(t *testing.T) {
	binary := buildProduct(t)
	// Both plans destroy a rack of stores, kill farm nodes, mask a board and move a backlog. The first also frees a run.
	for drill, seed := range map[drive.Drill]uint64{drive.WipeDisks: 247, drive.LoseLedger: 208} {
		t.Run(string(drill), func(t *testing.T) {
			t.Parallel()
			c := drive.Defaults()
			c.Binary, c.Drill, c.Seed, c.Summaries = binary, drill, seed, true
			c.Failing *= 2 // so that some table fails outside the masks, wherever those begin
			takeRun(t, c, "summaries_read", "summarised", "saved_with_summary", "whole_share", "failed_tables")
		})
	}
}

func buildProduct(t *testing.T) (binary string) {
	if testing.Short() {
		t.Skip("starts real clusters")
	}
	// CI runs each drill by itself, and names a folder in which the first build serves them all.
	binary = filepath.Join(cmp.Or(os.Getenv("KESTREL_TEST_PROGRAMS"), t.TempDir()), "kestrel")
	build := exec.Command("go", "build", "-o", binary, "./cmd/kestrel")
	build.Dir, build.Env = "..", append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(runtime.GOMAXPROCS(0)))
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the product: %v\n%s", err, out)
	}
	return binary
}

func takeRun(t *testing.T, c drive.Config, reaches ...string) {
	if os.Getenv("KESTREL_TEST_LIST") != "" { // CI is finding the sites, to give each one cores of its own
		t.Skipf("%s starts a site", t.Name())
	}
	if c.Cuts || c.Power {
		if err := errors.Join(drive.CanCut(), drive.CanCutPower(t.TempDir())); err != nil {
			t.Skip("needs root, nft, mkfs.ext4 and loop devices:", err)
		}
	}
	dir, err := os.MkdirTemp("", "kestrel-checker-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the logs and the record are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	c.Dir, c.For = dir, 12*time.Second
	// The site may be in memory, but the product frees a run only to a disk.
	if c.Tape, err = os.MkdirTemp("/var/tmp", "kestrel-tape-"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(c.Tape); err != nil {
			t.Error(err)
		}
	})
	c.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	runs, err := drive.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if err := record.Save(filepath.Join(dir, "record.json.gz"), runs); err != nil {
		t.Error(err)
	}
	tested := map[string]bool{}
	for _, r := range runs {
		verdict := judge.Judge(r)
		t.Log(verdict)
		if len(verdict.Broken) > 0 {
			t.Fail()
		}
		for what, count := range verdict.Tested {
			tested[what] = tested[what] || count > 0
		}
	}
	for _, what := range append(reaches, "faults", "events_read", "quarantine_read", "files", "commands", "good_lists") {
		if !tested[what] {
			t.Errorf("the check had no %s, so it shows little", what)
		}
	}
}
