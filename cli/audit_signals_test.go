package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/signalsums"
)

func TestTheAuditComparesARunOnlyWithTheSignalFileThatItPlayed(t *testing.T) {
	dir, sc := t.TempDir(), scenario.Default()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	sc.Signal = []string{write("muons.csv", "played")}
	var run model.RunInfo
	var err error
	if run.Scenario, err = signalsums.AddTo(sc.Text()); err != nil {
		t.Fatal(err)
	}
	check := func(path string, compares bool) {
		t.Helper()
		cmd, _, notices := capturedCommand(t)
		found, err := scenarioOf(&site.Site{}, run, path)
		if err != nil || (unlessSignalsDiffer(cmd, run, found) != nil) != compares || strings.Contains(notices.String(), "muons.csv") == compares {
			t.Errorf("with the scenario %q it says %q: %v", path, notices, err)
		}
	}
	check("", true)
	write("muons.csv", "replaced")
	write("moved.csv", "played")
	check("", false)
	check(write("same.yaml", "signal: [muons.csv]"), false)
	check(write("moved.yaml", "signal: [moved.csv]"), true)
}
