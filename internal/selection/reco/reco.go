// Package reco holds the built-in algorithms and the reference menu. Importing
// it registers the algorithms.
//
// Products are rounded before they are summed and functions come from package
// exact, so tables are the same on every processor. Any change to an
// algorithm's rows must raise its version.
package reco

import (
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/trigger"
)

// Masses in GeV.
const (
	MuonMass = 0.1056584
	PionMass = 0.13957
	KaonMass = 0.493677
)

// Bounds on an algorithm's rows. With workLimit they bound the time that any
// payload can take.
const (
	maxCandidates = 256
	maxTracks     = 8192
)

var (
	fieldCalibration = map[string]float64{"field_tesla": detector.FieldTesla}
	fieldRange       = map[string]trigger.Range{"field_tesla": {Min: 0.1, Max: 10}}
)

var muonStations = layers(detector.MuonInner, detector.MuonMiddle, detector.MuonOuter)

var stubSpec = trigger.Spec{
	Name: "muon_stubs", Version: 1, Stage: 1, Columns: []string{"pt", "eta", "phi"}, Calibration: fieldCalibration, Ranges: fieldRange,
	StartBoards: muonStations, New: newStubs,
	Doc: "Hits in all three muon stations that line up. It reads no tracker board (pt in GeV, and coarse).",
}

var stageOne = []trigger.Spec{
	{
		Name: "muons", Version: 1, Stage: 1, Columns: trackColumns, Calibration: fieldCalibration, Ranges: fieldRange, StartBoards: muonStations, New: newMuons,
		Doc: "Tracks that lead to a stub in all three muon stations (pt, pz in GeV; d0, z0 in mm).",
	},
	{
		Name: "clusters", Version: 1, Stage: 1, Columns: clusterColumns, StartBoards: layers(detector.ECal, detector.HCal), New: newClusters,
		Calibration: map[string]float64{"energy_scale": 1}, Ranges: map[string]trigger.Range{"energy_scale": {Min: 0.1, Max: 10}}, ByBoard: []string{"energy_scale"},
		Doc: "Calorimeter clusters around a deposit of 2 GeV or more (et in GeV).",
	},
	{
		Name: "cluster_tracks", Version: 1, Stage: 1, Columns: trackColumns, Calibration: fieldCalibration, Ranges: fieldRange,
		Needs: []string{"clusters"}, NeedsWhole: true, New: newClusterTracks,
		Doc: "Tracks above 2 GeV around calorimeter clusters (pt, pz in GeV; d0, z0 in mm).",
	},
}

var stageTwo = []trigger.Spec{
	{
		Name: "tracks", Version: 1, Stage: 2, Columns: trackColumns, Calibration: fieldCalibration, Ranges: fieldRange, New: newAllTracks,
		Doc: "All tracks above 0.5 GeV (pt, pz in GeV; d0, z0 in mm).",
	},
	{
		Name: "vertices", Version: 1, Stage: 2, Columns: []string{"z", "tracks", "sum_pt"},
		Needs: []string{"tracks"}, New: func(trigger.Setup) trigger.Algorithm { return new(vertexFinder) },
		Doc: "Points on the beam line from which two or more tracks come (z in mm; sum_pt in GeV).",
	},
	{
		Name: "dimuons", Version: 1, Stage: 2, Columns: []string{"mass", "pt", "pz", "phi", "charge", "min_pt", "dz"},
		Needs: []string{"muons"}, New: stateless(findDimuons), Plot: trigger.Plot{Name: "dimuon_mass_mev", Column: "mass", Scale: 1000},
		Doc: "Pairs of muons; charge is their sum, min_pt the softer one's, dz their distance at the beam (GeV, mm).",
	},
	{
		Name: "jets", Version: 1, Stage: 2, Columns: slices.Concat(clusterColumns, []string{"tracks", "track_pt"}),
		Needs: []string{"clusters", "tracks"}, New: stateless(findJets),
		Doc: "Clusters with the number and summed pt of their tracks above 2 GeV; a photon has none (GeV).",
	},
	{
		Name: "kaon_pions", Version: 1, Stage: 2, Columns: []string{"mass", "pt", "flight", "dz"},
		Needs: []string{"tracks"}, New: func(trigger.Setup) trigger.Algorithm { return new(decayFinder) },
		Doc: "Vertices of two opposite, displaced tracks, with a row for each choice of the kaon (GeV; flight, dz in mm).",
	},
}

func init() {
	for _, spec := range slices.Concat(stageOne, stageTwo, []trigger.Spec{stubSpec}) {
		builtin.Register(spec)
	}
}

func stateless(run trigger.Func) func(trigger.Setup) trigger.Algorithm {
	return func(trigger.Setup) trigger.Algorithm { return run }
}

// StageOneWork is the work of finding an event's muons, clusters and clusters' tracks.
// The generator sizes its busy events by it.
func StageOneWork(e *event.Event) uint64 {
	var work uint64
	tables := map[string]*trigger.Table{}
	for _, spec := range stageOne {
		in := trigger.Input{Event: e}
		for _, name := range spec.Needs {
			in.Needs = append(in.Needs, tables[name])
		}
		tables[spec.Name] = &trigger.Table{Width: len(spec.Columns)}
		spec.New(trigger.Setup{Boards: len(e.Offsets), Calibration: spec.Calibration}).Run(&in, tables[spec.Name])
		work += in.Work
	}
	return work
}
