package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"valmont.example/kestrel-checker/drive"
	"valmont.example/kestrel-checker/judge"
)

// TestSchedules takes a run for each of the four rare faults: everything killed at once, wiped disks, an absent
// readout, and the dispatcher killed.
func TestSchedules(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real clusters")
	}
	binary := filepath.Join(t.TempDir(), "kestrel")
	build := exec.Command("go", "build", "-o", binary, "./cmd/kestrel")
	build.Dir = ".."
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the product: %v\n%s", err, out)
	}
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			takeRun(t, binary, seed)
		})
	}
}

func takeRun(t *testing.T, binary string, seed uint64) {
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
	c := drive.Defaults()
	c.Binary, c.Dir, c.Seed, c.For = binary, dir, seed, 15*time.Second
	c.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	r, err := drive.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Save(filepath.Join(dir, "record.json.gz")); err != nil {
		t.Error(err)
	}
	verdict := judge.Judge(r)
	t.Log(verdict)
	if len(verdict.Broken) > 0 {
		t.Fail()
	}
	for _, what := range []string{"faults", "events_read", "quarantine_read", "files"} {
		if verdict.Tested[what] == 0 {
			t.Errorf("the run had no %s, so it shows little", what)
		}
	}
}
