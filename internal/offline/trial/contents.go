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
	// AllRows also counts the events that fire the line under only one of the menus.
	AllRows Yield
	// Finite counts each column's values that are finite, and Values those of them that are not zero.
	Finite, Values []Yield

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
			t.AllRows.Of = "all " + t.Rows.Of
			for column, name := range old.Columns {
				if place := slices.Index(after.KeptTables[at].Columns, name); place >= 0 {
					t.columns = append(t.columns, [2]int{column, place})
					t.Values = append(t.Values, Yield{Of: fmt.Sprintf("values of %s in %s for line %s", name, old.Name, l.Name)})
				}
			}
			t.Finite = slices.Clone(t.Values)
			tables = append(tables, t)
		}
	}
	return tables
}

// addSummaries counts what one event's summaries hold.
func (s *Shift) addSummaries(before, after judge.Judged) error {
	was, wasErr := decodeSummary(before)
	is, isErr := decodeSummary(after)
	if err := errors.Join(wasErr, isErr); err != nil {
		return err
	}
	for i := range s.Tables {
		t := &s.Tables[i]
		a, b := was.Find(t.numbers[0]), is.Find(t.numbers[1])
		switch fired, fires := before.Fired.Has(t.Line), after.Fired.Has(t.Line); {
		case fired && !fires && a != nil:
			t.AllRows.addCounts(a.Rows, 0)
		case !fired && fires && b != nil:
			t.AllRows.addCounts(0, b.Rows)
		case fired && fires && a != nil && b != nil:
			t.addTables(a, b)
		}
	}
	return nil
}

// decodeSummary returns a summary with no tables for an event that has none.
func decodeSummary(event judge.Judged) (s summary.Summary, err error) {
	if event.Summary != nil {
		err = s.Decode(event.Summary)
	}
	return s, err
}

func (t *KeptTable) addTables(before, after *summary.Table) {
	t.Rows.addCounts(before.Rows, after.Rows)
	t.AllRows.addCounts(before.Rows, after.Rows)
	for column, places := range t.columns {
		wasFinite, wasZero := valuesIn(before, places[0])
		isFinite, isZero := valuesIn(after, places[1])
		t.Finite[column].addCounts(wasFinite, isFinite)
		t.Values[column].addCounts(wasFinite-wasZero, isFinite-isZero)
	}
}

func valuesIn(t *summary.Table, column int) (finite, zero int) {
	for row := range t.Rows {
		value := t.At(row, column)
		if !math.IsNaN(value) && !math.IsInf(value, 0) {
			finite++
		}
		if value == 0 {
			zero++
		}
	}
	return finite, zero
}

// yields returns the table's rows, and the columns that lose more numbers than rows or are left with nothing but zeros. A column
// that only has more zeros is no loss, since that may be just what a flag or a count should say.
func (t *KeptTable) yields() []Yield {
	yields := []Yield{t.Rows}
	if t.AllRows.Lost > t.Rows.Lost {
		yields = append(yields, t.AllRows)
	}
	for column, y := range t.Values {
		if y.Kept+y.Gained == 0 && t.Rows.Kept > 0 {
			yields = append(yields, y)
		} else if t.Finite[column].Lost > t.Rows.Lost {
			yields = append(yields, t.Finite[column])
		}
	}
	return yields
}
