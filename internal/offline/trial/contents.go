package trial

// This file compares what the summaries of a sample hold before and after a move of the backlog. Most summarised events
// are saved in no other form, so rows that a move drops are lost as its rejections are.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// KeptTable is what one table holds in the summaries of the events that fire one line under both menus.
type KeptTable struct {
	Line int
	Rows Yield
	// Values counts, for each column, the values that are finite and not zero.
	Values []Yield

	numbers [2]int   // of the table, before and after
	columns [][2]int // the places of each of Values, likewise
}

// keptTables lists the tables that each line's streams keep under both menus. It leaves out the streams whose events the
// second menu saves whole, and the tables and columns that it lacks, which [menu.KeepsLess] reports.
func keptTables(before, after *menu.Menu) (tables []KeptTable) {
	for line, l := range after.Lines {
		was, _ := before.Kept(after.Summarising(l))
		for number := range was.All() {
			old := before.KeptTables[number]
			at := slices.IndexFunc(after.KeptTables, func(t menu.KeptTable) bool { return t.Name == old.Name })
			if at < 0 {
				continue
			}
			t := KeptTable{Line: line, Rows: Yield{Of: fmt.Sprintf("rows of %s for line %s", old.Name, l.Name)}, numbers: [2]int{number, at}}
			for column, name := range old.Columns {
				if place := slices.Index(after.KeptTables[at].Columns, name); place >= 0 {
					t.columns = append(t.columns, [2]int{column, place})
					t.Values = append(t.Values, Yield{Of: fmt.Sprintf("values of %s in %s for line %s", name, old.Name, l.Name)})
				}
			}
			tables = append(tables, t)
		}
	}
	return tables
}

// addSummaries counts what one event's summaries hold.
func (s *Shift) addSummaries(before, after judge.Judged) error {
	if before.Summary == nil || after.Summary == nil {
		return nil
	}
	var was, is summary.Summary
	if err := errors.Join(was.Decode(before.Summary), is.Decode(after.Summary)); err != nil {
		return err
	}
	for i := range s.Tables {
		t := &s.Tables[i]
		a, b := was.Find(t.numbers[0]), is.Find(t.numbers[1])
		if a == nil || b == nil || !before.Fired.Has(t.Line) || !after.Fired.Has(t.Line) {
			continue
		}
		t.Rows.addCounts(a.Rows, b.Rows)
		for column, places := range t.columns {
			t.Values[column].addCounts(valuesIn(a, places[0]), valuesIn(b, places[1]))
		}
	}
	return nil
}

func valuesIn(t *summary.Table, column int) (count int) {
	for row := range t.Rows {
		if size := math.Abs(t.At(row, column)); size > 0 && !math.IsInf(size, 0) {
			count++
		}
	}
	return count
}

// yields returns the table's rows, and the columns that the move leaves with no value although the table has rows. A column
// that only has more zeros is no loss, since that may be just what a flag or a count should say.
func (t KeptTable) yields() []Yield {
	yields := []Yield{t.Rows}
	for _, y := range t.Values {
		if y.Kept+y.Gained == 0 && t.Rows.Kept > 0 {
			yields = append(yields, y)
		}
	}
	return yields
}
