package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestNoRunStartsWithASignalFileThatNoBoardCanPlay(t *testing.T) {
	dir, sc := t.TempDir(), scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 1, Farm: 1, Store: 2, Control: 1, Racks: 2}
	sc.Signal = []string{filepath.Join(dir, "muons.csv")}
	startControlOf(t, sitefile.Local(sc, dir), 0)
	startWith := func(text string) error {
		if err := os.WriteFile(sc.Signal[0], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"run", "start", "--dir", dir})
		return root.ExecuteContext(t.Context())
	}
	if err := startWith("no particles"); !strings.Contains(fmt.Sprint(err), "muons.csv") {
		t.Fatalf("a start with a file that does not parse gives %v", err)
	}
	if err := startWith("px1,py1,pz1,Q1\n10,0,0,1\n"); err != nil {
		t.Errorf("a start with the mended file gives %v", err)
	}
}
