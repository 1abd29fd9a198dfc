package view

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/api"
)

// Lines lists the lines of the menu in force. Hot lines come first, then dead and unknown ones, then those that are off, and then
// the rest by rate.
type Lines struct {
	Summary string `json:"summary"`
	Rows    []Line `json:"rows"`
}

// Line is one line's row.
type Line struct {
	Name   string        `json:"name"`
	State  api.LineState `json:"state"`
	Passed string        `json:"passed"`
	Usual  string        `json:"usual"`
	Saved  string        `json:"saved"`
}

// LinesOf describes the lines.
func LinesOf(rates []api.LineRate) Lines {
	rank := map[api.LineState]int{api.LineHot: -4, api.LineDead: -3, api.LineUnknown: -2, api.LineOff: -1}
	lines, states := Lines{Rows: []Line{}}, map[api.LineState]int{}
	for _, l := range slices.SortedStableFunc(slices.Values(rates), func(a, b api.LineRate) int {
		return cmp.Or(rank[a.Shown()]-rank[b.Shown()], cmp.Compare(b.Usual, a.Usual))
	}) {
		states[l.Shown()]++
		usual := Rate(l.Usual)
		if l.Learning {
			usual = noFigure
		}
		lines.Rows = append(lines.Rows, Line{l.Name, l.Shown(), Rate(l.Passed), usual, Rate(l.Saved)})
	}
	lines.Summary = fmt.Sprintf("%s in the menu, %s hot, %s dead", Count(len(rates)), Count(states[api.LineHot]), Count(states[api.LineDead]))
	for _, state := range []api.LineState{api.LineUnknown, api.LineOff} {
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
func MenusOf(stored []api.Menu) []Menu {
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
