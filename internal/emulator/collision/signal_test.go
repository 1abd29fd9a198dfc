package collision

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/signalsums"
)

// withSignals has a file for each list of weights. The nth collision of all is a muon with a pT of 10+n GeV.
func withSignals(t *testing.T, files ...[]float64) scenario.Scenario {
	sc, pt := sized(12, 2000), 10
	sc.Menu, sc.Busy.Fraction = scenario.Mix{Stage1Pass: 0.5, Saved: 0.5}, 0.01
	for _, weights := range files {
		text := "px1,py1,pz1,Q1,weight\n"
		for _, weight := range weights {
			text += fmt.Sprintf("%d,0,0,1,%g\n", pt, weight)
			pt++
		}
		path := filepath.Join(t.TempDir(), "signal.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		sc.Signal = append(sc.Signal, path)
	}
	return sc
}

func TestSignalsAreDrawnByWeight(t *testing.T) {
	// The first file has 80 collisions, of which three count. The second has 20, and other units.
	first, second := make([]float64, 80), make([]float64, 20)
	first[1], first[2], first[78], second[3] = 1e-3, 3e-3, 4e-3, 500
	want := map[int]float64{1: 0.1, 2: 0.3, 78: 0.4, 83: 0.2}
	l := mustBuild(t, withSignals(t, first, second), 0, 1)
	for busy, tolerance := range map[bool]float64{false: 0.003, true: 0.08} { // there are 13 busy ones
		counts, all := map[int]float64{}, 0.0
		for id := range uint64(1_000_000) {
			if truth := l.Truth(l.Pick(id)); truth.Process == FromFile && truth.Busy == busy {
				counts[int(math.Round(truth.Particles[0].Pt))-10]++
				all++
			}
		}
		for n := range 100 {
			if got := counts[n] / all; !(math.Abs(got-want[n]) <= tolerance) || want[n] == 0 && got > 0 {
				t.Errorf("busy %v: collision %d has a share of %.4f, want %g", busy, n, got, want[n])
			}
		}
	}
}

func TestUnweightedSignalsKeepTheirBytes(t *testing.T) {
	ones := []float64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	ignored := withSignals(t, []float64{1, -1, 2, 3, 4, 5, 6, 7, 8, math.MaxFloat64}, ones[:3])
	ignored.IgnoreWeights = true
	for name, sc := range map[string]scenario.Scenario{"ones": withSignals(t, ones, ones[:3]), "other units": withSignals(t, ones, []float64{0.3, 0.3, 0.3}), "ignored": ignored} {
		l, sum := mustBuild(t, sc, 0, 12), sha256.New()
		for id := range uint64(5000) {
			for board := range 12 {
				sum.Write(l.Payload(l.Pick(id), board))
			}
		}
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "8535dd63bbd87135" {
			t.Errorf("%s: the events hash to %s", name, got)
		}
	}
}

func TestNegativeWeightsAreRefused(t *testing.T) {
	_, err := NewLibrary(withSignals(t, []float64{1, -1, 1}), 0, 1)
	if err == nil || !strings.Contains(err.Error(), "signal.csv: 1 of 3 collisions have a negative weight") || !strings.Contains(err.Error(), "ignore_weights") {
		t.Errorf("got %v", err)
	}
}

func TestARunsScenarioRefusesAReplacedSignalFile(t *testing.T) {
	played, err := withSignals(t, []float64{1}).Pinned()
	if err != nil {
		t.Fatal(err)
	}
	mustBuild(t, played, 0, 1)
	if err := os.Rename(withSignals(t, []float64{1, 1}).Signal[0], played.Signal[0]); err != nil {
		t.Fatal(err)
	}
	if _, err := NewLibrary(played, 0, 1); !errors.Is(err, signalsums.ErrOther) {
		t.Errorf("another file gives %v", err)
	}
}
