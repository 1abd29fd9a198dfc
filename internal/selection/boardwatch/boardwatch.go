// Package boardwatch defines the built-in histograms of the boards, and computes their table.
//
// Every site gets the sizes of its fragments. A menu that reads the synthetic detector also gets each board's occupancy and
// amplitudes. The table is one bounded pass over an event, which no payload can crash or hold up, so a builder makes it itself.
package boardwatch

import (
	"math"
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/trigger"
)

// The table has a row for each board.
const (
	Board     = "board"
	Bytes     = "bytes"     // of the payload
	Hits      = "hits"      // that are in time
	Amplitude = "amplitude" // the mean of all hits
)

// Columns lists the table's columns in order.
var Columns = []string{Board, Bytes, Hits, Amplitude}

const (
	// binsPerOctave makes each bin 19% wider than the one before. A change must be larger than a bin to raise the alarm.
	binsPerOctave = 4
	significance  = 5
)

// Specs returns the histograms for a detector of so many boards, under a menu with these algorithms.
func Specs(boards int, algorithms []trigger.Spec) (specs []histogram.Spec) {
	if boards == 0 {
		return nil
	}
	add := func(name, column string, low, high float64, cuts ...string) {
		var edges []float64
		for octave := low; octave < high; octave *= 2 {
			for _, step := range [binsPerOctave]float64{1, 1.1875, 1.40625, 1.6875} {
				edges = append(edges, octave*step)
			}
		}
		specs = append(specs, histogram.Spec{
			Name: name, Of: "boards", Cuts: cuts, Stage: 1, Sample: 1, Alarm: significance, BuiltIn: true,
			Axes: []histogram.Axis{{Column: Board, Bins: boards, High: float64(boards)}, histogram.UnevenAxis(column, append(edges, high))},
		})
	}
	add("board_sizes", Bytes, 8, event.MaxFragmentBytes)
	if slices.ContainsFunc(algorithms, func(a trigger.Spec) bool { return builtin.Matches(a) && !a.Drill }) {
		add("board_occupancy", Hits, 1, 4096)
		add("board_amplitudes", Amplitude, 0.5, detector.MaxAmplitude+1, Bytes+" > 0")
	}
	return specs
}

// NeedsHits reports whether a column is only for the synthetic detector.
func NeedsHits(column string) bool { return column == Hits || column == Amplitude }

// Table has a row for each board in fair whose fragment is in the event. Unless withHits is set, it reads no payload, and
// the columns that need hits are 0. read is the bytes of payload that it has read.
func Table(e *event.Event, fair parcel.Set, withHits bool) (t *trigger.Table, read int) {
	t = &trigger.Table{Width: len(Columns), Values: make([]float64, 0, len(Columns)*len(e.Offsets))}
	for board := range e.Offsets {
		payload := e.Payload(board)
		if payload == nil || !fair.Has(board) {
			continue
		}
		hits, inTime, sum := len(payload)/detector.HitBytes, 0, 0
		if withHits {
			for i := range hits {
				hit := detector.HitAt(payload, i)
				if sum += hit.Amplitude(); hit.InTime() {
					inTime++
				}
			}
			read += len(payload)
		}
		t.Values = append(t.Values, float64(board), float64(len(payload)), float64(inTime), float64(sum)/math.Max(float64(hits), 1))
	}
	return t, read
}

// Steady reports whether a histogram is known not to follow the luminosity.
func Steady(s *histogram.Spec) bool { return s.BuiltIn && s.Axes[1].Column == Amplitude }

// Alike returns groups of boards that have the same distribution in a histogram when they are sound.
func Alike(s *histogram.Spec) (groups [][]int) {
	if !Steady(s) {
		return nil
	}
	layout, err := detector.NewLayout(s.Axes[0].Bins)
	if err != nil { // too few boards to be judged
		return nil
	}
	const ionisation = 0 // the tracker and the muon stations all measure that
	groups = make([][]int, 3)
	for board := range s.Axes[0].Bins {
		group := ionisation
		if layer, _, _ := layout.Sector(board); layer == detector.ECal || layer == detector.HCal {
			group = 1 + int(layer-detector.ECal)
		}
		groups[group] = append(groups[group], board)
	}
	return groups
}
