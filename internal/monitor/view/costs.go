package view

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// costRows is a heading and the dearest few algorithms, lines and owners side by side, or nothing if the farm is idle.
func costRows(c model.Costs) (rows [][]string) {
	const most = 5
	for i := range min(max(len(c.Algorithms), len(c.Lines)), most) {
		var row []string
		for _, list := range [][]model.Cost{c.Algorithms, c.Lines, c.Owners} {
			if row = append(row, ""); i < len(list) {
				row[len(row)-1] = list[i].Name + " " + costShare(c, list[i])
			}
		}
		rows = append(rows, row)
	}
	if len(rows) == 0 {
		return nil
	}
	return slices.Insert(rows, 0, []string{}, []string{fmt.Sprintf("Judging takes %.3g cores. The dearest:", c.Cores)}, []string{"ALGORITHM", "LINE", "OWNER"})
}

func costShare(c model.Costs, of model.Cost) string {
	return fmt.Sprintf("%.0f%%", 100*of.Cores/c.Cores)
}

// Dearest returns a clause to append to a message, which names the algorithm and the line that take the most time. It
// is empty if no costs are known, or if most of the time is spent outside algorithms.
func Dearest(c model.Costs) string {
	if len(c.Algorithms) == 0 || len(c.Lines) == 0 || c.Algorithms[0].Cores < 0.05*c.Cores {
		return ""
	}
	algorithm, line := c.Algorithms[0], c.Lines[0]
	return fmt.Sprintf("; algorithm %s takes %s of the time for judging, and line %s %s", algorithm.Name, costShare(c, algorithm), line.Name, costShare(c, line))
}
