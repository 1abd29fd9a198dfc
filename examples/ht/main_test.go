package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/trigger"
)

// TestMain makes the test binary act as the example's command, unless `go test` has started it. A variable could not
// tell it that, since Kestrel runs a release's processes in an environment of their own.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || !strings.HasPrefix(os.Args[1], "-test.") {
		main()
	}
	os.Exit(m.Run())
}

func TestSumLeavesOutSoftClusters(t *testing.T) {
	clusters := &trigger.Table{Width: 2, Columns: []string{"eta", "et"}, Values: []float64{1, 70, 1, 4, 1, 60}}
	out := trigger.Table{Width: 2}
	newHT(trigger.Setup{Calibration: map[string]float64{"ht_min_et": 5}}).Run(&trigger.Input{Needs: []*trigger.Table{clusters}}, &out)
	if !slices.Equal(out.Values, []float64{130, 2}) {
		t.Errorf("got %v", out.Values)
	}
}

func TestLineSavesJets(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "menu", "try", "ht.yaml", "--json")
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	var report struct{ Total struct{ Saved float64 } }
	if err == nil {
		err = json.Unmarshal(out, &report)
	}
	if err != nil || report.Total.Saved == 0 || report.Total.Saved > 0.01 {
		t.Errorf("the line saves a share of %g; error %v", report.Total.Saved, err)
	}
}

func TestItDecidesAlikeOnEveryMachine(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "menu", "vet")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
