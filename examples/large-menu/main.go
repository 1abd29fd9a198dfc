// Command large-menu writes a menu of 1,000 lines in the files of five groups, to
// show the size that a collaboration's has and to measure what it costs.
//
//	go run ./examples/large-menu big
//	kestrel menu try big/menu.yaml
//	kestrel fill --menu big/menu.yaml --menu big/recalibrated.yaml
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
)

// family is 50 lines: a ladder of 10 thresholds in each of 5 regions. In its
// requirements, {x} stands for the threshold and {eta} for the region's edge.
type family struct {
	name, streams  string
	lowest, step   float64
	stage1, stage2 []string
}

type group struct {
	name, head string
	families   []family
}

const (
	twoStubs = "{algorithm: muon_stubs, count: 2}"
	oneStub  = `{algorithm: muon_stubs, cuts: ["pt > 8"]}`
	twoMuons = `{algorithm: muons, count: 2, cuts: ["pt > {x}", "abs(eta) < {eta}"]}`
	vertex   = "{algorithm: vertices}"
)

var groups = []group{
	{"muons", `streams:
  muons: {priority: protected}
  express: {priority: low, prescales: [1, 4, 16]}
define:
  isolated: sum(cone(tracks, 0.01, 0.3), pt) < 0.2 * pt
  opposite: filter(pairs(muons, muons, 0.1057, 0.1057), charge == 0 and abs(a.z0 - b.z0) < 1)
`, []family{
		{"z", "[muons, express]", 10, 2, []string{twoStubs, twoMuons}, []string{vertex, `"any(opposite, mass > 60 and b.pt > {x})"`}},
		{"isolated_mu", "muons", 20, 3, []string{oneStub, `"any(muons, pt > {x} and abs(eta) < {eta})"`}, []string{`"any(muons, pt > {x} and isolated)"`, `"any(opposite, mass > 60)"`}},
		{"drell_yan", "muons", 8, 1, []string{twoStubs, `"any(opposite, mass > 2 * {x} and max(abs(a.eta), abs(b.eta)) < {eta})"`}, []string{`"count(muons, isolated) >= 2 and any(opposite, mass > 60)"`}},
		{"trimuon", "muons", 2.5, 0.5, []string{twoStubs, `{algorithm: muons, count: 3, cuts: ["pt > {x}", "abs(eta) < {eta}"]}`}, []string{vertex}},
	}},
	{"onia", `streams:
  onia: {priority: protected}
`, []family{
		{"jpsi", "[onia, express]", 2.5, 0.5, []string{twoStubs, twoMuons}, []string{vertex, `{algorithm: dimuons, cuts: ["charge == 0", "dz < 1", "2.8 < mass < 3.9"]}`}},
		{"upsilon", "onia", 2.5, 0.5, []string{twoStubs, twoMuons}, []string{vertex, `"any(opposite, 8.8 < mass < 10.8)"`}},
		{"boosted_jpsi", "onia", 3, 1, []string{twoStubs, `"any(opposite, pt > 2 * {x} and dr < 1 and abs(eta) < {eta})"`}, []string{`"any(opposite, abs(mass - 3.097) < 0.15 and pt > 2 * {x})"`}},
		{"displaced_jpsi", "onia", 2.5, 0.5, []string{twoStubs, twoMuons}, []string{`"any(opposite, 2.8 < mass < 3.9 and min(abs(a.d0), abs(b.d0)) > 0.2)"`}},
	}},
	{"jets", `streams:
  jets: {priority: protected}
define:
  ht: sum(filter(clusters, et > 20), et)
  missing_et: sqrt(sum(clusters, et * cos(phi))**2 + sum(clusters, et * sin(phi))**2)
`, []family{
		{"jet", "[jets, express]", 50, 10, []string{`{algorithm: clusters, cuts: ["et > {x}", "abs(eta) < {eta}"]}`}, []string{vertex, `{algorithm: jets, cuts: ["et > 2 * {x}", "tracks >= 2"]}`}},
		{"ht", "jets", 120, 20, []string{`"ht > {x} and any(clusters, et > 40 and abs(eta) < {eta})"`}, []string{vertex, `"sum(filter(jets, tracks >= 2), et) > 1.5 * {x}"`}},
		{"dijet", "jets", 200, 50, []string{`{algorithm: clusters, count: 2, cuts: ["et > 40"]}`, `"any(pairs(clusters, clusters), mass > {x} and deta < {eta})"`}, []string{`{algorithm: jets, count: 2, cuts: ["et > 100"]}`}},
		{"missing_et", "jets", 100, 15, []string{`"missing_et > {x} and any(clusters, et > 50 and abs(eta) < {eta})"`}, []string{vertex, `"none(muons, pt > 10)"`}},
	}},
	{"photons", `streams:
  photons: {priority: protected}
define:
  photons: filter(clusters, et > 20 and em_fraction > 0.7)
`, []family{
		{"photon", "[photons, express]", 30, 5, []string{`"any(photons, et > {x} and abs(eta) < {eta})"`}, []string{vertex, `{algorithm: jets, cuts: ["et > {x}", "em_fraction > 0.7", "track_pt < 2"]}`}},
		{"isolated_photon", "photons", 30, 5, []string{`"any(photons, et > {x} and abs(eta) < {eta})"`}, []string{`"any(photons, et > {x} and sum(cone(tracks, 0, 0.3), pt) < 0.05 * et)"`}},
		{"diphoton", "photons", 60, 10, []string{`"any(pairs(photons, photons), mass > {x} and abs(a.eta) < {eta})"`}, []string{vertex}},
		{"photon_or_muon", "photons", 40, 5, []string{`"any(photons, et > {x} and abs(eta) < {eta}) or count(muon_stubs, pt > {x} / 2) >= 2"`}, []string{vertex, `"not any(jets, et > 100 and tracks >= 2) and any(jets, et > {x} and em_fraction > 0.7 and track_pt < 2)"`}},
	}},
	{"charm", `streams:
  charm: {priority: low, prescales: [1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000]}
define:
  displaced: filter(cluster_tracks, pt > 2.5 and abs(d0) > 0.2)
  kpi: filter(pairs(displaced, displaced, 0.4937, 0.1396), charge == 0)
`, []family{
		{"d0", "charm", 2.5, 0.25, []string{`{algorithm: cluster_tracks, count: 2, cuts: ["pt > {x}", "abs(d0) > 0.2", "abs(eta) < {eta}"]}`}, []string{vertex, `{algorithm: kaon_pions, cuts: ["flight > 1", "dz < 1", "1.81 < mass < 1.92"]}`}},
		{"d0_hard", "charm", 6, 1, []string{`"any(kpi, pt > {x} and abs(eta) < {eta})"`}, []string{`{algorithm: kaon_pions, cuts: ["flight > 2", "dz < 1", "abs(mass - 1.865) < 0.05"]}`}},
		{"d0_far", "charm", 0.3, 0.1, []string{`"count(displaced, abs(d0) > {x} and abs(eta) < {eta}) >= 2"`}, []string{`{algorithm: kaon_pions, cuts: ["flight > 10 * {x}", "dz < 1", "1.81 < mass < 1.92"]}`}},
		{"three_prong", "charm", 2.5, 0.25, []string{`"count(displaced, pt > {x} and abs(eta) < {eta}) >= 3"`}, []string{vertex, `"any(kpi, 1.81 < mass < 1.92)"`}},
	}},
}

const root = `name: large
include: [muons.yaml, onia.yaml, jets.yaml, photons.yaml, charm.yaml]
streams:
  unbiased: {priority: protected}
lines:
  - {name: unbiased, stream: unbiased, sample: 200000}
`

func (g group) text() string {
	var b strings.Builder
	fmt.Fprintf(&b, "owner: the %s group\n%slines:\n", g.name, g.head)
	for _, f := range g.families {
		for i := range 50 {
			x, eta := fmt.Sprintf("%.4g", f.lowest+f.step*float64(i/5)), []string{"2.4", "2.1", "1.8", "1.4", "1"}[i%5]
			line := fmt.Sprintf("  - name: %s_{x}_eta{eta}\n    stream: %s\n    stage1: [%s]\n    stage2: [%s]\n",
				f.name, f.streams, strings.Join(f.stage1, ", "), strings.Join(f.stage2, ", "))
			b.WriteString(strings.NewReplacer("{x}", x, "{eta}", eta).Replace(line))
		}
	}
	return b.String()
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the folder to write to")
	}
	files := map[string]string{"menu": root, "recalibrated": root + "stage2_calibration: {energy_scale: 1.01}\n"}
	for _, g := range groups {
		files[g.name] = g.text()
	}
	if err := os.MkdirAll(os.Args[1], 0o755); err != nil {
		log.Fatal(err)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(os.Args[1], name+".yaml"), []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
