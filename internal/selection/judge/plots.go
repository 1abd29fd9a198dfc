package judge

import (
	"math"
	"sync/atomic"

	"valmont.example/kestrel/internal/selection/menu"
)

// slotPoints gives a chunk of saved events room for 8,192 plotted rows each. Memory that no point is written to costs nothing.
const slotPoints = ChunkEvents << 13

// point is a value for an algorithm's plot.
type point struct {
	algorithm uint16
	value     int32
}

// plotPoints holds the points of a slot's events.
type plotPoints struct {
	used   atomic.Int64
	points [slotPoints]point
}

// pointSpan is where one event's points are.
type pointSpan struct{ from, to int32 }

// add stores an event's points. It stores none unless all fit, so that no plot favours an event's first rows.
func (p *plotPoints) add(points []point) pointSpan {
	to := p.used.Add(int64(len(points)))
	if to > slotPoints {
		return pointSpan{}
	}
	span := pointSpan{int32(to) - int32(len(points)), int32(to)}
	copy(p.points[span.from:], points)
	return span
}

// appendPoints collects the plots' values from the tables that the menu has already filled. It runs no algorithm
// itself, because one that hung would change the decision.
func (ev *evaluator) appendPoints(points []point) []point {
	for i := range ev.menu.Algorithms {
		plot, table := ev.menu.Algorithms[i].Plot, ev.Filled(i)
		if plot.Name == "" || table == nil {
			continue
		}
		column := table.Column(plot.Column)
		for row := range table.Len() {
			if value := plot.Scale * table.Row(row)[column]; value >= 0 {
				points = append(points, point{uint16(i), int32(min(value, math.MaxInt32))})
			}
		}
	}
	return points
}

// recordPoints adds an event's points to the plots.
func (m *measures) recordPoints(of *menu.Menu, points []point) {
	for _, p := range points {
		m.Histogram(of.Algorithms[p.algorithm].Plot.Name).Record(int64(p.value), 1)
	}
}
