package main

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"valmont.example/kestrel-checker/drive"
	"valmont.example/kestrel-checker/judge"
	"valmont.example/kestrel-checker/record"
)

// TestSchedules takes a check for each drill.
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
	for seed, drill := range drive.Drills {
		t.Run(string(drill), func(t *testing.T) {
			t.Parallel()
			takeRun(t, binary, uint64(len(drive.Drills)+seed))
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
	c.Binary, c.Dir, c.Seed, c.For = binary, dir, seed, 12*time.Second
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
	for _, what := range []string{"faults", "events_read", "quarantine_read", "files"} {
		if !tested[what] {
			t.Errorf("the check had no %s, so it shows little", what)
		}
	}
}
