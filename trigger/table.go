package trigger

import (
	"fmt"
	"slices"
)

// Table holds one row of Width values for each candidate.
//
// A table's memory is used again for the next event. Values has no spare capacity,
// so that no index or slice expression can reach what an earlier event left there.
type Table struct {
	Width  int
	Values []float64
	// Columns holds the Spec's column names, in any table that Kestrel passes to an algorithm.
	Columns []string

	memory []float64 // Values is its start, unless an algorithm has assigned to Values
}

// Column is the index in a row of the named column, or -1.
func (t *Table) Column(name string) int { return slices.Index(t.Columns, name) }

// Add appends a row. It panics unless the row has a value for each column.
// Unlike an append to Values, it allocates nothing once the table is warm.
func (t *Table) Add(row ...float64) {
	if len(row) != t.Width {
		panic("trigger: a row must have one value for each of the algorithm's columns")
	}
	if len(t.Values) > 0 && (len(t.memory) == 0 || &t.Values[0] != &t.memory[0]) {
		t.memory = append(t.memory[:0], t.Values...)
	}
	t.memory = append(t.memory[:len(t.Values)], row...)
	t.Values = slices.Clip(t.memory)
}

// Len is the number of rows.
func (t *Table) Len() int {
	if t.Width == 0 {
		return 0
	}
	return len(t.Values) / t.Width
}

// Row is a view of row i. It panics if there is no such row.
func (t *Table) Row(i int) []float64 {
	end := (i + 1) * t.Width
	if uint(end-1) >= uint(len(t.Values)) {
		panic(noRow{i, t})
	}
	return t.Values[end-t.Width : end : end]
}

// noRow is Row's panic. Its message is made late, so that Row can be inlined.
type noRow struct {
	row int
	of  *Table
}

func (e noRow) Error() string {
	return fmt.Sprintf("trigger: there is no row %d in a table with the columns %v", e.row, e.of.Columns)
}

// Reset empties the table and keeps its memory.
func (t *Table) Reset() { t.Values = nil }

// CopyFrom gives the table the columns and rows of another.
func (t *Table) CopyFrom(other *Table) {
	t.memory = append(t.memory[:0], other.Values...)
	t.Width, t.Columns, t.Values = other.Width, other.Columns, slices.Clip(t.memory)
}
