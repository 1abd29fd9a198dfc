// Package histogram describes live histograms, and encodes their counts for the way from a farm node to control's disk.
//
// Counts are whole numbers, so the order in which they are added cannot matter.
package histogram

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"sort"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
)

// The limits on one menu's histograms.
const (
	MaxHistograms = 1024
	// MaxCells bounds their bins together, with those for underflow and overflow.
	MaxCells = 500_000
)

// Spec says what a histogram counts. It has an entry for each row of a table that passes the cuts, in each chosen event.
type Spec struct {
	Name string `json:"name"`
	// Of names the algorithm whose table it is.
	Of string `json:"of"`
	// Axes has one or two.
	Axes []Axis   `json:"axes"`
	Cuts []string `json:"cuts,omitempty"`
	// Line, unless it is empty, chooses the events that pass that line as far as Stage.
	Line string `json:"line,omitempty"`
	// Stage is the stage, 1 or 2, that fills the histogram. Stage one takes its events before any rejection, unless a Line is named.
	Stage int `json:"stage"`
	// Sample is N if only one in N of those events is taken.
	Sample uint64 `json:"sample"`
	// Saved marks an algorithm's own plot. That takes the saved events in which a line ran the algorithm.
	Saved bool `json:"saved,omitempty"`
	// Reference, unless it is 0, is the run with which the histogram is to be compared.
	Reference ids.Run `json:"reference,omitempty"`
	// Alarm, unless it is 0, is the significance, in standard deviations, at which a change of the histogram raises an alarm.
	Alarm float64 `json:"alarm,omitempty"`
	// BuiltIn marks a histogram of the boards that no menu declares. No algorithm computes its table, and each farm node
	// samples a few events a second for it.
	BuiltIn bool `json:"built_in,omitempty"`
}

// Axis divides a column's values into bins. A bin includes its lower edge.
type Axis struct {
	Column string `json:"column"`
	// Scale, unless it is 0, multiplies each value first.
	Scale float64 `json:"scale,omitempty"`
	Bins  int     `json:"bins"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
	// Uneven has all the edges, if the bins differ in width.
	Uneven []float64 `json:"uneven,omitempty"`
}

// UnevenAxis returns the axis with these edges, which must rise.
func UnevenAxis(column string, edges []float64) Axis {
	return Axis{Column: column, Bins: len(edges) - 1, Low: edges[0], High: edges[len(edges)-1], Uneven: edges}
}

// Cell is a value's place on the axis: 0 for underflow, then one for each bin, and then one for overflow and NaN.
func (a *Axis) Cell(value float64) int {
	var cell [1]uint32
	a.AddCells(cell[:], []float64{value}, 1, 1)
	return int(cell[0])
}

// AddCells adds to each of sums the Cell of one value, times factor. The values lie stride apart.
func (a *Axis) AddCells(sums []uint32, values []float64, stride, factor int) {
	scale, even := cmp.Or(a.Scale, 1), a.even()
	for i := range sums {
		cell := 0
		switch value := values[i*stride] * scale; {
		case value < a.Low:
		case !(value < a.High):
			cell = a.Bins + 1
		case a.Uneven != nil:
			cell = sort.Search(a.Bins, func(i int) bool { return a.Uneven[i] > value })
		default:
			cell = even.cell(value)
		}
		sums[i] += uint32(factor * cell)
	}
}

// Edges returns the edges of all the bins.
func (a *Axis) Edges() []float64 {
	if a.Uneven != nil {
		return a.Uneven
	}
	edges, even := make([]float64, a.Bins+1), a.even()
	for i := range edges {
		edges[i] = even.edge(i)
	}
	edges[a.Bins] = a.High
	return edges
}

// Label names what the axis shows.
func (a *Axis) Label() string {
	if a.Scale != 0 && a.Scale != 1 {
		return fmt.Sprintf("%s * %g", a.Column, a.Scale)
	}
	return a.Column
}

// Cells is the number of the histogram's counts. With two axes, the count of cells x and y is at x*(Axes[1].Bins+2)+y.
func (s *Spec) Cells() int {
	cells := 1
	for i := range s.Axes {
		cells *= s.Axes[i].Bins + 2
	}
	return cells
}

// Title says in words which rows the histogram counts.
func (s *Spec) Title() string {
	title := s.Of
	if len(s.Cuts) > 0 {
		title += " with " + strings.Join(s.Cuts, " and ")
	}
	switch {
	case s.Saved:
		return title + " in saved events"
	case s.Line == "":
		return title + " before any rejection"
	case s.Stage == 1:
		return title + " in events that pass stage one of " + s.Line
	}
	return title + " in events of line " + s.Line
}

// ID is the same for specs whose counts may be added or compared.
type ID uint64

// ID covers all but the Sample, the Reference and the Alarm, which change no histogram's shape.
func (s Spec) ID() ID {
	s.Sample, s.Reference, s.Alarm = 0, 0, 0
	text, _ := json.Marshal(s) // its numbers are finite
	sum := sha256.Sum256(text)
	return ID(binary.LittleEndian.Uint64(sum[:]))
}
