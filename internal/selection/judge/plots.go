package judge

import (
	"math"

	"valmont.example/kestrel/internal/selection/menu"
)

// point is a value for an algorithm's plot.
type point struct {
	algorithm uint16
	value     int32
}

// appendPoints collects the plots' values from the tables that the menu has already filled. It runs no algorithm
// itself, because one that hung would change the decision.
func appendPoints(points []point, ev *menu.Evaluator) []point {
	for i := range ev.Menu().Algorithms {
		plot, table := ev.Menu().Algorithms[i].Plot, ev.Filled(i)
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
