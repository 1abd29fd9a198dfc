package reco_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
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
		payloads, ev := craftMuonPair(boards), menutest.NewEvaluator(m, boards)
		got := ev.Full(build(new(event.Event), boards, func(board int) []byte { return payloads[board] }), parcel.Setting{})
		if got.Reason != parcel.Saved || !slices.Equal(m.LineNames(got.Fired), []string{"z"}) {
			t.Fatalf("with %d boards the pair gave %+v", boards, got)
		}
		wantNear(t, "mass", column(ev, "dimuons", "mass")[0], 91.2, 0.001)
	}
}

// A peak is a window of mass. It gives the median and the number of a file's pairs in it, and the share that must be saved.
type peak struct{ from, to, median, inFile, kept float64 }

func expectPeaks(t *testing.T, files []string, peaks ...peak) {
	t.Helper()
	sc := smallScenario()
	sc.Signal = files
	s := newSample(t, sc)
	ev := menutest.NewEvaluator(referenceMenu(t, 0, false), sc.Detector.Boards)
	var e event.Event
	var masses []float64
	for i := range s.Len() {
		if truth := s.Truth(i); truth.Process == collision.FromFile && !truth.Busy && ev.Full(s.event(&e, i), parcel.Setting{}).Reason == parcel.Saved {
			masses = append(masses, column(ev, "dimuons", "mass")...)
		}
	}
	for _, p := range peaks {
		inside := slices.DeleteFunc(slices.Clone(masses), func(m float64) bool { return m < p.from || m >= p.to })
		if t.Logf("saved %d of %.0f", len(inside), p.inFile); float64(len(inside)) < p.kept*p.inFile {
			t.Fatal("too few")
		}
		wantNear(t, "median mass", median(inside), p.median, 0.005)
	}
}

func TestDimuonsFromAFilePeakWhereTheyShould(t *testing.T) {
	const pairs, muonMass = 200, 0.10566
	text := "px1,py1,pz1,Q1,px2,py2,pz2,Q2\n"
	for _, decay := range []struct{ mass, pt float64 }{{3.097, 8}, {91.19, 46}} {
		// Both muons have the same transverse momentum and rapidity, so the angle between them sets the mass.
		apart := 2 * math.Asin(math.Sqrt(decay.mass*decay.mass/4-muonMass*muonMass)/decay.pt)
		for i := range pairs {
			phi, pz := float64(i), decay.pt*math.Sinh(3*float64(i)/pairs-1.5)
			text += fmt.Sprintf("%g,%g,%g,1,%g,%g,%g,-1\n", decay.pt*math.Cos(phi), decay.pt*math.Sin(phi), pz, decay.pt*math.Cos(phi+apart), decay.pt*math.Sin(phi+apart), pz)
		}
	}
	file := filepath.Join(t.TempDir(), "pairs.csv")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	expectPeaks(t, []string{file}, peak{2.9, 3.3, 3.097, pairs, 0.9}, peak{80, 100, 91.19, pairs, 0.9})
}

// The files are CMS's, from the CERN Open Data Portal's records 700 and 545. The reference values are the medians of their opposite-charge pairs.
func TestRealDimuonsPeakWhereTheyShould(t *testing.T) {
	folder := os.Getenv("KESTREL_PUBLISHED_FILES")
	if folder == "" {
		t.Skip("set KESTREL_PUBLISHED_FILES to a folder that has the files")
	}
	files := []string{filepath.Join(folder, "MuRun2010B_0.csv"), filepath.Join(folder, "Zmumu_Run2011A_masses.csv")}
	expectPeaks(t, files, peak{2.9, 3.3, 3.095, 1035, 0.5}, peak{80, 100, 90.70, 9148, 0.9})
}

func TestSignalFilesTakeTheProtectedShare(t *testing.T) {
	sc := smallScenario()
	sc.Signal, sc.Menu.Saved, sc.Busy.Fraction = []string{"../../emulator/particles/testdata/pair.hepmc3"}, 0.01, 0.1
	checkShares(t, newSample(t, sc), 2e6, 0)
}
