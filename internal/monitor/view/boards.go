package view

import (
	"fmt"
	"strconv"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// boards is the map of the boards, grouped by readout.
func boards(s model.Status) Map {
	blamed := map[model.Party]bool{}
	for _, a := range s.Alarms {
		for _, party := range a.Parties {
			blamed[party] = true
		}
	}
	m, all := Map{Name: "boards", Groups: []Group{}}, []Cell{}
	for _, n := range s.Nodes {
		if n.Role != site.Readout {
			continue
		}
		group := Group{Name: n.Name}
		for board := n.FirstBoard; board < n.FirstBoard+n.Boards; board++ {
			cell := Cell{Name: strconv.Itoa(board), State: "up"}
			lacking := s.Rates.Boards[cell.Name]
			switch {
			case s.Masked.Has(board):
				cell.State = "masked"
			case lacking > 0:
				cell.State, cell.Detail = "faulty", fmt.Sprintf("events lack it at %s", Rate(lacking))
			case blamed[model.Party{Kind: model.PartyBoard, Name: cell.Name}] || blamed[model.Party{Kind: model.PartyFeeder, Name: n.Name}]:
				cell.State = "faulty"
			case !n.Alive:
				cell.State, cell.Detail = "unknown", "its readout does not answer"
			}
			group.Cells = append(group.Cells, cell)
		}
		m.Groups, all = append(m.Groups, group), append(all, group.Cells...)
	}
	m.Summary = summary(all, func(names []string) []string {
		var boards []int
		for _, name := range names {
			board, _ := strconv.Atoi(name) // it was made from a number above
			boards = append(boards, board)
		}
		return ranges(boards)
	}, "faulty", "masked", "unknown")
	return m
}
