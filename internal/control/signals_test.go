package control

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/signalsums"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestARunRecordsTheSignalFilesThatItStartsWith(t *testing.T) {
	sc := scenario.Default()
	sc.Signal = []string{filepath.Join(t.TempDir(), "muons.csv")}
	c := newCluster(t, func(s *site.Site) { s.ScenarioText = sc.Text() })
	none := must(c.operator.PutMenu(t.Context(), "none", menu.None))
	if _, err := c.operator.StartRun(t.Context(), userapi.StartRun{Menu: none.Version}); !strings.Contains(fmt.Sprint(err), "muons.csv") {
		t.Errorf("a start without the file gives %v", err)
	}
	text := []byte("px1,py1,pz1,Q1\n10,0,0,1\n")
	if err := os.WriteFile(sc.Signal[0], text, 0o600); err != nil {
		t.Fatal(err)
	}
	c.startRun()
	recorded := must(c.operator.Runs(t.Context()))[0].Scenario
	if sums := signalsums.In(recorded); !slices.Equal(sums, []string{fmt.Sprintf("%x", sha256.Sum256(text))}) {
		t.Errorf("the run records the checksums %v in\n%s", sums, recorded)
	}
}

func TestAnUpgradeIsNotFinishedWhileControlLacksTheSignalFiles(t *testing.T) {
	sc := scenario.Default()
	sc.Signal = []string{filepath.Join(t.TempDir(), "muons.csv")}
	c := newCluster(t, func(s *site.Site) { s.ScenarioText = sc.Text() })
	_, err := c.operator.FinishUpgrade(t.Context(), userapi.FinishUpgrade{To: siteversion.Fourth})
	if !strings.Contains(fmt.Sprint(err), "muons.csv") {
		t.Errorf("a finish without the file gives %v", err)
	}
}

func TestOpenBugAFillStartsWithASignalFileThatNoBoardCanPlay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "muons.csv")
	if err := os.WriteFile(path, []byte("no particles"), 0o600); err != nil {
		t.Fatal(err)
	}
	sc := scenario.Default()
	sc.Signal = []string{path}
	c := newCluster(t, func(s *site.Site) { s.ScenarioText = sc.Text() })
	for _, role := range site.Roles {
		c.beat(role, telemetry.Snapshot{})
	}
	none := must(c.operator.PutMenu(t.Context(), "none", menu.None))
	defer c.nodesListen()()
	_, err := c.operator.StartRun(t.Context(), userapi.StartRun{Menu: none.Version})
	openbug.Expect(t, err == nil, "control does not check before a start that the boards can play the signal files")
}
