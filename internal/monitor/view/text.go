package view

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
)

// Text lays the view out for a terminal.
func (v View) Text() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(cells ...string) {
		for i := range cells {
			cells[i] = Printable(cells[i])
		}
		_, _ = fmt.Fprintln(table, strings.Join(cells, "\t")) // a Builder takes everything
	}
	row(v.Headline)
	row(v.Run)
	row(v.Menu)
	for _, a := range v.Alarms {
		row()
		row(strings.ToUpper(string(a.Severity)) + " " + a.Name + ": " + a.Message)
		if a.AcknowledgedBy != "" {
			row("  Acknowledged by " + a.AcknowledgedBy)
		}
		row("  " + a.Action)
	}
	for i, f := range v.Fills {
		if i == 0 {
			row()
			row(slices.Clone(FillHeadings)...)
		}
		row(f.Cells()...)
	}
	for _, figures := range [][]Figure{v.Health, v.Flow} {
		row()
		for _, f := range figures {
			row(f.Label, f.Text, f.Detail)
		}
	}
	for i, l := range v.Loads {
		if i == 0 {
			row()
			row("RESOURCE", "LOAD", "SET BY")
		}
		row(l.Label, l.Text, l.Nodes)
	}
	for i, s := range v.Streams {
		if i == 0 {
			row()
			row("STREAM", "RATE", "SAVED", "DROP RATE", "DROPPED", "UNEXAMINED")
		}
		row(s.Name, s.Rate, s.Saved, s.DropRate, s.Dropped, s.Unexamined)
	}
	if v.Transfers != nil {
		row()
		row("DESTINATION", "WAITING", "BEHIND", "STATE")
		for _, d := range v.Transfers.Rows {
			row(d.Name, d.Waiting, d.Behind, d.State)
		}
		row(v.Transfers.Summary)
	}
	for _, cells := range costRows(v.costs) {
		row(cells...)
	}
	row()
	for _, r := range append([]Map{v.Boards}, v.Roles...) {
		row(r.Name, r.Summary)
	}
	row("leader", v.Leader)
	_ = table.Flush()
	return text.String()
}

// Printable replaces the characters with which a name could steer a terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}
