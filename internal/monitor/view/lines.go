package view

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// Lines lists the lines of the menu in force. Hot lines come first, then dead and unknown ones, then those that are off, and then
// the rest by rate.
type Lines struct {
	Summary string `json:"summary"`
	Rows    []Line `json:"rows"`
}

// Line is one line's row.
type Line struct {
	Name   string          `json:"name"`
	State  model.LineState `json:"state"`
	Passed string          `json:"passed"`
	Usual  string          `json:"usual"`
	Saved  string          `json:"saved"`
}

// LinesOf describes the lines.
func LinesOf(rates []model.LineRate) Lines {
	rank := map[model.LineState]int{model.LineHot: -4, model.LineDead: -3, model.LineUnknown: -2, model.LineOff: -1}
	lines, states := Lines{Rows: []Line{}}, map[model.LineState]int{}
	for _, l := range slices.SortedStableFunc(slices.Values(rates), func(a, b model.LineRate) int {
		return cmp.Or(rank[a.Shown()]-rank[b.Shown()], cmp.Compare(b.Usual, a.Usual))
	}) {
		states[l.Shown()]++
		usual := Rate(l.Usual)
		if l.Learning {
			usual = noFigure
		}
		lines.Rows = append(lines.Rows, Line{l.Name, l.Shown(), Rate(l.Passed), usual, Rate(l.Saved)})
	}
	lines.Summary = fmt.Sprintf("%s in the menu, %s hot, %s dead", Count(len(rates)), Count(states[model.LineHot]), Count(states[model.LineDead]))
	for _, state := range []model.LineState{model.LineUnknown, model.LineOff} {
		if states[state] > 0 {
			lines.Summary += ", " + Count(states[state]) + " " + string(state)
		}
	}
	return lines
}

// Menu is a stored menu that an operator may choose.
type Menu struct {
	Version string  `json:"version"`
	Label   string  `json:"label"`
	Added   float64 `json:"added"` // in Unix seconds
	AddedBy string  `json:"added_by"`
	InForce bool    `json:"in_force"`
}

// MenusOf lists the stored menus, newest first.
func MenusOf(stored []model.Menu) []Menu {
	menus := []Menu{}
	for _, m := range slices.Backward(stored) {
		label := m.Name
		if len(m.Off) > 0 {
			label += " without " + SomeOf(m.Off)
		}
		menus = append(menus, Menu{m.Version, label, unix(m.Added), m.AddedBy, m.InForce})
	}
	return menus
}
