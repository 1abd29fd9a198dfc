package trial

import (
	"math"

	"valmont.example/kestrel/internal/selection/menu"
)

// weights sums the weights of all the sample's events.
type weights struct{ sum, squares float64 }

func (w *weights) add(weight float64) { w.sum, w.squares = w.sum+weight, w.squares+weight*weight }

// moments sums one value of each event, such as its chance of being saved. An event whose value is zero need not be added.
type moments struct{ wx, wwx, wwxx float64 }

func (m *moments) add(weight, value float64) {
	part := weight * value
	m.wx, m.wwx, m.wwxx = m.wx+part, m.wwx+weight*part, m.wwxx+part*part
}

// estimate returns the value's weighted mean, and the standard error that comes from the sample's size.
//
// If all events have the same value, as when a line saves none of them, their spread says nothing. The error is then
// what one more event could change. For that, reach is the most by which two events' values can differ.
func (m moments) estimate(all weights, reach float64) (mean, standardError float64) {
	if all.sum == 0 {
		return 0, 0
	}
	mean = m.wx / all.sum
	const rounding = 1e-9
	if spread := m.wwxx - 2*mean*m.wwx + mean*mean*all.squares; spread > rounding*m.wwxx {
		return mean, math.Sqrt(spread) / all.sum
	}
	effectiveEvents := all.sum * all.sum / all.squares
	return mean, reach / (effectiveEvents + 1)
}

// reach is the most by which two events can differ in their chance that one of the lines passes them, up to a stage.
// It is zero if no line has a requirement there, since the share is then known exactly.
func reach(m *menu.Menu, stage int, lines ...int) float64 {
	var certain []int
	for _, i := range lines {
		if l := &m.Lines[i]; len(l.Stage1) == 0 && (stage == 1 || len(l.Stage2) == 0) {
			certain = append(certain, i)
		}
	}
	return chance(m, lines...) - chance(m, certain...)
}

// Output is what a line, a stream or the whole menu keeps, whole or as summaries. Each error is one standard error.
type Output struct {
	Saved      float64 `json:"saved"`
	SavedError float64 `json:"saved_error"`
	// Bytes is the mean number of bytes saved for each input event, before compression.
	Bytes      float64 `json:"saved_bytes"`
	BytesError float64 `json:"saved_bytes_error"`
}

// outputSums adds up an Output.
type outputSums struct{ events, bytes moments }

func (s *outputSums) add(e weighed, a amount) {
	s.events.add(e.weight, a.chance)
	s.bytes.add(e.weight, a.bytes)
}

func (s outputSums) output(all totals, reach float64) (o Output) {
	meanBytes, _ := all.bytes.estimate(all.weights, 0)
	o.Saved, o.SavedError = s.events.estimate(all.weights, reach)
	o.Bytes, o.BytesError = s.bytes.estimate(all.weights, reach*meanBytes)
	return o
}

// weighed is an event's weight and size.
type weighed struct{ weight, bytes float64 }

func (e Event) weighed() weighed { return weighed{e.Weight, float64(len(e.Data))} }

// totals sums all the sample's events.
type totals struct {
	weights weights
	bytes   moments
}

func (t *totals) add(e weighed) {
	t.weights.add(e.weight)
	t.bytes.add(e.weight, e.bytes)
}
