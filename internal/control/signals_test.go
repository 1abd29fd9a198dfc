package control

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/signalsums"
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
