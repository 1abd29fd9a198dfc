// Package detector describes the synthetic detector: its layers, how they map
// onto boards, and the hits in a fragment's payload.
//
// It is a barrel of cylinders around the z axis, in a uniform field along +z.
// Lengths are in millimetres, momenta in GeV and angles in radians.
package detector

import "fmt"

// Layer is one cylinder, numbered outwards from 0.
type Layer int

// The layers. Those below TrackerLayers are the tracker's.
const (
	TrackerLayers       = 6
	ECal          Layer = 6 // electromagnetic calorimeter
	HCal          Layer = 7 // hadronic calorimeter
	MuonInner     Layer = 8
	MuonMiddle    Layer = 9
	MuonOuter     Layer = 10
	Layers              = 11
)

var radiiMM = [Layers]float64{50, 150, 300, 500, 700, 800, 1200, 1500, 2000, 2200, 2400}

// RadiusMM is the layer's distance from the beam.
func (l Layer) RadiusMM() float64 { return radiiMM[l] }

const (
	// FieldTesla is the solenoid's field.
	FieldTesla = 2.0
	// BendPerTesla is what one tesla does to a track: with transverse momentum
	// pt and charge q it has the bend k = -q*BendPerTesla*field/pt, and by
	// radius r its position has turned through asin(k*r).
	BendPerTesla = 0.299792458e-3 / 2
	// MaxCotTheta bounds pz/pt within the acceptance, |eta| < 2.4.
	MaxCotTheta = 5.466229213676095
	// MinBoards is the smallest detector: each layer needs a board of its own.
	MinBoards = Layers
)

// Layout maps the layers onto boards. Each layer has consecutive boards, which
// divide it into equal sectors of rising phi. So the hits around a direction
// are found by reading one or two boards of each layer.
type Layout struct {
	first [Layers + 1]int
}

// NewLayout divides the boards among the layers.
func NewLayout(boards int) (Layout, error) {
	var l Layout
	if boards < MinBoards {
		return l, fmt.Errorf("the detector needs at least %d boards, one for each layer, but has %d", MinBoards, boards)
	}
	calorimeter, muon := max(1, boards/30), max(1, boards/60)
	tracker := boards - 2*calorimeter - 3*muon
	for layer := range TrackerLayers + 1 {
		l.first[layer] = layer * tracker / TrackerLayers
	}
	for i, sectors := range []int{calorimeter, calorimeter, muon, muon, muon} {
		l.first[TrackerLayers+i+1] = l.first[TrackerLayers+i] + sectors
	}
	return l, nil
}

// Boards returns a layer's first board and how many it has.
func (l *Layout) Boards(layer Layer) (first, count int) {
	return l.first[layer], l.first[layer+1] - l.first[layer]
}

// Board is the board that reads a layer at phi, given in steps below PhiSteps.
func (l *Layout) Board(layer Layer, phi int) int {
	first, count := l.Boards(layer)
	return first + phi*count/PhiSteps
}

// Sector returns a board's layer and the steps of phi, [from, to), that it reads.
func (l *Layout) Sector(board int) (layer Layer, from, to int) {
	for board >= l.first[layer+1] {
		layer++
	}
	first, count := l.Boards(layer)
	edge := func(sector int) int { return (sector*PhiSteps + count - 1) / count }
	return layer, edge(board - first), edge(board - first + 1)
}
