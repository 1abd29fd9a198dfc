package histogram

import "math"

// evenBins places values among bins of one width. Edge i is at offset + (first + i*step) / divisor.
type evenBins struct {
	bins                         int
	low, span                    float64
	offset, first, step, divisor float64
	rounding                     float64 // the most by which a value's place can be off, in bins
}

// even works in whole numbers if the axis's ends are short decimal numbers. Each edge is then rounded only once, so an
// axis from -2.4 has an edge at -1, and not at -0.9999999999999998.
func (a *Axis) even() evenBins {
	bins := float64(a.Bins)
	e := evenBins{bins: a.Bins, low: a.Low, span: a.High - a.Low, offset: a.Low, step: a.High - a.Low, divisor: bins}
	e.rounding = min(max(-a.Low, a.High)/e.span*bins*0x1p-49, 0.5)
	for power := 1.0; max(-a.Low, a.High, 1)*power*bins < 1<<52 && a.Bins > 0; power *= 10 {
		if low, high := math.Round(a.Low*power), math.Round(a.High*power); low/power == a.Low && high/power == a.High {
			e.offset, e.first, e.step, e.divisor = 0, low*bins, high-low, bins*power
			break
		}
	}
	return e
}

func (e *evenBins) edge(i int) float64 { return e.offset + (e.first+float64(i)*e.step)/e.divisor }

// cell places a value that lies on the axis. One that is close to an edge is compared with it, so that cells and edges agree.
func (e *evenBins) cell(value float64) int {
	place := (value - e.low) * float64(e.bins) / e.span
	cell := int(place + e.rounding)
	if place-float64(cell) > e.rounding || value >= e.edge(cell) {
		cell++
	}
	return min(cell, e.bins)
}
