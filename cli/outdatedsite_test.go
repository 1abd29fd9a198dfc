package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// withOutdatedCopy saves a user's copy of a toy site's file, changes the site, and starts its control. It returns a function
// that gives a command with that copy.
func withOutdatedCopy(t *testing.T, change func(*sitefile.File)) func(command string) (string, error) {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 2, Farm: 1, Store: 2, Control: 1, Racks: 2}
	sc.Detector.Boards, sc.Detector.EventBytes = 24, 8000
	s := sitefile.Local(sc, t.TempDir())
	copied := filepath.Join(s.Dir, "copy.yaml")
	text, err := s.Text(copied)
	if err == nil {
		err = os.WriteFile(copied, text, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	change(s)
	startControlOf(t, s, 0)
	return func(command string) (string, error) {
		var out bytes.Buffer
		root := newRootCommand()
		root.SetOut(&out)
		root.SetArgs(append(strings.Fields(command), "--site", copied))
		err := root.ExecuteContext(t.Context())
		return out.String(), err
	}
}

func TestControlsSiteSaysWhichBoardsAReadoutHas(t *testing.T) {
	kestrel := withOutdatedCopy(t, func(s *sitefile.File) {
		at := slices.IndexFunc(s.Nodes, func(n site.Node) bool { return n.Role == site.Readout })
		s.Nodes[at].Boards, s.Nodes[at+1].FirstBoard, s.Nodes[at+1].Boards = 22, 22, 2
	})
	if said, err := kestrel("board mask readout-1"); err != nil || !strings.Contains(said, "boards 22-23 are masked") {
		t.Errorf("it says %q, and ends with %v", said, err)
	}
}

func TestAnOutdatedSiteFileStartsNoRealBoardsUnderTheToysMenu(t *testing.T) {
	kestrel := withOutdatedCopy(t, func(s *sitefile.File) { s.BoardProgram, s.GivesScenario = []string{}, false })
	if said, err := kestrel("run start --wait 5m"); err == nil || !strings.Contains(err.Error(), "nobody has chosen a menu") {
		t.Errorf("it says %q, and ends with %v", said, err)
	}
	if said, err := kestrel("menu list"); err != nil || strings.Contains(said, "in force") {
		t.Errorf("the menus are %q, with %v", said, err)
	}
}
