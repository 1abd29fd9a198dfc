package main

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

// segments lists the results and archives on all the stores.
func (m *machines) segments() []string {
	files, err := filepath.Glob(m.path("data/store-*/[ar]*/*.seg"))
	if err != nil {
		m.Fatal(err)
	}
	return files
}

// readBack is what users get of a run: its blocks and decisions, and a hash of each file of its export.
func (m *machines) readBack(run int, folder string) map[string]string {
	m.do(fmt.Sprintf("export --run %d --format raw --out %s", run, folder))
	got := map[string]string{}
	for _, command := range []string{"blocks", "decisions --all"} {
		got[command] = m.do(fmt.Sprintf("%s --run %d --json", command, run))
	}
	files, _ := filepath.Glob(m.path(folder + "/*.raw"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			m.Fatal(err)
		}
		got[filepath.Base(file)] = fmt.Sprintf("%x", sha256.Sum256(data))
	}
	return got
}

// replaceDisk restarts a node on a copy of a folder, or on an empty disk.
func (m *machines) replaceDisk(name, backup string) {
	m.kill(name)
	err := os.RemoveAll(m.path("data/" + name))
	if err == nil && backup != "" {
		err = os.CopyFS(m.path("data/"+name), os.DirFS(m.path(backup)))
	}
	if err != nil {
		m.Fatal(err)
	}
	m.startNode(name, "")
}

func TestAFedRunOutlivesControlsDisksAndARack(t *testing.T) {
	t.Parallel()
	m := startMachines(t, small, true)
	m.kill("control-0")
	if err := os.CopyFS(m.path("backup"), os.DirFS(m.path("data/control-0"))); err != nil {
		t.Fatal(err)
	}
	m.startNode("control-0", "")
	m.eventually("saved events", func() bool { return m.runs()[0].Totals.Saved > 10 })
	m.do("run stop --drain")
	m.do("scrub")
	before := m.readBack(1, "before")
	if len(before) < 3 || !strings.Contains(before["decisions --all"], `"saved"`) {
		t.Fatalf("the run reads as %v", before)
	}
	archives := slices.DeleteFunc(m.segments(), func(file string) bool { return !strings.Contains(file, "store-1/archive") })

	for _, backup := range []string{"backup", ""} {
		m.replaceDisk("control-0", backup)
		m.replaceDisk("store-0", "")
		m.eventually("the alarm", func() bool {
			return slices.ContainsFunc(rowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool { return a.Name == "ledger_stale" })
		})
		if refusal := m.run("run start --boards --site site.yaml", 1); !strings.Contains(refusal, "kestrel recover") {
			t.Errorf("a start is refused with %q", refusal)
		}
		m.do("recover")
		if after := m.readBack(1, "after"+backup); !maps.Equal(after, before) {
			t.Fatalf("before: %v\nafter:  %v", before, after)
		}
		m.do("scrub")
	}
	if left := m.segments(); slices.ContainsFunc(archives, func(file string) bool { return !slices.Contains(left, file) }) {
		t.Errorf("of %v, only %v are left", archives, left)
	}
	m.do("audit --run 1")
	m.do("recover")
	m.do("run start --boards --wait 2m")
	m.awaitBlocks(2, 1)
}
