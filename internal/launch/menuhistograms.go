package launch

import (
	"bytes"
	"fmt"
)

// subject is a table's column, with the range in which most of its values lie.
type subject struct {
	of, column string
	low, high  float64
}

// chosenEvents is some events, and what may be drawn of them.
type chosenEvents struct {
	events   string
	subjects []subject
}

var (
	clusterSubjects = []subject{{"clusters", "et", 0, 100}, {"clusters", "eta", -2.5, 2.5}, {"clusters", "phi", -3.2, 3.2}, {"clusters", "em_fraction", 0, 1}}
	dimuonSubjects  = []subject{{"dimuons", "mass", 0, 12}, {"dimuons", "pt", 0, 50}, {"dimuons", "dz", 0, 2}, {"dimuons", "phi", -3.2, 3.2}}
	jetSubjects     = []subject{{"jets", "et", 0, 300}, {"jets", "eta", -2.5, 2.5}, {"jets", "track_pt", 0, 200}, {"jets", "phi", -3.2, 3.2}}

	// histogramChoices has those of stage one, and then those of stage two. In each, the last needs a table that its events' lines do not.
	histogramChoices = [2][]chosenEvents{{
		{"sample: 1", clusterSubjects},
		{"sample: 1", []subject{{"muon_stubs", "pt", 0, 50}, {"muon_stubs", "eta", -2.5, 2.5}, {"muon_stubs", "phi", -3.2, 3.2}}},
		{"sample: 1", trackSubjects("cluster_tracks")},
		{"line: jpsi, stage: 1", trackSubjects("muons")},
		{"sample: 1000", trackSubjects("muons")},
	}, {
		{"line: jpsi", dimuonSubjects},
		{"line: jet", jetSubjects},
		{"line: d0", []subject{{"kaon_pions", "mass", 1.6, 2.1}, {"kaon_pions", "pt", 0, 30}, {"kaon_pions", "flight", 0, 20}}},
		{"line: d0", trackSubjects("tracks")},
		{"line: jpsi", jetSubjects},
	}}
)

func trackSubjects(of string) []subject {
	return []subject{{of, "pt", 0, 50}, {of, "eta", -2.5, 2.5}, {of, "phi", -3.2, 3.2}, {of, "d0", -2, 2}, {of, "z0", -200, 200}}
}

// withHistograms adds that many histograms to a variant of the reference menu, half for each stage. One in seven has two axes.
func withHistograms(text []byte, count int) []byte {
	if count == 0 {
		return text
	}
	section := []byte("\nhistograms:\n")
	for i := range count {
		stage, n := i%2, i/2
		choice, turn := histogramChoices[stage][n%len(histogramChoices[stage])], n/len(histogramChoices[stage])
		x, y := choice.subjects[turn%len(choice.subjects)], choice.subjects[(turn+1)%len(choice.subjects)]
		axes := fmt.Sprintf("x: %s, bins: [100, %g, %g]", x.column, x.low, x.high)
		if n%7 == 6 {
			axes = fmt.Sprintf("x: %s, bins: [25, %g, %g], y: %s, y_bins: [20, %g, %g]", x.column, x.low, x.high, y.column, y.low, y.high)
		}
		section = fmt.Appendf(section, "  stage%d_%03d_%s_%s: {of: %s, %s, %s}\n", stage+1, n, x.of, x.column, x.of, axes, choice.events)
	}
	return bytes.Replace(text, []byte("\nlines:\n"), append(section, "\nlines:\n"...), 1)
}
