package reco_test

import (
	"encoding/binary"
	"math"
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// craftMuonPair follows docs/detector.md, and uses nothing from package detector.
func craftMuonPair(boards int) [][]byte {
	calorimeter, muon := max(1, boards/30), max(1, boards/60)
	tracker := boards - 2*calorimeter - 3*muon
	payloads := make([][]byte, boards)
	for layer, r := range []float64{50, 150, 300, 500, 700, 800, 2000, 2200, 2400} {
		first, count := layer*tracker/6, (layer+1)*tracker/6-layer*tracker/6
		if layer >= 6 {
			first, count = tracker+2*calorimeter+(layer-6)*muon, muon
		}
		for _, m := range []struct{ charge, phi float64 }{{1, 1}, {-1, 1 + math.Pi}} {
			bend := -m.charge * 0.299792458e-3 / 45.6
			phi := int(math.Round((m.phi + math.Asin(bend*r)) / (2 * math.Pi) * (1 << 24)))
			board := first + phi*count>>24
			payloads[board] = binary.LittleEndian.AppendUint64(payloads[board], uint64(phi)<<40)
		}
	}
	return payloads
}

func TestPairCraftedFromTheDocsIsSaved(t *testing.T) {
	m := referenceMenu(t, 0, false)
	for _, boards := range []int{11, 48, 480} {
		payloads, ev := craftMuonPair(boards), menu.NewEvaluator(m, boards)
		got := ev.Full(build(new(event.Event), boards, func(board int) []byte { return payloads[board] }), parcel.Setting{})
		if got.Reason != parcel.Saved || !slices.Equal(m.LineNames(got.Fired), []string{"z"}) {
			t.Fatalf("with %d boards the pair gave %+v", boards, got)
		}
		wantNear(t, "mass", column(ev, "dimuons", "mass")[0], 91.2, 0.001)
	}
}

// The reference values are the medians of the files' own opposite-charge pairs.
func TestRealDimuonsPeakWhereTheyShould(t *testing.T) {
	sc := smallScenario()
	sc.Signal = []string{"../../../../shared/data/MuRun2010B_0.csv", "../../../../shared/data/Zmumu_Run2011A_masses.csv"}
	if _, err := os.Stat(sc.Signal[0]); err != nil {
		t.Skipf("needs CMS open data in ../shared/data: %v", err)
	}
	s := newSample(t, sc)
	ev := menu.NewEvaluator(referenceMenu(t, 0, false), sc.Detector.Boards)
	var e event.Event
	var masses []float64
	for i := range s.Len() {
		if truth := s.Truth(i); truth.Process == collision.FromFile && !truth.Busy && ev.Full(s.event(&e, i), parcel.Setting{}).Reason == parcel.Saved {
			masses = append(masses, column(ev, "dimuons", "mass")...)
		}
	}
	for _, peak := range []struct{ from, to, median, inFile, kept float64 }{{2.9, 3.3, 3.095, 1035, 0.5}, {80, 100, 90.70, 9148, 0.9}} {
		inside := slices.DeleteFunc(slices.Clone(masses), func(m float64) bool { return m < peak.from || m >= peak.to })
		if t.Logf("saved %d of %.0f", len(inside), peak.inFile); float64(len(inside)) < peak.kept*peak.inFile {
			t.Fatal("too few")
		}
		wantNear(t, "median mass", median(inside), peak.median, 0.005)
	}
}

func TestSignalFilesTakeTheProtectedShare(t *testing.T) {
	sc := smallScenario()
	sc.Signal, sc.Menu.Saved, sc.Busy.Fraction = []string{"../../emulator/particles/testdata/pair.hepmc3"}, 0.01, 0.1
	checkShares(t, newSample(t, sc), 2e6, 0)
}
